//! Gives the keys of an export their versions.
//!
//! A version that started again at 1 would pass a compare that is out of date. etcd's API cannot set
//! one, so each key is first put empty, once for each earlier version.

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_history::KeyRange;
use tidemark_kube::{Verdict, judge};
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::mvccpb::KeyValue;

use super::export::{TXN_BYTES, TXN_KEYS, put};
use super::remote::{CALLS_AT_ONCE, Extent, Remote};
use super::verify::is_data;
use crate::config::REQUEST;
use crate::endpoints::explain;
use crate::objects::Objects;

/// These take a few minutes if they are all of one key, and a tenth of etcd's default quota.
const MAX_PUTS: i64 = 1_000_000;

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct VersionArgs {
    /// Prefixes whose keys start again at version 1, since no client compares their versions. Kubernetes' clients do not
    // It spares a put for each write that such a key has ever had. It is off because an outdated compare
    // would pass. Turn it on when the export asks for it. See journal/bugs/export_repeats_versions.md.
    #[arg(long, value_name = "PREFIX,..", value_delimiter = ',', help_heading = REQUEST)]
    reset_versions: Vec<String>,
}

impl VersionArgs {
    pub fn keeps(&self, pair: &KeyValue) -> bool {
        let is_under = |prefix: &String| pair.key.starts_with(prefix.as_bytes());
        is_data(pair) && !self.reset_versions.iter().any(is_under)
    }

    /// Leaves each key of `source` in `etcd` one put short of its version.
    pub async fn prepare(
        &self,
        store: &Remote,
        source: Extent,
        etcd: &Remote,
    ) -> anyhow::Result<()> {
        let (mut keys, mut owed) = (store.keys(source, "reading versions"), Vec::new());
        while let Some(pair) = keys.try_next().await? {
            if pair.version > 1 && self.keeps(&pair) {
                owed.push((pair.version - 1, pair.key));
            }
        }
        owed.sort();
        let Some((most, busiest)) = owed.last() else {
            return Ok(());
        };
        let total: i64 = owed.iter().map(|(puts, _)| puts).sum();
        if total > MAX_PUTS {
            bail!(
                "to keep the keys' versions would take {total} puts, of which {most} are for {}, and \
                 the limit is {MAX_PUTS}: name the prefixes whose versions no client compares, as in \
                 --reset-versions /registry/",
                busiest.escape_ascii()
            );
        }
        ensure_readable(store, &owed).await?;
        let longest = owed.iter().map(|(_, key)| key.len()).fold(1, usize::max);
        let keys_at_once = (TXN_BYTES / longest).clamp(1, TXN_KEYS);
        // A transaction may put a key only once.
        let round =
            |nth: i64| owed[owed.partition_point(|(puts, _)| *puts < nth)..].chunks(keys_at_once);
        stream::iter((1..=*most).flat_map(round))
            .map(Ok)
            .try_for_each_concurrent(CALLS_AT_ONCE, |batch| put_empty(etcd, batch))
            .await
            .context("cannot raise the keys' versions")
    }
}

/// Beyond version 1, only the store's note shows that a partial object has replaced none with an owner.
async fn ensure_readable(store: &Remote, owed: &[(i64, Bytes)]) -> anyhow::Result<()> {
    let Some(objects) = Objects::among(store.kv(), KeyRange::default(), true).await? else {
        return Ok(());
    };
    let in_collections =
        (owed.iter()).filter_map(|(_, key)| Some((key, objects.collection_of(key)?)));
    stream::iter(in_collections)
        .map(Ok)
        .try_for_each_concurrent(CALLS_AT_ONCE, async |(key, collection)| {
            let pair = store.get(key.clone()).await?;
            ensure!(
                pair.is_none_or(|it| judge(collection, key, &it.value) != Verdict::Partial),
                "{} has no spec, so at its version a cache in front of etcd would take it for \
                 damaged: give it a spec, or name its prefix in --reset-versions",
                key.escape_ascii()
            );
            Ok(())
        })
        .await
}

async fn put_empty(etcd: &Remote, batch: &[(i64, Bytes)]) -> anyhow::Result<()> {
    let empty = |(_, key): &(i64, Bytes)| {
        put(&KeyValue {
            key: key.clone(),
            ..Default::default()
        })
    };
    let request = TxnRequest {
        success: batch.iter().map(empty).collect(),
        ..Default::default()
    };
    etcd.kv().txn(request).await.map(drop).map_err(explain)
}
