//! Lists a kind beside its long watch, which is read meanwhile.
//!
//! Nothing names a process, its feature gates or its etcd's history. So the cache's objects are trusted
//! only while the process that listed them and the one that watches them both run. When either is lost,
//! the kind is listed again, and no newer state is served until that list has equalled the cache's.

use std::time::Duration;

use anyhow::{Context, anyhow};
use http::StatusCode;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::barrier::Barrier;
use super::barrier::STANDSTILL;
use super::requests::{probe_path, watch_cache_revision};
use super::seams::Seam;
use super::upstream::{KindUpstream, Passed, Read};
use super::{CHECK_TIMEOUT, MAX_MISSES, PATIENCE, RETRY};
use crate::apiservers::{Dedicated, JSON, Query};
use crate::kinds::listing::list_on;
use crate::kinds::location::Failure;
use crate::kinds::wire::Wire;
use crate::{List, News};

/// The least time from the end of one list to the start of the next.
const LIST_GAP: Duration = Duration::from_secs(1);
/// How long each watch of no object lasts. Balancers close a connection that is silent for long.
const EMPTY_WATCH: Duration = Duration::from_secs(10);
/// Watchers may be waiting, so a comparison that is silent for this long gives way to one on another
/// connection. That one has as long as a first list.
const SILENCE: Duration = Duration::from_secs(10);

/// Why the run cannot go on.
pub enum Unlisted {
    /// A list has differed from the cache's objects.
    Differs,
    /// etcd has compacted the revision at which a new watch began, so nothing shows whose history that has.
    Compacted,
    Failed,
}

#[derive(Clone, Copy)]
enum Purpose {
    Begin,
    Compare { silence: Option<Duration> },
}

enum Outcome {
    Equal {
        /// Otherwise kube-apiserver may have been stuck in the middle of that revision.
        is_surely_whole: bool,
    },
    Differs,
    Compacted,
}

impl KindUpstream {
    /// Gives the cache the objects where the first watch began, and compares them again whenever they are in doubt.
    pub async fn keep_listing(&self) -> Unlisted {
        let (prover, mut is_first) = (&self.prover, true);
        let position = || prover.with_barrier(|it| it.position());
        let (mut misses, mut next_list) = (0, Instant::now());
        let mut failing_since = None::<Instant>;
        while misses < MAX_MISSES {
            if self.seams.oldest().is_some()
                && failing_since.is_some_and(|it| it.elapsed() > PATIENCE)
            {
                break;
            }
            sleep_until(next_list).await;
            let doubt = prover.next_doubt().await;
            let mut connection = match self.connect().await {
                Ok(Some(connection)) => connection,
                failure => {
                    // Starting over would not help watchers who still get their changes.
                    let is_miss = matches!(failure, Ok(_) | Err(Failure::Found(_)));
                    misses += usize::from(is_miss || is_first);
                    if self.seams.oldest().is_some() {
                        failing_since.get_or_insert_with(Instant::now);
                    }
                    sleep(RETRY).await;
                    continue;
                }
            };
            // A process that cannot resume the watch has usually refused it by now.
            if prover.with_barrier(|it| it.doubt()) != Some(doubt) {
                continue;
            }
            misses = 0;
            let seam = self.seams.oldest();
            // A list at the position also clears the doubts that have come since its seam.
            let earlier = seam.filter(|it| it.revision < position());
            let Seam { revision, doubt } = earlier.unwrap_or(Seam {
                revision: position(),
                doubt,
            });
            let silence = failing_since.is_none().then_some(SILENCE);
            let purpose = match is_first {
                true => Purpose::Begin,
                false => Purpose::Compare { silence },
            };
            let outcome = self.list(&mut connection, revision, purpose).await;
            next_list = Instant::now() + LIST_GAP;
            failing_since = outcome
                .is_err()
                .then(|| failing_since.unwrap_or_else(Instant::now));
            match outcome {
                // The watch may never bring the rest of that revision, so its seam stays open. Watchers
                // wait for nothing meanwhile, since the store has no later change.
                Ok(Outcome::Equal {
                    is_surely_whole: false,
                }) if seam.is_some() => {
                    (is_first, next_list) = (false, Instant::now());
                    prover.with_barrier(|it| it.clear_for_now(doubt, revision));
                    self.announce().await;
                    tokio::select! {
                        _ = self.passes(&mut connection, revision, Read::ExactList, Duration::MAX) => {}
                        _ = prover.next_doubt() => {}
                    }
                    prover.with_barrier(Barrier::list_again);
                }
                Ok(Outcome::Equal { .. }) => {
                    is_first = false;
                    if seam.is_some_and(|it| self.seams.close(it)) {
                        _ = self.news.send(News::Compared).await;
                    }
                    if self.seams.oldest().is_some() {
                        continue;
                    }
                    prover.with_barrier(|it| it.clear(doubt, revision));
                    self.announce().await;
                    tokio::select! {
                        () = self.outlive(connection) => prover.with_barrier(Barrier::raise_doubt),
                        _ = prover.next_doubt() => {}
                    }
                }
                Ok(Outcome::Differs) => return Unlisted::Differs,
                _ if is_first => break,
                Ok(Outcome::Compacted) if seam.is_some() => return Unlisted::Compacted,
                // The watch has stayed, so any later revision will do. A proof brings the position up to date.
                Ok(Outcome::Compacted) => _ = prover.pass().await,
                Err(_) => {}
            }
        }
        Unlisted::Failed
    }

    /// Lists at `revision`. It waits a moment for the process to pass that.
    async fn list(
        &self,
        connection: &mut Dedicated<'_>,
        revision: i64,
        purpose: Purpose,
    ) -> Result<Outcome, Failure> {
        let kind = &self.archive.kind;
        let (equals_held, silence) = match purpose {
            Purpose::Begin => (None, None),
            Purpose::Compare { silence } => {
                let held = self.held(revision).await;
                (Some(held.context("the cache has ended the run")?), silence)
            }
        };
        let passed = self
            .passes(connection, revision, Read::ExactList, STANDSTILL)
            .await?;
        let Some(list) = list_on(connection, kind, revision, silence).await? else {
            return Ok(Outcome::Compacted);
        };
        // A watch cache that has still not reached the revision has left the list to etcd.
        if passed == Passed::OnlyStore && watch_cache_revision(connection, kind).await? >= revision
        {
            return Err(Failure::Refused(anyhow!(
                "its watch cache may have listed a part of the revision"
            )));
        }
        let is_surely_whole =
            passed != Passed::Nothing || self.has_no_change(connection, &list).await;
        if let Some(equals_held) = equals_held {
            if !equals_held(list).await {
                return Ok(Outcome::Differs);
            }
        } else {
            _ = self.news.send(News::Listed(list)).await;
        }
        Ok(Outcome::Equal { is_surely_whole })
    }

    /// Whether the list's revision is known to have changed none of the kind's objects. A process that
    /// has reached a revision has taken in at least one of its changes.
    async fn has_no_change(&self, connection: &mut Dedicated<'_>, list: &List) -> bool {
        let kind = &self.archive.kind;
        let (all, before) = (kind.list_path(None), list.revision - 1);
        let path = format!("{all}?limit=1&resourceVersionMatch=Exact&resourceVersion={before}");
        let counting = async {
            let response = connection.open(Query::get(&path, kind.accept())).await?;
            anyhow::ensure!(response.status().is_success());
            let page = Wire::new(response).page().await?;
            anyhow::ensure!(page.token.is_empty() || page.remaining > 0);
            Ok(page.remaining as usize + page.items().await?.len())
        };
        list.items.iter().all(|it| it.revision < list.revision)
            && matches!(timeout(CHECK_TIMEOUT, counting).await, Ok(Ok(it)) if it == list.items.len())
    }

    /// Returns once the process has gone, or has ended a watch early, as it does when it begins to show a
    /// custom kind otherwise.
    async fn outlive(&self, mut connection: Dedicated<'_>) {
        let (nothing, seconds) = (probe_path(&self.archive.kind), EMPTY_WATCH.as_secs());
        let path = format!("{nothing}&watch=true&resourceVersion=0&timeoutSeconds={seconds}");
        loop {
            let began = Instant::now();
            let answer = connection.ask(Query::get(&path, JSON)).await;
            match answer.map(|it| it.status) {
                // Its clock may be a little faster than ours.
                Ok(StatusCode::OK) if began.elapsed() > EMPTY_WATCH.mul_f32(0.99) => {}
                Ok(StatusCode::TOO_MANY_REQUESTS) => sleep(LIST_GAP).await,
                _ => return,
            }
        }
    }
}
