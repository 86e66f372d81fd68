//! Keeps a watch or a list that is passed on from continuing across a restore of the store, of
//! which kube-apiserver knows nothing.
//!
//! A revision that both histories may have used does not say what a client holds. But one whose
//! connection has listed the same objects since the restore holds the new ones.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use http::request::Parts;
use parking_lot::Mutex;
use tidemark_net::Peer;

use crate::attributes::option;

/// Beyond this they are forgotten, and some clients list once more.
const MAX_REMEMBERED: usize = 1 << 20;

/// The lists since a restore, each as a hash of its connection and of the objects that it is about.
#[derive(Default)]
pub struct ListsSinceRestore {
    hasher: RandomState,
    lists: Mutex<HashSet<u64>>,
}

impl ListsSinceRestore {
    /// `restores` is how many there have been.
    pub fn note(&self, restores: u64, peer: &Peer, list: &Parts) {
        let (hash, mut lists) = (self.hash(restores, peer, list), self.lists.lock());
        if lists.len() >= MAX_REMEMBERED {
            lists.clear();
        }
        lists.insert(hash);
    }

    pub fn has_list_for(&self, restores: u64, peer: &Peer, request: &Parts) -> bool {
        let hash = self.hash(restores, peer, request);
        self.lists.lock().contains(&hash)
    }

    fn hash(&self, restores: u64, peer: &Peer, request: &Parts) -> u64 {
        let selectors =
            ["fieldSelector", "labelSelector"].map(|it| option(request, it).unwrap_or_default());
        let path = request.uri.path().replacen("/watch/", "/", 1);
        (self.hasher).hash_one((restores, peer.connection.id(), path, selectors))
    }
}
