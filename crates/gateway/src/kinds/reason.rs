//! Why a kind goes the way that it does.

use std::fmt;

use super::Way;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reason {
    /// Shown equal to what these releases of kube-apiserver serve.
    Equal(String),
    Comparing,
    /// The comparison takes too long to hold reads for.
    StillComparing,
    /// The cache knows the kind, and this kube-apiserver does not have it.
    NotServed,
    /// The cache has no definition of it.
    Unknown,
    /// Its objects are stored in another version than the one that the cache knows.
    Converted,
    /// kube-apiserver changes even a newly written object as it reads it, in this way.
    ChangedOnRead(&'static str),
    /// kube-apiserver keeps it in another etcd, or under another prefix.
    Elsewhere,
    /// The cache cannot read a stored value, such as an encrypted one.
    Unreadable(String),
    /// kube-apiserver does not let the cache list it.
    Unlistable(String),
    /// This object is not the same on both sides.
    Differs(String),
}

impl Reason {
    pub fn way(&self) -> Way {
        match self {
            Self::Equal(_) => Way::Memory,
            Self::Comparing => Way::Held,
            _ => Way::PassedOn,
        }
    }

    /// Whether it is a comparison's outcome that an operator may be able to mend.
    pub fn is_a_finding(&self) -> bool {
        matches!(
            self,
            Self::Elsewhere | Self::Unreadable(_) | Self::Unlistable(_) | Self::Differs(_)
        )
    }

    pub fn label(&self) -> &'static str {
        match self {
            Self::Equal(_) => "equal",
            Self::Comparing | Self::StillComparing => "comparing",
            Self::NotServed => "not-served",
            Self::Unknown => "unknown",
            Self::Converted => "converted",
            Self::ChangedOnRead(_) => "changed-on-read",
            Self::Elsewhere => "elsewhere",
            Self::Unreadable(_) => "unreadable",
            Self::Unlistable(_) => "unlistable",
            Self::Differs(_) => "differs",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Equal(releases) => write!(out, "the same as from kube-apiserver {releases}"),
            Self::Comparing => write!(out, "not yet compared with kube-apiserver"),
            Self::StillComparing => write!(out, "still being compared with kube-apiserver"),
            Self::NotServed => write!(out, "kube-apiserver does not serve it"),
            Self::Unknown => write!(out, "aggregated, or not a kind that this Tidemark knows"),
            Self::Converted => write!(
                out,
                "stored in another version, which kube-apiserver converts"
            ),
            Self::ChangedOnRead(how) => write!(out, "kube-apiserver {how} as it reads"),
            Self::Elsewhere => write!(
                out,
                "kube-apiserver keeps it in another etcd, or under another --prefix"
            ),
            Self::Unreadable(why) => write!(out, "the cache cannot serve it: {why}"),
            Self::Unlistable(why) => {
                write!(out, "the cache cannot list it at kube-apiserver: {why}")
            }
            Self::Differs(object) => write!(
                out,
                "{object} is stored otherwise than kube-apiserver serves it"
            ),
        }
    }
}
