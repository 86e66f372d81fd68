//! Holds `tidemark put` and `delete` to the rules of a write over HTTP, where a key is an object's.
//!
//! Each attempt reads the records of collections and the objects, and writes with one transaction
//! that compares all of them. What cannot be read fails the command, unless that is forced.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::{LISTINGS, prefix_of_listing, record_key};
use tidemark_kube::write::{Change, Effect, Outcome, check_intact};
use tidemark_kube::{Collection, CollectionsRecord};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RangeResponse, RequestOp, TxnRequest,
};
use tidemark_proto::mvccpb::KeyValue;
use tonic::transport::Channel;

use crate::client::revision_of;
use crate::collections::DEFAULT_PREFIX;
use crate::endpoints::explain;
use crate::pages::{PAGE_KEYS, Pages};

/// How often a write is tried while others to its keys come first.
const ATTEMPTS: usize = 100;
const FORCED_PUT: &str = "--force stores the value as it is";
const FORCED_DELETE: &str = "--force deletes without looking for finalizers";

/// What a command has done, and at which revision.
pub enum Done {
    Put(i64),
    Marked(i64),
    Deleted { keys: i64, revision: i64 },
}

/// A range of keys, and the collections that it touches.
pub struct Objects {
    client: KvClient<Channel>,
    keys: KeyRange,
    is_forced: bool,
    /// Those of the longest prefix first.
    collections: Vec<Arc<Collection>>,
    /// True while the records of those are as they were read.
    same_records: Vec<Compare>,
}

impl Objects {
    /// `None` if no object can lie among `keys`.
    pub async fn among(
        client: KvClient<Channel>,
        keys: KeyRange,
        is_forced: bool,
    ) -> anyhow::Result<Option<Self>> {
        let mut found = Self {
            client,
            keys,
            is_forced,
            collections: Vec::new(),
            same_records: Vec::new(),
        };
        found.read_records().await?;
        Ok(Some(found).filter(|it| !it.collections.is_empty()))
    }

    /// Writes the one key. That deletes an object which was only waiting for its finalizers to go.
    pub async fn put(&mut self, value: &[u8]) -> anyhow::Result<Done> {
        for _ in 0..ATTEMPTS {
            let stored = self.read_key(&self.keys.start).await?;
            let request = self.request_to_put(value, stored.as_ref())?;
            let same = is_unchanged(&self.keys.start, stored.as_ref());
            if let Some(done) = self.write_if(same, request).await? {
                return Ok(done);
            }
        }
        bail!("nothing was written, because other writes to the key kept coming first")
    }

    /// Deletes the one key, or marks its object for deletion if that has finalizers.
    pub async fn delete(&mut self) -> anyhow::Result<Done> {
        for _ in 0..ATTEMPTS {
            let stored = self.read_key(&self.keys.start).await?;
            let request = match &stored {
                Some(pair) => match self.deletion_of(pair)? {
                    Some(it) if it.effect == Effect::Nothing => {
                        return Ok(Done::Marked(pair.mod_revision));
                    }
                    outcome => self.request(outcome.and_then(|it| it.value), pair.lease),
                },
                None => self.request(None, 0),
            };
            let same = is_unchanged(&self.keys.start, stored.as_ref());
            match self.write_if(same, request).await? {
                Some(Done::Put(revision)) => return Ok(Done::Marked(revision)),
                Some(done) => return Ok(done),
                None => {}
            }
        }
        bail!("nothing was deleted, because other writes to the key kept coming first")
    }

    /// A range goes in one revision, so it cannot wait for any of its objects.
    pub async fn delete_all(&mut self) -> anyhow::Result<Done> {
        let mut checked = 0;
        for _ in 0..ATTEMPTS {
            checked = self.require_no_finalizers(checked).await?;
            let (key, range_end) = self.keys.to_etcd();
            let none_newer = Compare {
                key,
                range_end,
                target: CompareTarget::Mod.into(),
                result: CompareResult::Less.into(),
                target_union: Some(TargetUnion::ModRevision(checked + 1)),
            };
            let judged_by = self.same_records.clone();
            if let Some(done) = self.write_if(none_newer, self.request(None, 0)).await? {
                return Ok(done);
            } else if self.same_records != judged_by {
                checked = 0;
            }
        }
        bail!("nothing was deleted, because others keep writing these keys ({FORCED_DELETE})")
    }

    /// Checks the keys that were written after the revision `checked`, and returns a later one.
    async fn require_no_finalizers(&self, checked: i64) -> anyhow::Result<i64> {
        let (key, range_end) = self.keys.to_etcd();
        let mut pages = Pages::at_latest_revisions(RangeRequest {
            key,
            range_end,
            limit: PAGE_KEYS,
            min_mod_revision: if checked > 0 { checked + 1 } else { 0 },
            ..RangeRequest::default()
        });
        let mut oldest_page = i64::MAX;
        while let Some(page) = pages.next(|request| self.read(request)).await? {
            oldest_page = oldest_page.min(revision_of(page.header)?);
            for pair in &page.kvs {
                ensure!(
                    (self.deletion_of(pair)?).is_none_or(|it| it.effect == Effect::Delete),
                    "nothing was deleted, because {} has finalizers: delete it by itself, or give --force",
                    String::from_utf8_lossy(&pair.key)
                );
            }
        }
        Ok(oldest_page)
    }

    /// `None` for a key that is no object's.
    fn deletion_of(&self, pair: &KeyValue) -> anyhow::Result<Option<Outcome>> {
        let Some(collection) = self.collection_of(&pair.key) else {
            return Ok(None);
        };
        let (change, now) = (Change::delete(collection.clone(), &pair.key), unix_time()?);
        match change.and_then(|it| it.apply(Some(version_of(pair)), now)) {
            Ok(outcome) => Ok(Some(outcome)),
            Err(why) => bail!("nothing was deleted, because {why} ({FORCED_DELETE})"),
        }
    }

    fn request_to_put(&self, value: &[u8], stored: Option<&KeyValue>) -> anyhow::Result<Request> {
        let key = &self.keys.start;
        if let Some(collection) = self.collection_of(key) {
            check_intact(collection, key, value, stored.map_or(&[], |it| &it.value))?;
            if !self.is_forced {
                let (change, now) = (
                    Change::put(collection.clone(), key, value, rand::random()),
                    unix_time()?,
                );
                let outcome = change.and_then(|it| it.apply(stored.map(version_of), now));
                let outcome = outcome.map_err(|why| anyhow!("{why} ({FORCED_PUT})"))?;
                return Ok(self.request(outcome.value, stored.map_or(0, |it| it.lease)));
            }
        }
        Ok(self.request(Some(value.to_vec()), 0))
    }

    /// Puts `value` with `lease`, or deletes the keys.
    fn request(&self, value: Option<Vec<u8>>, lease: i64) -> Request {
        let (key, mut range_end) = self.keys.to_etcd();
        if range_end == KeyRange::successor(&key) {
            range_end.clear();
        }
        match value {
            Some(value) => Request::RequestPut(PutRequest {
                key,
                value: value.into(),
                lease,
                ..Default::default()
            }),
            None => Request::RequestDeleteRange(DeleteRangeRequest {
                key,
                range_end,
                prev_kv: false,
            }),
        }
    }

    /// `None` if `condition` fails or a record has changed. The records have then been read again.
    async fn write_if(
        &mut self,
        condition: Compare,
        request: Request,
    ) -> anyhow::Result<Option<Done>> {
        let request = TxnRequest {
            compare: [&[condition], &self.same_records[..]].concat(),
            success: vec![RequestOp {
                request: Some(request),
            }],
            failure: Vec::new(),
        };
        let mut answer = self
            .client
            .txn(request)
            .await
            .map_err(explain)?
            .into_inner();
        if !answer.succeeded {
            self.read_records().await?;
            return Ok(None);
        }
        let revision = revision_of(answer.header)?;
        Ok(Some(
            match answer.responses.pop().and_then(|it| it.response) {
                Some(Response::ResponseDeleteRange(it)) => Done::Deleted {
                    keys: it.deleted,
                    revision,
                },
                _ => Done::Put(revision),
            },
        ))
    }

    pub fn collection_of(&self, key: &[u8]) -> Option<&Arc<Collection>> {
        (self.collections.iter()).find(|it| key.starts_with(it.prefix.as_bytes()))
    }

    async fn read_records(&mut self) -> anyhow::Result<()> {
        let (key, range_end) = KeyRange::prefix(LISTINGS.as_bytes()).to_etcd();
        let listings = RangeRequest {
            key,
            range_end,
            ..RangeRequest::default()
        };
        let listings = self.read(listings).await?.kvs;
        let mut prefixes =
            Vec::from_iter(listings.iter().filter_map(|it| prefix_of_listing(&it.key)));
        prefixes.push(DEFAULT_PREFIX.into());
        prefixes.retain(|it| self.touches(it));
        prefixes.sort();
        prefixes.dedup();
        (self.collections, self.same_records) = Default::default();
        for prefix in prefixes.iter().rev() {
            let key = record_key(prefix);
            let stored = self.read_key(key.as_bytes()).await?;
            (self.same_records).push(is_unchanged(key.as_bytes(), stored.as_ref()));
            match self.collections_in(prefix, stored) {
                Ok(all) => self.collections.extend(all),
                Err(_) if self.is_forced => {}
                Err(why) => bail!(
                    "nothing was written, because the record of collections in {key} cannot be used: {why} (--force goes on without it)"
                ),
            }
        }
        Ok(())
    }

    /// Those of a `record` that the keys touch.
    fn collections_in(
        &self,
        prefix: &str,
        record: Option<KeyValue>,
    ) -> anyhow::Result<Vec<Arc<Collection>>> {
        let record =
            record.map(|it| CollectionsRecord::decode(&it.value, Revision(it.mod_revision)));
        let record = record.transpose()?.unwrap_or_default();
        // Its clients have left, so no controller waits for these copies.
        if record.moved_to.is_some() {
            return Ok(Vec::new());
        }
        let mut all = record.catalog(prefix)?.collections().to_vec();
        all.retain(|it| self.touches(&it.prefix));
        match all.iter().find_map(|it| it.unknown_key.as_ref()) {
            Some(key) => bail!("this release does not know its key {key:?}"),
            None => Ok(all),
        }
    }

    fn touches(&self, prefix: &str) -> bool {
        self.keys.overlaps(&KeyRange::prefix(prefix.as_bytes()))
    }

    async fn read_key(&self, key: &[u8]) -> anyhow::Result<Option<KeyValue>> {
        let request = RangeRequest {
            key: key.to_vec().into(),
            ..RangeRequest::default()
        };
        Ok(self.read(request).await?.kvs.pop())
    }

    async fn read(&self, request: RangeRequest) -> anyhow::Result<RangeResponse> {
        let answer = self.client.clone().range(request).await.map_err(explain);
        Ok(answer.context("nothing was written")?.into_inner())
    }
}

fn is_unchanged(key: &[u8], stored: Option<&KeyValue>) -> Compare {
    let revision = stored.map_or(0, |it| it.mod_revision);
    Compare {
        key: key.to_vec().into(),
        target: CompareTarget::Mod.into(),
        target_union: Some(TargetUnion::ModRevision(revision)),
        ..Compare::default()
    }
}

fn version_of(pair: &KeyValue) -> (&[u8], Revision) {
    (&pair.value, Revision(pair.mod_revision))
}

fn unix_time() -> anyhow::Result<i64> {
    Ok(UNIX_EPOCH.elapsed()?.as_secs().try_into()?)
}
