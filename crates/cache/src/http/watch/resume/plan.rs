//! Decides the next step of a resume, from plain facts. It reads no clock and no history.

use std::time::Duration;

use tidemark_history::Revision;
use tidemark_replica::{CheckedRevision, InvalidRevision};

use super::super::follower::Start;
use crate::handoff::Resume;
use crate::http::resume_point::FIRST_REVISION;

/// What is known about one resume.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    /// The revision that the client named.
    pub from: Revision,
    /// Read these two after each wait, which may have changed them.
    pub hand_off: Resume,
    pub checked: Result<CheckedRevision, InvalidRevision>,
    pub found: Found,
    /// Whether `checked` covers every restore from before the client asked.
    pub has_heard_of_restores: bool,
    pub has_passed_barrier: bool,
}

/// What the latest wait found out.
#[derive(Clone, Copy, Debug)]
pub enum Found {
    Nothing,
    /// The window holds every change that the resume needs, up to `head`.
    Window {
        head: Revision,
    },
    /// The window begins after `floor`, which is too late. But the client is known to have missed
    /// nothing until `quiet_until`, if there is one.
    Gap {
        floor: Revision,
        quiet_until: Option<Revision>,
        /// The client's revision, if a fetch that leaves out its events could still show that.
        may_learn_more: Option<CheckedRevision>,
    },
    /// The barrier has shown the store to be at `revision`.
    Store {
        revision: Revision,
        /// Whether its history was replaced meanwhile, by one that may use the same revisions.
        is_replaced: bool,
    },
}

/// What to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Send the changes after this revision, from the window that was fetched last.
    Serve(CheckedRevision, Start),
    /// Wait for a probe, since the revision may come from a restored etcd that this cache has not met.
    HearOfRestores,
    /// Get the changes after this revision.
    Fetch(CheckedRevision),
    /// Find out how far the store is.
    AwaitBarrier,
    /// End the watch cleanly, so that the client tries another cache at once.
    SendOn,
    /// This cache has no news for the client. Let it wait for some, for at most this long.
    Wait(Duration),
    /// The revision may mean something else to the client. Refuse it as too old, or for now.
    Refuse(InvalidRevision),
    /// The client has to list again.
    TooOld(Cause),
}

/// Why a client cannot go on from its revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Nobody has the changes up to this revision any more.
    Forgotten(Revision),
    /// The store has not reached it, so it is from another history.
    Unreached,
}

pub fn plan(facts: &Facts) -> Plan {
    let Facts {
        from,
        checked,
        found,
        ..
    } = *facts;
    // The events of the client's own revision are counted, to tell whether it may lack some of them.
    let (start, oldest_needed) = match from <= FIRST_REVISION {
        true => (Start::Resumable, checked),
        false => (
            Start::Unverified,
            checked.map(CheckedRevision::before_its_events),
        ),
    };
    let serve = checked.map_or_else(Plan::Refuse, |from| Plan::Serve(from, start));
    // The cache may have lost its window, and others may still have theirs.
    let unless_handed_off = |plan| match facts.hand_off {
        Resume::Serve => plan,
        Resume::SendOn(_) => Plan::SendOn,
        Resume::Wait(longest) => Plan::Wait(longest),
    };
    match found {
        Found::Window { head } if head >= from || facts.has_passed_barrier => serve,
        // Either this cache lags, or the revision is from another history, and waiting for it would
        // skip every change until then. Only a 410 makes all clients list again.
        Found::Window { .. } => Plan::AwaitBarrier,
        Found::Store { revision, .. } if revision < from => Plan::TooOld(Cause::Unreached),
        // The watch then ends as too old, with all the others of the replaced history.
        Found::Store {
            is_replaced: true, ..
        } => serve,
        // The window may have been replaced during the barrier, so the resume is judged again.
        // A refusal should not first fetch older events.
        Found::Nothing | Found::Store { .. } => unless_handed_off(match oldest_needed {
            Ok(after) if facts.has_heard_of_restores => Plan::Fetch(after),
            Ok(_) => Plan::HearOfRestores,
            Err(why) => Plan::Refuse(why),
        }),
        Found::Gap {
            quiet_until: Some(point),
            ..
        } => checked.map_or_else(Plan::Refuse, |from| {
            Plan::Serve(from.skip_to(point), Start::Resumable)
        }),
        // A slice's source may have forgotten that revision's events, but not how many there were.
        Found::Gap {
            may_learn_more: Some(from),
            ..
        } => Plan::Fetch(from),
        Found::Gap { floor, .. } => unless_handed_off(Plan::TooOld(Cause::Forgotten(floor))),
    }
}
