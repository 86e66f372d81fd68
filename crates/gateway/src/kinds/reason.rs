//! Why a kind goes the way that it does.

use std::fmt;

use super::Way;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The cache follows it, and serves the versions that kube-apiserver has shown.
    Shown,
    /// Its first read will have it followed.
    Unused,
    Checking,
    /// The check takes too long to hold reads for.
    StillChecking,
    /// The cache knows the kind, and this kube-apiserver does not have it.
    NotServed,
    /// The cache has no definition of it.
    Unknown,
    /// An APIService hands its group to another server.
    Aggregated,
    /// Events expire, many in one revision, and kube-apiserver has no watch cache for them.
    Expiring,
    /// kube-apiserver keeps it in another etcd, or under another prefix.
    Elsewhere,
    /// Something in its definition is beyond the cache.
    Unsupported(String),
    /// kube-apiserver does not let the cache list or watch it.
    Unlistable(String),
    /// A cache with only the Kubernetes API may not list or watch it, which is the operator's choice.
    NotPermitted,
    /// Such a cache holds no secrets unless it is told to.
    Secret,
    /// The store will not record its floor, or the defaults with which kube-apiserver shows it.
    Unrecorded(String),
}

impl Reason {
    pub fn way(&self) -> Way {
        match self {
            Self::Shown | Self::Unused => Way::Memory,
            Self::Checking => Way::Held,
            _ => Way::PassedOn,
        }
    }

    /// Whether an operator may have something to mend.
    pub fn is_a_finding(&self) -> bool {
        matches!(
            self,
            Self::Elsewhere | Self::Unlistable(_) | Self::Unrecorded(_) | Self::StillChecking
        )
    }

    pub fn label(&self) -> &'static str {
        match self {
            Self::Shown => "shown",
            Self::Unused => "unused",
            Self::Checking | Self::StillChecking => "checking",
            Self::NotServed => "not-served",
            Self::Unknown => "unknown",
            Self::Aggregated => "aggregated",
            Self::Expiring => "expiring",
            Self::Elsewhere => "elsewhere",
            Self::Unsupported(_) => "unsupported",
            Self::Unlistable(_) => "unlistable",
            Self::NotPermitted => "not-permitted",
            Self::Secret => "secret",
            Self::Unrecorded(_) => "unrecorded",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Shown => "served as kube-apiserver has shown it",
            Self::Unused => "nobody has read it yet",
            Self::Checking => "not yet found in the store",
            Self::StillChecking => {
                "kube-apiserver or the store does not answer the cache's checks, or kube-apiserver lags \
                 behind the CRD and needs a restart; the cache's log says which"
            }
            Self::NotServed => "kube-apiserver does not serve it",
            Self::Unknown => "not a kind or version that this Tidemark knows",
            Self::Aggregated => "an APIService hands it to another server",
            Self::Expiring => "its objects expire, and kube-apiserver keeps no cache of them",
            Self::Elsewhere => "kube-apiserver keeps it in another etcd, or under another --prefix",
            Self::NotPermitted => "the cache may not list and watch it",
            Self::Secret => "secrets are served only with --cache-secrets",
            Self::Unsupported(why) => return write!(out, "the cache cannot serve it: {why}"),
            Self::Unrecorded(why) => {
                return write!(
                    out,
                    "the store will not record how kube-apiserver shows it ({why}); end an alarm with \
                     `etcdctl alarm disarm`, or let the cache's user write that key with \
                     `etcdctl role grant-permission ROLE --prefix readwrite KEY`"
                );
            }
            Self::Unlistable(why) => {
                return write!(out, "the cache's user lacks rights.yaml's rights: {why}");
            }
        })
    }
}
