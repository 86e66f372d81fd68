//! Compares a finished copy with what its source holds now.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::future::ready;

use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use tidemark_cache::HttpApi;
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::mvccpb::event::EventType;

use super::remote::{Pairs, Remote};

/// Checks that `copy` has exactly the keys that `source` has now, each `is_same` as the original,
/// and returns the source's revision.
///
/// Leases go on ending while writers are stopped. So a key may be missing on one side if its lease
/// has ended at the source, or is in `ended`, the leases known to have ended in the copy.
pub async fn verify(
    source: &Remote,
    copy: Pairs<'_>,
    mut ended: HashSet<i64>,
    is_same: fn(&KeyValue, &KeyValue) -> bool,
) -> anyhow::Result<i64> {
    let extent = source.extent().await?;
    // Caches may keep running, and the end of a lease can make one write its own key.
    let is_data = |pair: &KeyValue| ready(pair.key != HttpApi::ADVANCE_KEY);
    let mut originals = source.pairs(extent, "verifying").try_filter(is_data);
    let mut copy = copy.try_filter(is_data);
    let (mut original, mut copied) = (originals.try_next().await?, copy.try_next().await?);
    loop {
        let order = match (&original, &copied) {
            (None, None) => break,
            (Some(original), Some(copied)) => original.key.cmp(&copied.key),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
        };
        match (order, &original, &copied) {
            (Ordering::Equal, Some(original), Some(copied)) if is_same(original, copied) => {}
            (Ordering::Less, Some(original), _) if ended.contains(&original.lease) => {}
            (Ordering::Greater, _, Some(copied)) if copied.lease != 0 => {
                let has_ended = ended.contains(&copied.lease)
                    || source.granted_ttl(copied.lease).await?.is_none();
                ensure!(has_ended, changed(copied));
                ended.insert(copied.lease);
            }
            (Ordering::Greater, _, Some(pair)) | (_, Some(pair), _) => bail!(changed(pair)),
            _ => unreachable!("the side that sorts first has a key"),
        }
        if order.is_le() {
            original = originals.try_next().await?;
        }
        if order.is_ge() {
            copied = copy.try_next().await?;
        }
    }
    Ok(extent.revision)
}

/// Checks that nothing but the end of a lease has changed `source` after the revision `compared`,
/// and returns its revision now.
///
/// A comparison takes as long as the copy and sees one revision. The events since then take a moment.
pub async fn ensure_unwritten_since(source: &Remote, compared: i64) -> anyhow::Result<i64> {
    let reached = source.extent().await?.revision;
    let events = source.events(compared, reached).await;
    let mut ended = HashSet::new();
    for event in events.context("cannot tell whether the source was written during the copy")? {
        let is_deletion = event.r#type() == EventType::Delete;
        let pair = event.kv.unwrap_or_default();
        let lease = event.prev_kv.map_or(0, |previous| previous.lease);
        let may_have_expired = is_deletion && lease != 0;
        if may_have_expired && !ended.contains(&lease) && source.granted_ttl(lease).await?.is_none()
        {
            ended.insert(lease);
        }
        let has_expired = may_have_expired && ended.contains(&lease);
        ensure!(
            has_expired || pair.key == HttpApi::ADVANCE_KEY,
            changed(&pair)
        );
    }
    Ok(reached)
}

fn changed(pair: &KeyValue) -> String {
    format!(
        "{} changed during the copy: stop every writer, and start again",
        pair.key.escape_ascii()
    )
}
