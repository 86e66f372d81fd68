//! Looks for the store's objects, under the mirror's prefix and under any other.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tonic::{Code, Status};

use crate::barrier::Probed;
use crate::upstream::Upstream;
use crate::upstream::members::greet;
use crate::upstream::source::Source;
use crate::upstream::watch::{Update, Watch, WatchOptions};

/// Where Kubernetes keeps its objects unless it is told otherwise.
const USUAL_ROOT: &[u8] = b"/registry/";
/// More than caches keep under a prefix for themselves. Those keys do not show that it is right.
const MAX_OWN_KEYS: i64 = 16;
/// Pages grow from the first size to the second, since etcd counts all later keys for each.
const FIRST_PAGE_KEYS: i64 = 500;
const MAX_PAGE_KEYS: i64 = 16_000;

/// Where the objects lie.
pub enum Found {
    Here,
    /// None is in a collection, and this key would be if the prefix were another.
    Elsewhere(Bytes),
    Nowhere,
    /// Upstream is a cache with the same prefix, which has keys and misses no objects so far.
    NotMissed,
}

pub struct Search {
    source: Source,
    /// Whether the last search read all keys, and took more than a page for that.
    was_long: bool,
    /// Whether it was refused some keys.
    was_denied: bool,
    /// Whether it found a key under the prefix.
    has_keys: bool,
}

impl Search {
    pub fn new(upstream: &Arc<Upstream>, start: Probed) -> Self {
        Self {
            source: Source::new(upstream, start, upstream.members.preferred()),
            was_long: false,
            was_denied: false,
            has_keys: false,
        }
    }

    /// Says where the objects lie at `through` or later, and whether the prefix has any key. There were
    /// none anywhere at `none_at`. It keeps trying until it knows.
    pub async fn run(&mut self, none_at: Option<Revision>, through: Revision) -> (Found, bool) {
        // The feed waits for this, so it must not stay at a member that the feed has left.
        let preferred = self.source.upstream.members.preferred().clone();
        self.source.move_to(preferred);
        loop {
            match self.try_run(none_at, through).await {
                Ok(found) => return (found, self.has_keys),
                Err(failure) => self.source.move_on("check the prefix", &failure).await,
            }
        }
    }

    async fn try_run(
        &mut self,
        none_at: Option<Revision>,
        through: Revision,
    ) -> anyhow::Result<Found> {
        if let Some(after) = none_at.filter(|_| self.was_long && !self.was_denied) {
            // The watch may have been denied, so after a failure the keys are read again.
            let has_news = self.has_news(after, through).await;
            if !has_news.inspect_err(|_| self.was_long = false)? {
                return Ok(Found::Nowhere);
            }
        }
        // That cache can tell while it is starting, and cannot list keys yet.
        if self.is_behind_same_prefix() && self.is_right_upstream().await? {
            return Ok(Found::NotMissed);
        }
        let upstream = self.source.upstream.clone();
        let firsts = self.keys(upstream.keys(), MAX_OWN_KEYS + 1).await?;
        let first = firsts.into_iter().find(|key| !own_keys::is_own(key));
        self.has_keys = first.is_some();
        match first {
            // That cache looks outside the prefix, and moves to no revision with objects only there.
            None if self.is_behind_same_prefix() => return Ok(Found::Nowhere),
            None => {}
            Some(key) if upstream.catalog().collection_of(&key).is_some() => {
                return Ok(Found::Here);
            }
            Some(_) => {
                for collection in upstream.catalog().collections() {
                    let keys = KeyRange::prefix(collection.prefix.as_bytes());
                    if !self.keys(&keys, 1).await?.is_empty() {
                        return Ok(Found::Here);
                    }
                }
            }
        }
        // Its first key may have come since it was asked.
        if self.is_behind_same_prefix() && self.is_right_upstream().await? {
            return Ok(Found::NotMissed);
        }
        let elsewhere = self.find_elsewhere().await?;
        Ok(elsewhere.map_or(Found::Nowhere, Found::Elsewhere))
    }

    async fn find_elsewhere(&mut self) -> anyhow::Result<Option<Bytes>> {
        (self.was_long, self.was_denied) = (false, false);
        for range in [KeyRange::prefix(USUAL_ROOT), KeyRange::default()] {
            if let Some(key) = self.find_object(range).await? {
                return Ok(Some(key));
            }
        }
        // A prefix such as `/` has keys, and still leads to none of the objects among them.
        match self.was_denied {
            true => self.find_object(self.source.upstream.keys().clone()).await,
            false => Ok(None),
        }
    }

    /// Whether a key that could change the outcome has been made between two revisions. In a large
    /// store, reading those events is much cheaper than reading the keys again.
    async fn has_news(&mut self, after: Revision, through: Revision) -> anyhow::Result<bool> {
        let upstream = self.source.upstream.clone();
        let options = WatchOptions {
            keys: KeyRange::default(),
            followed: self.source.followed.clone(),
            with_previous: false,
            is_etcd: upstream.is_etcd(self.source.member()),
        };
        let is_news = |key: &[u8]| {
            is_misplaced(&upstream, key)
                || upstream.catalog().collection_of(key).is_some()
                || (!self.has_keys && upstream.keys().contains(key) && !own_keys::is_own(key))
        };
        let opening = Watch::open(self.source.channel().await?, options, after);
        let mut watch = self.source.patience.wait(opening).await?;
        loop {
            match self.source.patience.wait(watch.next_or_progress()).await? {
                Update::Compacted(_) => return Ok(true),
                Update::Events { events, .. }
                    if events.iter().any(|it| is_news(&it.version.key)) =>
                {
                    return Ok(true);
                }
                Update::Events { through: at, .. } if at >= through => return Ok(false),
                Update::Events { .. } | Update::Fragment => {}
            }
        }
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

    /// A misplaced key in `range`. It skips nothing, since objects may lie below any directory.
    async fn find_object(&mut self, mut range: KeyRange) -> anyhow::Result<Option<Bytes>> {
        let (upstream, mut limit) = (self.source.upstream.clone(), FIRST_PAGE_KEYS);
        loop {
            let page = self.keys(&range, limit).await?;
            let found = page.iter().find(|key| is_misplaced(&upstream, key));
            let (None, Some(last)) = (found, page.get(limit as usize - 1)) else {
                return Ok(found.cloned());
            };
            range.start = KeyRange::successor(last);
            (limit, self.was_long) = (MAX_PAGE_KEYS.min(2 * limit), true);
        }
    }

    /// The first keys of `range`, or none if the mirror has no right to them.
    async fn keys(&mut self, range: &KeyRange, limit: i64) -> anyhow::Result<Vec<Bytes>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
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
                self.was_denied = true;
                return Ok(Vec::new());
            }
            answer => answer?.into_inner(),
        };
        self.source.followed.revision_in(answer.header.as_ref())?;
        Ok(answer.kvs.into_iter().map(|pair| pair.key).collect())
    }
}

/// Whether `key` would be in one of the collections, if the prefix were another.
fn is_misplaced(upstream: &Upstream, key: &[u8]) -> bool {
    let below_root = upstream.settings.root().trim_end_matches('/').len();
    let (catalog, text) = (&upstream.catalog(), String::from_utf8_lossy(key));
    let mut directories = (catalog.collections().iter()).map(|it| &it.prefix[below_root..]);
    directories.any(|it| text.contains(it)) && catalog.collection_of(key).is_none()
}
