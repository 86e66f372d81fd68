//! Says which revisions a cache may call too old because etcd has held an election.
//!
//! The simulated etcd has no metrics, like that of k3s. A cache has sat through an election if its connection to
//! the member that it reads is older than an earlier reading. If it has not, and the note lacks the new term (or there
//! is none, and the term is new to the cache), it doubts the revisions up to the one that it finds. It also takes
//! over the doubts that others have noted. A cache that has sat through every election has no excuse.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_mirror::restores::{NOTE_KEY, Note};
use tidemark_proto::etcdserverpb::RangeResponse;

use crate::check::Revision;
use crate::network::Host;

#[derive(Clone, Default)]
pub struct Elections(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Counts etcd's answers to `Status`, and so puts them in order.
    statuses: u64,
    /// The most that any cache may have doubted.
    doubted_below: Revision,
    caches: BTreeMap<Host, Cache>,
}

#[derive(Default)]
struct Cache {
    /// The number of the status in its last reading that left nothing in doubt.
    last_reading: u64,
    /// The revision in its last reading that was not on an older connection.
    witnessed_after: Revision,
    doubted_below: Revision,
    /// That of its last reading.
    term: Option<u64>,
    /// The caches that it has asked for data.
    givers: BTreeSet<Host>,
}

/// One connection to a member of etcd. A reading is a read of the note on it, a status, and then a probe.
#[derive(Clone)]
pub struct Link {
    elections: Elections,
    client: Host,
    seen: Arc<Mutex<Seen>>,
}

#[derive(Default)]
struct Seen {
    first_status: Option<u64>,
    /// The term in the note, while a reading is under way.
    noted_term: Option<u64>,
    /// Whether a read of the note has found none since the last status, so that the next is part of a reading too.
    has_found_nothing: bool,
    /// The number of the status in a reading that leaves nothing in doubt, until its probe is answered.
    unfinished_reading: Option<u64>,
}

impl Elections {
    pub fn link_from(&self, client: Host) -> Link {
        Link {
            elections: self.clone(),
            client,
            seen: Arc::default(),
        }
    }

    /// A cache behind others reads nothing from etcd, and may have the doubts of any.
    pub fn may_put_in_doubt(&self, cache: Host, revision: Revision) -> bool {
        let state = self.0.lock();
        let own = state.caches.get(&cache).map(|it| it.doubted_below);
        revision < own.unwrap_or(state.doubted_below)
    }

    /// A cache that takes data from others gets their doubts too, but none about what it has witnessed itself.
    pub fn may_inherit_doubt(&self, cache: Host, revision: Revision) -> bool {
        let state = self.0.lock();
        let (mut asked, mut takers) = (BTreeSet::from([cache]), vec![cache]);
        while let Some(taker) = takers.pop() {
            let Some(taker) = state
                .caches
                .get(&taker)
                .filter(|it| revision < it.witnessed_after)
            else {
                continue;
            };
            let doubts = |giver| {
                state
                    .caches
                    .get(giver)
                    .is_some_and(|it| revision < it.doubted_below)
            };
            if taker.givers.iter().any(doubts) {
                return true;
            }
            takers.extend(taker.givers.iter().filter(|it| asked.insert(**it)));
        }
        false
    }
}

impl Link {
    /// Notes that its client has asked the cache on `giver` for data.
    pub fn saw_call_to(&self, giver: Host) {
        let mut state = self.elections.0.lock();
        if let Some(taker) = state.caches.get_mut(&self.client) {
            taker.givers.insert(giver);
        }
    }

    pub fn saw_range(&self, is_of_note: bool, answer: &RangeResponse) {
        self.seen.lock().has_found_nothing |= is_of_note && answer.kvs.is_empty();
        let finished = self.seen.lock().unfinished_reading.take();
        if let Some(status) = finished {
            let mut state = self.elections.0.lock();
            let cache = state.caches.entry(self.client).or_default();
            cache.last_reading = cache.last_reading.max(status);
        }
        if let Some(stored) = answer.kvs.iter().find(|it| it.key == NOTE_KEY) {
            let note = serde_json::from_slice::<Note>(&stored.value);
            self.seen.lock().noted_term = note.ok().map(|it| it.term);
        }
    }

    pub fn saw_status(&self, term: u64, revision: Revision) {
        let (state, seen) = (&mut *self.elections.0.lock(), &mut *self.seen.lock());
        state.statuses += 1;
        let first_status = *seen.first_status.get_or_insert(state.statuses);
        let (noted_term, follows_read) = (
            seen.noted_term.take(),
            std::mem::take(&mut seen.has_found_nothing),
        );
        if noted_term.is_none() && !follows_read {
            return;
        }
        let cache = state.caches.entry(self.client).or_default();
        let noted_term = noted_term.or(cache.term.replace(term)).unwrap_or(term);
        let has_sat_through = first_status <= cache.last_reading;
        if has_sat_through || noted_term == term {
            seen.unfinished_reading = Some(state.statuses);
        } else {
            state.doubted_below = state.doubted_below.max(revision);
        }
        if !has_sat_through {
            (cache.doubted_below, cache.witnessed_after) = (state.doubted_below, revision);
        }
    }
}
