//! Decides the next step of a resume, from plain facts. It reads no clock and no history.

use std::time::Duration;

use tidemark_history::Revision;
use tidemark_mirror::Admission;
use tidemark_mirror::restores::Verdict;

use super::super::follower::Start;
use crate::handoff::Resume;
use crate::http::resume_point::FIRST_REVISION;

/// What is known about one resume.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    /// The revision that the client named.
    pub from: Revision,
    /// Since when the collection has had its definition.
    pub admission: Admission,
    /// Read these two after each wait, which may have changed them.
    pub hand_off: Resume,
    pub verdict: Verdict,
    pub found: Found,
    /// Whether `verdict` covers every restore from before the client asked.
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
        /// Whether a fetch that leaves out the client's own revision could still show that.
        may_learn_more: bool,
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
    Serve(Revision, Start),
    /// Wait for a probe, since the revision may come from a restored etcd that this cache has not met.
    HearOfRestores,
    /// Get the changes after this revision.
    Fetch(Revision),
    /// Find out how far the store is.
    AwaitBarrier,
    /// End the watch cleanly, so that the client tries another cache at once.
    SendOn,
    /// This cache has no news for the client. Let it wait for some, for at most this long.
    Wait(Duration),
    /// Refuse as the verdict on restores says: as too old, or for now.
    Distrust,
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
    /// The collection has had another definition since.
    Redefined,
}

pub fn plan(facts: &Facts) -> Plan {
    let Facts { from, found, .. } = *facts;
    // The events of the client's own revision are counted, to tell whether it may lack some of them.
    let (start, oldest_needed) = match from <= FIRST_REVISION {
        true => (Start::Resumable, from),
        false => (Start::Unverified, from - 1),
    };
    let if_trusted = |plan| match facts.verdict {
        Verdict::Trusted => plan,
        _ => Plan::Distrust,
    };
    // The cache may have lost its window, and others may still have theirs.
    let unless_handed_off = |plan| match facts.hand_off {
        Resume::Serve => plan,
        Resume::SendOn(_) => Plan::SendOn,
        Resume::Wait(longest) => Plan::Wait(longest),
    };
    match found {
        Found::Window { head } if head >= from || facts.has_passed_barrier => {
            if_trusted(Plan::Serve(from, start))
        }
        // Either this cache lags, or the revision is from another history, and waiting for it would
        // skip every change until then. Only a 410 makes all clients list again.
        Found::Window { .. } => Plan::AwaitBarrier,
        Found::Store { revision, .. } if revision < from => Plan::TooOld(Cause::Unreached),
        // The watch then ends as too old, with all the others of the replaced history.
        Found::Store {
            is_replaced: true, ..
        } => if_trusted(Plan::Serve(from, start)),
        // The window may have been replaced during the barrier, so the resume is judged again.
        // A refusal should not first fetch older events.
        Found::Nothing | Found::Store { .. } => unless_handed_off(if_trusted(
            match facts.admission <= Admission::Since(from) {
                true if facts.has_heard_of_restores => Plan::Fetch(oldest_needed),
                true => Plan::HearOfRestores,
                false => Plan::TooOld(Cause::Redefined),
            },
        )),
        Found::Gap {
            quiet_until: Some(point),
            ..
        } => if_trusted(Plan::Serve(point, Start::Resumable)),
        // A slice's source may have forgotten that revision's events, but not how many there were.
        Found::Gap {
            may_learn_more: true,
            ..
        } => Plan::Fetch(from),
        Found::Gap { floor, .. } => unless_handed_off(Plan::TooOld(Cause::Forgotten(floor))),
    }
}
