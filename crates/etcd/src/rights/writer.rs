//! Who is behind a call that may have been passed on.

use http::HeaderValue;
use sha2::{Digest, Sha256};
use tidemark_net::Caller;

/// Whom the lists of writers judge.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Writer {
    /// An administrator, or a server that makes a call of its own and has judged it.
    #[default]
    Exempt,
    /// The holder of a certificate, by the digest of its name.
    Named(u128),
    /// The call does not say, as those of clients do not.
    Unstated,
}

impl Writer {
    /// A client with a server's certificate, or a cache with kube-apiserver's. It is on no
    /// list, but must keep its own keys.
    const UNLISTED_SERVER: Self = Self::Named(0);

    pub fn named(name: &str) -> Self {
        let digest = Sha256::digest(name);
        Self::Named(u128::from_be_bytes(
            *digest.first_chunk().expect("it has 32 bytes"),
        ))
    }

    pub fn from_header(value: Option<&HeaderValue>) -> Self {
        match value.and_then(|it| it.to_str().ok()).unwrap_or_default() {
            "exempt" => Self::Exempt,
            digest => digest.parse().map_or(Self::Unstated, Self::Named),
        }
    }

    pub fn to_header(self) -> Option<HeaderValue> {
        match self {
            Self::Exempt => Some(HeaderValue::from_static("exempt")),
            Self::Named(digest) => digest.to_string().try_into().ok(),
            Self::Unstated => None,
        }
    }

    /// What follows if `caller` claims this. `None` if it may not speak for another.
    pub fn claimed_by(self, caller: &Caller) -> Option<Self> {
        match self {
            Self::Unstated if caller.is_admin() => Some(Self::Exempt),
            Self::Unstated if caller.speaks_for_others() => Some(Self::UNLISTED_SERVER),
            Self::Unstated => Some(Self::named(caller.name())),
            Self::Exempt if caller.may_be_cache() && !caller.speaks_for_others() => {
                Some(Self::UNLISTED_SERVER)
            }
            claim => caller.speaks_for_others().then_some(claim),
        }
    }

    /// Whether it may change the keys that Tidemark's servers keep.
    pub fn keeps_own_keys(self) -> bool {
        self == Self::Exempt || self == Self::UNLISTED_SERVER
    }
}
