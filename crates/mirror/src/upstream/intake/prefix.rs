//! Checks that the objects lie where the mirror looks for them.
//!
//! A mirror with a mistyped prefix would say that there are no objects, and its bookmarks would carry
//! watchers past changes for good. So until it has seen a key of its own, it moves to a revision
//! only after it has looked there for objects under another prefix, and found none.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tokio::time::{Instant, sleep_until};
use tonic::{Code, Status};

use crate::barrier::Probed;
use crate::proof::Prefix;
use crate::timing::{MAX_PREFIX_REST, MISPLACED_PAUSE, PREFIX_REST_FACTOR};
use crate::upstream::members::greet;
use crate::upstream::source::Source;
use crate::upstream::{Batch, Upstream, revision_in};

/// Where Kubernetes keeps its objects unless it is told otherwise.
const USUAL_ROOT: &[u8] = b"/registry/";
/// A search for objects reads at most so many pages of keys. Each skips the rest of a directory.
const SEARCHED_PAGES: usize = 16;
const PAGE_KEYS: i64 = 500;
/// After those pages it tries this many of the last key's parents as the root, from the top.
const ROOT_DEPTHS: usize = 4;

pub struct PrefixCheck {
    source: Source,
    /// The store is left alone until then.
    next: Instant,
}

impl PrefixCheck {
    pub fn new(upstream: &Arc<Upstream>, start: Probed) -> Self {
        // What was found empty may have been another history.
        upstream.proof.prefix.send_modify(|prefix| {
            if *prefix == Prefix::Empty || upstream.proof.misses_objects.load(Relaxed) {
                *prefix = Prefix::Unchecked;
            }
        });
        Self {
            source: Source::new(upstream, start, upstream.members.preferred()),
            next: Instant::now(),
        }
    }

    /// Returns once a check that began after this call has not found the prefix wrong.
    pub async fn pass(&mut self) {
        let upstream = self.source.upstream.clone();
        while *upstream.proof.prefix.borrow() != Prefix::Right {
            sleep_until(self.next).await;
            let began = Instant::now();
            let found = match self.check().await {
                Ok(found) => found,
                Err(failure) => {
                    self.source.move_on("check the prefix", &failure).await;
                    continue;
                }
            };
            self.next = Instant::now() + MAX_PREFIX_REST.min(began.elapsed() * PREFIX_REST_FACTOR);
            // The keys that it holds are right for etcd's clients, so the mirror goes on for them.
            let holds =
                |key: &Bytes| upstream.settings.serves_etcd && upstream.keys().contains(key);
            let held = found.as_ref().err().filter(|key| holds(key));
            (upstream.proof.misses_objects).store(held.is_some(), Release);
            if let Some(key) = held {
                tracing::warn!(
                    prefix = upstream.settings.prefix,
                    elsewhere = %key.escape_ascii(),
                    "the objects under --prefix lie in none of its collections, so only the etcd port is served"
                );
                upstream.proof.prefix.send_replace(Prefix::Right);
                return;
            }
            let Err(key) = found.map(|prefix| upstream.proof.prefix.send_replace(prefix)) else {
                return;
            };
            if *upstream.proof.prefix.borrow() != Prefix::Wrong {
                tracing::error!(
                    prefix = upstream.settings.prefix,
                    elsewhere = %key.escape_ascii(),
                    "no objects lie under --prefix, but there are some elsewhere; serving nothing until --prefix is corrected, a key is written under it, or --allow-empty-prefix is given"
                );
                upstream.proof.prefix.send_replace(Prefix::Wrong);
            }
            self.next += MISPLACED_PAUSE;
        }
    }

    /// Call before `batch` is applied. The first key of a collection shows the prefix to be right.
    pub fn heal_by(&self, batch: &Batch) {
        let Upstream { proof, catalog, .. } = &*self.source.upstream;
        let mut keys = batch.changes.iter().map(|change| &change.record.key);
        if proof.misses_objects.load(Relaxed) && keys.any(|it| catalog.collection_of(it).is_some())
        {
            proof.misses_objects.store(false, Release);
        }
    }

    /// The inner error is the key of an object that lies elsewhere.
    async fn check(&mut self) -> anyhow::Result<Result<Prefix, Bytes>> {
        // That cache can tell while it is starting, and cannot list keys yet.
        if self.is_behind_same_prefix() && self.is_right_upstream().await? {
            return Ok(Ok(Prefix::Right));
        }
        let upstream = self.source.upstream.clone();
        let own = upstream.keys();
        let Some(first) = self.keys(own, 1).await?.pop() else {
            // That cache looks outside the prefix, and moves to no revision with objects only there.
            if self.is_behind_same_prefix() {
                return Ok(Ok(Prefix::Empty));
            }
            for range in [KeyRange::prefix(USUAL_ROOT), KeyRange::default()] {
                if let Some(key) = self.find_object(range).await? {
                    return Ok(Err(key));
                }
            }
            return Ok(Ok(Prefix::Empty));
        };
        if upstream.catalog.collection_of(&first).is_some() {
            return Ok(Ok(Prefix::Right));
        }
        for collection in upstream.catalog.collections() {
            let keys = KeyRange::prefix(collection.prefix.as_bytes());
            if !self.keys(&keys, 1).await?.is_empty() {
                return Ok(Ok(Prefix::Right));
            }
        }
        // A prefix such as `/` has keys, and still leads to none of the objects among them.
        Ok((self.find_object(own.clone()).await?).map_or(Ok(Prefix::Right), Err))
    }

    fn is_behind_same_prefix(&self) -> bool {
        self.source.member().has_same_prefix.load(Relaxed)
    }

    async fn is_right_upstream(&mut self) -> anyhow::Result<bool> {
        let (channel, upstream) = (self.source.channel().await?, self.source.upstream.clone());
        let greeting = greet(&channel, upstream.keys());
        let answer = self.source.patience.wait(greeting).await?;
        Ok(answer.has_same_prefix && answer.has_right_prefix)
    }

    /// A key in `range` that would be in one of the collections, if the prefix were another.
    async fn find_object(&mut self, mut range: KeyRange) -> anyhow::Result<Option<Bytes>> {
        let upstream = self.source.upstream.clone();
        let (catalog, root) = (&upstream.catalog, upstream.settings.root());
        let below_root = root.trim_end_matches('/').len();
        let directories = || (catalog.collections().iter()).map(|it| &it.prefix[below_root..]);
        let is_object = |key: &&Bytes| {
            let text = String::from_utf8_lossy(key);
            directories().any(|it| text.contains(it)) && catalog.collection_of(key).is_none()
        };
        for _ in 0..SEARCHED_PAGES {
            let page = self.keys(&range, PAGE_KEYS).await?;
            let found = page.iter().find(is_object);
            let (None, Some(last)) = (found, page.get(PAGE_KEYS as usize - 1)) else {
                return Ok(found.cloned());
            };
            let slash = last.iter().rposition(|&byte| byte == b'/');
            let directory = slash.filter(|&at| at > 0).map(|at| &last[..=at]);
            let beyond = directory.and_then(|it| KeyRange::prefix(it).end);
            range.start = beyond.unwrap_or_else(|| KeyRange::successor(last));
        }
        // The pages went on one large kind. The other kinds lie beside it, under one of its parents.
        let slashes = (0..range.start.len()).filter(|&at| range.start[at] == b'/');
        for parent in slashes.take(ROOT_DEPTHS).map(|at| &range.start[..at]) {
            for directory in directories() {
                let keys = KeyRange::prefix(&[parent, directory.as_bytes()].concat());
                if let Some(key) = self.keys(&keys, 1).await?.iter().find(is_object) {
                    return Ok(Some(key.clone()));
                }
            }
        }
        Ok(None)
    }

    /// The first keys of `range`, or none if the mirror has no right to them.
    async fn keys(&mut self, range: &KeyRange, limit: i64) -> anyhow::Result<Vec<Bytes>> {
        let (key, range_end) = range.to_etcd();
        let request = RangeRequest {
            key,
            range_end,
            limit,
            keys_only: true,
            // That cache may follow this one, and its barrier would then wait for this check.
            serializable: self.is_behind_same_prefix(),
            ..RangeRequest::default()
        };
        let mut client =
            KvClient::new(self.source.channel().await?).max_decoding_message_size(usize::MAX);
        let answer = match self.source.patience.wait(client.range(request)).await {
            Err(failure)
                if failure.downcast_ref().map(Status::code) == Some(Code::PermissionDenied) =>
            {
                return Ok(Vec::new());
            }
            answer => answer?.into_inner(),
        };
        revision_in(answer.header.as_ref(), self.source.start.identity)?;
        Ok(answer.kvs.into_iter().map(|pair| pair.key).collect())
    }
}
