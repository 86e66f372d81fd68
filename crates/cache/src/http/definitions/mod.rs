//! Keeps a watch or a paged list from going on under another definition than it began with.
//!
//! A revision says nothing of the definition that it was served under, and a cache keeps nothing on
//! disk. So the caches keep a [`Record`] in one key of the store, which each reads once a second.
//! A cache with only built-in meanings begins that at its first list or watch, so one that serves only
//! etcd's clients disputes nothing.

mod record;

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_kube::{CollectionId, Freshness, Meaning, Status, Verb, WatchStart};
use tidemark_mirror::{Era, Mirror, Need};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::Code;

use self::record::{Record, Sightings, Validity};
use super::{Call, HttpApi};
use crate::timing::{
    BACKFILL_TIMEOUT, DEFINITIONS_INTERVAL, DEFINITIONS_RETRY_PAUSE, DEFINITIONS_SILENCE,
    DEFINITIONS_TIMEOUT,
};

/// The root follows. The key has no slash, so it lies in no collection. The 1 is the record's format.
const KEY_PREFIX: &str = "tidemark_definitions1";
const MAX_REMEMBERED_LISTS: usize = 100_000;

pub struct Definitions {
    key: Bytes,
    own: Vec<Meaning>,
    knowledge: watch::Sender<Knowledge>,
    /// When the first list or watch could have been served.
    first_use: SetOnce<Instant>,
    /// The cache's first revision.
    started: OnceLock<Revision>,
    /// The lists under a disputed meaning or at a reissued revision, each with its connection. Only
    /// those are known to be ours.
    listed: Mutex<HashSet<(u64, CollectionId, Era, Revision)>>,
}

enum Knowledge {
    /// The record has not been read.
    None,
    /// Caches with another meaning must notice ours before we serve under it. By then a meaning that
    /// has no caches left has been dropped too.
    Announcing,
    /// The positions in `own` that do not hold for every revision.
    Limits(Vec<(usize, Validity)>),
}

impl Knowledge {
    fn limits(&self) -> Option<&[(usize, Validity)]> {
        match self {
            Self::Limits(limits) => Some(limits),
            Self::None | Self::Announcing => None,
        }
    }
}

/// What one look at the record came to.
enum Outcome {
    Recorded(Record),
    /// Another cache wrote first.
    Overtaken,
    /// The store is full or denies the key, or its value is no record. This much could be read.
    Refused(Record, String),
}

impl Definitions {
    pub fn new(root: &str, own: Vec<Meaning>) -> Self {
        let root = root.trim_end_matches('/').replace('/', "_");
        Self {
            key: format!("{KEY_PREFIX}{root}").into(),
            knowledge: watch::Sender::new(Knowledge::None),
            first_use: SetOnce::new(),
            started: OnceLock::new(),
            own,
            listed: Mutex::default(),
        }
    }

    pub fn are_known(&self) -> bool {
        self.knowledge.borrow().limits().is_some()
    }

    /// Whether a list or a watch would have to wait for more than one read of the record.
    pub fn hold_up_reads(&self) -> bool {
        !self.are_known() && !self.are_built_in()
    }

    fn are_built_in(&self) -> bool {
        self.own.iter().all(Meaning::is_built_in)
    }

    /// Reads the record, and amends it if need be.
    async fn look(&self, mirror: &Mirror, seen: &mut Sightings) -> anyhow::Result<Outcome> {
        let is_refusal = |it: &tonic::Status| {
            matches!(it.code(), Code::PermissionDenied | Code::ResourceExhausted)
        };
        let mut store = KvClient::new(mirror.shared_channel());
        let read = RangeRequest {
            key: self.key.clone(),
            ..RangeRequest::default()
        };
        let mut answer = match store.range(read).await {
            Err(why) if why.code() == Code::PermissionDenied => {
                return Ok(Outcome::Refused(Record::default(), why.message().into()));
            }
            answer => answer?.into_inner(),
        };
        let (stored, revision) = (answer.kvs.pop(), answer.header.unwrap_or_default().revision);
        let found = match stored.as_ref().map(|it| serde_json::from_slice(&it.value)) {
            Some(Err(why)) => return Ok(Outcome::Refused(Record::default(), why.to_string())),
            Some(Ok(found)) => found,
            None => Record::default(),
        };
        let (mut amended, now) = (found.clone(), Instant::now());
        (self.own.iter()).for_each(|own| amended.amend(own, seen, Revision(revision), now));
        if amended == found {
            return Ok(Outcome::Recorded(found));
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
        Ok(match store.txn(write).await {
            Err(why) if is_refusal(&why) => Outcome::Refused(found, why.message().into()),
            Ok(answer) if !answer.get_ref().succeeded => Outcome::Overtaken,
            answer => answer.map(|_| Outcome::Recorded(amended))?,
        })
    }

    fn limits_in(&self, record: &Record, started: Revision) -> Vec<(usize, Validity)> {
        let all = self.own.iter().map(|own| record.validity(own, started));
        all.enumerate()
            .filter(|(_, it)| *it != Validity::default())
            .collect()
    }

    fn publish(&self, limits: Vec<(usize, Validity)>) {
        let before = self
            .knowledge
            .send_replace(Knowledge::Limits(limits.clone()));
        let is_new = |limit: &&_| before.limits().is_none_or(|it| !it.contains(*limit));
        for (position, _) in limits
            .iter()
            .filter(is_new)
            .filter(|(_, it)| it.is_disputed())
        {
            tracing::warn!(
                name = self.own[*position].name,
                "another cache defines this differently, so its watchers have to list again instead of resuming; give every cache the same --collections"
            );
        }
        if before.limits().is_some_and(has_dispute) && !has_dispute(&limits) {
            *self.listed.lock() = HashSet::new();
        }
    }
}

fn has_dispute(limits: &[(usize, Validity)]) -> bool {
    limits.iter().any(|(_, validity)| validity.is_disputed())
}

impl HttpApi {
    /// Whether caches write `key` by themselves. It then holds none of the users' data.
    pub fn is_own_key(key: &[u8]) -> bool {
        *key == *Self::ADVANCE_KEY
            || (key.starts_with(KEY_PREFIX.as_bytes()) && !key.contains(&b'/'))
    }

    /// Keeps the record and this cache's knowledge of it up to date.
    pub(crate) async fn follow_definitions(self: Arc<Self>) {
        let (definitions, mirror) = (&self.definitions, &self.mirror);
        let first = mirror
            .history()
            .wait_until(|view| view.indexes.era != Era::NONE)
            .await
            .revision();
        let started = *definitions
            .started
            .get_or_init(|| first.max(mirror.probed_revision()));
        if definitions.are_built_in() {
            definitions.first_use.wait().await;
        }
        let (mut seen, mut announced, mut has_warned) = (Sightings::default(), None, false);
        loop {
            let looked = Instant::now();
            let outcome = timeout(DEFINITIONS_TIMEOUT, definitions.look(mirror, &mut seen)).await;
            let record = match outcome {
                Ok(Ok(Outcome::Recorded(record))) => record,
                Ok(Ok(Outcome::Refused(record, why))) => {
                    if !definitions.are_built_in() && !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(key = ?definitions.key, why, "cannot record the definitions of the collections, so watches of those that are not recorded cannot resume from before this cache's start");
                    }
                    record
                }
                Ok(Ok(Outcome::Overtaken)) => {
                    sleep(self.jitter(DEFINITIONS_RETRY_PAUSE..2 * DEFINITIONS_RETRY_PAUSE)).await;
                    continue;
                }
                Ok(Err(_)) | Err(_) => {
                    // The other caches may not have reached the store either.
                    seen = Sightings::default();
                    let pause = match definitions.are_known() {
                        true => DEFINITIONS_INTERVAL,
                        false => DEFINITIONS_RETRY_PAUSE,
                    };
                    sleep(pause).await;
                    continue;
                }
            };
            let limits = definitions.limits_in(&record, started);
            let announced = *announced.get_or_insert_with(Instant::now);
            let is_early = has_dispute(&limits) && looked < announced + DEFINITIONS_SILENCE;
            if definitions.are_known() || !is_early {
                // A mirror hears of the record's revision only when it asks, and a list from before
                // that could not be followed by a watch.
                let since = limits.iter().map(|(_, validity)| validity.since).max();
                if since > Some(mirror.history().view().revision()) {
                    _ = timeout(DEFINITIONS_TIMEOUT, mirror.fresh_view(Need::Changes)).await;
                }
                definitions.publish(limits);
            } else {
                definitions.knowledge.send_replace(Knowledge::Announcing);
            }
            sleep(DEFINITIONS_INTERVAL).await;
        }
    }
}

impl Call {
    /// Waits until the cache may serve a revision that its client could go on from elsewhere.
    pub async fn wait_for_definitions(&self) -> Result<(), Status> {
        let definitions = &self.api.definitions;
        // A cache that cannot serve at all has a better reason to give. A stale view may not give
        // a consistent read one that no longer holds.
        match self.read.verb.is_consistent() {
            true => self.fresh_view(Need::Changes).await?,
            false => self.any_view(Need::Changes).await?,
        };
        _ = definitions.first_use.set(Instant::now());
        let mut knowledge = definitions.knowledge.subscribe();
        let goes_on_from = match self.read.verb {
            Verb::Watch {
                start: WatchStart::After(revision),
                ..
            }
            | Verb::List {
                freshness: Freshness::Exact(revision),
                identity: Some(_),
                ..
            } => revision,
            _ => Revision(i64::MAX),
        };
        // Stale reads go on while the store cannot be reached, unless they go on from an earlier cache.
        if definitions.are_built_in()
            && definitions
                .started
                .get()
                .is_some_and(|it| *it < goes_on_from)
        {
            let gives_up = *definitions.first_use.wait().await + DEFINITIONS_INTERVAL;
            let read = knowledge.wait_for(|it| !matches!(it, Knowledge::None));
            if timeout_at(gives_up, read).await.is_err() {
                return Ok(());
            }
        }
        let known = timeout(
            BACKFILL_TIMEOUT,
            knowledge.wait_for(|it| it.limits().is_some()),
        );
        let why = "the cache is still comparing its collections with those of other caches";
        self.hold(async { known.await.map(drop).or(Err(why)) })
            .await
    }

    /// Notes that the client is being sent a list at `revision`.
    pub fn note_list(&self, revision: Revision) {
        if revision <= self.validity().doubtful_through || self.api.mirror.is_reissued(revision) {
            let mut listed = self.api.definitions.listed.lock();
            if listed.len() >= MAX_REMEMBERED_LISTS {
                listed.clear();
            }
            listed.insert(self.list_at(revision));
        }
    }

    /// Fails if the client may have been served `revision` under another definition.
    pub fn require_same_definition(&self, revision: Revision) -> Result<(), Status> {
        let validity = self.validity();
        let is_ours = revision > validity.doubtful_through || self.has_listed(revision);
        match revision >= validity.since && is_ours {
            true => Ok(()),
            false => Err(Status::expired(format!(
                "too old resource version: {revision} may have been served under another definition of {}",
                self.read.collection().resource()
            ))),
        }
    }

    /// Fails if the client may have been served `revision` in a history that has been replaced.
    pub fn require_same_history(&self, revision: Revision) -> Result<(), Status> {
        match self.api.mirror.is_reissued(revision) && !self.has_listed(revision) {
            false => Ok(()),
            // kube-apiserver may have sent the list.
            true if self.shown.is_some() => Err(Status::not_shown()),
            true => Err(Status::expired(format!(
                "too old resource version: the store was restored, and has used {revision} twice; list and watch on one connection"
            ))),
        }
    }

    fn has_listed(&self, revision: Revision) -> bool {
        (self.api.definitions.listed.lock()).contains(&self.list_at(revision))
    }

    fn list_at(&self, revision: Revision) -> (u64, CollectionId, Era, Revision) {
        (
            self.transfer.connection.id(),
            self.read.collection().id,
            self.api.mirror.era(),
            revision,
        )
    }

    fn validity(&self) -> Validity {
        let Definitions { own, knowledge, .. } = &self.api.definitions;
        let mut combined = Validity::default();
        for (position, validity) in knowledge.borrow().limits().unwrap_or_default() {
            if own[*position].concerns(&self.read.selector) {
                combined.since = combined.since.max(validity.since);
                combined.doubtful_through =
                    combined.doubtful_through.max(validity.doubtful_through);
            }
        }
        combined
    }
}
