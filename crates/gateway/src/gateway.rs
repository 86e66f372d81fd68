//! Chooses the way of each request: from memory, on to kube-apiserver, or refused.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::response::IntoResponse;
use http::header::{VIA, WARNING, X_CONTENT_TYPE_OPTIONS};
use http::request::Parts;
use http::{Request, Response, StatusCode};
use prometheus_client::registry::Registry;
use tidemark_net::{Peer, Security};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::apiservers::{ApiServers, ClientAuthorities, OUR_MARK, Reach, ServerReport};
use crate::attributes::{Attributes, Verb, continue_token, option};
use crate::audit::AuditLog;
use crate::body::Followed;
use crate::caller::Credential;
use crate::form;
use crate::forward::Errand;
use crate::kinds::{KindReport, Route, Routes, Way};
use crate::memory::SharedMemory;
use crate::metrics::{Exporter, Metrics};
use crate::pages::with_their_token;
use crate::passed_watch::PassedWatch;
use crate::refusal::Refusal;
use crate::rights::Rights;
use crate::visit::Visit;
use crate::{Memory, Options};

/// The status is needed most when kube-apiserver does not answer.
const REPORT_PATIENCE: Duration = Duration::from_secs(1);
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

/// A cache's front towards Kubernetes' clients.
pub struct Gateway {
    pub(crate) metrics: Metrics,
    memory: SharedMemory,
    servers: Arc<ApiServers>,
    authorities: Arc<ClientAuthorities>,
    routes: Arc<Routes>,
    rights: Rights,
    audit: AuditLog,
    is_store_down: AtomicBool,
    /// Dropping it stops the checks of kube-apiserver and of the kinds.
    _upkeep: JoinSet<()>,
}

/// The gateway's condition, for `tidemark status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Report {
    /// Each kube-apiserver.
    pub apiservers: Vec<ServerReport>,
    /// Each kind that can be listed.
    pub kinds: Vec<KindReport>,
}

/// In the extensions of a watch that memory answers. Once it is cancelled the watch must end, at
/// the first point from which its client can resume. Only the writer of the stream knows those.
#[derive(Clone)]
pub struct Withdrawn(pub CancellationToken);

enum Outcome {
    Answered(Response<Body>),
    PassOn {
        /// A label for the metrics.
        why: &'static str,
        /// Cancelled when the same request would be answered from memory.
        until: Option<CancellationToken>,
    },
}

impl Outcome {
    fn pass_on(why: &'static str) -> Self {
        Self::PassOn { why, until: None }
    }
}

impl Gateway {
    /// Reads the credentials, and starts following kube-apiserver and its kinds. `port_authorities`
    /// is the file by which the port checks client certificates.
    pub fn start(
        options: &Options,
        security: &Security,
        port_authorities: &Path,
        memory: Arc<dyn Memory>,
    ) -> anyhow::Result<Arc<Self>> {
        let metrics = Metrics::default();
        let servers = Arc::new(ApiServers::new(options, security)?);
        let audit = AuditLog::open(
            options.audit_log_path.as_deref(),
            metrics.audit_events_lost.clone(),
        )?;
        let routes = Arc::new(Routes::new(memory.clone()));
        let authorizers = options.authorization_mode.clone();
        let rights = Rights::new(
            authorizers,
            &servers,
            memory.clone(),
            routes.clone(),
            &metrics,
        );
        let mut upkeep = JoinSet::new();
        let authorities = Arc::new(ClientAuthorities::new(port_authorities.to_owned())?);
        let (checked, followed) = (servers.clone(), authorities.clone());
        upkeep.spawn(async move {
            tokio::join!(checked.keep_checking(), followed.keep_reading(&checked));
        });
        upkeep.spawn(crate::kinds::follow(
            servers.clone(),
            memory.clone(),
            routes.clone(),
        ));
        Ok(Arc::new(Self {
            metrics,
            memory,
            servers,
            authorities,
            routes,
            rights,
            audit,
            is_store_down: AtomicBool::new(false),
            _upkeep: upkeep,
        }))
    }

    /// Adds the gateway's metrics to `registry`.
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        registry.register_collector(Box::new(Exporter(self.clone())));
    }

    /// The present condition.
    pub fn report(&self) -> Report {
        Report {
            apiservers: self.servers.reports.borrow().clone(),
            kinds: self.routes.report(),
        }
    }

    /// The present condition, without the explanations unless the caller may list everything.
    /// They can name any object.
    pub async fn report_for(&self, peer: &Peer, request: &Parts) -> Report {
        let may_list_everything = async {
            let certificate = self.authorities.judge(peer).await.ok()?;
            let caller = Credential::of(&certificate, &request.headers).ok()?;
            self.rights.authenticate(&caller).await.ok()??;
            self.rights.reviews.may_list_everything(&caller).await.ok()
        };
        let is_allowed = tokio::time::timeout(REPORT_PATIENCE, may_list_everything).await;
        let mut report = self.report();
        if is_allowed != Ok(Some(true)) {
            for kind in &mut report.kinds {
                kind.explanation = "details need the right to list everything".into();
            }
        }
        report
    }

    /// Ready means that callers can be passed on, and that kube-apiserver's kinds are known.
    pub fn check_ready(&self) -> Result<(), String> {
        let servers = self.servers.reports.borrow();
        let problems: Option<Vec<_>> = servers
            .iter()
            .map(|server| server.problem.clone())
            .collect();
        if let Some(problems) = problems {
            return Err(format!("cannot use kube-apiserver: {}", problems[0]));
        }
        self.routes.check_started()
    }

    /// How much use the best kube-apiserver is.
    pub fn reach(&self) -> Reach {
        self.servers.reach()
    }

    /// Says whether neither the cache nor kube-apiserver hears from etcd.
    pub fn set_store_down(&self, is_down: bool) {
        self.is_store_down.store(is_down, Relaxed);
    }

    /// Answers any request of the Kubernetes API.
    pub async fn respond(&self, peer: &Peer, request: Request<Body>) -> Response<Body> {
        let (request, body) = request.into_parts();
        let read = Attributes::of(&request);
        let mut visit = Visit {
            peer,
            request: &request,
            arrived: SystemTime::now(),
            read: read.as_ref(),
            user: None,
            is_allowed: false,
        };
        if self.reach() == Reach::Gone {
            // The client's next request should get the chance of another cache.
            peer.connection.close_gracefully();
        }
        let answer = self.try_respond(&mut visit, body).await;
        answer.unwrap_or_else(|refusal| {
            let mut response = Response::from(refusal);
            let why = response.status().canonical_reason().unwrap_or_default();
            self.metrics
                .count_request(&request, &response, "refused", why);
            drop(self.audit.begin(&visit, &mut response));
            self.complete(&visit, response)
        })
    }

    /// Answers a health check that the cache has passed. The details are kube-apiserver's to give.
    pub async fn respond_healthy(&self, peer: &Peer, request: Parts, body: Body) -> Response<Body> {
        if option(&request, "verbose").is_some() {
            return self.respond(peer, Request::from_parts(request, body)).await;
        }
        let healthy = ([(X_CONTENT_TYPE_OPTIONS, "nosniff")], "ok").into_response();
        form::complete(
            &request,
            Verb::Get,
            self.servers.transport_security(),
            healthy,
        )
    }

    fn complete(&self, visit: &Visit<'_>, response: Response<Body>) -> Response<Body> {
        let transport_security = self.servers.transport_security();
        form::complete(visit.request, visit.verb(), transport_security, response)
    }

    /// Waits for the audit log to be written, before the process ends.
    pub async fn finish(&self) {
        _ = tokio::time::timeout(FLUSH_PATIENCE, self.audit.flush()).await;
    }

    /// The refusal of a caller who may not see the cache's own metrics and status. As on a cache
    /// that stands alone, any trusted certificate will do.
    pub async fn guard_monitoring(&self, peer: &Peer, request: &Parts) -> Option<Response<Body>> {
        let checking = async {
            let caller = Credential::of(&self.authorities.judge_by_file(peer), &request.headers)?;
            let is_allowed = match (&caller, self.rights.authenticate(&caller).await?) {
                (Credential::Certified(_), _) => true,
                (_, Some(_)) => {
                    self.rights
                        .reviews
                        .may_get_path(&caller, "/metrics")
                        .await?
                }
                (Credential::Bearer(_), None) => return Err(Refusal::Unauthorized),
                (Credential::Anonymous, None) => false,
            };
            is_allowed.then_some(()).ok_or(Refusal::Forbidden)
        };
        checking.await.err().map(Response::from)
    }

    async fn try_respond(
        &self,
        visit: &mut Visit<'_>,
        body: Body,
    ) -> Result<Response<Body>, Refusal> {
        let (peer, request, verb) = (visit.peer, visit.request, visit.verb());
        if request
            .headers
            .get_all(VIA)
            .iter()
            .any(|via| via == OUR_MARK)
        {
            return Err(Refusal::Loop);
        }
        if verb == Verb::Watch {
            // It would hear nothing of the changes that are made through other kube-apiservers.
            self.servers.ensure_some_left().await?;
        }
        let certificate = self.authorities.judge(peer).await?;
        let caller = Credential::of(&certificate, &request.headers)?;
        if let Credential::Certified(user) = &caller {
            visit.user = Some(user.clone());
        }
        let outcome = match visit.read {
            Some(_) if let Some(why) = form::obstacle(request, verb) => Outcome::pass_on(why),
            Some(_) if self.is_store_down.load(Relaxed) => without_store(visit)?,
            Some(read) => match self.try_memory(visit, &caller, read).await? {
                // etcd was lost while the read waited.
                Outcome::Answered(refusal)
                    if refusal.status() == StatusCode::TOO_MANY_REQUESTS
                        && self.is_store_down.load(Relaxed) =>
                {
                    without_store(visit)?
                }
                outcome => outcome,
            },
            None => Outcome::pass_on("not a plain read"),
        };
        let (why, until) = match outcome {
            Outcome::Answered(response) => {
                self.metrics
                    .count_request(request, &response, Way::Memory.as_str(), verb.as_str());
                return Ok(self.complete(visit, response));
            }
            Outcome::PassOn { why, until } => (why, until),
        };
        // A review lets a token share connections. That is worth it for a fleet's watches, and
        // whenever the request would otherwise wait behind strangers.
        let watch = PassedWatch::of(request);
        let is_known = (watch.is_some() || self.servers.is_crowded())
            && (visit.user.is_some()
                || matches!(self.rights.authenticate(&caller).await, Ok(Some(_))));
        // Whoever may not read is to hear that, and not that the token has expired.
        let continued = match why {
            "not authenticated" | "not allowed" => self.continued(visit).unwrap_or_default(),
            _ => self.continued(visit)?,
        };
        let errand = Errand {
            peer,
            caller: &caller,
            request: continued.as_ref().unwrap_or(request),
            is_known,
            watch,
        };
        let (mut response, stream) = Box::pin(errand.forward(&self.servers, body)).await?;
        self.metrics
            .count_request(request, &response, Way::PassedOn.as_str(), why);
        if let Some(watch) = watch {
            let connection = peer.connection.clone();
            response = watch.relay(response, async move {
                let moved = until.map(|until| until.child_token()).unwrap_or_default();
                moved.run_until_cancelled(connection.closing()).await;
            });
        }
        Ok(response.map(|body| {
            Body::new(Followed {
                body,
                bytes: (verb != Verb::Get).then(|| self.metrics.read_bytes(Way::PassedOn.as_str())),
                _held: stream,
            })
        }))
    }

    async fn try_memory(
        &self,
        visit: &mut Visit<'_>,
        caller: &Credential,
        read: &Attributes,
    ) -> Result<Outcome, Refusal> {
        let (peer, request) = (visit.peer, visit.request);
        // A kind that is known to go to kube-apiserver needs no review.
        if let Some(Route::PassOn { until }) = self.routes.find_now(read) {
            return Ok(Outcome::PassOn { why: "kind", until });
        }
        visit.user = self.rights.authenticate(caller).await?;
        let Some(user) = &visit.user else {
            return Ok(Outcome::pass_on("not authenticated"));
        };
        let (until, warnings) = match self.routes.find(read).await? {
            Route::Memory { until, warnings } => (until, warnings),
            Route::PassOn { until } => return Ok(Outcome::PassOn { why: "kind", until }),
        };
        let watch = (read.verb == Verb::Watch).then(|| {
            let mut watch = request.clone();
            // A child, so that the watchers of a kind do not contend for one lock at each event.
            watch.extensions.insert(Withdrawn(until.child_token()));
            watch
        });
        let asked = watch.as_ref().unwrap_or(request);
        let kind = read.kind();
        let answering = self.memory.read(peer, &user.name, &kind, asked);
        let Some(mut response) = self.rights.guard(caller, user, read, answering).await? else {
            return Ok(Outcome::pass_on("not allowed"));
        };
        visit.is_allowed = true;
        // While the read waited, the kind may have been withdrawn, or the cache may have caught up
        // with a new definition of it.
        match self.routes.find_now(read) {
            Some(Route::Memory { .. }) if !until.is_cancelled() => {}
            Some(Route::PassOn { until }) => return Ok(Outcome::PassOn { why: "kind", until }),
            _ => return Err(Refusal::RetryLater("the kind has just changed".into())),
        }
        if !is_final(response.status()) {
            return Ok(Outcome::pass_on("not supported"));
        }
        for warning in warnings {
            response.headers_mut().append(WARNING, warning);
        }
        let audited = self.audit.begin(visit, &mut response);
        Ok(Outcome::Answered(response.map(|body| {
            Body::new(Followed {
                body,
                bytes: (read.verb != Verb::Get)
                    .then(|| self.metrics.read_bytes(Way::Memory.as_str())),
                _held: audited,
            })
        })))
    }

    /// The request to pass on in place of one that has a cache's continue token. If there is none,
    /// the token has expired, since only that makes clients start over.
    fn continued(&self, visit: &Visit<'_>) -> Result<Option<Parts>, Refusal> {
        let token = continue_token(visit.request).and_then(|token| self.memory.own_token(&token));
        let (Some(read), Some(token)) = (visit.read, token) else {
            return Ok(None);
        };
        let prefix = self.routes.prefix_of(read);
        let request =
            prefix.and_then(|prefix| with_their_token(visit.request, read, &prefix, &token));
        request.map(Some).ok_or(Refusal::ContinueExpired)
    }
}

/// While etcd is down, kube-apiserver knows best what it can still serve. Lists that need etcd are
/// kept from it, since they would all be waiting there when etcd comes back.
fn without_store(visit: &Visit<'_>) -> Result<Outcome, Refusal> {
    let given = |name| option(visit.request, name).is_some_and(|value| !value.is_empty());
    match visit.verb() == Verb::Get || (given("resourceVersion") && !given("continue")) {
        true => Ok(Outcome::pass_on("etcd is down")),
        false => Err(Refusal::RetryLater("etcd does not answer".into())),
    }
}

/// Any other status means that the cache does not understand an option, a format or a stored
/// value, which kube-apiserver may.
fn is_final(status: StatusCode) -> bool {
    matches!(status.as_u16(), 200 | 404 | 410 | 429 | 504)
}
