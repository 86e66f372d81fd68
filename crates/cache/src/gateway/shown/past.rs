//! Finds out what happened to a kind before its history began, for watchers that resume.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tidemark_gateway::{Archive, Replayed};
use tidemark_history::{KeyRange, Revision, Topic};
use tidemark_mirror::{Event, Mirror};

const RETRY: Duration = Duration::from_millis(250);

/// What was found out about the revisions after `floor`.
pub enum Past {
    /// The store's events. It has no older ones if `is_oldest`.
    Named {
        floor: Revision,
        events: Vec<Event>,
        is_oldest: bool,
    },
    /// The revisions of the events, as kube-apiserver remembers them.
    Remembered {
        floor: Revision,
        revisions: Vec<Revision>,
    },
    /// Nothing can be learnt from below this revision.
    Forgotten(Revision),
    /// Below this revision, objects may have had another form.
    Unlike(Revision),
    /// kube-apiserver did not answer, so those who still wait have to ask again.
    Unanswered,
}

/// The outcome of `looking`, if a watcher at `wanted` holds objects as they are shown now. It does if
/// kube-apiserver would resume there, which keeps its flags and a webhook's conversions for as long
/// as it runs.
pub async fn if_alike(
    archive: Arc<dyn Archive>,
    wanted: Revision,
    looking: impl Future<Output = Past>,
) -> Past {
    match archive.refuses_resume_at(wanted.0).await {
        Some(false) => looking.await,
        Some(true) => Past::Unlike(wanted + 1),
        None => {
            tokio::time::sleep(RETRY).await;
            Past::Unanswered
        }
    }
}

/// The store's events under `keys` from after `wanted`, or as far back as it has them, up to `through`.
pub async fn in_store(
    mirror: Arc<Mirror>,
    keys: KeyRange,
    wanted: Revision,
    through: Revision,
) -> Past {
    let mut asked = wanted;
    let view = loop {
        let (view, oldest) = (mirror.reach_back(asked).await, mirror.oldest());
        // The mirror fetches nothing for a revision that is too old, though it has later ones to give.
        if !(asked < oldest && oldest < view.floor.min(through)) {
            break view;
        }
        asked = oldest;
    };
    let floor = view.floor.clamp(wanted, through);
    let events = view.events_on(Topic::of_range(&keys), floor, through);
    let events = events.filter(|event| keys.contains(&event.record.key));
    Past::Named {
        floor,
        events: events.cloned().collect(),
        is_oldest: floor > wanted,
    }
}

/// Asks kube-apiserver about the revisions that the store has compacted. Its watch cache outlasts
/// them, and a quiet kind's reaches back to its own start.
pub async fn at_apiserver(archive: Arc<dyn Archive>, wanted: Revision, through: Revision) -> Past {
    // The watcher is at the second of these. The first also tells whether that revision is split,
    // but is refused if it is the one at which the server started.
    'attempts: for after in [wanted, wanted + 1] {
        // The revision that the second attempt skips may hold an event.
        let mut revisions = Vec::from_iter((after > wanted).then_some(after));
        let mut replay = archive.replay(after.0);
        while let Some(replayed) = replay.next().await {
            match replayed {
                Replayed::TooOld => continue 'attempts,
                Replayed::Version(it) if it.revision <= through.0 => {
                    revisions.push(Revision(it.revision))
                }
                Replayed::Through(revision) if revision < through.0 => {}
                _ => {
                    let floor = wanted;
                    return Past::Remembered { floor, revisions };
                }
            }
        }
        return Past::Forgotten(through);
    }
    Past::Forgotten(wanted + 1)
}
