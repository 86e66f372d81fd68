//! The members that a server says its cluster has.

use tidemark_proto::etcdserverpb::Member;

/// Each voting member's id and client URLs.
#[derive(Clone, Debug, Default)]
pub struct Roster(Vec<(u64, Vec<String>)>);

impl Roster {
    pub fn new(members: Vec<Member>) -> Self {
        let voters = members.into_iter().filter(|member| !member.is_learner);
        Self(voters.map(|it| (it.id, it.client_ur_ls)).collect())
    }

    #[cfg(test)]
    pub fn of<'a>(members: impl Iterator<Item = (u64, &'a str)>) -> Self {
        Self(members.map(|(id, url)| (id, vec![url.into()])).collect())
    }

    /// Whether it has at least half of the members of an `earlier` one. A cluster changes one member
    /// at a time, while a member that has split off lists only itself.
    pub fn continues(&self, earlier: &Self) -> bool {
        let is_kept = |(id, _): &&(u64, _)| self.0.iter().any(|(own, _)| own == id);
        2 * earlier.0.iter().filter(is_kept).count() >= earlier.0.len()
    }

    pub fn lists(&self, url: &str) -> bool {
        let mut urls = self.0.iter().flat_map(|(_, urls)| urls);
        urls.any(|own| authority(own) == authority(url))
    }
}

/// The host and the port. An address may be configured without its scheme.
fn authority(url: &str) -> &str {
    url.split_once("://").map_or(url, |(_, rest)| rest)
}
