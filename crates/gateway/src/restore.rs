//! Keeps a watch or a list from continuing across a restore of the store, of which kube-apiserver
//! knows nothing.
//!
//! A revision that both histories may have used does not say what a client holds. But one whose
//! connection has listed the same objects since the restore holds the new ones.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use http::request::Parts;
use parking_lot::Mutex;
use tidemark_net::Peer;
use tokio::time::Instant;

use crate::attributes::option;

/// Beyond this they are forgotten, and some clients list once more.
const MAX_REMEMBERED: usize = 1 << 20;
/// Twice the longest pause between two tries of client-go.
const RETURN_OF_CLIENTS: Duration = Duration::from_secs(120);

/// The replaced history's last revisions, which kube-apiserver may have handed out although the cache
/// never saw them. Any revision may be one until the clients have come back, and so may those that
/// the new history has used by then.
#[derive(Default)]
pub struct UnseenEnd(Mutex<Option<Return>>);

struct Return {
    restores: u64,
    /// When the first client came back, which may be long after the restore.
    began: Instant,
    ended_at: Option<i64>,
}

impl UnseenEnd {
    pub fn may_include(&self, restores: u64, revision: i64) -> bool {
        let latest = self.0.lock();
        let latest = latest.as_ref().filter(|it| it.restores == restores);
        (latest.and_then(|it| it.ended_at)).is_none_or(|ended_at| revision <= ended_at)
    }

    /// Notes that clients can be served. `current` is the new history's revision, if that is known.
    pub fn note_client(&self, restores: u64, current: Option<i64>) {
        let mut latest = self.0.lock();
        latest.take_if(|it| it.restores < restores);
        let latest = latest.get_or_insert(Return {
            restores,
            began: Instant::now(),
            ended_at: None,
        });
        if latest.began.elapsed() >= RETURN_OF_CLIENTS {
            latest.ended_at = latest.ended_at.or(current);
        }
    }
}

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

#[tokio::test(start_paused = true)]
async fn only_revisions_from_after_the_clients_return_are_beyond_the_replaced_history() {
    let end = UnseenEnd::default();
    tokio::time::sleep(RETURN_OF_CLIENTS).await;
    end.note_client(1, Some(10));
    assert!(end.may_include(1, 11));
    tokio::time::sleep(RETURN_OF_CLIENTS).await;
    for current in [None, Some(20), Some(30)] {
        end.note_client(1, current);
        assert!(end.may_include(1, 20));
        assert_eq!(end.may_include(1, 21), current.is_none());
    }
    assert!(end.may_include(2, 21));
}
