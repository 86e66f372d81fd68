//! A reader that gets a copy of its objects and keeps it current, as an informer does.

use std::convert::Infallible;

use super::source::Watch;
use super::{Item, Outcome, Reader};
use crate::clock::{self, SECOND};
use crate::objects::{Contents, Revision, Selector};
use crate::observation::{Answer, Demand, EventKind, Interruption, Observation};
use crate::workload::{AfterBreak, Initial};

const STALL_POLL_SECONDS: f64 = 0.25;

/// How far a follower has got.
#[derive(Clone, Copy)]
struct Position {
    /// Everything up to here has arrived.
    complete: Revision,
    /// The last revision heard of, which may have more events to come.
    latest: Revision,
}

impl Position {
    fn at(revision: Revision) -> Self {
        Self {
            complete: revision,
            latest: revision,
        }
    }

    fn pass(&mut self, item: &Item) {
        match *item {
            Item::Bookmark { revision, .. } => *self = Self::at(revision),
            Item::Event(event) => {
                *self = Self {
                    complete: event.object.revision - 1,
                    latest: event.object.revision,
                }
            }
        }
    }

    /// A server never closes a stream among one revision's events, but a connection can break there.
    fn resume_point(self, cause: &Interruption) -> Self {
        Self::at(if *cause == Interruption::Closed {
            self.latest
        } else {
            self.complete
        })
    }
}

impl Reader {
    pub(super) async fn follow(&mut self) -> Infallible {
        let selector = self.context.catalog.selector(&self.class, self.id.index);
        let selector = self.source.adapt(&self.context.catalog, selector);
        self.log.record(Observation::Started(selector));
        let mut position = None;
        let mut last_cause = None;
        loop {
            let began = clock::local();
            let mut heard = false;
            let Err(cause) = self.attempt(selector, &mut position, &mut heard).await;
            let class = self.current_class();
            let ended = matches!(cause, Interruption::Closed | Interruption::Broken);
            let resumable =
                ended || matches!(cause, Interruption::Unreachable | Interruption::Refused(_));
            // No client relists after a clean close, which is how kube-apiserver sheds a slow watcher.
            let resumes = cause == Interruption::Closed
                || (resumable && class.after_break == AfterBreak::Resume);
            position = position
                .filter(|_| resumes)
                .map(|position| position.resume_point(&cause));
            // An outage's further tries tell nothing new, and a large fleet makes millions a second.
            if last_cause.replace(cause.clone()) != Some(Interruption::Unreachable)
                || cause != Interruption::Unreachable
            {
                self.interrupted(cause.clone());
            }
            // Like client-go, resume at once, unless the watch was short and brought nothing.
            if !(ended && position.is_some() && (heard || clock::local() - began > SECOND)) {
                clock::sleep_seconds(self.backoff.seconds(class.retry, &cause, &mut self.random))
                    .await;
            }
        }
    }

    async fn attempt(
        &mut self,
        selector: Selector,
        position: &mut Option<Position>,
        heard: &mut bool,
    ) -> Outcome<Infallible> {
        let mut items = Vec::new();
        let (mut watch, position) = match position {
            Some(position) => (
                self.watch_after(selector, position.complete).await?,
                position,
            ),
            None => {
                let (revision, watch) = self.sync(selector, &mut items).await?;
                let position = position.insert(Position::at(revision));
                match watch {
                    Some(watch) => (watch, position),
                    None => (self.watch_after(selector, revision).await?, position),
                }
            }
        };
        let mut outcome = Ok(());
        loop {
            *heard |= !items.is_empty();
            items.iter().for_each(|item| position.pass(item));
            self.log.record_items(&mut items);
            outcome?;
            outcome = watch.read(&mut items).await;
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
        let mut watch = match self.class.initial {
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
