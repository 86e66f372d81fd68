//! Holds one name of defaults in the store, and keeps the record true for it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_gateway::{FormsNote, KindName, Recording};
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::DEFAULTS_OF_0_5;
use tidemark_mirror::source::Age;
use tidemark_mirror::{Excerpt, Mirror, Snapshot};
use tidemark_proto::etcdserverpb::{PutRequest, RangeRequest};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use super::record::{Keys, Record};
use crate::Cache;
use crate::gateway::own_keys::{put_all_if_written_at, put_if_written_at};
use crate::refused_write::is_refused_write;

/// Informers keep the old defaults for this long after the last cache with them has died. A cache
/// that is silent for longer, while another has other defaults, costs them one more list.
const LEASE_SECONDS: i64 = 8;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// Between two looks at the cache's own copy of the record and of its holders.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// How long a removal is put off for the comparisons. Each takes one list.
const COMPARISON_PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Holder {
    mirror: Arc<Mirror>,
    excerpt: Arc<Excerpt>,
    keys: Arc<Keys>,
    cache: Arc<Cache>,
    name: String,
    /// Zero while it has none.
    lease: AtomicI64,
    /// Why the last attempt to keep the lease and its key failed, if it did.
    lease_failure: Mutex<Option<Status>>,
}

impl Holder {
    pub fn new(
        mirror: Arc<Mirror>,
        excerpt: Arc<Excerpt>,
        keys: Arc<Keys>,
        cache: Arc<Cache>,
        name: String,
    ) -> Self {
        Self {
            mirror,
            excerpt,
            keys,
            cache,
            name,
            lease: AtomicI64::new(0),
            lease_failure: Mutex::default(),
        }
    }

    pub async fn hold(&self, recording: &watch::Sender<Recording>) -> Infallible {
        tokio::join!(self.keep_lease(), self.keep_record(recording)).0
    }

    /// Spares the informers the wait for the lease's end.
    pub async fn let_go(&self) {
        let id = self.lease.load(Relaxed);
        if id != 0 {
            _ = timeout(CALL_TIMEOUT, self.mirror.revoke_lease(id)).await;
        }
    }

    async fn keep_lease(&self) -> Infallible {
        loop {
            let failure = in_time(self.renew()).await.err();
            let is_passing = failure.as_ref().is_some_and(|it| !is_refused_write(it));
            *self.lease_failure.lock() = failure;
            sleep(match is_passing {
                true => RETRY_PAUSE,
                false => RENEWAL_INTERVAL,
            })
            .await;
        }
    }

    async fn renew(&self) -> tonic::Result<()> {
        let mut id = self.lease.load(Relaxed);
        if id == 0 || !self.mirror.renew_lease(id).await? {
            id = self.mirror.grant_lease(LEASE_SECONDS).await?;
            self.lease.store(id, Relaxed);
        }
        let (key, view) = (self.keys.holder(id), self.mirror.history().view());
        if view.head.get(key.as_bytes()).is_none() {
            let put = PutRequest {
                key: key.into(),
                value: self.name.clone().into(),
                lease: id,
                ..PutRequest::default()
            };
            // A key that does not exist was written at zero.
            put_if_written_at(&self.mirror, [(put.key.clone(), Revision(0))], put).await?;
        }
        Ok(())
    }

    async fn keep_record(&self, recording: &watch::Sender<Recording>) -> Infallible {
        let announce = |new: Recording| {
            recording.send_if_modified(|old| std::mem::replace(old, new.clone()) != new)
        };
        let (mut needs_proof, mut comparing_since) = (true, None);
        loop {
            let view = match needs_proof {
                true => self.excerpt.view(Age::Fresh).await,
                false => self.excerpt.view(Age::Any).await,
            };
            let Ok(state) = view.map(|it| it.state) else {
                needs_proof = true;
                announce(Recording::Pending);
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let (mut kept, record) = (self.keys.held_in(&state), self.keys.record_in(&state));
            let mut compared = (record.as_ref())
                .map_or(Vec::new(), |(it, _)| self.being_compared(&state, it, &kept));
            comparing_since =
                (!compared.is_empty()).then(|| comparing_since.unwrap_or(Instant::now()));
            if comparing_since.is_some_and(|it| it.elapsed() > COMPARISON_PATIENCE) {
                compared.clear();
            }
            kept.extend(compared.iter().cloned());
            let settled = record.filter(|(it, _)| it.amended(&self.name, &kept) == *it);
            needs_proof = settled.is_none();
            let outcome = match settled {
                Some((record, _)) if compared.is_empty() => Ok(Recording::Since(record.since)),
                Some((record, _)) => Ok(Recording::Comparing(record.since, compared)),
                None => {
                    if matches!(
                        *recording.borrow(),
                        Recording::Since(_) | Recording::Comparing(..)
                    ) {
                        announce(Recording::Pending);
                    }
                    let amending = in_time(self.amend(&state, &kept)).await;
                    amending.map(|()| Recording::Pending)
                }
            };
            drop(state);
            match outcome {
                Ok(outcome) => _ = announce(outcome),
                Err(why) => {
                    let (key, message) = (&self.keys.record, why.message());
                    match is_refused_write(&why) {
                        true => _ = announce(Recording::Refused(format!("{key}: {message}"))),
                        false => tracing::debug!(key, message, "cannot write the record yet"),
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// The other defaults that nobody holds, and that one of the cache's kinds has yet to be compared with.
    /// Its history would have to wait for that at their removal.
    fn being_compared(
        &self,
        state: &Snapshot,
        record: &Record,
        held: &BTreeSet<String>,
    ) -> Vec<String> {
        let awaits = |old: &str, kind: &KindName| {
            let note = state.get(self.keys.forms_note(kind).as_bytes());
            note.is_some_and(|it| {
                FormsNote::decode(&it.value.read()).awaits_comparison(old, record.since)
            })
        };
        let is_awaited = |old: &&String| {
            **old != self.name && (self.cache.shown_kinds.names().iter()).any(|it| awaits(old, it))
        };
        record
            .others_than(held)
            .filter(is_awaited)
            .cloned()
            .collect()
    }

    /// Removes all other defaults than those to be `kept`. It does nothing until ours have a holder, since
    /// another cache would remove them at once.
    async fn amend(&self, state: &Snapshot, kept: &BTreeSet<String>) -> tonic::Result<()> {
        if !kept.contains(&self.name) {
            return self.lease_failure.lock().clone().map_or(Ok(()), Err);
        }
        let (found, written_at) = match self.keys.record_in(state) {
            Some(found) => found,
            None => (self.record_of_0_5().await?, Revision(0)),
        };
        let amended = found.amended(&self.name, kept);
        let put = |key: String, value: Vec<u8>| PutRequest {
            key: key.into(),
            value: value.into(),
            ..PutRequest::default()
        };
        let mut puts = vec![put(self.keys.record.clone(), amended.encode())];
        puts.extend(found.removal_by(&amended).map(|removal| {
            let value = serde_json::to_vec(&removal).expect("it is plain data");
            put(self.keys.removal(), value)
        }));
        let unchanged = [(puts[0].key.clone(), written_at)];
        let has_written = put_all_if_written_at(&self.mirror, unchanged, puts).await?;
        if has_written && amended.since != found.since {
            let defaults = &self.name;
            tracing::info!(
                defaults,
                "kube-apiserver's earlier release or feature gates are gone, so the informers of kinds that differ list again"
            );
        }
        Ok(())
    }

    /// What the caches of 0.5.0 had noted, so that an upgrade neither misses a change nor invents one.
    /// While their defaults differed, the value had a mark, and so is the name of none.
    async fn record_of_0_5(&self) -> tonic::Result<Record> {
        let read = async |keys: KeyRange| -> tonic::Result<Vec<_>> {
            let (key, range_end) = keys.to_etcd();
            let request = RangeRequest {
                key,
                range_end,
                ..RangeRequest::default()
            };
            match self.mirror.range(request).await {
                // Then 0.5.0 could not read them either.
                Err(why) if why.status().code() == Code::PermissionDenied => Ok(Vec::new()),
                answer => Ok(answer?.kvs),
            }
        };
        let own = KeyRange::key(self.keys.record_of_0_5.as_bytes());
        let Some(own) = read(own).await?.pop() else {
            return Ok(Record::default());
        };
        // Its first write noted no change, unless clients may have come from another prefix.
        let all = read(KeyRange::prefix(DEFAULTS_OF_0_5.as_bytes())).await?;
        let is_change =
            own.version > 1 || all.iter().any(|it| it.create_revision < own.mod_revision);
        let name = String::from_utf8_lossy(&own.value).into_owned();
        Ok(Record::only(
            name,
            if is_change { own.mod_revision } else { 0 },
        ))
    }
}

async fn in_time<T>(call: impl Future<Output = tonic::Result<T>>) -> tonic::Result<T> {
    let late = |_| Status::unavailable("the store does not answer");
    timeout(CALL_TIMEOUT, call).await.map_err(late)?
}
