//! What the clients asked and what they got, in the order in which it happened.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use super::{Change, Count, Item, Query, Revision, Tally, Write};
use crate::network::{Host, Window};
use crate::process::now;

#[derive(Clone, Default)]
pub struct Log(Arc<Mutex<Record>>);

#[derive(Default)]
pub struct Record {
    pub(super) writes: Vec<Write>,
    pub(super) answers: Vec<Entry>,
    /// Answers that are wrong whatever the history is.
    pub(super) complaints: Vec<String>,
    pub(super) standings: Vec<Standing>,
    pub(super) tally: Tally,
    /// Any revision that a client has been shown is one that the store has reached.
    highest_seen: Revision,
    /// Whether there may be several histories, so that a revision of one proves nothing of another.
    may_fork: bool,
    /// Whether the operator has begun to replace a history.
    has_forked: bool,
    /// A cache that has confirmed a write which the store has since lost.
    betrayed_cache: Option<Host>,
    is_healed: bool,
    /// The first acknowledged write that was sent after the faults.
    pub(super) fresh_revision: Option<Revision>,
    /// Nothing is judged from here on, since the ledger need not cover it.
    is_closed: bool,
}

pub(super) struct Entry {
    /// Who got it, from whom and when.
    pub who: String,
    pub query: Query,
    pub answer: Answer,
    /// How many writes had been sent by then.
    pub sent: usize,
    /// The position of the answer that this one continues, and so must share a history with.
    pub follows: Option<usize>,
}

pub(super) enum Answer {
    State(Demand, Page),
    Changes {
        after: Revision,
        source: Source,
        messages: Vec<Message>,
    },
    /// A watch from this revision was "too old", although all history is kept.
    Refused(Revision, Source),
    /// The same for a list at this revision, or one of its later pages.
    RefusedList(Revision),
    /// A read of this revision or a later one failed because of the value at this key.
    Unreadable {
        since: Revision,
        key: String,
        may_be_compacted: bool,
    },
    /// A watch that failed so was told to list again, as the value has been mended or deleted.
    Healed {
        since: Revision,
        key: String,
    },
}

/// How a watcher came by the revision that it resumes from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// From a list or an initial state, or in some other way that leaves no part of it out.
    State,
    Bookmark,
    /// From this many of its events, which may not be all of them.
    Events(usize),
}

/// The revision that a read has a right to.
#[derive(Clone, Copy, Debug)]
pub enum Demand {
    /// A consistent read.
    Fresh(Start),
    AtLeast(Revision),
    Exactly(Revision),
}

impl Demand {
    /// No right answer is at an earlier revision.
    pub fn lowest(self) -> Revision {
        match self {
            Self::Fresh(start) => start.floor,
            Self::AtLeast(revision) | Self::Exactly(revision) => revision,
        }
    }
}

/// All of a state, or its first items.
#[derive(Clone, Debug, Default)]
pub struct Page {
    pub revision: Revision,
    pub items: Vec<Item>,
    pub has_more: bool,
    /// How many items there are on this page and all later ones, if the answer says.
    pub total: Option<usize>,
}

#[derive(Clone, Debug)]
pub enum Message {
    Change(Change),
    /// A bookmark or a progress notification.
    Mark(Revision),
    /// The end of an etcd response or of a whole HTTP stream, neither of which may split a revision.
    Boundary,
}

/// How far a client has come since the faults ended.
#[derive(Clone)]
pub(super) struct Standing {
    pub name: String,
    pub has_succeeded: bool,
    /// For a watcher, the revision through which its copy is complete.
    pub copy: Option<(Query, Revision)>,
    /// The events that it has of the revision after that.
    pub events_beyond: usize,
    /// How many connections that may be slow it has begun.
    pub connections: usize,
    /// That of its connection, if it is reading slowly.
    pub window: Option<Window>,
    /// Whether that connection has brought it an object, so that the server has found where to start.
    pub is_flowing: bool,
    /// How many more bookmarks than events it has had on slow connections since the faults ended.
    pub excess_marks: i64,
}

/// The moment before a request is sent.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// A consistent answer is at this revision or later.
    pub floor: Revision,
    pub(super) at: Duration,
    is_after_faults: bool,
}

/// One client's way into the log.
#[derive(Clone)]
pub struct Client {
    log: Log,
    number: usize,
    /// Its latest page or watch, as a position in `answers`.
    latest: Option<usize>,
    pub server: Host,
}

impl Log {
    pub fn lock(&self) -> MutexGuard<'_, Record> {
        self.0.lock()
    }

    pub fn client(&self, role: &str) -> Client {
        let standings = &mut self.lock().standings;
        let number = standings.len();
        standings.push(Standing {
            name: format!("{role} {number}"),
            has_succeeded: false,
            copy: None,
            events_beyond: 0,
            connections: 0,
            window: None,
            is_flowing: false,
            excess_marks: 0,
        });
        Client {
            log: self.clone(),
            number,
            latest: None,
            server: 0,
        }
    }
}

impl Record {
    /// Call before any client starts, if the run may have several histories.
    pub fn allow_forks(&mut self) {
        self.may_fork = true;
    }

    /// From here on, clients may hold revisions that their server's history lacks.
    pub fn fork(&mut self) {
        self.has_forked = true;
    }

    /// This cache must confirm nothing more, since the store lacks a write that it has confirmed.
    pub fn betray(&mut self, cache: Option<Host>) {
        self.betrayed_cache = cache;
    }

    /// Call when all clients have been stopped. Nobody waits for them to be fresh.
    pub fn forget_clients(&mut self) {
        self.standings.clear();
    }

    pub fn count(&mut self, what: Count) {
        self.tally.count(what);
    }

    pub fn heal(&mut self) {
        self.is_healed = true;
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub(super) fn is_fresh(&self, standing: &Standing) -> bool {
        match (&standing.copy, self.fresh_revision) {
            (Some((_, complete)), Some(fresh)) => *complete >= fresh,
            _ => standing.has_succeeded,
        }
    }

    /// Whether every writer and reader has succeeded since the faults. Each server has readers of its
    /// own, so all servers have then caught up.
    pub(super) fn has_recovered(&self) -> bool {
        let is_watcher = |it: &Standing| it.copy.is_some() || it.window.is_some();
        (self.standings.iter()).all(|it| it.has_succeeded || is_watcher(it))
    }

    fn see(&mut self, revision: Revision) {
        self.highest_seen = self.highest_seen.max(revision);
    }

    fn describe(&self, client: &Client) -> String {
        format!(
            "{}, from host {} at {:?}",
            self.standings[client.number].name,
            client.server,
            now()
        )
    }
}

impl Client {
    fn note(&self, change: impl FnOnce(&mut Record)) {
        let mut record = self.log.lock();
        if !record.is_closed {
            change(&mut record);
        }
    }

    pub fn another(&self, role: &str) -> Self {
        self.log.client(role)
    }

    pub fn start(&self) -> Start {
        let record = self.log.lock();
        Start {
            floor: if record.may_fork {
                0
            } else {
                record.highest_seen
            },
            at: now(),
            is_after_faults: record.is_healed,
        }
    }

    /// A revision that the store has reached lately, in some history.
    pub fn highest_seen(&self) -> Revision {
        self.log.lock().highest_seen
    }

    pub fn has_forked(&self) -> bool {
        self.log.lock().has_forked
    }

    pub fn faults_have_ended(&self) -> bool {
        self.log.lock().is_healed
    }

    pub fn count(&self, what: Count) {
        self.note(|record| record.tally.count(what));
    }

    pub fn complain(&self, complaint: String) {
        self.note(|record| {
            record
                .complaints
                .push(format!("{complaint} ({})", record.describe(self)))
        });
    }

    /// Call before sending it. Returns its number.
    pub fn write(&self, start: Start, write: Write) -> usize {
        let writes = &mut self.log.lock().writes;
        writes.push(Write {
            floor: start.floor,
            ..write
        });
        writes.len() - 1
    }

    pub fn acknowledge(&self, start: Start, number: usize, revision: Revision, succeeded: bool) {
        tracing::trace!(number, revision, server = self.server, "acknowledged");
        self.note(|record| {
            record.writes[number].acknowledged = Some((revision, succeeded));
            record.writes[number].acknowledged_at = now();
            if record.may_fork {
                record.highest_seen = revision;
            }
            record.see(revision);
            if start.is_after_faults {
                record.fresh_revision.get_or_insert(revision);
            }
        });
        self.succeed(start);
    }

    /// A write was acknowledged, or a consistent read completed.
    pub fn succeed(&self, start: Start) {
        if self.log.lock().betrayed_cache == Some(self.server) {
            self.complain(
                "lost write: a cache goes on with a store that lacks a write which it confirmed"
                    .to_owned(),
            );
        }
        self.note(|record| record.standings[self.number].has_succeeded |= start.is_after_faults);
    }

    /// Notes a whole state, or its first page.
    pub fn state(&mut self, query: &Query, demand: Demand, page: Page) {
        self.latest = None;
        self.later_page(query, demand, page);
    }

    pub fn later_page(&mut self, query: &Query, demand: Demand, page: Page) {
        tracing::trace!(
            client = self.number,
            server = self.server,
            ?demand,
            page.revision,
            "read"
        );
        self.note(|record| record.see(page.revision));
        self.latest = self.note_answer(query, Answer::State(demand, page), self.latest);
    }

    /// Its next watch goes on from the state that `lister` got last.
    pub fn take_state_of(&mut self, lister: &Self) {
        self.latest = lister.latest;
    }

    /// Call before each connection that may be a slow one.
    pub fn connect_through(&self, window: Option<Window>) {
        let standing = &mut self.log.lock().standings[self.number];
        (standing.window, standing.is_flowing) = (window, false);
        standing.connections += 1;
    }

    /// Call for each object of a streamed initial state.
    pub fn receive_initial_object(&self) {
        self.note(|record| record.standings[self.number].is_flowing = true);
    }

    pub fn begin_watch(&mut self, query: &Query, after: Revision, source: Source) {
        tracing::debug!(
            client = self.number,
            server = self.server,
            after,
            "watching"
        );
        let answer = Answer::Changes {
            after,
            source,
            messages: Vec::new(),
        };
        self.latest = self.note_answer(query, answer, self.latest);
    }

    pub fn refused(&self, query: &Query, after: Revision, source: Source) {
        self.note_answer(query, Answer::Refused(after, source), None);
    }

    pub fn refused_list(&self, query: &Query, revision: Revision) {
        self.note_answer(query, Answer::RefusedList(revision), None);
    }

    pub fn failed(&self, query: &Query, since: Revision, key: &str, may_be_compacted: bool) {
        let answer = Answer::Unreadable {
            since,
            key: key.to_owned(),
            may_be_compacted,
        };
        self.note_answer(query, answer, None);
    }

    pub fn healed(&self, query: &Query, since: Revision, key: &str) {
        let key = key.to_owned();
        self.note_answer(query, Answer::Healed { since, key }, None);
    }

    /// Returns its position, unless the log is closed.
    fn note_answer(&self, query: &Query, answer: Answer, follows: Option<usize>) -> Option<usize> {
        let mut position = None;
        self.note(|record| {
            position = Some(record.answers.len());
            record.answers.push(Entry {
                who: record.describe(self),
                query: query.clone(),
                answer,
                sent: record.writes.len(),
                follows,
            });
        });
        position
    }

    pub fn receive(&self, message: Message) {
        tracing::trace!(client = self.number, "received {message:?}");
        self.note(|record| {
            if let Message::Change(Change {
                item: Item { revision, .. },
                ..
            })
            | Message::Mark(revision) = message
            {
                record.see(revision);
            }
            let standing = &mut record.standings[self.number];
            standing.is_flowing |= matches!(message, Message::Change(_));
            if record.is_healed && standing.window.is_some() {
                standing.excess_marks += match message {
                    Message::Mark(_) => 1,
                    Message::Change(_) => -1,
                    Message::Boundary => 0,
                };
            }
            let watch = self.latest.expect("it has begun a watch");
            if let Answer::Changes { messages, .. } = &mut record.answers[watch].answer {
                messages.push(message);
            }
        });
    }

    /// This watcher now has every change to `query` through `revision`, and so many more events.
    pub fn complete_through(&self, query: &Query, revision: Revision, events_beyond: usize) {
        self.note(|record| {
            let standing = &mut record.standings[self.number];
            (standing.copy, standing.events_beyond) =
                (Some((query.clone(), revision)), events_beyond);
        });
    }
}
