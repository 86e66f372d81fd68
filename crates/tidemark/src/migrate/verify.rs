//! Compares a finished copy with what its source holds now.

use std::cmp::Ordering;
use std::collections::{BTreeSet, HashSet};
use std::future::ready;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_cache::HttpApi;
use tidemark_kube::own_keys;
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::mvccpb::event::EventType;
use tokio::time::sleep;

use super::remote::{CALLS_AT_ONCE, Lease, Leases, Pairs, Remote};

/// A lease that nobody renews can end in the copy this much sooner than at the source.
const EXPIRY_SLACK: Duration = Duration::from_secs(3);
const EXPIRY_POLL: Duration = Duration::from_millis(100);
const ADVICE: &str = "stop every writer, and start again";

/// Finds writes to a source whose writers should be stopped.
///
/// Leases go on expiring meanwhile, so a key may be missing on one side if its lease has expired
/// at the source. A revocation or a renewal is a write like any other, which the copy would undo.
pub struct Verifier<'a> {
    source: &'a Remote,
    /// As they were copied.
    leases: &'a Leases,
    /// The source was read-only before the leases were copied. It then ends none, but it renews
    /// none either, so one has expired once its time is up.
    has_frozen_leases: bool,
    expired: HashSet<i64>,
}

impl<'a> Verifier<'a> {
    pub fn new(source: &'a Remote, leases: &'a Leases, has_frozen_leases: bool) -> Self {
        Self {
            source,
            leases,
            has_frozen_leases,
            expired: HashSet::new(),
        }
    }

    /// Checks that `copy` has exactly the keys that the source has now, each `is_same` as the
    /// original, and returns the source's revision.
    pub async fn compare(
        &mut self,
        copy: Pairs<'_>,
        is_same: impl Fn(&KeyValue, &KeyValue) -> bool,
    ) -> anyhow::Result<i64> {
        let extent = self.source.extent().await?;
        let is_data = |pair: &KeyValue| ready(is_data(pair));
        let mut originals = self.source.pairs(extent, "verifying").try_filter(is_data);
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
                (Ordering::Equal, Some(original), Some(copied)) => {
                    ensure!(is_same(original, copied), changed(original))
                }
                (Ordering::Less, Some(alone), _) | (Ordering::Greater, _, Some(alone)) => {
                    ensure!(self.has_expired(alone.lease).await?, changed(alone))
                }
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

    /// Checks the source's events after the revision `compared`, and returns its revision now.
    ///
    /// A comparison takes as long as the copy and sees one revision. The events take a moment.
    pub async fn check_since(&mut self, compared: i64) -> anyhow::Result<i64> {
        self.check_events(self.source, compared, "source").await
    }

    /// Checks a copy that is running, in which leases have been expiring since the revision `compared`.
    pub async fn check_copy_since(&mut self, copy: &Remote, compared: i64) -> anyhow::Result<()> {
        self.check_events(copy, compared, "copy").await.map(drop)
    }

    /// Checks the leases that have no keys, and so no events. Call it after [`Self::check_since`].
    pub async fn check_leases(&mut self) -> anyhow::Result<()> {
        let (listed, copied) = (self.source.lease_ids().await?, self.leases.keys().copied());
        let in_doubt = &listed ^ &BTreeSet::from_iter(copied);
        let live = self.source.live_leases(in_doubt.clone()).await?;
        let mut granted = live.iter().filter(|(id, _)| !self.leases.contains_key(id));
        if let Some((id, _)) = granted.find(|(_, lease)| !is_of_cache(lease)) {
            bail!("the lease {id:x} was granted during the copy: {ADVICE}");
        }
        let ended = in_doubt.iter().filter(|id| !live.contains_key(id));
        self.expired.extend(ended);
        Ok(())
    }

    /// Gives each lease of a running copy its whole time again, since a renewal at the source leaves
    /// no trace. Call it once the source takes no more of them.
    pub async fn renew_in(&mut self, copy: &Remote) -> anyhow::Result<()> {
        let leases = self.leases.iter().filter(|(_, it)| !is_of_cache(it));
        let ended: Vec<i64> = stream::iter(leases)
            .map(async |(&id, _)| anyhow::Ok((!copy.renew(id).await?).then_some(id)))
            .buffer_unordered(CALLS_AT_ONCE)
            .try_filter_map(async |ended| Ok(ended))
            .try_collect()
            .await
            .context("cannot renew the copy's leases")?;
        for id in ended {
            ensure!(
                self.has_expired(id).await?,
                "the lease {id:x} was renewed during the copy: {ADVICE}"
            );
        }
        Ok(())
    }

    async fn check_events(&mut self, of: &Remote, after: i64, name: &str) -> anyhow::Result<i64> {
        let reached = of.extent().await?.revision;
        let events = of.events(after, reached).await;
        let unknown = || format!("cannot tell whether the {name} was written meanwhile");
        for event in events.with_context(unknown)? {
            let is_deletion = event.r#type() == EventType::Delete;
            let pair = event.kv.unwrap_or_default();
            let lease = event.prev_kv.map_or(0, |previous| previous.lease);
            ensure!(
                !is_data(&pair) || (is_deletion && self.has_expired(lease).await?),
                changed(&pair)
            );
        }
        Ok(reached)
    }

    /// The leases that were excused so far. End them in the copy too: one may have been revoked
    /// when it had little time left, or before it was read, and that cannot be told from an expiry.
    pub fn expired(&self) -> impl Iterator<Item = i64> {
        self.expired.iter().copied()
    }

    async fn has_expired(&mut self, id: i64) -> anyhow::Result<bool> {
        if id == 0 {
            return Ok(false);
        }
        let give_up_at = Instant::now() + EXPIRY_SLACK;
        while !self.expired.contains(&id) && Instant::now() < give_up_at {
            if !self.has_frozen_leases && self.source.live_lease(id).await?.is_some() {
                sleep(EXPIRY_POLL).await;
            } else if (self.leases.get(&id)).is_some_and(|it| Instant::now() < it.lasts_until) {
                break;
            } else {
                self.expired.insert(id);
            }
        }
        Ok(self.expired.contains(&id))
    }
}

pub fn is_data(pair: &KeyValue) -> bool {
    !is_kept_by_caches(&pair.key)
}

/// Caches may keep running, and write such a key again at the copy. None could make up an
/// administrator's record of collections.
fn is_kept_by_caches(key: &[u8]) -> bool {
    HttpApi::is_own_key(key) && own_keys::prefix_of_record(key).is_none()
}

fn is_of_cache(lease: &Lease) -> bool {
    !lease.keys.is_empty() && lease.keys.iter().all(|key| is_kept_by_caches(key))
}

fn changed(pair: &KeyValue) -> String {
    let what = if pair.lease == 0 {
        ""
    } else {
        ", or its lease was renewed or revoked"
    };
    format!(
        "{} changed during the copy{what}: {ADVICE}",
        pair.key.escape_ascii()
    )
}
