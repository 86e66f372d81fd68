//! The servers that speak etcd v3 but cannot vouch for freshness.

use tidemark_proto::etcdserverpb::{MemberListResponse, ResponseHeader};
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::tidemark::v1::ProbeResponse;

/// The first release of each series without a known bug that lets progress overtake events, loses
/// an event at a compaction, or answers a linearizable read with stale data.
const FIRST_SAFE: [[u64; 3]; 3] = [[3, 4, 42], [3, 5, 28], [3, 6, 9]];

/// An upstream server whose answers would make the barrier false.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Unsuitable {
    #[error(
        "{url} runs etcd {version}, whose progress notifications or linearizable reads are unsafe, so \
         freshness cannot be proven; the first good version is {}.{}.{}", .needed[0], .needed[1], .needed[2]
    )]
    Version {
        url: String,
        version: String,
        needed: [u64; 3],
    },
    #[error(
        "{url} runs a release of Tidemark before 0.5.0, which takes calls that are meant for another \
         history; restart it with 0.7.0 or later"
    )]
    OldRelease { url: String },
    #[error(
        "{url} is etcd's grpc-proxy, which drops requests for progress, so freshness cannot be \
         proven; give --upstream the etcd members themselves"
    )]
    GrpcProxy { url: String },
    #[error(
        "{url} is a proxy that deals the calls of one connection out to several etcd members, so a stray \
         member could confirm writes and lose them; give --upstream the members themselves, or an address for each"
    )]
    SeveralMembers { url: String },
    #[error(
        "{url} is a proxy that deals the calls of one connection out to several caches in front of etcd, \
         whose histories cannot be told apart there; give --upstream those caches themselves"
    )]
    SeveralRuns { url: String },
    #[error(
        "{url} tells its status only to etcd's role root, so a restore could not be noticed; give this \
         cache's user that role, or upgrade etcd to its latest patch release"
    )]
    HiddenStatus { url: String },
    #[error(
        "{url} speaks etcd's protocol but does not keep its rules, as is the case with kine: {breach}; \
         give --upstream etcd or Tidemark's store"
    )]
    Imitation { url: String, breach: Breach },
    #[error(
        "--upstream names both a cache ({cache}) and a member of the store ({member}), so a stray member \
         could not be told from the cluster; name only members, or only caches"
    )]
    Mixed { cache: String, member: String },
}

/// Something that the mirror relies on, and that etcd never gets wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    #[error("it has no cluster id, so a replaced history would go unnoticed")]
    NoIdentity,
    #[error("it does not count a key's versions from 1, starting at its create revision")]
    Versions,
}

pub fn check_identity(url: &str, header: &ResponseHeader) -> Result<(), Unsuitable> {
    match header.cluster_id {
        0 => Err(Unsuitable::Imitation {
            url: url.into(),
            breach: Breach::NoIdentity,
        }),
        _ => Ok(()),
    }
}

/// Tidemark's servers name their run from 0.5.0 on.
pub fn check_release(url: &str, answer: &ProbeResponse) -> Result<(), Unsuitable> {
    match answer.run_id {
        0 => Err(Unsuitable::OldRelease { url: url.into() }),
        _ => Ok(()),
    }
}

/// Checks a version of a key that exists. Everywhere past this check, version 0 means a deletion,
/// and version 1 that there is no earlier one.
pub fn check_live(version: &KeyValue) -> Result<(), Breach> {
    let is_created_now = version.create_revision == version.mod_revision;
    match version.version > 1 || (version.version == 1 && is_created_now) {
        true => Ok(()),
        false => Err(Breach::Versions),
    }
}

/// grpc-proxy passes on the version of the etcd behind it, but answers MemberList itself, with no header.
pub fn check_members(url: &str, members: &MemberListResponse) -> Result<(), Unsuitable> {
    match members.header {
        Some(_) => Ok(()),
        None => Err(Unsuitable::GrpcProxy { url: url.into() }),
    }
}

/// Refuses a release of etcd that is known to make the barrier false.
pub fn check_version(url: &str, version: &str) -> Result<(), Unsuitable> {
    let mut numbers = version
        .split(['.', '-', '+'])
        .map(|part| part.parse().unwrap_or(0));
    let found: [u64; 3] = std::array::from_fn(|_| numbers.next().unwrap_or(0));
    match FIRST_SAFE.into_iter().find(|safe| found[..2] <= safe[..2]) {
        Some(needed) if found < needed => Err(Unsuitable::Version {
            url: url.into(),
            version: version.into(),
            needed,
        }),
        _ => Ok(()),
    }
}

#[test]
fn each_series_names_its_own_first_good_version() {
    let needed = |version| match check_version("u", version) {
        Err(Unsuitable::Version { needed, .. }) => Some(needed),
        _ => None,
    };
    assert_eq!(needed("3.3.27"), Some([3, 4, 42]));
    assert_eq!(needed("3.5.27"), Some([3, 5, 28]));
    assert_eq!(needed("3.6.0-rc.1"), Some([3, 6, 9]));
    assert_eq!(needed("unknown"), Some([3, 4, 42]));
    for safe in ["3.4.42", "3.5.30", "3.6.9", "3.7.0", "4.0.0"] {
        assert_eq!(needed(safe), None);
    }
}
