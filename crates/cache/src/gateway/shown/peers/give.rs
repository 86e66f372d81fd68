//! Answers another cache's question about a kind, from the kind's own history.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use axum::body::Body;
use futures::{StreamExt, stream};
use http::{HeaderMap, Response};
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kube::Expiry;
use tidemark_mirror::source::Age;
use tidemark_mirror::{Event, Snapshot, View};
use tidemark_net::threads::run_pooled;
use tokio::time::{sleep, timeout};

use super::super::admit::Admitter;
use super::super::{PATIENCE, Reach, Shown, Standing, Wanted};
use super::frames;
use super::wire::{self, Change, LAST_FRAME, Part, Question, Summary};

/// A replay has taken 20 s at overloaded kube-apiservers, which a second one would only have slowed.
const LONGEST_REPLAY: Duration = Duration::from_secs(25);
/// The taker gives up sooner, by the size of the kind.
const LONGEST_LIST: Duration = Duration::from_secs(120);
/// While a past is being fetched version by version, each answer gathers that for so long.
const GATHERING: Duration = Duration::from_millis(200);
/// After this refusal a taker asks kube-apiserver with no claim, since that will most likely refuse too.
pub(super) const LOST: &str = "kube-apiserver has forgotten too much of that";
const SICKNESS_CHECK: Duration = Duration::from_millis(100);

/// See [`tidemark_gateway::Memory::give_to_peer`]. A cache that `is_sick` lets nobody wait for it.
pub async fn give(
    shown: Arc<Shown>,
    waits: bool,
    question: &HeaderMap,
    is_sick: impl Fn() -> bool,
) -> anyhow::Result<Response<Body>> {
    let Question {
        form,
        part,
        known_bases,
    } = wire::from_headers(question)?;
    let part = part.checked(&shown.mirror.validity(), *shown.defined_at.lock())?;
    // Frames are shared by this number, so it must not have more values than meanings.
    let known_bases = u32::from(KnownBases::from(known_bases));
    if !is_at_hand(&shown, part) {
        ensure!(waits, "the cache does not have that");
        let longest = match part {
            Part::Past { .. } => LONGEST_REPLAY,
            Part::State => LONGEST_LIST,
        };
        let sickening = async {
            // Once kube-apiserver has forgotten the rest, another cache could only stall etcd for it again.
            while !is_sick() || shown.reach.borrow().gap_version_bytes.is_some() {
                sleep(SICKNESS_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            got = timeout(longest, get(&shown, &form, part)) => got.context("that takes too long")??,
            () = sickening => bail!("the cache has fallen behind its peers"),
        }
    }
    check_form(&shown, &form)?;
    if let Part::Past { wanted, .. } = part {
        let reach = *shown.reach.borrow();
        let is_lost = (Revision(wanted) + 1..reach.floor).contains(&reach.lowest)
            && reach.why_no_lower == Expiry::SparingEtcd;
        ensure!(!is_lost, LOST);
    }
    let giving = shown.mirror.begin_giving().await?;
    // A history passes no change of its form. So at a revision that the taker's history has too, both
    // have the same.
    let view = match part {
        Part::Past { through, .. } => {
            let reaching = timeout(PATIENCE, view_from(&shown, Revision(through)));
            reaching.await.context("the kind is too far behind")??
        }
        Part::State => (shown.view(Wanted::State, Age::Fresh).await)
            .map_err(|why| anyhow!("the kind is not fresh: {why:?}"))?,
    };
    let (stored, catalog) = (shown.mirror.history().view(), shown.catalog.clone());
    let defined_at = *shown.defined_at.lock();
    let (revision, digest, changes) = run_pooled(async move {
        let (revision, digest, changes) = match part {
            Part::Past {
                margin,
                through,
                max_bytes,
                ..
            } => {
                let after = Revision(margin).max(defined_at - 1);
                let (floor, changes) = past(&view, after, Revision(through), max_bytes)?;
                (floor, 0, changes)
            }
            Part::State => {
                let is_same_era = stored.indexes.era == view.indexes.era;
                ensure!(
                    stored.has_state && is_same_era,
                    "the cache is filling again"
                );
                let stored = stored.snapshot_at(view.revision());
                let stored = stored.ok().context("the kind is too far behind")?;
                let unlike = unlike(&Admitter { catalog }, &view.head, &stored);
                let digest = wire::digest(view.head.records().iter());
                (view.revision(), digest, unlike)
            }
        };
        Ok((revision.0, digest, changes))
    })
    .await?;

    let resource = shown.catalog.collections()[0].resource();
    tracing::debug!(
        resource,
        ?part,
        revision,
        changes = changes.len(),
        "giving to another cache"
    );
    let summary = Summary {
        provenance: giving.provenance(),
        revision,
        digest,
    };
    let frames = match part {
        Part::Past { .. } => shown.frames.of_past(changes, known_bases),
        Part::State => frames::unshared(changes, known_bases),
    };
    let last = async move {
        giving.check()?;
        // It may have ended because it was found to be wrong.
        ensure!(!shown.has_ended(), "the kind's history has ended");
        Ok(LAST_FRAME)
    };
    let body = frames.map(Ok).chain(stream::once(last));
    let mut response = Response::new(Body::from_stream(body));
    *response.headers_mut() = wire::to_headers(&summary);
    Ok(response)
}

fn check_form(shown: &Shown, form: &str) -> anyhow::Result<()> {
    let own = (shown.form.get()).context("the cache cannot name the form of this kind")?;
    ensure!(own == form, "the cache shows the kind as {own}");
    // Until it is listed again, it may hold what any kube-apiserver has shown.
    ensure!(
        !shown.reach.borrow().has_lost_supply,
        "the cache has lost its kube-apiserver"
    );
    Ok(())
}

/// Waits for a view of the mirror's present era that has reached `revision`. A kind may trail the store by
/// seconds in a storm, and its past is as good then.
async fn view_from(shown: &Shown, revision: Revision) -> anyhow::Result<Arc<View>> {
    let begun = shown.view(Wanted::Changes, Age::Any).await;
    let era = (begun.map_err(|why| anyhow!("the kind is not followed yet: {why:?}"))?)
        .indexes
        .era;
    let view = shown
        .history
        .wait_until(|it| it.revision() >= revision)
        .await;
    ensure!(
        view.indexes.era == era && !shown.has_ended(),
        "the kind's history has ended"
    );
    Ok(view)
}

/// Whether there is an answer that no wait would make better.
fn is_at_hand(shown: &Shown, part: Part) -> bool {
    let is_served = *shown.standing.borrow() == Standing::Served;
    match part {
        Part::State => is_served,
        Part::Past {
            wanted, through, ..
        } => {
            let reach = *shown.reach.borrow();
            let is_moving = is_served || shown.is_window_wanted.load(Relaxed);
            is_moving && is_all_for_now(&reach, wanted, through)
        }
    }
}

fn is_all_for_now(reach: &Reach, wanted: i64, through: i64) -> bool {
    reach.floor.0 <= wanted || reach.floor.0 < through && !reach.is_extending
}

/// Waits for `part` as a client's read would, but only until there is some of it.
async fn get(shown: &Shown, form: &str, part: Part) -> anyhow::Result<()> {
    view_from(shown, Revision(0)).await?;
    check_form(shown, form)?;
    // Only a history that has begun knows since when the kind has had its definition.
    let part = part.checked(&shown.mirror.validity(), *shown.defined_at.lock())?;
    let Part::Past {
        wanted, through, ..
    } = part
    else {
        let mut standing = shown.standing.subscribe();
        let has_failed = shown.failing();
        return tokio::select! {
            _ = standing.wait_for(|it| *it != Standing::Loading) => Ok(()),
            () = has_failed => bail!("kube-apiserver refuses to list it"),
        };
    };
    let mut changes = shown.reach.subscribe();
    // The history has a view a moment before it says what is on its way.
    let is_known = |reach: &Reach| reach.floor.0 < i64::MAX || reach.lowest.0 == i64::MAX;
    let known = changes.wait_for(is_known).await.map(|it| it.floor)?;
    let first_floor = known.min(Revision(through));
    let is_over = |reach: &Reach| {
        is_all_for_now(reach, wanted, through) || reach.floor < first_floor || reach.has_lost_supply
    };
    // What is under way may be all that can be had cheaply, and the taker may need no more.
    _ = (changes.wait_for(|it| is_over(it) || !it.is_extending)).await;
    let has_news = async { _ = changes.wait_for(is_over).await };
    tokio::select! {
        biased;
        () = has_news => {}
        _ = shown.reach_back(Revision(wanted)) => {}
    }
    let is_complete = |reach: &Reach| reach.floor.0 <= wanted || !reach.is_extending;
    _ = timeout(GATHERING, async { _ = changes.wait_for(is_complete).await }).await;
    Ok(())
}

/// The newest changes after `after` and up to `through` that fit, and the revision before them.
pub(super) fn past(
    view: &View,
    after: Revision,
    through: Revision,
    max_bytes: usize,
) -> anyhow::Result<(Revision, Vec<Change>)> {
    ensure!(through <= view.revision(), "the store has not come so far");
    let (mut floor, mut bytes) = (after.max(view.floor).min(through), 0);
    let mut changes = Vec::from_iter(view.events(floor, through).map(change_of));
    let is_too_much = |change: &&Change| {
        bytes += wire::bytes_of(change);
        bytes > max_bytes
    };
    if let Some((record, _)) = changes.iter().rev().find(is_too_much) {
        floor = record.mod_revision;
        changes.retain(|(record, _)| record.mod_revision > floor);
    }
    ensure!(floor < through, "the cache does not reach so far back");
    Ok((floor, changes))
}

/// No watcher is sent a replaced version that is selected as the new one is.
fn change_of(event: &Event) -> Change {
    let (new, old) = (&event.record, event.previous.as_ref());
    let notes = (new.note.as_ref()).zip(old.and_then(|it| it.note.as_ref()));
    let is_spared = notes.is_some_and(|(new, old)| new.is_selected_like(old));
    (
        new.clone(),
        if is_spared { Some(new) } else { old }.cloned(),
    )
}

/// The objects that a cache cannot make from its own copy of the store.
pub(super) fn unlike(admitter: &Admitter, shown: &Snapshot, stored: &Snapshot) -> Vec<Change> {
    let keys = KeyRange::prefix(admitter.collection().prefix.as_bytes());
    let pairs = shown.records().iter().zip(stored.range(&keys));
    let unlike = pairs.filter(|(shown, stored)| !admitter.is_as_stored(shown, stored));
    unlike.map(|(shown, _)| (shown.clone(), None)).collect()
}
