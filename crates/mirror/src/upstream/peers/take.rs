//! Fills a copy from the other caches: with the pages that starting ones pass on, and by scans of whole ones.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::{pending, select_all};
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Revision};
use tidemark_net::threads;
use tidemark_proto::tidemark::v1::shared::Content;
use tidemark_proto::tidemark::v1::{self as sent, Offer};
use tidemark_replica::{NotProvided, Provenance};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::credential::rank_of;
use super::link::{Answer, Link, has_lost_store};
use super::offers::StoredOffer;
use super::wire::Kind;
use super::{Contact, PeerPort, Unchecked, wire};
use crate::Peers;
use crate::cuts::LARGE_STORE_BYTES;
use crate::upstream::refill::{Attempt, Kept, Ledger, Piece, Provider, Rank, Reader, Turn};
use crate::upstream::{ReplacedVersions, Transfer};

/// The longest that other caches are counted on without an answer.
const GREETING_PATIENCE: Duration = Duration::from_millis(400);
/// The longest that etcd is left unread meanwhile. Caches that are starting too are slow to answer, since
/// their ports are crowded.
const WHOLE_PEER_PATIENCE: Duration = Duration::from_millis(120);
/// How soon a starting cache hears of one that starts later.
const SEARCH_INTERVAL: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_millis(50);
/// Between two attempts at one cache. Each pause is twice the one before.
const RETRY_PAUSES: std::ops::Range<Duration> = Duration::from_millis(50)..Duration::from_secs(2);
/// Each takes a core of the giver, which has clients of its own.
const STREAMS_PER_PEER: usize = 4;
/// With so many parts a store is worth sharing, although no cache has offered it yet.
const PARTS_OF_LARGE_STORE: usize = 10;

/// What one attempt at a copy takes from other caches.
pub struct Taking {
    attempt: Arc<Attempt>,
    transfer: OnceLock<Transfer>,
    /// Of each cache that has sent keys. The revision is that of its newest piece.
    givers: Mutex<BTreeMap<Rank, Provenance>>,
    unchecked: Mutex<Unchecked>,
    /// The caches that have neither answered nor failed yet. `None` until they are known.
    silent: watch::Sender<Option<BTreeSet<Rank>>>,
}

impl Taking {
    pub fn new(attempt: Arc<Attempt>) -> Arc<Self> {
        Arc::new(Self {
            attempt,
            transfer: OnceLock::new(),
            givers: Mutex::default(),
            unchecked: Mutex::default(),
            silent: watch::Sender::default(),
        })
    }

    /// Completes once the ledger knows which caches are on offer, or nobody waits for that any more.
    pub async fn peers_known(&self) {
        let mut ledger = self.attempt.ledger.subscribe();
        tokio::select! {
            biased;
            () = self.greeted() => {}
            _ = ledger.wait_for(Ledger::expects_peers) => {}
        }
    }

    /// Completes when all other caches have answered, when one has a whole copy, or after a moment.
    pub async fn greeted(&self) {
        let mut silent = self.silent.subscribe();
        _ = (silent.wait_for(|it| it.as_ref().is_some_and(BTreeSet::is_empty))).await;
    }

    /// Lets that moment pass. The origin is read meanwhile, once a running cache has had time to answer.
    pub async fn greet(&self) {
        let _over = self.attempt.upstream.peers.greeted.drop_guard_ref();
        let ledger = &self.attempt.ledger;
        let greeting = async {
            self.peers_known().await;
            _ = timeout(WHOLE_PEER_PATIENCE, self.greeted()).await;
            tracing::debug!("the copy no longer waits for other caches");
            ledger.send_modify(|it| it.hold_origin(false));
            self.greeted().await;
        };
        _ = timeout(GREETING_PATIENCE, greeting).await;
        self.wait_for_nobody();
        ledger.send_modify(|it| {
            it.hold_origin(false);
            it.expect_peers(0);
        });
    }

    pub fn wait_for_nobody(&self) {
        self.silent.send_replace(Some(BTreeSet::new()));
    }

    fn note_answer(&self, rank: Rank) {
        (self.silent).send_if_modified(|silent| silent.as_mut().is_some_and(|it| it.remove(&rank)));
    }

    /// Takes keys until it is dropped. It ends only if all that it has taken has to be discarded.
    pub async fn run(self: &Arc<Self>, kept: &Kept) -> NotProvided {
        let upstream = &self.attempt.upstream;
        upstream.peers.contacts.lock().clear();
        let port = upstream.peer_port();
        if let Some(port) = port.filter(|_| !upstream.peers.are_distrusted.load(Relaxed)) {
            match self.join(port).await {
                Ok(()) => {
                    return tokio::select! {
                        biased;
                        why = self.follow_all(port, kept) => why,
                        never = self.keep_time() => match never {},
                    };
                }
                Err(why) => tracing::info!("copying etcd without other caches: {why:#}"),
            }
        }
        self.wait_for_nobody();
        pending().await
    }

    /// Call after the last piece. It gives `None` if none has come from another cache.
    pub async fn accept(&self) -> Result<Option<Unchecked>, NotProvided> {
        let givers = Vec::from_iter(self.givers.lock().values().copied());
        let Some(transfer) = self.transfer.get().filter(|_| !givers.is_empty()) else {
            return Ok(None);
        };
        transfer.accept_all(&givers).await?;
        let metrics = &self.attempt.upstream.metrics;
        let [keys, from_etcd] =
            [&metrics.keys_from_peers, &metrics.keys_from_store].map(|it| it.get());
        tracing::info!(
            caches = givers.len(),
            keys,
            from_etcd,
            "took keys from other caches"
        );
        Ok(Some(std::mem::take(&mut self.unchecked.lock())))
    }

    /// Writes this cache's offer, once the store is known to be worth it.
    async fn join(&self, port: &PeerPort) -> anyhow::Result<()> {
        let upstream = &self.attempt.upstream;
        _ = self.transfer.set(Transfer::begin(upstream).await?);
        let present = upstream.peers.offers.read(upstream).await?;
        if present.is_empty() && upstream.settings.peers == Peers::Auto {
            self.wait_for_nobody();
            let mut ledger = self.attempt.ledger.subscribe();
            let is_large = |it: &Ledger| {
                it.part_count() >= Some(PARTS_OF_LARGE_STORE)
                    || it.origin_bytes() >= LARGE_STORE_BYTES
            };
            _ = (ledger.wait_for(is_large)).await;
        }
        (upstream.peers.offers).begin_copy(port, self.attempt.start.revision);
        let others = self.take_place(port, &present).await;
        if self.silent.borrow().is_none() {
            (self.attempt.ledger).send_modify(|it| it.expect_peers(others.len()));
        }
        upstream.peers.offers.write(upstream, port, &present).await
    }

    /// Tells the ledger where to begin among the caches of `offers`, and returns those but this one.
    async fn take_place<'a>(&self, port: &PeerPort, offers: &'a [StoredOffer]) -> Vec<&'a Offer> {
        let own_key = self
            .attempt
            .upstream
            .peers
            .offers
            .credential(port)
            .public_key();
        let own_url = port.url.clone().await.unwrap_or_default();
        let all = offers.iter().map(|it| &it.offer);
        let mut others =
            Vec::from_iter(all.filter(|it| it.public_key != own_key && it.url != own_url));
        others.sort_by_key(|it| &it.url);
        let position = others.partition_point(|it| it.url < own_url);
        let offset = position as f64 / (others.len() + 1) as f64;
        (self.attempt.ledger).send_modify(|it| it.take_place(rank_of(&own_key), offset));
        others
    }

    async fn keep_time(&self) -> Infallible {
        loop {
            // However late this wakes, it counts one tick: that delay is not the others' doing.
            sleep(TICK).await;
            self.attempt.ledger.send_modify(|it| it.tick(TICK));
        }
    }

    /// Follows each cache that is on offer, also those that come later.
    async fn follow_all(self: &Arc<Self>, port: &PeerPort, kept: &Kept) -> NotProvided {
        let upstream = &self.attempt.upstream;
        let (mut followers, mut followed) = (JoinSet::new(), BTreeMap::<_, (Offer, _)>::new());
        loop {
            if let Ok(offers) = upstream.peers.offers.read(upstream).await {
                let all = self.take_place(port, &offers).await;
                let ranks = BTreeSet::from_iter(all.iter().map(|it| rank_of(&it.public_key)));
                (self.silent).send_if_modified(|it| {
                    it.is_none().then(|| *it = Some(ranks.clone())).is_some()
                });
                for offer in all {
                    if followed
                        .get(&offer.url)
                        .is_some_and(|(known, _)| known == offer)
                    {
                        continue;
                    }
                    let follower = Follower {
                        taking: self.clone(),
                        rank: rank_of(&offer.public_key),
                        offer: offer.clone(),
                    };
                    let task = followers.spawn(threads::run_alone(follower.run(kept.another())));
                    // An address has only one process.
                    if let Some((_, earlier)) =
                        followed.insert(offer.url.clone(), (offer.clone(), task))
                    {
                        earlier.abort();
                    }
                }
            }
            tokio::select! {
                biased;
                Some(Ok(why)) = followers.join_next() => return why,
                () = upstream.peers.offers.newcomer.notified() => {}
                () = sleep(SEARCH_INTERVAL) => {}
            }
        }
    }
}

/// Takes keys from one other cache.
#[derive(Clone)]
struct Follower {
    taking: Arc<Taking>,
    offer: Offer,
    rank: Rank,
}

/// Has others take over from its cache when it is dropped.
struct InTouch<'a>(&'a Follower);

impl Drop for InTouch<'_> {
    fn drop(&mut self) {
        let Follower { taking, rank, .. } = self.0;
        let attempt = &taking.attempt;
        // After the copy, the cache is still asked for older events.
        if !attempt.ledger.borrow().is_complete() {
            attempt.ledger.send_modify(|it| it.forget_peer(*rank));
            attempt.upstream.peers.contacts.lock().remove(rank);
        }
        taking.note_answer(*rank);
    }
}

impl Follower {
    /// Ends only if that cache has lost etcd after it had sent keys.
    async fn run(self, mut kept: Kept) -> NotProvided {
        let mut pause = RETRY_PAUSES.start;
        loop {
            let in_touch = InTouch(&self);
            let Err(failure) = self.follow(&mut kept).await;
            drop(in_touch);
            tracing::debug!(
                peer = self.offer.url,
                "cannot take keys from another cache: {failure:#}"
            );
            if has_lost_store(&failure) && self.taking.givers.lock().contains_key(&self.rank) {
                return NotProvided::Interrupted;
            }
            sleep(pause).await;
            pause = RETRY_PAUSES.end.min(2 * pause);
        }
    }

    fn note_contact(&self, floor: Option<Revision>) {
        let (offer, peers) = (self.offer.clone(), &self.taking.attempt.upstream.peers);
        peers
            .contacts
            .lock()
            .insert(self.rank, Contact { offer, floor });
        self.taking.note_answer(self.rank);
    }

    async fn follow(&self, kept: &mut Kept) -> anyhow::Result<Infallible> {
        let (attempt, rank) = (&self.taking.attempt, self.rank);
        let (mut stream, keys) = (PeerStream::new(self)?, attempt.upstream.keys());
        let request = stream.link.request(keys, attempt.start.revision);
        let mut answer = stream.link.call(self.transfer(), Kind::Follow, request);
        let whole = loop {
            match answer.next().await?.context("it has ended the stream")? {
                Content::Promises(promises) => {
                    let promised = promises.keys.iter().map(wire::range_of).collect();
                    attempt
                        .ledger
                        .send_modify(|it| it.note_promises(rank, promised));
                    self.note_contact(None);
                }
                Content::Piece(piece) => {
                    let piece = stream.read(answer.provenance()?, &piece, keys).await?;
                    attempt.keep(piece, Some(rank), kept);
                    threads::end_step().await;
                }
                Content::Whole(whole) => break whole,
                _ => bail!("it sent something else"),
            }
        };
        ensure!(
            whole.cuts.is_sorted_by(|a, b| a < b),
            "it sent cuts out of order"
        );
        attempt.ledger.send_modify(|ledger| {
            ledger.note_whole_peer(rank);
            ledger.cut(&whole.cuts);
        });
        self.note_contact(Some(Revision(whole.floor)));
        self.taking.wait_for_nobody();
        let scans = (0..STREAMS_PER_PEER).map(|number| {
            Box::pin(threads::run_alone(
                self.clone().scan_parts(number, kept.another()),
            ))
        });
        select_all(scans).await.0
    }

    async fn scan_parts(self, number: usize, mut kept: Kept) -> anyhow::Result<Infallible> {
        let (attempt, peer) = (&self.taking.attempt, Some(self.rank));
        let (mut stream, reader) = (PeerStream::new(&self)?, Reader { peer, number });
        loop {
            attempt.claim(reader, &stream).await;
            attempt
                .read_claim(reader, &mut stream, &mut kept, |_| {})
                .await?;
        }
    }

    fn transfer(&self) -> &Transfer {
        self.taking
            .transfer
            .get()
            .expect("it begins before any cache is followed")
    }
}

/// One connection to another cache, as a provider of keys.
struct PeerStream<'a> {
    follower: &'a Follower,
    link: Link,
    replaced: ReplacedVersions,
    /// A scan that is under way, and the keys that it has yet to send.
    scan: Option<(Answer, KeyRange)>,
}

impl<'a> PeerStream<'a> {
    fn new(follower: &'a Follower) -> anyhow::Result<Self> {
        let Attempt {
            upstream, start, ..
        } = &*follower.taking.attempt;
        Ok(Self {
            follower,
            link: Link::new(upstream, &follower.offer)?,
            replaced: ReplacedVersions::new(upstream, *start),
            scan: None,
        })
    }

    /// Decodes and checks a piece of `keys`, and notes what the copy then depends on.
    async fn read(
        &mut self,
        mut provenance: Provenance,
        sent: &sent::Piece,
        keys: &KeyRange,
    ) -> anyhow::Result<Piece> {
        let taking = &self.follower.taking;
        let mut piece = wire::read_piece(&taking.attempt.upstream.catalog(), sent)?;
        piece.check(keys, taking.attempt.start.revision)?;
        self.replaced.complete_all(&mut piece.records).await;
        provenance.revision = provenance.revision.max(piece.revision.0);
        let mut givers = taking.givers.lock();
        let known = givers.entry(self.follower.rank).or_insert(provenance);
        *known = known.joined(provenance);
        Ok(piece)
    }
}

impl Provider for PeerStream<'_> {
    async fn first_piece(&mut self, keys: &KeyRange, _: Option<Turn<'_>>) -> anyhow::Result<Piece> {
        let mut answer = match self.scan.take().filter(|(_, rest)| rest == keys) {
            Some((answer, _)) => answer,
            None => {
                let request =
                    (self.link).request(keys, self.follower.taking.attempt.start.revision);
                self.link
                    .call(self.follower.transfer(), Kind::Scan, request)
            }
        };
        let Some(Content::Piece(sent)) = answer.next().await? else {
            bail!("it sent no piece");
        };
        let piece = self.read(answer.provenance()?, &sent, keys).await?;
        ensure!(piece.keys.start == keys.start, "it left out some keys");
        (self.follower.taking.unchecked.lock().with_values).push(piece.keys.clone());
        match piece
            .keys
            .end
            .clone()
            .filter(|_| piece.keys.end != keys.end)
        {
            Some(start) => {
                let end = keys.end.clone();
                self.scan = Some((answer, KeyRange { start, end }));
            }
            None => ensure!(answer.next().await?.is_none(), "it sent other keys"),
        }
        Ok(piece)
    }
}
