//! Spreads the edges evenly over the members.
//!
//! The member with the most edges is the last to finish a restart's joins. Edges that start together
//! cannot go by the members' loads, which are all zero. So each member numbers the edges that greet it,
//! and every edge takes its number from the same member.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::connection::greet_as;
use super::{Member, Members};
use crate::timing::GREETING_TIMEOUT;

impl Members {
    /// The member on which an edge opens its feed. The first call also chooses its home.
    pub async fn for_edge(&self) -> &Arc<Member> {
        let (is_new, limit) = (
            self.edge_number.get().is_none(),
            GREETING_TIMEOUT + 2 * self.round_trip(),
        );
        let greetings = self.in_url_order().map(|member| async move {
            let greeting = async {
                let control = member.control(&self.keys).await.ok()?;
                (greet_as(&control.channel, &self.keys, is_new).await).ok()
            };
            Some((member, timeout(limit, greeting).await.ok()??))
        });
        let answers = Vec::from_iter(join_all(greetings).await.into_iter().flatten());
        let mut numbers = answers.iter().filter_map(|(_, answer)| answer.edge_number);
        if let Some(number) = numbers.next()
            && self.edge_number.set(number as usize).is_ok()
        {
            (self.home).store(self.by_url[number as usize % self.count()], Relaxed);
        }
        let well = (answers.iter())
            .filter(|(member, answer)| !member.is_stray() && !member.was_slow() && !answer.is_sick);
        (self.home_or_share(well.map(|(member, _)| *member))).unwrap_or(self.preferred())
    }

    /// Where an edge goes when `failed` has let its feed down.
    pub fn for_edge_instead_of(&self, failed: &Member) -> &Arc<Member> {
        let has_lost_home = failed.position == self.home().position;
        let others = (self.in_url_order())
            .filter(|it| has_lost_home && it.position != failed.position)
            .filter(|it| it.is_usable() && !it.was_slow());
        (self.home_or_share(others)).unwrap_or(self.instead_of(failed))
    }

    /// The next usable member after `member` that has not been slow, or else the one that was longest ago.
    pub fn alternative_to(&self, member: &Member) -> Option<&Arc<Member>> {
        let following = self.all.iter().cycle().skip(member.position + 1);
        let usable = following.take(self.count() - 1).filter(|it| it.is_usable());
        usable.min_by_key(|it| it.slow_at())
    }

    /// Whether any member has an alternative that has not been slow.
    pub fn has_two_quick_ones(&self) -> bool {
        let mut quick = (self.all.iter()).filter(|it| it.is_usable() && !it.was_slow());
        quick.nth(1).is_some()
    }

    /// Whether there is an alternative to `member` whose slowness, if any, `is_past`.
    pub fn has_alternative_to(&self, member: &Member, is_past: impl Fn(Instant) -> bool) -> bool {
        (self.alternative_to(member)).is_some_and(|it| it.slow_at().is_none_or(is_past))
    }

    /// `member`, or its alternative if that is better.
    pub(super) fn or_better<'a>(&'a self, member: &'a Arc<Member>) -> &'a Arc<Member> {
        let is_better = |it: &&Arc<Member>| !member.is_well() || it.slow_at() < member.slow_at();
        (self.alternative_to(member).filter(is_better)).unwrap_or(member)
    }

    /// The position of the member from which the lane with this `turn` fetches slices.
    pub fn well_from(&self, turn: usize) -> usize {
        let in_turn = || self.or_better(&self.all[turn % self.count()]);
        self.only_source_of_past().unwrap_or_else(in_turn).position
    }

    /// Behind other caches, a full cache asks for older events only the one that answers its probes,
    /// which leads to the store. Another may name this cache, ask it in turn, and wait for itself.
    pub fn only_source_of_past(&self) -> Option<&Arc<Member>> {
        Some(self.preferred()).filter(|it| !self.is_edge && it.is_cache.load(Relaxed))
    }

    /// The edges whose home is not among `candidates` are spread evenly over those.
    fn home_or_share<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Arc<Member>>,
    ) -> Option<&'a Arc<Member>> {
        let candidates = Vec::from_iter(candidates);
        let nth_of_home = self.edge_number.get()? / self.count();
        let home = (candidates.iter()).position(|it| it.position == self.home().position);
        Some(candidates[home.or(nth_of_home.checked_rem(candidates.len()))?])
    }

    fn in_url_order(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.by_url.iter().map(|&position| &self.all[position])
    }
}
