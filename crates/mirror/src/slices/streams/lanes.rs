//! The streams that fetch slices side by side, whose later events the feed brings.

use std::convert::Infallible;
use std::iter::repeat_n;
use std::sync::Arc;

use futures::future::select_all;
use tidemark_net::threads;
use tokio::time::{Instant, sleep, timeout};

use super::{Decline, SliceStream};
use crate::barrier::Probed;
use crate::slices::{Route, Slices};
use crate::timing::{BULK_SILENCE, IDLE_STREAM, OPENING_ROUND_TRIPS, RETRY_PAUSE};
use crate::upstream::Upstream;
use crate::upstream::{Failures, Patience};

/// For each kind of lane. One core decodes about 1 GB/s. Edges are many and small, so they have only one for each core.
const LANES: usize = 9;

/// Runs until it is dropped.
pub async fn fetch_slices(
    upstream: Arc<Upstream>,
    slices: Arc<Slices>,
    start: Probed,
) -> Infallible {
    let first = upstream.members.preferred().position;
    let count = match upstream.settings.edge {
        true => threads::cores().min(LANES),
        false => LANES,
    };
    let routes = repeat_n(Route::Lane, count).chain(repeat_n(Route::WideLane, count));
    let lanes = (routes.zip(first..))
        .map(|(route, turn)| Box::pin(keep_lane(&upstream, &slices, start, route, turn)));
    select_all(lanes).await.0
}

/// Opens a stream whenever readers wait, to the member in `turn` or else to another.
async fn keep_lane(
    upstream: &Arc<Upstream>,
    slices: &Arc<Slices>,
    start: Probed,
    route: Route,
    mut turn: usize,
) -> Infallible {
    let (mut failures, mut patience) = (Failures::default(), Patience::new(BULK_SILENCE));
    loop {
        while !slices.with(|table| table.has_asks(route)) {
            slices.news(route).await;
        }
        let first = upstream.members.well_from(turn);
        let chosen = upstream
            .members
            .sources
            .lock()
            .choose(first, Instant::now());
        let member = match chosen {
            Ok(member) => member,
            Err(why) => {
                slices.with(|table| {
                    while let Some(ask) = table.take_ask(route, start) {
                        table.refuse(&ask, why);
                    }
                });
                continue;
            }
        };
        let shared = (upstream.clone(), slices.clone());
        // A thread of its own keeps it ahead of the thousands of tasks that wait for it.
        let outcome;
        (outcome, patience) = threads::run_alone(async move {
            (
                serve(&shared.0, &shared.1, start, route, member, &mut patience).await,
                patience,
            )
        })
        .await;
        let Err(failure) = outcome else {
            failures.reset();
            continue;
        };
        let decline = Decline::of(&failure);
        (upstream.members.sources.lock()).note(member, decline, Instant::now());
        turn = member + 1;
        if decline == Decline::Unreachable {
            failures.note(
                "fetch slices",
                &upstream.members.at(member).address(),
                &failure,
            );
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Returns once nobody has needed the stream for a while.
async fn serve(
    upstream: &Arc<Upstream>,
    slices: &Arc<Slices>,
    start: Probed,
    route: Route,
    member: usize,
    patience: &mut Patience,
) -> anyhow::Result<()> {
    let is_best = || upstream.members.well_from(member) == member;
    let is_stand_in = !is_best();
    let connecting = upstream.connect(upstream.members.at(member), start.era, patience);
    let source = (member, connecting.await?);
    let opening = SliceStream::open(upstream, slices, start, source, start.revision, route);
    let mut stream = patience.wait(opening).await?;
    let (mut heard, mut needed) = (Instant::now(), (0, Instant::now()));
    loop {
        // It may hold up readers if it stays. But a stand-in first takes those for whom it was opened.
        if stream.asks() == 0 && (!is_stand_in || stream.total_asks() > 0) && !is_best() {
            return Ok(());
        }
        let was_owed = stream.asks() > 0;
        let next = timeout(RETRY_PAUSE, stream.next()).await.ok().transpose()?;
        let now = Instant::now();
        if next.is_some() || !was_owed {
            heard = now;
        }
        // A small answer does not show that the wait is long enough for the large ones behind it.
        if stream.total_asks() > 0 && stream.asks() == 0 {
            patience.reset(BULK_SILENCE + upstream.members.round_trip() * OPENING_ROUND_TRIPS);
        }
        patience.check(heard)?;
        if stream.asks() > 0 || stream.total_asks() != needed.0 {
            needed = (stream.total_asks(), now);
        }
        if now - needed.1 > IDLE_STREAM {
            return Ok(());
        }
        if stream.asks() > 1 {
            upstream.note_backlog();
            if route == Route::Lane {
                upstream.congestion.lock().note_nodes_backlog(now);
            }
        }
    }
}
