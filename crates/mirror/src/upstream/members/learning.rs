//! Follows a cluster whose members move away from the configured addresses.
//!
//! The mirror keeps one place for each configured address. While that address does not answer, or
//! leads to a stray, a member that the cluster lists, and that has no place yet, stands in for it.

use std::sync::Arc;

use super::Members;
use super::connection::Connection;
use super::member::Member;
use super::roster::{Roster, Seat, is_same_address};

/// Whom one place leads to.
#[derive(Default)]
pub struct Place {
    /// The member of the mirror's cluster that last answered at the configured address.
    pub own: Option<Seat>,
    /// The cluster has listed that member elsewhere since. Until then its listed address is not tried,
    /// since the configured one may be a proxy that is meant to be used.
    has_moved: bool,
    /// The id and the URL of the member that is used instead.
    pub stand_in: Option<(u64, String)>,
    /// Counts the stand-ins that were tried, so that each candidate gets its turn.
    attempts: usize,
}

impl Member {
    /// Notes that member `id` has answered on `connection` with the mirror's history.
    pub(super) fn note_seat(&self, connection: &Connection, id: u64) {
        let roster = connection.roster.lock().clone();
        let seat = roster.as_ref().and_then(|roster| roster.seat_of(id));
        let mut place = self.place.lock();
        if connection.url == self.url && seat.is_some() && place.own.as_ref() != seat {
            place.has_moved = place.own.as_ref().is_some_and(|own| own.id == id);
            place.own = seat.cloned();
        }
    }
}

impl Members {
    /// Reads the members from the one that was believed last. They count once it is believed again.
    pub async fn learn(&self) {
        let believed = self.believed.lock().clone();
        if let Some(believed) = believed.filter(|it| it.roster.is_some()) {
            _ = believed.connection.read_roster().await;
        }
    }

    /// The URLs of the cluster's voters.
    pub fn learned(&self) -> Vec<String> {
        let roster = self.roster().unwrap_or_default();
        Vec::from_iter(roster.voters.iter().flat_map(|seat| seat.urls.clone()))
    }

    /// The configured addresses whose members have left the cluster, or have moved.
    pub fn departed(&self) -> Vec<String> {
        let Some(roster) = self.roster() else {
            return Vec::new();
        };
        let has_left = |member: &&Arc<Member>| {
            let is_gone = |own: &Seat| roster.seat_of(own.id) != Some(own);
            !roster.lists(&member.url) && member.place.lock().own.as_ref().is_some_and(is_gone)
        };
        Vec::from_iter(self.all.iter().filter(has_left).map(|it| it.url.clone()))
    }

    /// Has a place that is of no use try a stand-in next, or after that its own address.
    pub(super) fn try_elsewhere(&self, member: &Member) {
        let candidates = self.candidates_for(member);
        let mut place = member.place.lock();
        if place.stand_in.take().is_none() {
            if candidates.is_empty() {
                return;
            }
            place.attempts += 1;
            place.stand_in = Some(candidates[place.attempts % candidates.len()].clone());
        }
        drop(place);
        member.disconnect();
    }

    /// A learner is worth a try, since it may be a voter by now. But it must not keep a voter out.
    pub(super) fn is_at_learner(&self, member: &Member) -> bool {
        let stand_in = member.place.lock().stand_in.as_ref().map(|it| it.0);
        let roster = self.roster().unwrap_or_default();
        roster.learners.iter().any(|it| Some(it.id) == stand_in)
    }

    fn candidates_for(&self, member: &Member) -> Vec<(u64, String)> {
        let has_place = |seat: &Seat, url: &str| {
            self.all.iter().any(|other| {
                let place = other.place.lock();
                let is_stand_in = |(id, at): &(u64, String)| *id == seat.id && seat.is_at(at);
                is_same_address(&other.url, url)
                    || (place.own.as_ref() == Some(seat) && !place.has_moved)
                    || place.stand_in.as_ref().is_some_and(is_stand_in)
            })
        };
        let roster = self.roster().unwrap_or_default();
        let listed = (roster.seats()).flat_map(|seat| seat.urls.iter().map(move |url| (seat, url)));
        let free = listed.filter(|(seat, url)| !has_place(seat, url) && member.can_dial(url));
        free.map(|(seat, url)| (seat.id, url.clone())).collect()
    }

    /// The cluster's members, if the mirror follows them itself and not through caches.
    pub(super) fn roster(&self) -> Option<Arc<Roster>> {
        let believed = self.believed.lock().clone()?;
        believed.roster.filter(|_| !believed.connection.is_cache())
    }
}
