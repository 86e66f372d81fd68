//! The one long watch that brings a kind's changes. It moves between the processes of one release.

use std::time::Duration;

use anyhow::Context;
use hyper::body::Incoming;
use tokio::time::{Instant, sleep_until, timeout};

use super::RETRY;
use super::barrier::Barrier;
use super::requests::{dial_and_probe, revision_of};
use super::upstream::KindUpstream;
use crate::Kind;
use crate::apiservers::{Dedicated, Query};
use crate::kinds::location::Failure;
use crate::kinds::wire::Wire;
use crate::showing::{Archive, Replayed, Version};

const WATCH_SECONDS: u64 = 365 * 24 * 3600;
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
/// The watch moves once it has been silent for this long about a change that another has shown.
const STALL: Duration = Duration::from_millis(500);
/// A balancer that picks among three at random misses one this often in a row in 1% of cases.
const MAX_MISSES: usize = 12;
/// How long watchers are left without news while kube-apiserver is ready, and yet opens no watch.
const PATIENCE: Duration = Duration::from_secs(30);

/// Opens the long watch at `after`.
pub async fn open(
    mut connection: Dedicated<'_>,
    kind: &Kind,
    after: i64,
) -> Result<Wire<Incoming>, Failure> {
    let path = kind.watch_path(after, WATCH_SECONDS) + "&allowWatchBookmarks=true";
    let opening = timeout(
        OPEN_TIMEOUT,
        connection.open(Query::get(&path, kind.accept())),
    );
    let response = opening.await.context("it does not answer")??;
    Failure::unless_ok(response.status(), "watch", connection.server)?;
    Ok(Wire::new(response))
}

impl KindUpstream {
    /// Gives the cache the changes of `first`, and of the watches that take its place. `is_defined_alike`
    /// waits until the kind is known to have kept its definition up to a revision. It returns why no
    /// watch can go on.
    pub async fn feed<F: Future<Output = ()>>(
        &self,
        first: Wire<Incoming>,
        is_defined_alike: impl Fn(i64) -> F,
    ) -> &'static str {
        let (mut opened, mut misses, mut last_well) = (Ok(Some(first)), 0, Instant::now());
        let position = || self.prover.with_barrier(|it| it.position());
        loop {
            let (began, before) = (Instant::now(), position());
            let is_miss = match opened {
                Ok(Some(wire)) => self.relay(wire).await.is_err(),
                Ok(None) | Err(Failure::Found(_)) => true,
                Err(_) => false,
            };
            if position() > before || began.elapsed() > 2 * OPEN_TIMEOUT {
                (misses, last_well) = (0, Instant::now());
            } else if self.archive.servers.is_none_ready() {
                last_well = Instant::now();
            }
            misses += usize::from(is_miss);
            if misses == MAX_MISSES {
                return "no kube-apiserver of the same release resumes its watch";
            } else if last_well.elapsed() > PATIENCE {
                return "kube-apiserver keeps failing to watch it";
            } else if !is_miss {
                sleep_until(began + RETRY).await;
            }
            opened = self.reopen(&is_defined_alike).await;
        }
    }

    /// `None` if the dial has led to another release, which may apply other defaults.
    async fn reopen<F: Future<Output = ()>>(
        &self,
        is_defined_alike: impl Fn(i64) -> F,
    ) -> Result<Option<Wire<Incoming>>, Failure> {
        let (kind, probe) = (
            &self.archive.kind,
            self.prover.with_barrier(Barrier::send_probe),
        );
        let (connection, answer) = dial_and_probe(self.archive.servers.next(), kind).await?;
        let revision = revision_of(&answer)?;
        self.prover
            .with_barrier(|it| it.check_history(probe, revision));
        if !self.release.is_reached_by(&connection)
            || self.prover.with_barrier(|it| it.has_gone_back())
        {
            return Ok(None);
        }
        // kube-apiserver ends the watches of a custom kind once it goes by a new definition.
        let confirmed = timeout(OPEN_TIMEOUT, is_defined_alike(revision)).await;
        confirmed.context("its definition cannot be read")?;
        self.prover
            .with_barrier(|it| it.take_answer(probe, revision));
        let position = self.prover.with_barrier(|it| it.position());
        open(connection, kind, position).await.map(Some)
    }

    /// Returns when the watch ends, or should move.
    async fn relay(&self, mut wire: Wire<Incoming>) -> Result<(), TooOld> {
        let mut was_behind = false;
        loop {
            let Ok(next) = timeout(STALL, wire.replayed()).await else {
                if was_behind {
                    return Ok(());
                }
                was_behind = self
                    .prover
                    .with_barrier(|it| it.take_stranding() || it.is_behind());
                continue;
            };
            was_behind = false;
            let (revision, news) = match next {
                None => return Ok(()),
                Some(Replayed::TooOld) => return Err(TooOld),
                Some(Replayed::Through(revision)) => (revision, Replayed::Through(revision)),
                Some(Replayed::Change(mut change)) => {
                    let Version {
                        namespace,
                        name,
                        revision,
                        ..
                    } = &change.version;
                    if !change.is_deletion && !self.archive.kind.is_shown_by_watches() {
                        match self.archive.fetch(namespace, name, *revision).await {
                            Ok(version) if version.revision == *revision => {
                                change.version = version
                            }
                            Err(crate::Unfetched::Failed) => return Ok(()),
                            _ => return Err(TooOld),
                        }
                    }
                    (change.version.revision, Replayed::Change(change))
                }
            };
            // In this order, so that no position is announced ahead of a change below it.
            _ = self.news.send(news).await;
            self.prover.with_barrier(|it| it.deliver(revision));
        }
    }
}

/// That process cannot go on from the position.
struct TooOld;
