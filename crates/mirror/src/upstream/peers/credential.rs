//! What ties a cache's calls to its offer in etcd.

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bytes::Bytes;
use tidemark_proto::tidemark::v1::{Offer, ShareRequest};

use crate::upstream::refill::Rank;

/// A cache makes a new one for each copy, so whoever has lost etcd since the last knows nothing of it.
pub struct Credential {
    key: Ed25519KeyPair,
    /// See [`Offer::receipt`].
    pub receipt: Bytes,
}

impl Credential {
    /// The one with this number among those of a process, whose `secret` they all come from.
    pub fn derive(secret: &[u8; 32], number: u64) -> Self {
        let derived = |purpose: u8| {
            digest(
                &SHA256,
                &[&secret[..], &number.to_le_bytes(), &[purpose]].concat(),
            )
        };
        Self {
            key: Ed25519KeyPair::from_seed_unchecked(derived(0).as_ref())
                .expect("any 32 bytes will do"),
            receipt: Bytes::copy_from_slice(derived(1).as_ref()),
        }
    }

    pub fn public_key(&self) -> Bytes {
        Bytes::copy_from_slice(self.key.public_key().as_ref())
    }

    /// A request that is good only at the cache of that offer.
    pub fn request_to(&self, giver: &Offer) -> ShareRequest {
        ShareRequest {
            public_key: self.public_key(),
            signature: Bytes::copy_from_slice(self.key.sign(&name_of(giver)).as_ref()),
            ..ShareRequest::default()
        }
    }
}

/// Whether the holder of the request's key has meant it for the cache of that offer.
pub fn is_signed_for(request: &ShareRequest, giver: &Offer) -> bool {
    let key = UnparsedPublicKey::new(&ED25519, &request.public_key);
    key.verify(&name_of(giver), &request.signature).is_ok()
}

fn name_of(giver: &Offer) -> Vec<u8> {
    [giver.url.as_bytes(), &[0], &giver.fingerprint].concat()
}

/// The rank of the cache that has this key.
pub fn rank_of(public_key: &[u8]) -> Rank {
    (public_key.first_chunk()).map_or(0, |bytes| Rank::from_le_bytes(*bytes))
}
