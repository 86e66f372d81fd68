//! Follows a cluster whose members move away from the configured addresses.
//!
//! The mirror keeps one place for each configured address. While that address does not answer, a
//! member that the cluster lists, and that has no place yet, stands in for it. A stand-in serves the
//! mirror's history or nothing: only configured addresses vote for another.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::timeout;

use super::Members;
use super::member::Member;
use super::roster::{Roster, is_same_address};
use crate::timing::PROBE_TIMEOUT;

/// Whom one place leads to.
#[derive(Default)]
pub struct Place {
    /// The id of the member that last answered at the configured address.
    pub own_id: Option<u64>,
    /// The id and the URL of the member that is used instead.
    pub stand_in: Option<(u64, String)>,
    /// Counts the stand-ins that were tried, so that each candidate gets its turn.
    attempts: usize,
}

impl Members {
    /// Reads the members from the one that was believed last. Call it only while proofs are fresh.
    pub async fn learn(&self) {
        let believed = self.believed.lock().clone();
        if let Some(believed) = believed.filter(|it| it.roster.lock().is_some())
            && let Ok(Ok(Some(list))) = timeout(PROBE_TIMEOUT, believed.list_members()).await
        {
            *believed.roster.lock() = Some(Roster::new(list.members));
        }
    }

    /// The URLs that the cluster lists.
    pub fn learned(&self) -> Vec<String> {
        let roster = self.roster().unwrap_or_default();
        roster.addresses().map(|(_, url)| url.into()).collect()
    }

    /// The configured addresses whose members have left the cluster.
    pub fn departed(&self) -> Vec<String> {
        let Some(roster) = self.roster() else {
            return Vec::new();
        };
        let has_left = |member: &&Arc<Member>| {
            let own_id = member.place.lock().own_id;
            !roster.lists(&member.url) && own_id.is_some_and(|id| !roster.has(id))
        };
        Vec::from_iter(self.all.iter().filter(has_left).map(|it| it.url.clone()))
    }

    /// Has a member that could not be reached try a stand-in next, or after that its own address.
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

    fn candidates_for(&self, member: &Member) -> Vec<(u64, String)> {
        let has_place = |id: u64, url: &str| {
            self.all.iter().any(|other| {
                let place = other.place.lock();
                is_same_address(&other.url, url)
                    || place.own_id == Some(id)
                    || place.stand_in.as_ref().is_some_and(|it| it.0 == id)
            })
        };
        let roster = self.roster().filter(|_| !member.is_cache.load(Relaxed));
        let listed = roster.iter().flat_map(Roster::addresses);
        let free = listed.filter(|&(id, url)| !has_place(id, url) && member.can_dial(url));
        free.map(|(id, url)| (id, url.to_owned())).collect()
    }

    pub(super) fn roster(&self) -> Option<Roster> {
        self.believed.lock().clone()?.roster.lock().clone()
    }
}
