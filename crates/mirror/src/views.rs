//! Waits for a view: the mirror's own, or that of a reader's slice. A [`crate::source`] chooses which.

use std::sync::Arc;

use futures::{FutureExt, TryFutureExt};
use tidemark_history::Revision;
use tidemark_kube::{Expiry, Read};
use tidemark_replica::{Validity, Verdict};
use tokio::time::{Instant, sleep};

use crate::barrier::{Unproven, Wants};
use crate::index::{View, foreign_topic, group_of};
use crate::proof::{Pace, Prefix};
use crate::selection::watch_topic;
use crate::slices::{Lease, Refusal, Want, slice_of};
use crate::source::Age;
use crate::timing::{NOT_YET_PAUSE, REFILL_TIMEOUT, STALENESS_CHECK, duration_of};
use crate::upstream::MAX_REVISIONS;
use crate::{Mirror, Need, PastReader, Watch};

/// What to do while no source can cut a slice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfNotYet {
    AskAgain,
    GiveUp,
}

impl Mirror {
    /// Waits for a view that meets `need` and holds every write acknowledged before this call.
    pub async fn fresh_view(&self, need: Need) -> Result<Arc<View>, Unproven> {
        self.view(need, Age::Fresh).await
    }

    /// The proof of [`Mirror::fresh_view`], for a health check. A probe costs etcd a round among its
    /// members, so frequent checks wait for one that is sent anyway.
    pub async fn prove_for_check(&self) -> Result<(), Unproven> {
        let pace = match self.store_kind().is_etcd() {
            true => Pace::Unhurried,
            false => Pace::AtOnce,
        };
        (self.view_at(Wants::Window, Age::Fresh, pace).await).map(drop)
    }

    /// A view of the store's present history that meets `need`, however stale. It waits only for
    /// data that the mirror lacks.
    pub async fn any_view(&self, need: Need) -> Result<Arc<View>, Unproven> {
        self.view(need, Age::Any).await
    }

    /// Extends the window back to `revision` if upstream still has those events, and returns a
    /// view from after the attempt. It waits for as long as upstream is unreachable.
    pub async fn reach_back(&self, revision: Revision) -> Arc<View> {
        let floor = || self.history().view().floor;
        let reader = self.past_reader(revision);
        // The backfill refuses what is too far, and notes that for the caches behind this one.
        if reader.is_too_far() || reader.await_grant().await {
            self.reach.extend_to(revision, floor).await;
        }
        self.history().view()
    }

    /// Counts one reader of the events after `revision`. The more wait, the further back etcd is asked.
    pub fn past_reader(&self, revision: Revision) -> PastReader<'_> {
        let upstream = &self.upstream;
        let needs_etcd = upstream.is_etcd_itself()
            && (self.oldest()..self.history().view().floor).contains(&revision)
            // In front of kube-apiserver, a long past comes with the shown forms instead.
            && (upstream.settings.is_copy_awaited || !upstream.peers.have_past_after(revision));
        let distance = needs_etcd.then(|| self.probed_revision().0 - revision.0);
        (upstream.etcd_depth).join(revision, distance.unwrap_or(0), MAX_REVISIONS)
    }

    /// See [`crate::source::Source::why_too_old`].
    pub fn why_too_old(&self, revision: Revision) -> Expiry {
        let reach = self.reach.extent();
        let is_on_etcd = self.upstream.proof.store_kind().is_etcd();
        if revision < self.reach.first() {
            Expiry::OtherHistory
        } else if revision < *self.upstream.compacted.lock() {
            Expiry::Compacted
        } else if !reach.is_extensible || (!is_on_etcd && revision < reach.oldest) {
            Expiry::Window
        } else if is_on_etcd && revision < reach.oldest || !self.past_reader(revision).is_granted()
        {
            Expiry::SparingEtcd
        } else {
            Expiry::FetchFailed
        }
    }

    /// Whether the window lacks the events after `revision` only because fetching them has failed. Ask
    /// after [`Mirror::reach_back`]. Upstream has not refused them, so their reader is not "too old".
    /// That ends if the failures go on, since only "too old" makes a client list again.
    pub fn has_failed_to_fetch(&self, revision: Revision) -> bool {
        /// Half a minute at least, which outlasts the retries within one read at a chained cache.
        const MAX_FAILURES_IN_A_ROW: u64 = 6;
        self.reach.extent().failures_in_a_row <= MAX_FAILURES_IN_A_ROW
            && revision < self.history().view().floor
            && self.why_too_old(revision) == Expiry::FetchFailed
    }

    /// The window will not reach back beyond this revision, as far as the mirror has found out.
    pub fn oldest(&self) -> Revision {
        let reach = self.reach.extent();
        match reach.is_extensible {
            true => reach.oldest,
            false => self.history().view().floor,
        }
    }

    /// The revision just below the first of `view`'s history. A window may reach back to it, but the
    /// store never had it, so nothing may be read there.
    pub fn skipped_revision(&self, view: &View) -> Option<Revision> {
        let (identity, revision) = (*self.upstream.proof.skipped_revision.lock())?;
        (identity == view.identity).then_some(revision)
    }

    /// Nothing from before this revision may be served, since it may be of a replaced history.
    pub fn first_revision(&self) -> Revision {
        self.reach.first()
    }

    /// The verdict in [`Mirror::validity`].
    pub fn restore_verdict(&self) -> Verdict {
        self.upstream.restores.verdict()
    }

    /// What restores of the store have left of its revisions. Ask after getting the view that is to be
    /// served, and add the floors that concern the read.
    pub fn validity(&self) -> Validity {
        let reissued = self.upstream.members.followed().reissued;
        // The doubts are set before their verdict, so they are read after it.
        let verdict = self.restore_verdict();
        Validity {
            verdict,
            doubts: self.upstream.restores.doubts(),
            reissued,
            ..Validity::default()
        }
    }

    /// Whether this process has found etcd restored.
    pub fn has_seen_restore(&self) -> bool {
        self.upstream.restores.has_seen_restore()
    }

    /// Waits while the verdict is [`Verdict::Unchecked`], as long as a read waits for proof.
    pub async fn wait_for_restore_check(&self) {
        self.upstream.restores.checked_verdict().await;
    }

    /// Whether that verdict covers the server that calls are passed on to. The next probe's does.
    pub fn has_checked_upstream(&self) -> bool {
        self.upstream
            .restores
            .covers_upstream(&self.upstream.members)
    }

    /// See [`crate::source::Source::follow`].
    pub(crate) fn watch(&self, view: &View, read: &Read, after: Revision) -> Watch {
        let (collection, lease) = (read.collection(), view.indexes.lease.clone());
        let has_own_past = lease.as_ref().is_some_and(|it| it.contents.is_some());
        let (past, topic, after) = match has_own_past {
            true => {
                let past = (after < view.revision())
                    .then(|| view.replay(watch_topic(view, read, after), after));
                let after = after.max(view.revision());
                (
                    past,
                    watch_topic(&self.history().view(), read, after),
                    after,
                )
            }
            false => (None, watch_topic(view, read, after), after),
        };
        let can_follow = |latest: &View| {
            let mut foreign = latest.indexes.all_keys(foreign_topic(collection));
            let was_checked = view.has_state && lease.is_none();
            latest.indexes.era == view.indexes.era
                && (was_checked || foreign.next().is_none())
                && lease.as_ref().is_none_or(Lease::is_followed)
        };
        // An edge ends the watchers of a slice together, and a full cache those of a collection.
        let membership = lease.as_ref().and_then(|it| it.membership.as_ref());
        let group = Some(membership.map_or(group_of(collection), |it| it.id));
        let window = self
            .history()
            .watch_in_group(group, topic, after, can_follow);
        Watch::new(past, window.within(collection.prefix.as_bytes()), lease)
    }

    /// One of [`Mirror::fresh_view`] and [`Mirror::any_view`].
    pub async fn view(&self, need: Need, age: Age) -> Result<Arc<View>, Unproven> {
        let wants = match need {
            Need::Changes => Wants::Window,
            Need::Everything if self.is_edge() => return Err(Unproven::TooWide),
            Need::Everything => Wants::State,
        };
        self.own_view(wants, age).await
    }

    pub(crate) async fn own_view(&self, wants: Wants, age: Age) -> Result<Arc<View>, Unproven> {
        self.view_at(wants, age, Pace::AtOnce).await
    }

    async fn view_at(&self, wants: Wants, age: Age, pace: Pace) -> Result<Arc<View>, Unproven> {
        let holding = (age == Age::Any).then(|| self.upstream.proof.holding());
        let proof = async {
            if holding.is_some_and(|holding| holding.meets(wants)) {
                return Ok(());
            }
            let arrived = Instant::now();
            let outcome = self.upstream.proof.pass_at(wants, pace).await;
            if pace == Pace::AtOnce {
                (self.metrics().barrier_wait).observe(arrived.elapsed().as_secs_f64());
            }
            outcome
        };
        let is_settled = || *self.upstream.proof.prefix.borrow() == Prefix::Right;
        if is_settled() {
            proof.await?;
            // It may have waited for a new history, in which the prefix is checked again.
            if !is_settled() {
                Box::pin(self.unless_prefix_is_wrong(async { Ok(()) })).await?;
            }
        } else {
            Box::pin(self.unless_prefix_is_wrong(proof)).await?;
        }
        let view = self.history().view();
        assert!(
            view.has_state || wants == Wants::Window,
            "a read was released before the refill"
        );
        Ok(view)
    }

    /// Waits for `proof` and for the first check of the prefix, and fails as soon as one finds it wrong.
    async fn unless_prefix_is_wrong(
        &self,
        proof: impl Future<Output = Result<(), Unproven>>,
    ) -> Result<(), Unproven> {
        let is = async |wanted: fn(&Prefix) -> bool| {
            _ = self
                .upstream
                .proof
                .prefix
                .subscribe()
                .wait_for(wanted)
                .await;
            Ok(())
        };
        let checked = self.while_in_touch(is(|it| matches!(it, Prefix::Empty | Prefix::Right)));
        tokio::select! {
            biased;
            _ = is(|it| *it == Prefix::Wrong) => Err(Unproven::WrongPrefix),
            outcome = proof.and_then(|()| checked) => outcome,
        }
    }

    /// Boxed, since every read's future would otherwise carry its size for good.
    pub(crate) fn slice_view<'a>(
        &'a self,
        read: &'a Read,
        wants: Wants,
        after: Option<Revision>,
        age: Age,
        if_not_yet: IfNotYet,
    ) -> impl Future<Output = Result<Result<Arc<View>, Refusal>, Unproven>> + 'a {
        let want = Want {
            state: wants == Wants::State,
            after,
            spares_previous: read.selector.owner().is_some() && read.selector.reads_only_owner(),
        };
        let too_old = move || {
            let oldest = self.first_revision();
            (want.after.is_some_and(|after| after < oldest)).then_some(Refusal::TooOld(oldest))
        };
        Box::pin(self.while_in_touch(async move {
            let slice = Arc::new(slice_of(read));
            loop {
                if let Some(refusal) = too_old() {
                    return Ok(Err(refusal));
                }
                let doubts = self.upstream.members.doubts();
                // A slice catches up with the window, so the proof need not wait for it.
                let proof = self.own_view(Wants::Window, age).map_ok(drop);
                let lease = self.slices.lease(&slice, want).map(Ok);
                let lease = match futures::try_join!(proof, lease)?.1 {
                    Ok(lease) => lease,
                    Err(Refusal::NotYet) if if_not_yet == IfNotYet::AskAgain => {
                        sleep(NOT_YET_PAUSE).await;
                        continue;
                    }
                    Err(refusal) => return Ok(Err(refusal)),
                };
                // Only the feed shows a change of the collections, so no reader may get ahead of it.
                if lease.is_ahead_of(&self.history().view()) {
                    self.own_view(Wants::Window, Age::Fresh).await?;
                }
                let window = self.history().view();
                // A read from before a change of its collection has other topics than the events,
                // and would carry the slice past them for all its readers.
                if window.indexes.catalog.get(read.collection().id).is_none() {
                    return Err(Unproven::Filling);
                }
                // The history may have been replaced meanwhile.
                let is_usable = |view: &Arc<View>| {
                    want.after.is_none_or(|after| view.floor <= after)
                        && too_old().is_none()
                        && doubts == self.upstream.members.doubts()
                };
                if let Some(view) = lease.view(&window, &slice, read).filter(is_usable) {
                    return Ok(Ok(view));
                }
            }
        }))
    }

    /// Gives up on `wait` if the mirror loses touch with the store, or if it takes too long.
    pub(crate) async fn while_in_touch<T>(
        &self,
        wait: impl Future<Output = Result<T, Unproven>>,
    ) -> Result<T, Unproven> {
        let limit = async {
            let began = Instant::now();
            while began.elapsed() < duration_of(REFILL_TIMEOUT) {
                sleep(STALENESS_CHECK).await;
                if self.upstream.proof.is_stale() {
                    return Unproven::Stale;
                }
            }
            Unproven::Filling
        };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            why = limit => Err(why),
        }
    }
}
