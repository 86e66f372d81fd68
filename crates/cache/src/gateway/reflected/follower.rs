//! Keeps a reflected kind's history: its list, its changes, the past that readers want, and its window.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use rayon::prelude::*;
use tidemark_gateway::{Ending, List, News, Reflection, Replayed};
use tidemark_history::Revision;
use tidemark_mirror::source::Age;
use tidemark_mirror::{Settings, Snapshot};
use tidemark_net::threads::run_pooled;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::past::{Past, look_back};
use super::source::Reflected;
use super::writer::Writer;
use crate::gateway::shown::Admitter;

const TICK: Duration = Duration::from_millis(250);
const NEWS_AT_ONCE: usize = 512;
/// How long a kind with watchers may stand still before it is proven fresh. That finds a watch on a
/// frozen server, and gives bookmarks that a restarted kube-apiserver resumes from.
const HEARTBEAT: Duration = Duration::from_secs(5);
const HEARTBEAT_WITHOUT_WATCHERS: Duration = Duration::from_secs(60);

/// Writes the history for as long as it can be continued. `settings` bound its window.
pub async fn follow(
    kind: Arc<Reflected>,
    writer: Writer,
    reflection: Reflection,
    settings: Settings,
) -> Ending {
    let packing = run_pooled(tidemark_kv::keep_packed(kind.replica.history.clone()));
    tokio::select! {
        Err(ending) = write(&kind, writer, reflection, &settings) => ending,
        never = beat(&kind) => match never {},
        never = packing => match never {},
    }
}

async fn write(
    kind: &Reflected,
    mut writer: Writer,
    Reflection {
        start,
        mut news,
        room,
        upstream,
        ..
    }: Reflection,
    settings: &Settings,
) -> Result<Infallible, Ending> {
    let (admitter, metrics) = (writer.admitter.clone(), &kind.metrics);
    let began = Instant::now();
    let mut looking_back = Fuse::<AbortOnDropHandle<Past>>::terminated();
    let (mut batch, mut ticks) = (Vec::new(), interval(TICK));
    // These pile up until the list has come.
    let (mut watched, mut asked, mut listable) = (Vec::new(), Vec::new(), Revision(0));
    // The news of each watch whose start has yet to be compared.
    let mut held_back = VecDeque::<Vec<Replayed>>::new();
    // The window could not keep any more of them.
    room.send_modify(|it| *it = it.saturating_add_unsigned(settings.window_limit(0)));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let give_up_below =
        |revision: Revision| kind.replica.reach.send_modify(|it| *it = revision.max(*it));
    loop {
        let view = writer.window.history.draft();
        let (is_listed, head) = (view.has_state, view.revision());
        let floor = if is_listed {
            view.floor
        } else {
            Revision(start)
        };
        // It does not wait for the list, since kube-apiserver is forgetting the oldest changes meanwhile.
        if looking_back.is_terminated() {
            let (wanted, lowest) = (
                kind.replica.wanted_past.lock().take(),
                *kind.replica.reach.borrow(),
            );
            match wanted {
                Some(wanted) if (lowest..floor).contains(&wanted) => {
                    let (range, limit) = (
                        [lowest.0, wanted.0, floor.0],
                        settings.window_limit(view.head.bytes()),
                    );
                    let looking =
                        tokio::spawn(look_back(upstream.clone(), admitter.clone(), range, limit));
                    looking_back = AbortOnDropHandle::new(looking).fuse();
                }
                // This wish may have hidden others that can be met, so all readers have to ask again.
                Some(wanted) if wanted < lowest => give_up_below(lowest),
                _ => {}
            }
        }
        tokio::select! {
            1.. = news.recv_many(&mut batch, NEWS_AT_ONCE) => {
                for news in batch.drain(..) {
                    match news {
                        News::Watched(news) => held_back.back_mut().unwrap_or(&mut watched).push(news),
                        News::Moved => held_back.push_back(Vec::new()),
                        News::Compared => watched.extend(held_back.pop_front().into_iter().flatten()),
                        News::Listed(list) => {
                            listable = Revision(list.revision);
                            begin(kind, &mut writer, list, began).await;
                        }
                        News::Listable(revision) => {
                            watched.push(Replayed::Through(revision));
                            listable = listable.max(Revision(revision));
                        }
                        News::Asked(revision, answer) => asked.push((Revision(revision), answer)),
                    }
                }
                if writer.window.history.draft().has_state {
                    let freed = watched.iter().map(Replayed::room_taken).sum();
                    apply(kind, &mut writer, std::mem::take(&mut watched))?;
                    room.send_modify(|it| *it = it.saturating_add(freed));
                    kind.listable.send_replace(listable);
                    for (revision, answer) in asked.drain(..) {
                        let (view, admitter) = (kind.replica.history.view(), admitter.clone());
                        // The head does not pass over quiet revisions that are in doubt.
                        let state = view.snapshot_at(revision.min(view.revision())).or(Err(Ending::Broken))?;
                        _ = answer.send(Box::new(|list| equals(state, admitter, list).boxed()));
                    }
                }
            }
            past = &mut looking_back, if is_listed => {
                let Past { floor, events, lowest } = past.expect("a look back does not panic");
                metrics.backfilled.inc_by(events.len() as u64);
                writer.window.history.prepend_events(floor, events);
                writer.window.history.publish();
                give_up_below(lowest);
            }
            () = kind.replica.nudge.notified() => {}
            // The older events have to join the window where it began when they were asked for.
            _ = ticks.tick(), if is_listed && looking_back.is_terminated() => {
                let limit = settings.window_limit(writer.window.history.draft().head.bytes());
                // Lists may have to leave out the latest change.
                let latest_floor = listable.max(head - 1);
                let new_floor = kind.replica.next_floor(&mut writer.window, settings, limit).min(latest_floor);
                if new_floor > floor {
                    writer.window.trim(new_floor, &kind.replica.trimmed);
                    writer.window.history.publish();
                    give_up_below(new_floor);
                }
            }
        }
    }
}

async fn begin(kind: &Reflected, writer: &mut Writer, list: List, began: Instant) {
    let (admitter, nothing) = (
        writer.admitter.clone(),
        Snapshot::from_sorted(Revision(0), []),
    );
    writer.begin(run_pooled(async move { admitter.list(list, &nothing) }).await);
    let resource = writer.admitter.collection().resource();
    let objects = writer.window.history.draft().head.records().len();
    tracing::info!(resource, objects, took = ?began.elapsed(), "listed a kind");
    // Resumes wait for this.
    kind.replica.reach.send_modify(|_| {});
}

async fn equals(state: Snapshot, admitter: Admitter, list: List) -> bool {
    let comparing = run_pooled(async move {
        list.items.len() == state.records().len()
            && list.items.par_iter().all(|version| {
                let listed = admitter.unshared(version);
                state.get(&listed.key).is_some_and(|held| {
                    held.mod_revision == listed.mod_revision && admitter.are_alike(held, &listed)
                })
            })
    });
    comparing.await
}

fn apply(kind: &Reflected, writer: &mut Writer, news: Vec<Replayed>) -> Result<(), Ending> {
    let head = writer.window.history.draft().revision();
    writer.apply(news)?;
    let view = writer.window.history.draft();
    for event in view.events(head, view.revision()) {
        kind.metrics.events.inc();
        kind.metrics.replaced_bytes.inc_by(event.bytes() as u64);
    }
    Ok(())
}

async fn beat(kind: &Reflected) -> Infallible {
    let mut last_moved = (Revision(0), Instant::now());
    loop {
        sleep(TICK).await;
        let head = kind.replica.history.view().revision();
        let is_listable = *kind.listable.borrow() >= head;
        if kind.has_listed_behind.swap(false, Relaxed)
            && !is_listable
            && kind.view(Age::Fresh).await.is_err()
            && let Some(upstream) = &kind.upstream
        {
            upstream.list_if_stuck_in(head.0);
        }
        let patience = match kind.replica.history.cursors() {
            0 if is_listable => HEARTBEAT_WITHOUT_WATCHERS,
            _ => HEARTBEAT,
        };
        // Only a proof ends the staleness that a failed one has begun.
        let is_unproven = kind.unproven_since.lock().is_some();
        if is_unproven || kind.replica.history.view().revision() == last_moved.0 {
            if last_moved.1.elapsed() < patience {
                continue;
            }
            _ = kind.view(Age::Fresh).await;
        }
        last_moved = (kind.replica.history.view().revision(), Instant::now());
    }
}
