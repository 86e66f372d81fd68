//! Reads and amends the record in the store, and renews the cache's lease with each look.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_history::{KeyRange, Revision};
use tidemark_mirror::{Era, Mirror, Need, View};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{
    Compare, PutRequest, RangeRequest, RangeResponse, RequestOp, TxnRequest,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::record::{Record, Sightings, Validity};
use super::{Definitions, Knowledge, has_dispute, has_unheard};
use crate::http::HttpApi;
use crate::refused_write::is_refused_write;
use crate::timing::{
    DEFINITIONS_INTERVAL, DEFINITIONS_LEASE, DEFINITIONS_RENEWAL, DEFINITIONS_RETRY_PAUSE,
    DEFINITIONS_SILENCE, DEFINITIONS_TIMEOUT,
};

/// What one look at the record came to.
enum Outcome {
    /// The record as the look left it, and the revision at which it was read.
    Recorded(Record, Revision),
    /// Another cache wrote first.
    Overtaken,
    /// The store takes no write of the key, or its value is no record. This much could be read, and
    /// nothing if the store denies that too.
    Refused(Option<Record>, String),
}

/// Since when the other caches are bound to reckon with this one's meanings, by the lease's clock.
#[derive(Default)]
struct Standing {
    /// When the last look began.
    looked: Option<Instant>,
    /// The start of the lease that it earned.
    lease_start: Option<Instant>,
    /// For each position in `own` that has lost a meaning, the revision since which it has lost none.
    drops: Vec<(usize, Revision)>,
    /// Whether the last look could not speak for a disputed meaning.
    was_unheard: bool,
    /// When the cache entered a dispute that the others may not know of yet.
    announced: Option<Instant>,
}

impl Standing {
    /// Takes in a look that began at `looked`, and returns the start of the lease that it earns.
    fn advance(&mut self, looked: Instant, now: Instant, limits: &[(usize, Validity)]) -> Instant {
        let drops = limits.iter().map(|(position, it)| (*position, it.since));
        let drops = Vec::from_iter(drops.filter(|(_, since)| *since > Revision(0)));
        let may_be_new = (self.lease_start)
            .is_none_or(|start| start + DEFINITIONS_LEASE <= now && drops != self.drops);
        let is_unheard = has_unheard(limits);
        let is_heard_again = std::mem::replace(&mut self.was_unheard, is_unheard) && !is_unheard;
        // Nothing is served under a meaning that is unheard, so there is nothing to wait for either.
        let is_disputed = has_dispute(limits) && !is_unheard;
        let previous = self.looked.replace(looked);
        self.drops = drops;
        self.announced = ((may_be_new || is_heard_again)
            .then_some(now)
            .or(self.announced))
        .filter(|it| is_disputed && looked < *it + DEFINITIONS_SILENCE);
        // Of a disputed meaning, a look shows only that some cache has spoken for it since the last.
        *(self.lease_start).insert(previous.filter(|_| is_disputed).unwrap_or(looked))
    }
}

fn store_of(mirror: &Mirror) -> Result<KvClient<Channel>, Status> {
    let channel = mirror.probed_channel().map(KvClient::new);
    channel.ok_or_else(|| Status::unavailable("no member answers"))
}

fn has_objects(view: &View) -> bool {
    let collections = view.indexes.catalog.collections().iter();
    let mut keys = collections.map(|it| KeyRange::prefix(it.prefix.as_bytes()));
    keys.any(|keys| !view.head.positions(&keys).is_empty())
}

impl Definitions {
    /// Asks again while there is no answer, since the mirror may have left a frozen member meanwhile.
    async fn read(&self, mirror: &Mirror) -> Result<RangeResponse, Status> {
        let ask = async || {
            let request = RangeRequest {
                key: self.key.clone(),
                ..RangeRequest::default()
            };
            store_of(mirror)?.range(request).await
        };
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(ask());
            if let Ok(Some(answer)) = timeout(DEFINITIONS_INTERVAL / 2, attempts.next()).await {
                return answer.map(tonic::Response::into_inner);
            }
        }
    }

    /// Reads the record. With `seen`, it also amends it if need be.
    async fn look(
        &self,
        mirror: &Mirror,
        mut seen: Option<&mut Sightings>,
    ) -> anyhow::Result<Outcome> {
        let began = Instant::now();
        let mut answer = match self.read(mirror).await {
            Err(why) if why.code() == Code::PermissionDenied => {
                return Ok(Outcome::Refused(None, why.message().into()));
            }
            answer => answer?,
        };
        let revision = Revision(answer.header.unwrap_or_default().revision);
        let stored = answer.kvs.pop();
        let decoded = (stored.as_ref()).map(|it| Record::decode(&it.value, it.mod_revision));
        let found = match decoded {
            Some(Err(why)) => {
                return Ok(Outcome::Refused(Some(Record::default()), why.to_string()));
            }
            Some(Ok(found)) => found,
            None => Record::default(),
        };
        let (mut amended, during) = (found.clone(), began..Instant::now());
        if let Some(seen) = &mut seen {
            (self.own.iter()).for_each(|own| amended.amend(own, seen, revision, &during));
        }
        if amended == found {
            return Ok(Outcome::Recorded(found, revision));
        }
        let unchanged = Compare {
            key: self.key.clone(),
            target: CompareTarget::Mod.into(),
            result: CompareResult::Equal.into(),
            target_union: Some(TargetUnion::ModRevision(
                stored.map_or(0, |it| it.mod_revision),
            )),
            ..Compare::default()
        };
        let put = RequestPut(PutRequest {
            key: self.key.clone(),
            value: serde_json::to_vec(&amended)?.into(),
            ..PutRequest::default()
        });
        let write = TxnRequest {
            compare: vec![unchanged],
            success: vec![RequestOp { request: Some(put) }],
            failure: Vec::new(),
        };
        let answer = store_of(mirror)?.txn(write).await;
        // Until our meanings are in the record, the others earn leases without speaking for theirs.
        if let Some(seen) = seen.filter(|_| !self.own.iter().all(|own| found.has(own))) {
            match answer.as_ref().is_ok_and(|it| it.get_ref().succeeded) {
                true => seen.restart(Instant::now()),
                false => *seen = Sightings::default(),
            }
        }
        Ok(match answer {
            Err(why) if is_refused_write(&why) => {
                Outcome::Refused(Some(found), why.message().into())
            }
            Ok(answer) if !answer.get_ref().succeeded => Outcome::Overtaken,
            answer => answer.map(|_| Outcome::Recorded(amended, revision))?,
        })
    }

    fn limits_in(&self, record: Option<&Record>, is_refused: bool) -> Vec<(usize, Validity)> {
        let validity = |own| record.map_or(Validity::UNKNOWN, |it| it.validity(own, is_refused));
        let all = self.own.iter().map(validity);
        all.enumerate()
            .filter(|(_, it)| *it != Validity::default())
            .collect()
    }

    /// Waits until the next look is `due` by the lease's clock, or a client waits for it.
    async fn rest_until(&self, due: Instant) {
        let due = Instant::now() + (due - self.lease.now());
        sleep(DEFINITIONS_RETRY_PAUSE).await;
        _ = timeout_at(due, self.wanted.notified()).await;
    }
}

impl HttpApi {
    /// Keeps the record and this cache's knowledge of it up to date.
    pub(crate) async fn follow_definitions(self: Arc<Self>) {
        let (definitions, mirror) = (&self.definitions, &self.mirror);
        if definitions.own.is_empty() {
            return;
        }
        let has_begun = |view: &View| view.indexes.era != Era::NONE;
        mirror.history().wait_until(has_begun).await;
        // A cache that holds only other keys, for etcd's clients, need not ask the store every second.
        if !definitions.takes_part_from_start && !mirror.is_edge() {
            tokio::select! {
                biased;
                () = definitions.wanted.notified() => {}
                _ = mirror.history().wait_until(has_objects) => {}
            }
        }
        let (mut seen, mut standing) = (Sightings::default(), Standing::default());
        let (mut has_warned, mut last_era) = (false, mirror.era());
        loop {
            let (looked, era, takes_part) = (
                definitions.lease.now(),
                mirror.era(),
                definitions.takes_part(mirror),
            );
            // A restored record may lack our meanings, and the others may have read it already.
            if std::mem::replace(&mut last_era, era) != era {
                (seen, standing) = Default::default();
            }
            // It notes no counts meanwhile, so it could not tell afterwards which have stood still.
            if !takes_part {
                seen = Sightings::default();
            }
            let look = definitions.look(mirror, takes_part.then_some(&mut seen));
            let (record, read_at) = match timeout(DEFINITIONS_TIMEOUT, look).await {
                Ok(Ok(Outcome::Recorded(record, read_at))) => (Some(record), Some(read_at)),
                Ok(Ok(Outcome::Refused(record, why))) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(key = ?definitions.key, why, "cannot record the definitions of the collections, so reads over HTTP get 429 unless the key has their definition and no other");
                    }
                    (record, None)
                }
                Ok(Ok(Outcome::Overtaken)) => {
                    sleep(self.jitter(DEFINITIONS_RETRY_PAUSE..2 * DEFINITIONS_RETRY_PAUSE)).await;
                    continue;
                }
                Ok(Err(_)) | Err(_) => {
                    // The other caches may not have reached the store either.
                    seen = Sightings::default();
                    match definitions.hold_up_reads() {
                        true => sleep(DEFINITIONS_RETRY_PAUSE).await,
                        false => (definitions.rest_until(looked + DEFINITIONS_INTERVAL / 2)).await,
                    }
                    continue;
                }
            };
            definitions.is_denied.store(record.is_none(), Relaxed);
            let limits = definitions.limits_in(record.as_ref(), read_at.is_none());
            let now = definitions.lease.now();
            let next = now + DEFINITIONS_INTERVAL;
            if has_dispute(&limits) && !takes_part {
                standing = Standing::default();
                definitions.knowledge.send_replace(Knowledge::None);
                definitions.rest_until(next).await;
                continue;
            }
            let lease_start = standing.advance(looked, now, &limits);
            if standing.announced.is_some() {
                definitions.knowledge.send_replace(Knowledge::Announcing);
                sleep(DEFINITIONS_INTERVAL).await;
                continue;
            }
            // A mirror hears of the record's revision only when it asks, and a list from before
            // that could not be followed by a watch.
            let since = limits.iter().map(|(_, validity)| validity.since).max();
            let has_announced = has_dispute(&limits) && !definitions.are_known();
            if has_announced || since > Some(mirror.history().view().revision()) {
                _ = timeout(DEFINITIONS_INTERVAL, mirror.fresh_view(Need::Changes)).await;
            }
            definitions.publish(limits);
            definitions.lease.cover(era, read_at.unwrap_or_default());
            definitions
                .lease
                .extend_to(era, lease_start + DEFINITIONS_LEASE);
            // The limits had to be in place before the lease. This wakes those who wait for both.
            definitions.knowledge.send_modify(|_| {});
            (definitions.rest_until(next.min(lease_start + DEFINITIONS_RENEWAL))).await;
        }
    }
}
