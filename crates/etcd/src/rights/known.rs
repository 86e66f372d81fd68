//! Keeps a server's copy of the [`Rules`]. A member reads them from its own state. A cache holds only its
//! own prefix, so it reads them upstream.

use std::sync::{Arc, Once};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use parking_lot::RwLock;
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::{prefix_of_record, record_key};
use tidemark_kv::Error;
use tidemark_net::{not_serving, threads};
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tidemark_proto::mvccpb::KeyValue;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use super::own_keys::ALL_LISTINGS;
use super::rules::{Listed, Prefix, Rules, prefix_names};
use super::{Conditions, Rights, Writer};
use crate::access::{self, Footprint};
use crate::backend::{Authority, Backend};
use crate::call::Call;
use crate::delivery::DELIVERY_TIMEOUT;
use crate::front::Front;
use crate::upstream::{Lane, Upstream};

/// Reads have no conditions, so this is how long they may overlook the secrets of a new prefix.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);
/// Between attempts at the first reading, for which a cache's readiness waits.
const FIRST_READING_PAUSE: Duration = Duration::from_millis(100);
/// Each further attempt takes another change of the records, which only an administrator makes.
const MAX_ATTEMPTS: usize = 8;

/// A way to read keys upstream, linearizably.
#[async_trait]
pub trait ReadRange: Sync {
    async fn read_range(&self, request: RangeRequest) -> Result<RangeResponse, Status>;
}

#[async_trait]
impl ReadRange for Arc<dyn Upstream> {
    async fn read_range(&self, request: RangeRequest) -> Result<RangeResponse, Status> {
        Ok(self.range(Lane::Shared, request).await?)
    }
}

/// What a server has found out about the rules.
#[derive(Clone)]
struct Reading {
    rules: Arc<Rules>,
    /// The rules had every prefix that was listed by then.
    as_of: Instant,
    /// The same as a revision of upstream's. It is zero at a member.
    revision: i64,
    /// From that revision up to this one, the cache's copy has got no record of a further prefix.
    searched: Arc<parking_lot::Mutex<Revision>>,
}

pub struct KnownRules {
    latest: RwLock<Option<Reading>>,
    /// When the last reading that succeeded began. It is locked during one, so that a burst shares it.
    read_at: Mutex<Option<Instant>>,
    new_prefixes: watch::Sender<()>,
    following: Once,
}

impl Default for KnownRules {
    fn default() -> Self {
        Self {
            latest: RwLock::default(),
            read_at: Mutex::default(),
            new_prefixes: watch::Sender::new(()),
            following: Once::new(),
        }
    }
}

impl KnownRules {
    fn get(&self) -> Option<Arc<Rules>> {
        self.latest.read().as_ref().map(|it| it.rules.clone())
    }

    fn are_recent(&self) -> bool {
        (self.latest.read().as_ref()).is_some_and(|it| it.as_of.elapsed() < FOLLOW_INTERVAL)
    }

    /// Keeps `reading`, unless a later one has overtaken it.
    fn set(&self, reading: Reading) -> Arc<Rules> {
        let (rules, mut latest) = (reading.rules.clone(), self.latest.write());
        if latest.as_ref().is_none_or(|it| it.as_of <= reading.as_of)
            && let Some(Reading { rules: earlier, .. }) = latest.replace(reading)
            && !rules
                .prefixes
                .iter()
                .all(|it| earlier.have_prefix(&it.name))
        {
            self.new_prefixes.send_replace(());
        }
        rules
    }
}

/// The attempts at one act. The first is judged by the rules at hand, and each further one by fresh rules.
pub struct Judging<'a, B> {
    front: &'a Front<B>,
    reader: Option<&'a dyn ReadRange>,
    attempts: usize,
}

impl<'a, B: Backend> Judging<'a, B> {
    pub fn new(front: &'a Front<B>) -> Self {
        Self {
            front,
            reader: None,
            attempts: 0,
        }
    }

    /// Has a cache read through `reader`, and wait for no other call's reading.
    pub fn through(self, reader: &'a dyn ReadRange) -> Self {
        let reader = Some(reader);
        Self { reader, ..self }
    }

    /// Passes over the rules at hand.
    pub fn afresh(self) -> Self {
        Self {
            attempts: 1,
            ..self
        }
    }

    /// The verdict for the next attempt. Only fresh rules refuse, as a right may have been given since.
    pub async fn next<T>(
        &mut self,
        judge: impl Fn(&Rules) -> Result<T, Status>,
    ) -> Result<T, Status> {
        self.attempts += 1;
        if self.attempts == 1
            && let Some(Ok(verdict)) = self.front.rules().map(|it| judge(&it))
        {
            return Ok(verdict);
        }
        if self.attempts > MAX_ATTEMPTS {
            return Err(Error::TooManyRequests.into());
        }
        let rules = Box::pin(self.front.fresh_rules(self.reader)).await?;
        judge(&rules)
    }

    /// The same for a write of `footprint`.
    pub async fn of_write(
        &mut self,
        rights: Rights,
        footprint: &Footprint,
    ) -> Result<Conditions, Status> {
        if !rights.depend_on_records(footprint) {
            return Ok(Conditions(Vec::new()));
        }
        self.next(|rules| rules.judge(rights, footprint)).await
    }
}

impl<B: Backend> Call<B> {
    /// Has the server follow the rules from its first caller with a certificate on at the latest, even one
    /// that another cache speaks for, and waits for them if this call needs them.
    pub async fn learn_rules(&self) -> Result<(), Status> {
        let front = &self.front;
        let has_writer = matches!(self.route.writer, Writer::Named(_));
        if self.route.spares_secrets || has_writer || !self.peer.caller.is_anonymous() {
            front.start_following_rules();
        }
        match self.method.names_keys() {
            true => self.locate_secrets().await,
            false => Ok(()),
        }
    }

    /// Returns once [`Call::check_secrets`] can give a verdict.
    pub async fn locate_secrets(&self) -> Result<(), Status> {
        if self.route.spares_secrets && self.front.rules().is_none() {
            Box::pin(self.front.fresh_rules(None)).await?;
        }
        Ok(())
    }

    /// Call it before showing what upstream has answered of `keys`. etcd knows no secrets, and they may
    /// have become some while this cache was paused or kept waiting.
    pub async fn recheck_secrets(&self, keys: &[KeyRange]) -> Result<(), Status> {
        if self.route.spares_secrets {
            self.front.require_recent_rules().await?;
        }
        Ok(keys.iter().try_for_each(|it| self.check_secrets(it))?)
    }

    /// The same for what has been read from this server's own copy.
    pub async fn recheck_held_secrets(&self, keys: &[KeyRange]) -> Result<(), Status> {
        if self.route.spares_secrets {
            self.front.require_rules_for_copy().await?;
        }
        Ok(keys.iter().try_for_each(|it| self.check_secrets(it))?)
    }

    /// The same for each message of a stream that is opened now.
    pub fn secrets_guard(&self) -> SecretsGuard<B> {
        let new_prefixes = self.front.known_rules.new_prefixes.subscribe();
        SecretsGuard((self.route.spares_secrets).then(|| (self.front.clone(), new_prefixes)))
    }

    /// Like [`Call::interruption`], for a stream of changes. A new prefix may make secrets of its keys, so
    /// a caller without the right to those has to ask again.
    pub fn end_of_watching(&self) -> impl Future<Output = Status> + Send + use<B> {
        let (interruption, spares_secrets) = (self.interruption(), self.route.spares_secrets);
        let mut new_prefixes = self.front.known_rules.new_prefixes.subscribe();
        async move {
            tokio::select! {
                biased;
                status = interruption => status,
                Ok(()) = new_prefixes.changed(), if spares_secrets => new_prefix(),
            }
        }
    }
}

/// See [`Call::secrets_guard`]. It is empty for a caller who may read secrets.
pub struct SecretsGuard<B>(Option<(Arc<Front<B>>, watch::Receiver<()>)>);

impl<B: Backend> SecretsGuard<B> {
    /// For a message from upstream. `revision` is that of its header, or zero.
    pub async fn check(&self, revision: i64) -> Result<(), Status> {
        if let Some((front, _)) = &self.0
            && !front.knows_prefixes_at(revision)
        {
            front.require_recent_rules().await?;
        }
        self.require_same_prefixes()
    }

    /// For a message that has been read from this server's own copy.
    pub async fn check_held(&self) -> Result<(), Status> {
        if let Some((front, _)) = &self.0 {
            front.require_rules_for_copy().await?;
        }
        self.require_same_prefixes()
    }

    fn require_same_prefixes(&self) -> Result<(), Status> {
        match &self.0 {
            Some((_, prefixes)) if prefixes.has_changed().unwrap_or(true) => Err(new_prefix()),
            _ => Ok(()),
        }
    }
}

fn new_prefix() -> Status {
    Status::unavailable("tidemark: a new prefix has been recorded, so watch again")
}

impl<B: Backend> Front<B> {
    pub fn start_following_rules(self: &Arc<Self>) {
        self.known_rules.following.call_once(|| {
            let (shutdown, following) = (self.shutdown.clone(), self.clone().follow_rules());
            threads::pool().spawn(shutdown.run_until_cancelled_owned(following));
        });
    }

    /// Refuses a range that could hold a secret, whether or not it does: a count, an error or a
    /// compare's outcome would give one away as surely as its value.
    pub fn check_secrets(&self, rights: Rights, keys: &KeyRange) -> Result<(), Error> {
        if rights.has_secrets {
            return Ok(());
        }
        let rules = self.rules().ok_or(Error::TooManyRequests)?;
        access::require(!rules.reach_secrets(keys))
    }

    /// The rules at hand. A cache has none at first.
    pub(super) fn rules(&self) -> Option<Arc<Rules>> {
        match self.is_cache() {
            true => self.known_rules.get(),
            false => Some(self.rules_in_view(false)),
        }
    }

    /// Rules that include every change which was confirmed before this call.
    async fn fresh_rules(&self, reader: Option<&dyn ReadRange>) -> Result<Arc<Rules>, Status> {
        let rules = match (&self.authority, reader) {
            (Authority::Local(_), _) => {
                (self.backend.barrier().await).map(|()| self.rules_in_view(true))
            }
            (_, Some(reader)) => self.read_rules(reader).await,
            (Authority::Upstream(upstream), None) => {
                let reading = timeout(DELIVERY_TIMEOUT, self.read_rules_once(upstream));
                reading.await.unwrap_or(Err(Error::Timeout.into()))
            }
        };
        rules.map_err(|why| not_serving(why.message()))
    }

    fn listed(&self, revisions: Option<impl ExactSizeIterator<Item = Revision>>) -> Listed {
        Listed {
            history: (self.view().identity.0, self.backend.era()),
            count: revisions.as_ref().map_or(0, ExactSizeIterator::len),
            latest: revisions.map(|all| all.max().unwrap_or(Revision(0))),
        }
    }

    /// Unless it `checks_records`, it overlooks a record that was written without its listing.
    fn rules_in_view(&self, checks_records: bool) -> Arc<Rules> {
        let (view, earlier) = (self.view(), self.known_rules.get());
        let listings = view.head.range(&ALL_LISTINGS);
        let listed = self.listed(Some(listings.clone().map(|it| it.mod_revision)));
        if let Some(same) = (earlier.as_ref()).filter(|it| it.listed == listed && !checks_records) {
            return same.clone();
        }
        let read = |name: String| {
            let record = view.head.get(record_key(&name).as_bytes());
            let record = record.map(|it| (it.value.read(), it.mod_revision));
            let record = record.as_ref().map(|(value, at)| (&value[..], *at));
            Prefix::new(name, record, earlier.as_deref())
        };
        let names = prefix_names(listings.map(|it| &it.key[..]), &self.held);
        let prefixes = names.into_iter().map(read).collect();
        self.known_rules.set(Reading {
            rules: Arc::new(Rules { listed, prefixes }),
            as_of: Instant::now(),
            revision: 0,
            searched: Arc::default(),
        })
    }

    async fn read_rules_once(&self, reader: &dyn ReadRange) -> Result<Arc<Rules>, Status> {
        let asked_at = Instant::now();
        let mut read_at = self.known_rules.read_at.lock().await;
        if let Some(rules) = (self.known_rules.get()).filter(|_| *read_at > Some(asked_at)) {
            return Ok(rules);
        }
        let began = Instant::now();
        let rules = self.read_rules(reader).await?;
        *read_at = Some(began);
        Ok(rules)
    }

    async fn read_listings(
        &self,
        reader: &dyn ReadRange,
    ) -> Result<(Listed, Vec<KeyValue>, i64), Status> {
        // A refusal has no revision, but it comes after this one.
        let (era, known) = (self.backend.era(), self.view().revision());
        let listings = self.read_if_allowed(reader, &ALL_LISTINGS).await?;
        let revisions =
            (listings.as_ref()).map(|all| all.kvs.iter().map(|it| Revision(it.mod_revision)));
        let listed = self.listed(revisions);
        let RangeResponse { header, kvs, .. } = listings.unwrap_or_default();
        let known = if era == listed.history.1 { known.0 } else { 0 };
        Ok((listed, kvs, header.map_or(known, |it| it.revision)))
    }

    async fn read_rules(&self, reader: &dyn ReadRange) -> Result<Arc<Rules>, Status> {
        let as_of = Instant::now();
        let (listed, listings, revision) = self.read_listings(reader).await?;
        let names = prefix_names(listings.iter().map(|it| &it.key[..]), &self.held);
        let keys =
            Vec::from_iter((names.iter()).map(|it| KeyRange::key(record_key(it).as_bytes())));
        let records =
            try_join_all(keys.iter().map(|key| self.read_if_allowed(reader, key))).await?;
        let earlier = self.known_rules.get();
        let prefixes = names.into_iter().zip(records).map(|(name, found)| {
            let Some(found) = found else {
                return Prefix::hidden(name);
            };
            let record = found
                .kvs
                .first()
                .map(|it| (&it.value[..], Revision(it.mod_revision)));
            Prefix::new(name, record, earlier.as_deref())
        });
        let prefixes = prefixes.collect();
        Ok(self.known_rules.set(Reading {
            rules: Arc::new(Rules { listed, prefixes }),
            as_of,
            revision,
            searched: Arc::default(),
        }))
    }

    /// Reads the listings, and the records too if they may have changed. It takes no lock, since the
    /// stream of a slow client may stop halfway through it.
    async fn confirm_rules(&self, reader: &dyn ReadRange) -> Result<(), Status> {
        let (as_of, known) = (Instant::now(), self.known_rules.latest.read().clone());
        let confirming = async {
            // Nothing tells a cache when etcd stops hiding a record.
            if let Some(same) = known.filter(|it| it.rules.hidden_prefixes().next().is_none()) {
                let (listed, _, revision) = self.read_listings(reader).await?;
                if same.rules.listed == listed {
                    return Ok(self.known_rules.set(Reading {
                        as_of,
                        revision,
                        ..same
                    }));
                }
            }
            self.read_rules(reader).await
        };
        let confirmed = timeout(DELIVERY_TIMEOUT, confirming).await;
        let confirmed = confirmed.unwrap_or(Err(Error::Timeout.into()));
        confirmed
            .map(drop)
            .map_err(|why| not_serving(why.message()))
    }

    /// Whether the rules at hand, however old, have every prefix that was listed by `revision`.
    fn knows_prefixes_at(&self, revision: i64) -> bool {
        let history = (self.view().identity.0, self.backend.era());
        (self.known_rules.latest.read().as_ref()).is_some_and(|it| {
            it.rules.listed.history == history && (1..=it.revision).contains(&revision)
        })
    }

    async fn require_recent_rules(&self) -> Result<(), Status> {
        match self.upstream_if_etcd() {
            Some(etcd) if !self.known_rules.are_recent() => {
                Box::pin(self.confirm_rules(&etcd)).await
            }
            _ => Ok(()),
        }
    }

    /// Whether the rules at hand have every prefix whose record has reached this cache's copy. A record lies
    /// under its prefix, so it arrives before any secret that was written after it.
    fn knows_prefixes_in_copy(&self) -> bool {
        let Some(reading) = self.known_rules.latest.read().clone() else {
            return false;
        };
        let (mut searched, view) = (reading.searched.lock(), self.view());
        let (after, head) = (Revision(reading.revision).max(*searched), view.revision());
        if reading.rules.listed.history != (view.identity.0, self.backend.era())
            || after < view.floor
            || head == Revision(0)
        {
            return false;
        }
        let events = view.events(after.min(head), head);
        let mut recorded = events.filter_map(|it| prefix_of_record(&it.record.key));
        let knows_all = recorded.all(|it| reading.rules.have_prefix(&it));
        if knows_all {
            *searched = head;
        }
        knows_all
    }

    /// A cache asks upstream only if its copy gives it a reason, since answers from there outlast an outage.
    async fn require_rules_for_copy(&self) -> Result<(), Status> {
        match &self.authority {
            Authority::Local(_) => drop(self.rules_in_view(false)),
            _ if self.known_rules.are_recent() || self.knows_prefixes_in_copy() => {}
            Authority::Upstream(upstream) => Box::pin(self.confirm_rules(upstream)).await?,
        }
        Ok(())
    }

    async fn follow_rules(self: Arc<Self>) {
        loop {
            let mut delays_readiness = false;
            if let Authority::Upstream(upstream) = &self.authority {
                _ = self.confirm_rules(upstream).await;
                // In an outage, this also searches the copy's last events before they leave the window.
                delays_readiness = !self.knows_prefixes_in_copy() && self.backend.awaits_rules();
            }
            if delays_readiness || self.rules().is_none() {
                sleep(FIRST_READING_PAUSE).await;
                continue;
            }
            self.backend.note_rules_known();
            sleep(FOLLOW_INTERVAL).await;
        }
    }

    /// `None` if etcd confines the cache's user to other keys.
    async fn read_if_allowed(
        &self,
        reader: &dyn ReadRange,
        keys: &KeyRange,
    ) -> Result<Option<RangeResponse>, Status> {
        let (key, end) = keys.to_etcd();
        let request = RangeRequest {
            key,
            range_end: keys.single_key().map_or(end, |_| Default::default()),
            ..RangeRequest::default()
        };
        let answer = reader.read_range(request).await;
        let is_etcd = self.backend.store_kind().is_etcd();
        match answer {
            Ok(answer) => Ok(Some(answer)),
            Err(refusal) if is_etcd && refusal.code() == Code::PermissionDenied => Ok(None),
            Err(failure) => Err(failure),
        }
    }
}
