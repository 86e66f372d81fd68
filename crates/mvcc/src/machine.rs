//! Applies commands, and publishes the result.

use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use tidemark_history::{
    History, HistoryId, Key, LastChanges, Reader, Record, Revision, Snapshot, View,
};
use tidemark_kv::{Error, Timelines, TxnOutcome, query};

use crate::txn::ValueForm;
use crate::{Bases, Command, Expiry, Lease, LeaseId, Leases, ProtectedRevoke, Vouched, snapshot};

/// The revision of an empty store.
const FIRST_REVISION: Revision = Revision(1);
/// As in etcd, where the first compaction may therefore be at revision 0.
const NEVER_COMPACTED: Revision = Revision(-1);

/// What a command did.
pub enum Outcome {
    /// The store is now at this revision.
    Done(Revision),
    /// The lease that was granted or renewed, and the store's revision.
    Lease(Lease, Revision),
    /// A transaction ran.
    Txn(TxnOutcome),
}

impl Outcome {
    /// The store's revision after the command.
    pub fn revision(&self) -> Revision {
        match self {
            Self::Done(revision) | Self::Lease(_, revision) => *revision,
            Self::Txn(txn) => txn.revision,
        }
    }
}

/// Everything that the machine held after some command. Cloning is O(1).
#[derive(Clone)]
pub struct State {
    /// The keys and their history.
    pub view: View,
    /// The leases.
    pub leases: Leases,
    /// What the values in a log of 0.6.0 may be packed against.
    pub bases: Bases,
    /// See [`Command::ReadOnly`].
    pub is_read_only: bool,
    /// The latest timelines. A member that has been upgraded from 0.5.0 may list fewer than the others.
    pub timelines: Timelines,
    pub(crate) timeline_term: Option<u64>,
    pub(crate) compacted: Revision,
}

/// A handle on what a [`Machine`] publishes.
#[derive(Clone)]
pub struct Published {
    history: Reader,
    state: Arc<ArcSwap<State>>,
}

impl Published {
    /// The keys and their events.
    pub fn history(&self) -> &Reader {
        &self.history
    }

    /// The keys and the leases, as of one command.
    pub fn state(&self) -> Arc<State> {
        self.state.load_full()
    }
}

/// The state machine. Readers see nothing of what it does until [`Machine::publish`].
pub struct Machine {
    pub(crate) history: History,
    /// The history that readers still follow, while `history` is an unpublished replacement.
    outgoing: Option<History>,
    pub(crate) leases: Leases,
    pub(crate) bases: Bases,
    /// The compacted revision. Once anything is compacted it is above the window's floor, because a
    /// watch may still start at it.
    pub(crate) compacted: Revision,
    is_read_only: bool,
    /// While the newest goes on, its end is brought up to date only when it is needed.
    timelines: Timelines,
    /// The term in which the newest began, until a command of another term has ended it.
    timeline_term: Option<u64>,
    published: Published,
}

impl Default for Machine {
    fn default() -> Self {
        let history = starting_at(
            HistoryId(0),
            Snapshot::from_sorted(Revision(0), []),
            FIRST_REVISION,
        );
        let state = State {
            view: history.draft().clone(),
            leases: Leases::default(),
            bases: Bases::default(),
            is_read_only: false,
            timelines: Timelines::default(),
            timeline_term: None,
            compacted: NEVER_COMPACTED,
        };
        let published = Published {
            history: history.reader(),
            state: Arc::new(ArcSwap::from_pointee(state)),
        };
        let mut machine = Self {
            history,
            outgoing: None,
            leases: Leases::default(),
            bases: Bases::default(),
            compacted: NEVER_COMPACTED,
            is_read_only: false,
            timelines: Timelines::default(),
            timeline_term: None,
            published,
        };
        machine.publish();
        machine
    }
}

impl Machine {
    /// A handle for readers.
    pub fn published(&self) -> Published {
        self.published.clone()
    }

    /// The present state, published or not.
    pub fn state(&self) -> State {
        State {
            view: self.history.draft().clone(),
            leases: self.leases.clone(),
            bases: self.bases.clone(),
            is_read_only: self.is_read_only,
            timelines: self.timelines(),
            timeline_term: self.timeline_term,
            compacted: self.compacted,
        }
    }

    /// Applies a command that entered the log in `term`. One that fails changes nothing.
    pub fn apply(&mut self, command: Command, term: u64) -> Result<Outcome, Error> {
        // After a rollback, that term's revisions may be ones that this timeline has made before.
        if self.timeline_term.is_some_and(|own| own != term) {
            (self.timelines, self.timeline_term) = (self.timelines(), None);
        }
        if self.is_read_only && command.is_write() {
            return Err(Error::ReadOnly);
        }
        let revision = self.revision();
        match command {
            Command::Txn(request) => {
                return self.txn(request, ValueForm::Plain, &Vouched::default());
            }
            Command::VouchedTxn(vouched, request) => {
                return self.txn(request, ValueForm::Plain, &vouched);
            }
            Command::PackedTxn(request) | Command::FixedBaseTxn(request) => {
                return self.txn(request, ValueForm::Portable, &Vouched::default());
            }
            Command::Rebase(rebase) => self.bases.rebase(&rebase),
            Command::Grant(request) => {
                let lease = self.leases.grant(request.id, request.ttl)?;
                return Ok(Outcome::Lease(lease, revision));
            }
            Command::Renew(id) => return Ok(Outcome::Lease(self.leases.renew(id)?, revision)),
            Command::Revoke(id) => self.revoke(id)?,
            Command::GuardedRevoke(revoke) => {
                if self
                    .leases
                    .holds_key_under(revoke.id, &revoke.protected_prefix)
                {
                    return Err(Error::PermissionDenied);
                }
                self.revoke(revoke.id)?;
            }
            Command::ProtectedRevoke(revoke) => return self.revoke_unless_protected(revoke),
            Command::Expire(expiry) => self.expire(expiry, term)?,
            Command::Compact(at) => self.compact(at)?,
            Command::Trim(through) => {
                self.history.trim(through.min(self.compacted - 1));
                self.bases.retire_unused(&self.history.draft().head);
            }
            Command::Raise(to) => self.raise(to.max(revision + 1))?,
            Command::ReadOnly(is_read_only) => self.is_read_only = is_read_only,
            Command::BeginTimeline(id) => {
                (self.timelines, self.timeline_term) = (self.timelines(), Some(term));
                self.timelines.begin(id, revision);
            }
        }
        Ok(Outcome::Done(self.revision()))
    }

    /// Shows readers everything applied so far.
    pub fn publish(&mut self) {
        let (compacted, revision) = (self.compacted, self.revision());
        assert!(
            compacted <= revision,
            "revision {compacted} is compacted, but the head is {revision}"
        );
        // This comes first, so that whoever reads a view then finds the timelines that reach it.
        let before = self.published.state.swap(Arc::new(self.state()));
        match self.outgoing.take() {
            Some(followed) => {
                let replacement = std::mem::replace(&mut self.history, followed);
                let old = self.history.draft().clone();
                match comes_from(&self.published.state(), &before) {
                    true => self.history.catch_up(replacement),
                    false => self.history.replace(replacement),
                }
                // Freeing a whole history takes seconds, which no write should wait for.
                rayon::spawn(move || drop((old, before)));
            }
            None => self.history.publish(),
        }
    }

    /// Names the history. A new name drops the events, which belong to the old one.
    pub fn set_identity(&mut self, identity: HistoryId) {
        let view = self.history.draft();
        if view.identity == identity {
            return;
        }
        let revision = view.revision();
        // A new cluster is named at its first revision, from which a watch must be able to start.
        let has_no_events = view.floor < revision && view.events(view.floor, revision).len() == 0;
        let mut renamed = if has_no_events {
            starting_at(identity, view.head.clone(), revision)
        } else {
            without_events(identity, view.head.clone())
        };
        renamed.compact(self.compacted);
        self.switch_to(renamed);
    }

    /// Frees the events, so that the next [`Machine::restore`] does not hold two histories at once. No
    /// command may be applied before that has succeeded, since it might read the past.
    pub fn make_room_for_restore(&mut self) {
        // The old keys must not be published under a new name.
        if self.outgoing.is_some() {
            return;
        }
        self.publish();
        let awaited = self.history.first_awaited();
        self.history
            .make_room_for_replacement(awaited.map_or(self.revision(), |it| it - 1));
        self.publish();
    }

    /// Takes on the state that [`State::chunks`] gave. An error leaves the old one in place.
    pub fn restore(&mut self, chunks: impl Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        let restored = snapshot::read(self.history.draft().identity, chunks)?;
        self.leases = restored.leases;
        self.bases = restored.bases;
        self.compacted = restored.compacted;
        self.is_read_only = restored.is_read_only;
        (self.timelines, self.timeline_term) = (restored.timelines, restored.timeline_term);
        self.switch_to(restored.history);
        Ok(())
    }

    pub(crate) fn revision(&self) -> Revision {
        self.history.draft().revision()
    }

    fn timelines(&self) -> Timelines {
        let mut timelines = self.timelines.clone();
        if self.timeline_term.is_some() {
            timelines.extend_to(self.revision());
        }
        timelines
    }

    /// Writes a version or a tombstone, and returns the version that it replaced.
    pub(crate) fn write(&mut self, record: Record) -> Option<Arc<Record>> {
        let record = Arc::new(record);
        let previous = self.history.change(record.clone());
        self.leases.reattach(previous.as_deref(), &record);
        previous
    }

    pub(crate) fn delete(&mut self, key: Key, revision: Revision) {
        self.write(Record::tombstone(key, revision));
    }

    fn revoke(&mut self, id: LeaseId) -> Result<(), Error> {
        let revision = self.revision() + 1;
        for key in self.leases.revoke(id)? {
            self.delete(key, revision);
        }
        Ok(())
    }

    fn revoke_unless_protected(&mut self, revoke: ProtectedRevoke) -> Result<Outcome, Error> {
        let ProtectedRevoke { id, protection } = revoke;
        let succeeded = (protection.conditions.iter()).all(|it| query::compare(self.head(), it));
        if succeeded {
            if self.leases.keys(id).any(|key| protection.covers(key)) {
                return Err(Error::PermissionDenied);
            }
            self.revoke(id)?;
        }
        Ok(Outcome::Txn(TxnOutcome {
            succeeded,
            revision: self.revision(),
            results: Vec::new(),
        }))
    }

    fn expire(&mut self, expiry: Expiry, term: u64) -> Result<(), Error> {
        // A leader that has been replaced counted time during which the holders could not reach it
        // to renew.
        if expiry.term != term {
            return Err(Error::LeaderChanged);
        }
        for expired in expiry.leases {
            if self
                .leases
                .get(expired.id)
                .is_some_and(|lease| lease.stamp == expired.stamp)
            {
                self.revoke(expired.id)?;
            }
        }
        Ok(())
    }

    fn compact(&mut self, revision: Revision) -> Result<(), Error> {
        if revision <= self.compacted {
            return Err(Error::Compacted);
        }
        if revision > self.revision() {
            return Err(Error::FutureRevision);
        }
        self.compacted = revision;
        self.history.compact(revision);
        Ok(())
    }

    fn raise(&mut self, revision: Revision) -> Result<(), Error> {
        let view = self.history.draft();
        self.switch_to(starting_at(view.identity, view.head.clone(), revision));
        self.compact(revision)
    }

    fn switch_to(&mut self, history: History) {
        let replaced = std::mem::replace(&mut self.history, history);
        self.outgoing.get_or_insert(replaced);
    }
}

/// A history whose first revision changes nothing, so that a watch can start at it.
fn starting_at(identity: HistoryId, mut head: Snapshot, revision: Revision) -> History {
    head.revision = revision - 1;
    let mut history = without_events(identity, head);
    history.advance(revision);
    history
}

fn without_events(identity: HistoryId, head: Snapshot) -> History {
    let deletions = LastChanges::new(head.revision);
    let mut history = History::new(identity, head, ());
    history.keep_track_of_deletions(deletions);
    history
}

/// Whether the timelines show that `earlier` lies on the way to `later`.
fn comes_from(later: &State, earlier: &State) -> bool {
    let revision = earlier.view.revision();
    let timeline = earlier.timelines.id_at(revision);
    later.view.identity == earlier.view.identity
        && timeline != 0
        && later.timelines.reaches(timeline, revision)
}
