//! Holds `tidemark put` and `delete` to the rules of a write over HTTP, where a key is an object's.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, anyhow, bail};
use bytes::Bytes;
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::{LISTINGS, prefix_of_listing, record_key};
use tidemark_kube::write::{self, WholeValue, Write, WriteVerb};
use tidemark_kube::{Collection, CollectionsRecord};
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RangeResponse, RequestOp, TxnRequest,
};
use tidemark_proto::mvccpb::KeyValue;
use tonic::transport::Channel;

use crate::client::{PAGE_KEYS, revision_of};
use crate::collections::DEFAULT_PREFIX;
use crate::endpoints::explain;

/// How often a write is tried while others to its key come first.
const ATTEMPTS: usize = 100;

/// The collections that a range of keys touches.
pub struct Objects {
    client: KvClient<Channel>,
    keys: KeyRange,
    /// Those of the longest prefix first.
    collections: Vec<Arc<Collection>>,
}

impl Objects {
    /// `None` if no object can lie among `keys`.
    pub async fn among(client: KvClient<Channel>, keys: KeyRange) -> anyhow::Result<Option<Self>> {
        let mut found = Self {
            client,
            keys,
            collections: Vec::new(),
        };
        let listings = found
            .read(&KeyRange::prefix(LISTINGS.as_bytes()), 0)
            .await?
            .kvs;
        let mut prefixes =
            Vec::from_iter(listings.iter().filter_map(|it| prefix_of_listing(&it.key)));
        prefixes.push(DEFAULT_PREFIX.into());
        prefixes.sort();
        prefixes.dedup();
        let keys = found.keys.clone();
        let touches = |prefix: &str| keys.overlaps(&KeyRange::prefix(prefix.as_bytes()));
        for prefix in prefixes.iter().rev().filter(|it| touches(it)) {
            let stored = found
                .read(&KeyRange::key(record_key(prefix).as_bytes()), 0)
                .await?
                .kvs;
            let record = (stored.first())
                .map(|it| CollectionsRecord::decode(&it.value, Revision(it.mod_revision)));
            // Like the store, this goes only by the records that caches serve.
            if let Ok(record) = record.transpose().map(Option::unwrap_or_default)
                && record.moved_to.is_none()
                && let Ok(catalog) = record.catalog(prefix)
            {
                let all = catalog.collections().iter().cloned();
                (found.collections)
                    .extend(all.filter(|it| touches(&it.prefix) && it.unknown_key.is_none()));
            }
        }
        Ok(Some(found).filter(|it| !it.collections.is_empty()))
    }

    /// Writes the one key, and returns the revision.
    pub async fn put(&self, value: &[u8], is_forced: bool) -> anyhow::Result<i64> {
        let (collection, key) = (&*self.collections[0], &*self.keys.start);
        let decide = |stored: Option<&KeyValue>| {
            let stored = stored.map(|it| (&*it.value, Revision(it.mod_revision)));
            let whole = WholeValue {
                collection,
                key,
                value,
                stored,
            };
            whole.check_intact()?;
            match is_forced {
                true => Ok(Some(value.to_vec())),
                false => (whole.complete(rand::random(), unix_time()?))
                    .map_err(|why| anyhow!("{why} (--force stores the value as it is)")),
            }
        };
        Ok(self.swap(decide).await?.revision)
    }

    /// Deletes the one key, or marks its object for deletion if that has finalizers.
    pub async fn delete(&self) -> anyhow::Result<Swapped> {
        let (collection, key) = (&self.collections[0], &*self.keys.start);
        let decide = |stored: Option<&KeyValue>| {
            let Some((pair, object)) =
                stored.and_then(|it| Some((it, with_finalizers(collection, it)?)))
            else {
                return Ok(None);
            };
            let deletion =
                Write::new(collection.clone(), WriteVerb::Delete, "", "").with_body(b"", 0)?;
            let mut marked = deletion.apply(Some(&object), unix_time()?)?.object;
            let encoding = write::encoding_of(&pair.value);
            Ok(Some(write::encode(
                collection,
                key,
                &mut marked,
                encoding,
                &pair.value,
            )?))
        };
        self.swap(decide).await
    }

    /// A range goes in one revision, so it cannot wait for any of its objects.
    pub async fn require_no_finalizers(&self) -> anyhow::Result<()> {
        for collection in &self.collections {
            let own = KeyRange::prefix(collection.prefix.as_bytes());
            let mut rest = if self.keys.covers(&own) {
                own
            } else {
                self.keys.clone()
            };
            loop {
                let page = self.read(&rest, PAGE_KEYS).await?;
                if let Some(held) =
                    (page.kvs.iter()).find(|it| with_finalizers(collection, it).is_some())
                {
                    let key = String::from_utf8_lossy(&held.key);
                    bail!(
                        "nothing was deleted, because {key} has finalizers: delete it by itself, or give --force"
                    );
                }
                match page.kvs.last().filter(|_| page.more) {
                    Some(last) => rest.start = KeyRange::successor(&last.key),
                    None => break,
                }
            }
        }
        Ok(())
    }

    /// Puts the value that `decide` makes of the stored one, or deletes the key if that is `None`.
    async fn swap(
        &self,
        decide: impl Fn(Option<&KeyValue>) -> anyhow::Result<Option<Vec<u8>>>,
    ) -> anyhow::Result<Swapped> {
        let key = || self.keys.start.clone();
        for _ in 0..ATTEMPTS {
            let stored = self.read(&self.keys, 0).await?.kvs.pop();
            let value = decide(stored.as_ref())?.map(Bytes::from);
            let (existed, exists) = (stored.is_some(), value.is_some());
            let is_unchanged = Compare {
                key: key(),
                target: CompareTarget::Mod.into(),
                target_union: Some(TargetUnion::ModRevision(
                    stored.map_or(0, |it| it.mod_revision),
                )),
                ..Compare::default()
            };
            let request = Some(match value {
                Some(value) => Request::RequestPut(PutRequest {
                    key: key(),
                    value,
                    ..Default::default()
                }),
                None => Request::RequestDeleteRange(DeleteRangeRequest {
                    key: key(),
                    ..Default::default()
                }),
            });
            let request = TxnRequest {
                compare: vec![is_unchanged],
                success: vec![RequestOp { request }],
                failure: Vec::new(),
            };
            let answer = self
                .client
                .clone()
                .txn(request)
                .await
                .map_err(explain)?
                .into_inner();
            if answer.succeeded {
                let revision = revision_of(answer.header)?;
                return Ok(Swapped {
                    existed,
                    exists,
                    revision,
                });
            }
        }
        bail!("nothing was written, because other writes to the key kept coming first")
    }

    async fn read(&self, keys: &KeyRange, limit: i64) -> anyhow::Result<RangeResponse> {
        let (key, range_end) = keys.to_etcd();
        let request = RangeRequest {
            key,
            range_end,
            limit,
            ..RangeRequest::default()
        };
        let answer = self.client.clone().range(request).await.map_err(explain);
        Ok(answer.context("nothing was written")?.into_inner())
    }
}

/// What a write has done to its key.
pub struct Swapped {
    pub existed: bool,
    pub exists: bool,
    pub revision: i64,
}

/// The stored object, if it has finalizers. A damaged value has none.
fn with_finalizers(collection: &Collection, pair: &KeyValue) -> Option<serde_json::Value> {
    let object = write::load(
        collection,
        &pair.key,
        &pair.value,
        Revision(pair.mod_revision),
    )
    .ok()?;
    Some(object).filter(|it| !it["metadata"]["finalizers"][0].is_null())
}

fn unix_time() -> anyhow::Result<i64> {
    Ok(UNIX_EPOCH.elapsed()?.as_secs().try_into()?)
}
