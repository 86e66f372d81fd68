//! Supplies one kind to a cache that has only the Kubernetes API, for as long as the kind is in use.
//!
//! A run begins at a probe's revision. The [`feed`] brings the changes after it, the cache lists the kind
//! exactly there, and the [`prover`] shows reads that nothing is missing. When the feed cannot go on, the
//! run's watchers get 410 and another run begins.

mod barrier;
mod feed;
mod prover;
mod requests;
mod survey;
mod upstream;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::future::join_all;
use http::header::WARNING;
use hyper::body::Incoming;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use self::prover::Prover;
pub use self::requests::{current_revision, probe_path};
use self::requests::{dial_and_probe, revision_of};
pub use self::survey::{ApiOnly, definitions};
use self::upstream::KindUpstream;
use super::Shared;
use super::archive::KindArchive;
use super::location::{Conduct, Failure, refused_fields};
use super::reason::Reason;
use super::schema::Shape;
use super::supplier::Supplier;
use super::wire::Wire;
use crate::apiservers::{JSON, Pinned, Query, SPREAD};
use crate::{Ending, Kind, Reflection};

const RETRY: Duration = Duration::from_millis(200);
/// The pause after a run doubles, until one has lasted longer than the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How long reads are held while no run begins.
const HOLD: Duration = Duration::from_secs(3);
const WARMING_TIMEOUT: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// The changes that may wait for the first list. The long watch is not read beyond them.
const MAX_UNREAD_NEWS: usize = 100_000;

pub struct Reflector {
    shared: Arc<Shared>,
    api_only: Arc<ApiOnly>,
    kind: Kind,
    /// Only a custom kind has one. See [`crate::StoredDefinition::unchanged_through`].
    unchanged_through: Option<watch::Receiver<i64>>,
    /// Only if its definition has had another before, by which a kube-apiserver may still go.
    changed_shape: Option<Arc<Shape>>,
    /// No watch resumes from before this revision. `None` stands for the start of the next run.
    defined_at: Option<i64>,
}

/// Where a run begins.
struct Start {
    revision: i64,
    release: Pinned,
    watch: Wire<Incoming>,
    conduct: Conduct,
}

impl Reflector {
    pub fn in_place_of(
        supplier: Supplier,
        api_only: Arc<ApiOnly>,
        defined_at: Option<i64>,
    ) -> Self {
        Self {
            shared: supplier.shared,
            kind: supplier.kind,
            unchanged_through: supplier.definition.map(|it| it.unchanged_through),
            changed_shape: supplier.changed_shape,
            api_only,
            defined_at,
        }
    }

    /// Waits for the kind's first read, and then keeps its way true for good.
    pub async fn run(mut self) {
        let routes = self.shared.routes.clone();
        routes.wait_for_use(&self.kind).await;
        let (mut pause, mut release) = (FIRST_PAUSE, None::<Pinned>);
        loop {
            let began = Instant::now();
            let reason = match self.begin().await {
                Ok(start) => {
                    let earlier = release.replace(start.release.clone());
                    if earlier.is_some_and(|it| !it.is_same_release(&start.release)) {
                        self.defined_at = None;
                    }
                    self.follow(start).await
                }
                Err(reason) => reason,
            };
            routes.set(&self.kind, reason);
            if began.elapsed() > LONGEST_PAUSE {
                pause = FIRST_PAUSE;
            } else if pause > HOLD {
                routes.stop_holding(&self.kind);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// Fails if the kind has to be passed on.
    async fn begin(&self) -> Result<Start, Reason> {
        let (mut held_since, mut is_reported) = (Instant::now(), false);
        loop {
            let why = match self.try_to_begin().await {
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

    async fn try_to_begin(&self) -> Result<Start, Failure> {
        let (servers, kind) = (&self.shared.servers, &self.kind);
        if self.unchanged_through.is_some() {
            _ = timeout(WARMING_TIMEOUT, self.warm_watch_caches()).await;
        }
        let (connection, probe) = dial_and_probe(servers.next(), kind).await?;
        let revision = revision_of(&probe)
            .map_err(|why| Failure::Found(Reason::Unsupported(why.to_string())))?;
        let release = Pinned::like(servers, &connection);
        let watch = feed::open(connection, kind, revision).await?;
        let checking = async {
            if let Some(shape) = &self.changed_shape
                && Shape::published(&release, kind).await?.as_ref() != Some(shape)
            {
                return Err(Failure::Refused(anyhow!(
                    "its OpenAPI document does not show the CRD's present schema"
                )));
            }
            refused_fields(kind, release.server()).await
        };
        let conduct = Conduct {
            refused_fields: (timeout(CHECK_TIMEOUT, checking).await)
                .context("it does not answer")??,
            warnings: probe.headers.get_all(WARNING).iter().cloned().collect(),
            // Without etcd a resume needs the list too, so that is never put off.
            is_large: false,
        };
        Ok(Start {
            revision,
            release,
            watch,
            conduct,
        })
    }

    /// Each process starts a custom kind's watch cache at its first request, and refuses watches from
    /// before that. So a run has to begin later, or the barrier's short watches would be refused.
    async fn warm_watch_caches(&self) {
        let path = probe_path(&self.kind);
        let warm = async |slot| {
            while let Some(link) = self.api_only.spread.get(slot)
                && (link.ask(Query::get(&path, JSON)).await).is_ok_and(|it| it.status == 429)
            {
                sleep(RETRY / 4).await;
            }
        };
        join_all(Vec::from_iter((0..SPREAD).map(warm))).await;
    }

    /// One run. It returns the kind's way until the next.
    async fn follow(
        &mut self,
        Start {
            revision,
            release,
            watch,
            conduct,
        }: Start,
    ) -> Reason {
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
        let (sender, news) = mpsc::channel(MAX_UNREAD_NEWS);
        let upstream = Arc::new(KindUpstream {
            archive: KindArchive {
                oldest_accepted: Arc::default(),
                kind: kind.clone(),
                servers: servers.clone(),
                source: Arc::new(Some(Arc::new(release.clone())).into()),
            },
            prover: Prover::new(
                kind.clone(),
                self.api_only.clone(),
                self.unchanged_through.clone(),
                revision,
            ),
            news: sender,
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
            upstream: upstream.clone(),
        };
        let reflecting = memory.reflect(kind, reflection);
        routes.set(kind, Reason::Shown);
        let is_defined_alike =
            |revision| (self.api_only).confirm(self.unchanged_through.clone(), revision);
        let (why, has_gone_back) = tokio::select! {
            biased;
            () = upstream.prover.run() => ("its revisions have gone back, as after a restore of etcd", true),
            why = upstream.feed(watch, is_defined_alike) => (why, false),
            ending = reflecting => match ending {
                Ending::Unsupported(why) => return Reason::Unsupported(why),
                _ => ("its list has failed, or one revision has changed several of its objects", false),
            },
        };
        tracing::warn!(
            resource = kind.resource(),
            why,
            "a kind's history cannot go on; listing it again"
        );
        self.defined_at.take_if(|_| has_gone_back);
        Reason::Checking
    }
}
