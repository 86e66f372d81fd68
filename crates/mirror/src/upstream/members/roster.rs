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
        let is_kept = |(id, _): &&(u64, _)| self.has(*id);
        2 * earlier.0.iter().filter(is_kept).count() >= earlier.0.len()
    }

    pub fn has(&self, id: u64) -> bool {
        self.0.iter().any(|(own, _)| *own == id)
    }

    pub fn lists(&self, url: &str) -> bool {
        self.addresses().any(|(_, own)| is_same_address(own, url))
    }

    /// Each URL, with the id of its member.
    pub fn addresses(&self) -> impl Iterator<Item = (u64, &str)> {
        (self.0.iter()).flat_map(|(id, urls)| urls.iter().map(|url| (*id, &**url)))
    }
}

/// Compares the host and the port, since an address may be configured without its scheme.
pub fn is_same_address(one: &str, other: &str) -> bool {
    one.rsplit("://").next() == other.rsplit("://").next()
}
