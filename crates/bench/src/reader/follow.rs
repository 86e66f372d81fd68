//! A reader that gets a copy of its objects and keeps it current, as an informer does.

use std::convert::Infallible;
use std::sync::Arc;

use rand::RngExt;
use rand_distr::Exp1;
use tokio::sync::watch;

use super::source::{Source, Watch};
use super::{Item, Outcome, Reader};
use crate::clock::{self, Micros, SECOND};
use crate::objects::{Contents, Revision, Selector};
use crate::observation::{Answer, Demand, EventKind, Interruption, Observation};
use crate::workload::{AfterBreak, Class, Initial};

const STALL_POLL_SECONDS: f64 = 0.25;
/// A resumed follower lives at least this long, or leaving early would count as never being fresh.
const CATCH_UP_SECONDS: f64 = 10.0;

/// client-go takes a watch that ends sooner, with nothing in it, for a failure.
const SHORTEST_WATCH: Micros = SECOND;

/// How far one attempt got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    NoWatch,
    /// A watch that was asked for at this time was accepted, and has brought nothing.
    Silent(Micros),
    Heard,
}

impl Reader {
    pub(super) async fn follow(&mut self) -> Infallible {
        let mut selector = self.context.catalog.selector(&self.class, self.id.index);
        loop {
            self.live(selector).await;
            self.log.record_received();
            self.log.record(Observation::Stopped);
            selector = self
                .context
                .catalog
                .random_selector(&self.class, &mut self.random);
        }
    }

    /// Follows one selection until its lifetime is over.
    async fn live(&mut self, selector: Selector) {
        let selector = self.source.adapt(&self.context.catalog, selector);
        self.log.record(Observation::Started(selector));
        // The revision of the last list, event or bookmark. Like a stock informer, the follower
        // resumes from there even if that revision had more events to come.
        let mut position = None;
        let mut last_cause = None;
        loop {
            let mut progress = Progress::NoWatch;
            let Err(cause) = self.attempt(selector, &mut position, &mut progress).await else {
                return;
            };
            let class = self.current_class();
            let ended = matches!(cause, Interruption::Closed | Interruption::Broken);
            let too_short = matches!(progress, Progress::Silent(asked) if clock::local() - asked < SHORTEST_WATCH);
            let resumes = match cause {
                _ if ended && too_short && matches!(self.source, Source::Kube(_)) => false,
                // No client relists after a clean close, which is how servers shed a watcher.
                Interruption::Closed => true,
                Interruption::Broken
                | Interruption::Unreachable
                | Interruption::NoHandshake
                | Interruption::Refused(_) => class.after_break == AfterBreak::Resume,
                _ => false,
            };
            position = position.filter(|_| resumes);
            // An outage's further tries tell nothing new, and a large fleet makes millions a second.
            if last_cause.replace(cause.clone()) != Some(Interruption::Unreachable)
                || cause != Interruption::Unreachable
                || progress != Progress::NoWatch
            {
                self.interrupted(cause.clone());
            }
            if !(ended && position.is_some() && progress != Progress::NoWatch && !too_short) {
                clock::sleep_seconds(self.backoff.seconds(class.retry, &cause, &mut self.random))
                    .await;
            }
        }
    }

    async fn attempt(
        &mut self,
        selector: Selector,
        position: &mut Option<Revision>,
        progress: &mut Progress,
    ) -> Outcome<()> {
        let mut items = Vec::new();
        let (after, stream) = match *position {
            Some(revision) => (revision, None),
            None => self.sync(selector, &mut items).await?,
        };
        *position = Some(after);
        let asked = clock::local();
        let mut watch;
        (watch, *progress) = match stream {
            Some(stream) => (stream, Progress::Heard),
            None => (
                self.watch_after(selector, after).await?,
                Progress::Silent(asked),
            ),
        };
        // An initial state needed far more room than events do.
        items.shrink_to_fit();
        let least_seconds = if *progress == Progress::Heard {
            0.0
        } else {
            CATCH_UP_SECONDS
        };
        let ends = lifetime(
            self.updates.clone(),
            least_seconds,
            self.random.sample(Exp1),
        );
        let watching = async {
            let mut outcome = Ok(());
            loop {
                if let Some(last) = items.last() {
                    (*position, *progress) = (Some(last.revision()), Progress::Heard);
                }
                self.log.record_items(&mut items);
                outcome?;
                outcome = watch.read(&mut items).await;
            }
        };
        tokio::select! {
            biased;
            interrupted = watching => interrupted,
            () = ends, if self.class.lifetime_seconds > 0.0 => Ok(()),
        }
    }

    pub(super) async fn watch_after(
        &mut self,
        selector: Selector,
        after: Revision,
    ) -> Outcome<Watch> {
        let asked = clock::now();
        let watch = self
            .source
            .watch(&self.context.catalog, selector, after)
            .await?;
        self.log.record(Observation::Watching {
            selector,
            after,
            asked,
        });
        self.stall().await;
        Ok(watch)
    }

    /// Gets the initial state and returns its revision. If it was streamed, also returns the stream,
    /// and leaves in `items` whatever came after the closing bookmark.
    async fn sync(
        &mut self,
        selector: Selector,
        items: &mut Vec<Item>,
    ) -> Outcome<(Revision, Option<Watch>)> {
        let floor = self.connect_and_learn_floor().await?.0;
        let demand = Demand::AtLeast(floor);
        let mut watch = match self.current_class().initial {
            Initial::None => return Ok((floor, None)),
            Initial::Stream => self.source.stream(&self.context.catalog, selector).await?,
            Initial::List => None,
        };
        let answer = match &mut watch {
            None => {
                self.source
                    .list(&self.context.catalog, selector, demand, self.class.page)
                    .await?
            }
            Some(stream) => {
                self.stall().await;
                let (revision, contents, outcome) = initial_state(stream, items).await?;
                if outcome.is_err() {
                    // The state is whole, so a fresh watch can go on from it.
                    items.clear();
                    watch = None;
                }
                Answer {
                    selector,
                    demand,
                    revision: Some(revision),
                    contents,
                }
            }
        };
        self.log.record(Observation::Synced(answer));
        self.log.record_received();
        Ok((answer.revision.expect("lists state their revision"), watch))
    }

    async fn stall(&self) {
        let began = clock::local();
        while clock::seconds(clock::local() - began) < self.class.stall_seconds {
            clock::sleep_seconds(STALL_POLL_SECONDS).await;
            if self.source.was_reset() {
                return self
                    .log
                    .record(Observation::Dropped(clock::local() - began));
            }
        }
    }
}

/// Waits for `times_mean` times the class's lifetime, which a phase can change meanwhile.
async fn lifetime(mut class: watch::Receiver<Arc<Class>>, least_seconds: f64, times_mean: f64) {
    let mut left = times_mean;
    clock::sleep_seconds(least_seconds).await;
    loop {
        let began = clock::local();
        let seconds = class.borrow_and_update().lifetime_seconds;
        tokio::select! {
            () = clock::sleep_seconds(left * seconds), if seconds > 0.0 => return,
            Ok(()) = class.changed() => {}
            else => std::future::pending().await,
        }
        if seconds > 0.0 {
            left -= clock::seconds(clock::local() - began) / seconds;
        }
    }
}

/// Reads up to the closing bookmark. Also says whether the stream is still good after it.
async fn initial_state(
    watch: &mut Watch,
    items: &mut Vec<Item>,
) -> Outcome<(Revision, Contents, Outcome<()>)> {
    let mut contents = Contents::default();
    loop {
        items.clear();
        let outcome = watch.read(items).await;
        if let Err(Interruption::Malformed(what)) = outcome {
            return Err(Interruption::Malformed(what));
        }
        for (position, &item) in items.iter().enumerate() {
            match item {
                Item::Event(event) if event.kind == EventKind::Added => contents.add(event.object),
                Item::Bookmark {
                    revision,
                    ends_initial_state: true,
                } => {
                    items.drain(..=position);
                    return Ok((revision, contents, outcome));
                }
                _ => {
                    return Err(Interruption::Malformed(format!(
                        "{item:?} within the initial state"
                    )));
                }
            }
        }
        outcome?;
    }
}
