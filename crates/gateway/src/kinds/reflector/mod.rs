//! Supplies one kind to a cache that has only the Kubernetes API, for as long as the kind is in use.
//!
//! A run begins at a probe's revision. The [`lister`] brings the objects there, the [`feed`] the changes after it,
//! and the [`prover`] shows reads that nothing is missing. A custom kind's news waits for its [`definition`].
//! When the feed cannot go on, the run's watchers get 410 and another run begins.

mod barrier;
mod definition;
mod feed;
mod lister;
mod mark;
mod prover;
mod recount;
mod replay;
mod requests;
mod seams;
mod survey;
mod touched;
mod upstream;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::{OptionFuture, join_all};
use http::header::WARNING;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use self::definition::Definition;
use self::feed::Opened;
use self::lister::Unlisted;
use self::prover::{Prover, Stop};
use self::requests::{check_schema, dial_and_probe, revision_of};
pub use self::requests::{current_revision, probe_path};
pub use self::survey::{ApiOnly, definitions};
use self::upstream::KindUpstream;
use super::Shared;
use super::archive::KindArchive;
use super::location::{Conduct, Failure, refused_fields};
use super::reason::Reason;
use super::schema::Shape;
use super::supplier::Supplier;
use crate::apiservers::{ApiServers, JSON, Pinned, Query, SPREAD, Spread};
use crate::{Ending, Kind, Reflection};

const RETRY: Duration = Duration::from_millis(200);
/// The pause after a run doubles, until one has lasted longer than the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How long reads are held while no run begins.
const HOLD: Duration = Duration::from_secs(3);
const WARMING_TIMEOUT: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// A balancer that picks among three at random misses one this often in a row in 1% of cases.
const MAX_MISSES: usize = 12;
/// How long watchers are left without news while kube-apiserver is ready, and yet fails to watch or list.
const PATIENCE: Duration = Duration::from_secs(30);
/// A young watch cache lets only ten events queue behind a watch, and doubles that about this often.
const MAX_FALSE_STARTS: usize = 8;
/// The news that may wait for the cache. The long watch is not read beyond it.
const MAX_UNREAD_NEWS: usize = 200_000;

pub struct Reflector {
    shared: Arc<Shared>,
    api_only: Arc<ApiOnly>,
    kind: Kind,
    /// Only a custom kind has one.
    definition: Option<Arc<Definition>>,
    /// Only if its definition has had another before, by which a kube-apiserver may still go.
    changed_shape: Option<Arc<Shape>>,
    /// No watch resumes from before this revision. `None` stands for the start of the next run.
    defined_at: Option<i64>,
}

/// Where a run begins.
struct Start {
    release: Pinned,
    watch: Opened,
    conduct: Conduct,
}

impl Reflector {
    pub fn in_place_of(
        supplier: Supplier,
        api_only: Arc<ApiOnly>,
        defined_at: Option<i64>,
    ) -> Self {
        let definition = (supplier.definition)
            .map(|it| Definition::new(&supplier.kind, api_only.clone(), it.unchanged_through));
        Self {
            shared: supplier.shared,
            kind: supplier.kind,
            definition: definition.map(Arc::new),
            changed_shape: supplier.changed_shape,
            api_only,
            defined_at,
        }
    }

    /// Waits for the kind's first read, and then keeps its way true for good.
    pub async fn run(mut self) {
        let (routes, servers) = (self.shared.routes.clone(), self.shared.servers.clone());
        // The first read may come long after the change, from a client that has listed at another cache.
        if self.definition.is_some() && self.defined_at.is_none() {
            self.defined_at = self.revision_before_use().await;
        }
        routes.wait_for_use(&self.kind).await;
        let share = self.api_only.share_of_links();
        let (mut pause, mut release) = (FIRST_PAUSE, None::<Pinned>);
        let mut false_starts = 0;
        loop {
            let began = Instant::now();
            let reason = match self.begin(&servers, &share.spread).await {
                Ok(start) => {
                    let earlier = release.replace(start.release.clone());
                    if earlier.is_some_and(|it| !it.is_same_release(&start.release)) {
                        self.defined_at = None;
                    }
                    let may_start_over = false_starts < MAX_FALSE_STARTS;
                    let Some(reason) = self
                        .follow(start, share.spread.clone(), may_start_over)
                        .await
                    else {
                        false_starts += 1;
                        routes.set(&self.kind, Reason::Checking);
                        continue;
                    };
                    reason
                }
                Err(reason) => reason,
            };
            routes.set(&self.kind, reason);
            if began.elapsed() > LONGEST_PAUSE {
                (pause, false_starts) = (FIRST_PAUSE, 0);
            } else if pause > HOLD {
                routes.stop_holding(&self.kind);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// The store's revision, as early as it can be had. The kind's first read waits only a moment for it.
    async fn revision_before_use(&self) -> Option<i64> {
        let (servers, definitions) = (&self.shared.servers, definitions());
        let probing = async {
            loop {
                match timeout(CHECK_TIMEOUT, current_revision(servers, &definitions)).await {
                    Ok(Ok(revision)) => return revision,
                    _ => sleep(RETRY).await,
                }
            }
        };
        let read_has_waited = async {
            self.shared.routes.wait_for_use(&self.kind).await;
            sleep(WARMING_TIMEOUT).await;
        };
        tokio::select! {
            revision = probing => Some(revision),
            () = read_has_waited => None,
        }
    }

    /// Fails if the kind has to be passed on.
    async fn begin(&self, servers: &Arc<ApiServers>, spread: &Spread) -> Result<Start, Reason> {
        let (mut held_since, mut is_reported) = (Instant::now(), false);
        loop {
            let why = match self.try_to_begin(servers, spread).await {
                Ok(start) => return Ok(start),
                Err(Failure::Found(Reason::Unlistable(_))) => return Err(Reason::NotPermitted),
                Err(Failure::Found(reason)) => return Err(reason),
                Err(Failure::Unanswered(why) | Failure::Refused(why) | Failure::Unproven(why)) => {
                    why
                }
            };
            if !std::mem::replace(&mut is_reported, true) {
                let (resource, why) = (self.kind.resource(), format!("{why:#}"));
                tracing::info!(resource, why, "cannot follow a kind yet");
            }
            if self.shared.servers.is_none_ready() {
                held_since = Instant::now();
            } else if held_since.elapsed() > HOLD {
                self.shared.routes.stop_holding(&self.kind);
            }
            sleep(RETRY).await;
        }
    }

    async fn try_to_begin(
        &self,
        servers: &Arc<ApiServers>,
        spread: &Spread,
    ) -> Result<Start, Failure> {
        let kind = &self.kind;
        if self.definition.is_some() {
            _ = timeout(WARMING_TIMEOUT, self.warm_watch_caches(spread)).await;
        }
        let (mut connection, probe) = dial_and_probe(servers.next(), kind).await?;
        let revision = revision_of(&probe)
            .map_err(|why| Failure::Found(Reason::Unsupported(why.to_string())))?;
        let release = Pinned::like(servers, &connection);
        check_schema(&mut connection, kind, self.changed_shape.as_deref()).await?;
        let checking = async {
            // Without these rights, a list would be in vain.
            let (server, path) = (release.server(), kind.watch_path(revision, 1));
            let (watch, _) = server.open_stream(Query::get(&path, kind.accept())).await?;
            Failure::unless_ok(watch.status(), "watch", server)?;
            if let Some(definition) = &self.definition {
                let reading = definition.read(server, |it| server.ask(it)).await?;
                definition.confirm(reading).await?;
            }
            refused_fields(kind, server).await
        };
        let conduct = Conduct {
            refused_fields: (timeout(CHECK_TIMEOUT, checking).await)
                .context("it does not answer")??,
            warnings: probe.headers.get_all(WARNING).iter().cloned().collect(),
            // Without etcd a resume needs the list too, so that is never put off.
            is_large: false,
        };
        Ok(Start {
            watch: Opened::after(revision, kind, connection).await?,
            release,
            conduct,
        })
    }

    /// Each process starts a custom kind's watch cache at its first request, and refuses watches from
    /// before that. So a run has to begin later, or the barrier's short watches would be refused.
    async fn warm_watch_caches(&self, spread: &Spread) {
        let path = probe_path(&self.kind);
        let warm = async |slot| {
            while spread.get(slot).is_none() {
                sleep(RETRY / 4).await;
            }
            while let Some(link) = spread.get(slot)
                && (link.ask(Query::get(&path, JSON)).await).is_ok_and(|it| it.status == 429)
            {
                sleep(RETRY / 4).await;
            }
        };
        join_all(Vec::from_iter((0..SPREAD).map(warm))).await;
    }

    /// One run. It returns the kind's way until the next, or `None` if the next should begin at once.
    async fn follow(
        &mut self,
        Start {
            release,
            watch,
            conduct,
        }: Start,
        spread: Arc<Spread>,
        may_start_over: bool,
    ) -> Option<Reason> {
        let revision = watch.after;
        let defined_at = *self.defined_at.get_or_insert(revision);
        let (
            Shared {
                routes,
                memory,
                servers,
                ..
            },
            kind,
        ) = (&*self.shared, &self.kind);
        let (mut sender, news) = mpsc::channel(MAX_UNREAD_NEWS);
        let releasing = self.definition.as_ref().map(|definition| {
            let (holding, held) = mpsc::channel(MAX_UNREAD_NEWS);
            definition.release(servers, held, std::mem::replace(&mut sender, holding))
        });
        let upstream = Arc::new(KindUpstream {
            archive: KindArchive {
                source: Arc::new(Some(Arc::new(release.clone())).into()),
                ..KindArchive::new(kind.clone(), servers.clone())
            },
            changed_shape: self.changed_shape.clone(),
            prover: Arc::new(Prover::new(
                kind.clone(),
                self.api_only.clone(),
                spread,
                self.definition.clone(),
                revision,
            )),
            news: sender,
            room: watch::Sender::new(0),
            seams: Arc::default(),
            began: Instant::now(),
            lacks_bookmarks: Arc::default(),
            unanswered_replays: Arc::default(),
            oldest_accepted: Arc::default(),
            release,
        });
        routes.note_location(kind, revision, conduct);
        routes.note_defined_at(kind, defined_at);
        let reflection = Reflection {
            start: revision,
            defined_at,
            minor_release: upstream.release.minor_release(),
            news,
            room: upstream.room.clone(),
            upstream: upstream.clone(),
        };
        let reflecting = memory.reflect(kind, reflection);
        routes.set(kind, Reason::Shown);
        let supplying = async {
            let why = tokio::select! {
                why = upstream.feed(watch, may_start_over) => why?,
                unlisted = upstream.keep_listing() => match unlisted {
                    Unlisted::Differs => return Some(("kube-apiserver now lists it otherwise, as with other defaults or after a restore of etcd", true)),
                    Unlisted::Compacted => return Some(("its watch has moved at a revision that is compacted, so a restore of etcd cannot be ruled out", true)),
                    Unlisted::Failed => "no kube-apiserver of the same release lists it",
                },
            };
            // If its CRD has been deleted, no later list can tell watchers what is still held back.
            if self.definition.is_some() {
                memory.finish(&kind.name()).await;
            }
            Some((why, false))
        };
        let (why, is_past_void) = tokio::select! {
            biased;
            stop = upstream.prover.run() => match stop {
                Stop::StoreHasGoneBack => ("its revisions have gone back, as after a restore of etcd", true),
                Stop::NotPermitted => return Some(Reason::NotPermitted),
            },
            ending = reflecting => match ending {
                Ending::Unsupported(why) => return Some(Reason::Unsupported(why)),
                _ => ("a change does not fit its history, as when one revision changes several objects", true),
            },
            Some(never) = OptionFuture::from(releasing) => match never {},
            ending = supplying => ending?,
        };
        tracing::warn!(
            resource = kind.resource(),
            why,
            "a kind's history cannot go on; listing it again"
        );
        // No list has shown that the changes which watchers were given last belong to their history.
        let is_unchecked = upstream.prover.with_barrier(|it| it.has_moved_in_doubt());
        self.defined_at.take_if(|_| is_past_void || is_unchecked);
        Some(Reason::Checking)
    }
}
