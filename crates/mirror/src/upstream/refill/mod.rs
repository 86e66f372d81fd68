//! Copies the mirrored range from all members at once, and from other caches.
//!
//! Each piece is read at whatever revision its provider has, so no revision is pinned, compaction
//! cannot spoil a refill, and another provider can take over at any key. Replaying the feed over the
//! copy then makes it exact: a key that changed meanwhile is overwritten by its last event, and any
//! other was the same at every revision that a piece could have been read at.

mod ledger;
mod origin;
mod provider;

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::select_all;
use tidemark_history::Revision;
use tidemark_kube::Catalog;
use tidemark_net::{monitoring, threads};
use tidemark_replica::NotProvided;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::ledger::STREAMS_PER_REQUEST;
pub use self::ledger::{Ledger, Rank, Reader};
use self::origin::{MIN_PARTS, Origin, survey};
use self::provider::Part;
pub use self::provider::{Attempt, Kept, Piece, Provider, Turn};
use super::peers::{Share, Taking, Unchecked};
use super::source::Source;
use crate::barrier::Probed;
use crate::index::{Index, Snapshot};
use crate::throttle::{Demand, Throttle};
use crate::timing::THROTTLE_INTERVAL;
use crate::upstream::Upstream;

/// One takes in about 1 GB of objects a second, and a member prepares one block at a time for each.
/// A small machine needs this many to fill its link. More only take memory, since each thread keeps
/// partly used pages of every size.
const STREAMS: usize = 12;
/// A copy that every node waits for gives way to nothing, so it has few enough to leave etcd room.
const STEADY_STREAMS: usize = 4;

/// Every key, each as it was at some revision from the start's up to `newest`.
pub struct Copy {
    pub state: Snapshot,
    pub index: Index,
    pub newest: Revision,
    /// `None` if none of it has come from other caches.
    pub unchecked: Option<Unchecked>,
    /// Other caches are given this until the copy is published.
    _share: Arc<Share>,
}

/// Copies the range at `start` or later. It keeps trying until it has all of it.
pub async fn refill(upstream: Arc<Upstream>, start: Probed) -> Copy {
    let mut may_use_peers = true;
    loop {
        match attempt_copy(&upstream, start, may_use_peers).await {
            Ok(copy) => return copy,
            Err(why) => tracing::warn!(
                "discarding what other caches have sent, and copying etcd instead: {why}"
            ),
        }
        may_use_peers = false;
    }
}

async fn attempt_copy(
    upstream: &Arc<Upstream>,
    start: Probed,
    may_use_peers: bool,
) -> Result<Copy, NotProvided> {
    let attempt = Arc::new(Attempt {
        upstream: upstream.clone(),
        start,
        ledger: watch::Sender::new(Ledger::new(upstream.keys().clone())),
        most_requests: match upstream.settings.is_copy_awaited {
            true => STEADY_STREAMS,
            false => STREAMS,
        },
    });
    let (share, taking) = (Share::begin(attempt.clone()), Taking::new(attempt.clone()));
    if !may_use_peers {
        taking.wait_for_nobody();
    }
    let (kept, parts) = Kept::collect();
    let reading = async {
        attempt.ledger.send_modify(|it| it.hold_origin(true));
        let reading = async {
            taking.peers_known().await;
            read_from_origin(&share, &taking, &kept).await
        };
        futures::join!(taking.greet(), reading).1
    };
    tokio::select! {
        biased;
        () = attempt.completed() => {}
        why = taking.run(&kept), if may_use_peers => return Err(why),
        never = reading => match never {},
    }
    drop(kept);
    tracing::debug!("the copy has all its keys");
    let (catalog, parts) = (upstream.catalog(), parts.await);
    let assembling = threads::run_alone(async move { assemble(catalog, parts, share) });
    let (copy, accepted) = futures::join!(assembling, taking.accept());
    Ok(Copy {
        unchecked: accepted?,
        ..copy
    })
}

fn assemble(catalog: Arc<Catalog>, mut parts: Vec<Part>, share: Arc<Share>) -> Copy {
    parts.sort_by(|a, b| a.keys.start.cmp(&b.keys.start));
    let newest = parts
        .iter()
        .map(|part| part.newest)
        .max()
        .unwrap_or_default();
    let (records, postings): (Vec<_>, Vec<_>) =
        (parts.into_iter().map(|part| (part.records, part.postings))).unzip();
    let (state, index) = rayon::join(
        || Snapshot::from_sorted(newest, records.into_iter().flatten()),
        || Index::assemble(catalog, postings),
    );
    Copy {
        state,
        index,
        newest,
        unchecked: None,
        _share: share,
    }
}

/// Reads from the store whatever no other cache brings.
async fn read_from_origin(share: &Arc<Share>, taking: &Taking, kept: &Kept) -> Infallible {
    let (attempt, upstream) = (&share.attempt, &share.attempt.upstream);
    let mut ledger = attempt.ledger.subscribe();
    tokio::select! {
        biased;
        _ = ledger.wait_for(|it| it.part_count().is_some()) => {}
        () = cut_into_parts(attempt, taking) => {}
    }
    let parts = ledger.borrow().part_count().expect("it has just been cut");
    let is_awaited = upstream.settings.is_copy_awaited;
    let streams = match ledger.borrow().expects_peers() {
        true => STREAMS.min(STREAMS_PER_REQUEST * attempt.most_requests),
        false => attempt.most_requests,
    };
    let streams = streams.min(parts);
    // Everyone waits for a later copy.
    let is_throttled = !is_awaited && !upstream.history.view().has_state;
    let is_long = parts as u64 > MIN_PARTS;
    let throttle = Arc::new(Throttle::new(
        if is_throttled && is_long { 0 } else { streams },
        streams,
    ));
    let members = upstream.members.rotation().take(streams);
    let streams = members.enumerate().map(|(number, member)| {
        let origin = Origin::new(Source::new(upstream, attempt.start, member));
        // A block is then still in one core's cache from the socket to the index.
        let reading = read_parts(
            share.clone(),
            number,
            origin,
            throttle.clone(),
            kept.another(),
        );
        Box::pin(threads::run_alone(reading))
    });
    tokio::select! {
        biased;
        (never, ..) = select_all(streams) => never,
        never = steer(upstream, &throttle, is_long), if is_throttled => never,
    }
}

async fn cut_into_parts(attempt: &Attempt, taking: &Taking) {
    let upstream = &attempt.upstream;
    let mut source = Source::new(upstream, attempt.start, upstream.members.in_turn(0));
    loop {
        let has_peers = attempt.ledger.borrow().expects_peers();
        match survey(&mut source, has_peers, taking.greeted()).await {
            Ok(cuts) => return attempt.ledger.send_modify(|it| it.cut(&cuts)),
            Err(failure) => source.move_on("survey the keys", &failure).await,
        }
    }
}

/// A short copy is over before it could hold up the store or the network. But it can take all cores
/// from a fleet's handshakes.
async fn steer(upstream: &Upstream, throttle: &Throttle, is_long: bool) -> Infallible {
    // The first clients get to ask for their own objects before the copy takes the links.
    upstream.note_backlog();
    loop {
        if is_long {
            upstream.proof.request_probe();
        }
        sleep(THROTTLE_INTERVAL).await;
        let (now, mut congestion) = (Instant::now(), upstream.congestion.lock());
        congestion.note_connections(monitoring::accepted_connections(), now);
        let do_dials_wait = monitoring::has_queue_of_dials();
        throttle.adjust(match is_long || do_dials_wait {
            true => congestion.demand(now, do_dials_wait),
            false => Demand::None,
        });
    }
}

/// One stream's work.
async fn read_parts(
    share: Arc<Share>,
    number: usize,
    mut origin: Origin,
    throttle: Arc<Throttle>,
    mut kept: Kept,
) -> Infallible {
    let (attempt, reader) = (&share.attempt, Reader { peer: None, number });
    let pass_on = |piece: &Piece| share.add(piece);
    if attempt.ledger.borrow().expects_peers() {
        origin.connect().await;
    }
    loop {
        let _turn = throttle.turn().await;
        attempt.claim(reader, &origin).await;
        while let Err(failure) = attempt
            .read_claim(reader, &mut origin, &mut kept, pass_on)
            .await
        {
            origin.move_on(&failure).await;
        }
    }
}
