//! The Kubernetes read API: from a request to a proven snapshot or position, and its answer.

mod blocks;
mod encoding;
mod list;
mod objects;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::{FutureExt, TryFutureExt};
use http::header::{ACCEPT, CONNECTION, CONTENT_TYPE, RETRY_AFTER, USER_AGENT, WARNING};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Response, StatusCode, Version};
use tidemark_history::Revision;
use tidemark_kube::{Decoded, Freshness, Read, Renderer, Request, Status, Verb, WatchStart};
use tidemark_net::{Identity, Peer};
use tokio::time::{Instant, timeout};

pub use self::blocks::SharedBlocks;
use crate::index::{Record, Snapshot, View};
use crate::outflow::{Client, Outflow};
use crate::selection::unreadable;
use crate::{Cache, Gzip, Unproven};

/// States the revision of the snapshot behind a get, a 404 or a list.
const REVISION_HEADER: HeaderName = HeaderName::from_static("tidemark-revision");
/// How long a read waits for a revision that the store has not reached, as in kube-apiserver.
const FUTURE_PATIENCE: Duration = Duration::from_secs(3);
/// How long a resuming client is held while the window is extended back to it.
const BACKFILL_PATIENCE: Duration = Duration::from_secs(10);

/// Marks the response of a watch, whose connection may be told to close long after its head left.
#[derive(Clone)]
struct Open;

/// One read that is being answered.
struct Call {
    cache: Arc<Cache>,
    read: Read,
    outflow: Arc<Outflow>,
    arrived: Instant,
    may_gzip: bool,
    /// A node is not told the names of objects that it may not read.
    may_name_others: bool,
}

impl Cache {
    /// Answers one request of the Kubernetes API.
    pub async fn respond(self: &Arc<Self>, peer: &Peer, request: &Parts) -> Response<Body> {
        let answer = self.try_respond(peer, request).await;
        let mut response = answer.unwrap_or_else(|status| self.refuse(&status));
        let is_closing = peer.connection.closing().now_or_never().is_some();
        // Or the client would send its next request into a connection that is about to close.
        if request.version < Version::HTTP_2
            && (is_closing || response.extensions().get::<Open>().is_some())
        {
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    async fn try_respond(
        self: &Arc<Self>,
        peer: &Peer,
        request: &Parts,
    ) -> Result<Response<Body>, Status> {
        let header = |name| {
            request
                .headers
                .get(name)
                .and_then(|value| value.to_str().ok())
                .unwrap_or("")
        };
        let (method, uri) = (request.method.as_str(), &request.uri);
        let read = match Request::parse(
            &self.catalog,
            method,
            uri.path(),
            uri.query().unwrap_or(""),
            header(ACCEPT),
        )? {
            Request::Document(document) => return Ok(json(document)),
            Request::Read(read) => read,
        };
        authorize(&peer.identity, &read)?;
        let call = Call {
            cache: self.clone(),
            outflow: Outflow::new(
                Client::of(peer, header(USER_AGENT)),
                peer.connection.clone(),
            ),
            may_gzip: encoding::accepts_gzip(&request.headers)
                && match self.settings.gzip {
                    Gzip::Always => true,
                    Gzip::Remote => !peer.address.ip().to_canonical().is_loopback(),
                    Gzip::Never => false,
                },
            arrived: Instant::now(),
            may_name_others: peer.identity.node().is_none() || read.collection().shared,
            read,
        };
        let count = |verb| _ = self.metrics.requests.get_or_create(&[("verb", verb)]).inc();
        match call.read.verb {
            Verb::Get(freshness) => {
                count("get");
                list::get(&call, freshness, &peer.identity).await
            }
            Verb::List {
                freshness,
                limit,
                identity,
            } => {
                count("list");
                list::list(call, freshness, limit, identity).await
            }
            Verb::Watch { start, bookmarks } => {
                count(if matches!(start, WatchStart::State { .. }) {
                    "streamed_list"
                } else {
                    "watch"
                });
                watch::watch(call, start, bookmarks).await
            }
        }
    }

    fn refuse(&self, status: &Status) -> Response<Body> {
        self.count_refusal(status);
        let mut response = json(status.body());
        *response.status_mut() = StatusCode::from_u16(status.code).expect("it is an HTTP status");
        if let Some(seconds) = status.retry_after_seconds() {
            response.headers_mut().insert(RETRY_AFTER, seconds.into());
        }
        response
    }

    fn count_refusal(&self, status: &Status) {
        self.metrics
            .refusals
            .get_or_create(&[("reason", status.reason)])
            .inc();
    }
}

impl Call {
    /// A refusal that makes clients ask again, each at its own time, and not list again.
    fn retry_later(&self, why: impl ToString) -> Status {
        let wait = self
            .cache
            .jitter(Duration::from_secs(1)..Duration::from_secs(4));
        Status::too_many_requests(why.to_string(), wait.as_secs() as u32)
    }

    /// The error of an answer that would have to hold `record`. A malformed value fails only those
    /// who select it or held it, but a foreign one may be anybody's.
    fn unreadable(&self, record: &Record) -> Status {
        match record.note {
            Some(Decoded::Foreign(encoding)) if !self.may_name_others => {
                Status::unreadable_collection(self.read.collection(), encoding)
            }
            _ => unreadable(record),
        }
    }

    /// Waits for `step`, unless the connection is told to close first.
    async fn hold<T, E: ToString>(
        &self,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Status> {
        tokio::select! {
            biased;
            outcome = step => outcome.map_err(|why| self.retry_later(why)),
            () = self.drained() => Err(self.retry_later("the cache is closing this connection")),
        }
    }

    /// A connection that is only being rebalanced should still get its prompt answers.
    async fn drained(&self) {
        self.outflow.connection.closing().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    async fn fresh_view(&self) -> Result<Arc<View>, Status> {
        let proof = self.cache.barrier().inspect_err(|why| {
            // The client's next attempt should get the chance of another cache.
            if *why == Unproven::Stale {
                self.outflow.connection.close_gracefully();
            }
        });
        self.hold(proof).await
    }

    async fn any_view(&self) -> Result<Arc<View>, Status> {
        self.hold(self.cache.any_view()).await
    }

    /// `view`, or a later one if that has not reached `revision`.
    async fn view_from(&self, view: Arc<View>, revision: Revision) -> Result<Arc<View>, Status> {
        if view.revision() >= revision {
            return Ok(view);
        }
        drop(view);
        // The barrier tells a cache that lags from a revision that does not exist yet.
        let current = self.fresh_view().await?.revision();
        let reached = self
            .cache
            .history
            .wait_until(|view| view.revision() >= revision);
        timeout(FUTURE_PATIENCE, reached)
            .await
            .map_err(|_| Status::too_large_revision(revision.0, current.0))
    }

    /// `view`, or a later one if its window can be extended back to `revision`.
    async fn view_back_to(&self, view: Arc<View>, revision: Revision) -> Result<Arc<View>, Status> {
        if view.floor <= revision {
            return Ok(view);
        }
        drop(view);
        let extended = timeout(BACKFILL_PATIENCE, self.cache.reach_back(revision));
        let view = self
            .hold(async {
                extended
                    .await
                    .or(Err("the cache is still fetching older events"))
            })
            .await?;
        if view.floor <= revision {
            Ok(view)
        } else {
            Err(Status::too_old(revision.0, view.floor.0))
        }
    }

    /// The state that a get or a list is answered from, and the view that it belongs to.
    async fn snapshot(&self, freshness: Freshness) -> Result<(Arc<View>, Snapshot), Status> {
        let view = match freshness {
            Freshness::Consistent => self.fresh_view().await?,
            Freshness::Any => self.any_view().await?,
            Freshness::NotOlderThan(revision) | Freshness::Exact(revision) => {
                self.view_from(self.any_view().await?, Revision(revision))
                    .await?
            }
        };
        let Freshness::Exact(revision) = freshness else {
            return Ok((view.clone(), view.head.clone()));
        };
        let view = self.view_back_to(view, Revision(revision)).await?;
        let snapshot = view
            .snapshot_at(Revision(revision))
            .map_err(|_| Status::too_old(revision, view.floor.0))?;
        Ok((view, snapshot))
    }
}

fn authorize(identity: &Identity, read: &Read) -> Result<(), Status> {
    let collection = read.collection();
    let why = match identity.node() {
        _ if collection.secret && !identity.may_read_secrets() => {
            "lacks the grant for secrets".into()
        }
        None if identity.may_read() => return Ok(()),
        None => "is not a reader".into(),
        Some(node) if collection.shared || read.selector.pins_owner(node) => return Ok(()),
        Some(node) => match collection.owner_field() {
            // Whose the object is shows only once it is read.
            Some(_) if matches!(read.verb, Verb::Get(_)) => return Ok(()),
            Some(owner) => format!("may read only with fieldSelector={owner}={node}"),
            None => "is a node, and this collection is neither owned nor shared".into(),
        },
    };
    Err(Status::forbidden(
        collection,
        &format!("{} {why}", identity.name()),
    ))
}

fn json(body: impl Into<Body>) -> Response<Body> {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(
        CONTENT_TYPE,
        HeaderValue::from_static(Renderer::CONTENT_TYPE),
    );
    response
}

/// Says which snapshot a response is from, and which unreadable value it went past.
fn describe(response: &mut Response<Body>, revision: Revision, passed_over: Option<&Record>) {
    response
        .headers_mut()
        .insert(REVISION_HEADER, revision.0.into());
    if let Some(record) = passed_over {
        let text = unreadable(record).message.replace(
            |c: char| !c.is_ascii() || c.is_control() || "\"\\".contains(c),
            "'",
        );
        let warning = format!("299 - \"{text:.512}\"")
            .try_into()
            .expect("it is printable ASCII");
        response.headers_mut().insert(WARNING, warning);
    }
}
