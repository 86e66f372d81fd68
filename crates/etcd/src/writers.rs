//! Keeps a collection that names its `writers` from all other writers.
//!
//! The store judges by the records that it holds, whichever cache has forwarded the call, since a cache
//! knows only its own prefix. In front of etcd the cache judges.

use std::sync::Arc;

use http::HeaderValue;
use sha2::{Digest, Sha256};
use tidemark_history::KeyRange;
use tidemark_kube::Collection;
use tidemark_kv::Error;
use tidemark_net::{Peer, not_serving};
use tonic::Status;

use crate::backend::Backend;
use crate::call::Call;

/// Who is behind a call that may have been forwarded.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Writer {
    /// An administrator, or a server that makes a call of its own and has judged it.
    #[default]
    Exempt,
    /// The holder of a certificate, by the digest of its name.
    Named(u128),
    /// The call does not say, as those of clients and of 0.5.0 do not.
    Unstated,
}

impl Writer {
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

    /// What follows if `peer` claims this. Only a server can speak for another.
    pub fn claimed_by(self, peer: &Peer) -> Self {
        match self {
            Self::Exempt | Self::Named(_) if peer.speaks_for_others() => self,
            _ if peer.caller.is_admin() => Self::Exempt,
            _ => Self::named(peer.caller.name()),
        }
    }

    fn named(name: &str) -> Self {
        let digest = Sha256::digest(name);
        Self::Named(u128::from_be_bytes(
            *digest.first_chunk().expect("it has 32 bytes"),
        ))
    }

    fn may_write(self, collection: &Collection) -> bool {
        let writers = collection.write_rights.writers.as_ref();
        self == Self::Exempt
            || writers.is_none_or(|all| all.iter().any(|it| Self::named(it) == self))
    }
}

/// The collections that a caller may not write.
pub struct ClosedCollections(Vec<Arc<Collection>>);

impl ClosedCollections {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Refuses a range that could hold one of their keys, whether or not it does.
    pub fn check(&self, keys: &KeyRange) -> Result<(), Status> {
        let mut all = self.0.iter();
        match all.find(|it| keys.overlaps(&KeyRange::prefix(it.prefix.as_bytes()))) {
            None => Ok(()),
            Some(closed) => Err(Status::permission_denied(format!(
                "tidemark: the caller is not among the writers of {}",
                closed.resource()
            ))),
        }
    }
}

impl<B: Backend> Call<B> {
    pub async fn closed_collections(&self) -> Result<ClosedCollections, Status> {
        let (backend, writer) = (&self.front.backend, self.route.writer);
        if writer == Writer::Exempt {
            return Ok(ClosedCollections(Vec::new()));
        }
        let mut known = backend.collections_with_writers();
        if known.is_none() {
            (backend.ready_to_watch().await).map_err(|why| not_serving(why.message()))?;
            known = backend.collections_with_writers();
        }
        let mut closed = known.ok_or(Error::TooManyRequests)?;
        closed.retain(|it| !writer.may_write(it));
        Ok(ClosedCollections(closed))
    }
}
