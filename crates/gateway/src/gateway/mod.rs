//! The gateway's parts, its condition, and the entry of each request.

mod dispatch;
mod for_peers;
mod metering;
mod named_revision;
mod old_forms;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::response::IntoResponse;
use futures::future::join_all;
use http::header::X_CONTENT_TYPE_OPTIONS;
use http::request::Parts;
use http::{Request, Response};
use prometheus_client::registry::Registry;
use tidemark_clients::{Clients, TOP_PATH};
use tidemark_net::{Peer, Security};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::apiservers::{ApiServers, ClientAuthorities, PEER_PATH, Reach, ServerReport, Spread};
use crate::attributes::{Attributes, Verb, option};
use crate::audit::AuditLog;
use crate::caller::Credential;
use crate::exemption::note_shown_forms;
use crate::fallback::Fallback;
use crate::flow_control::FlowControl;
use crate::form;
use crate::forward::Cancellations;
use crate::kinds::{ApiOnly, ForwardedBuilds, KindReport, Routes, Sharding, Shared};
use crate::memory::SharedMemory;
use crate::metrics::{Exporter, Metrics};
use crate::passed_watch::PassedWatch;
use crate::redirects::Redirects;
use crate::refusal::Refusal;
use crate::resume_points::ResumePoints;
use crate::rights::Rights;
use crate::visit::Visit;
use crate::watch_timeout::WatchTimeouts;
use crate::{Memory, Options};

/// The status is needed most when kube-apiserver does not answer.
const REPORT_PATIENCE: Duration = Duration::from_secs(1);
/// A cache that cannot reach the store must still stop soon.
const LAST_NOTES_PATIENCE: Duration = Duration::from_secs(5);

/// A cache's front towards Kubernetes' clients.
pub struct Gateway {
    pub(crate) metrics: Metrics,
    memory: SharedMemory,
    servers: Arc<ApiServers>,
    authorities: Arc<ClientAuthorities>,
    routes: Arc<Routes>,
    forwarded_builds: ForwardedBuilds,
    sharding: Sharding,
    rights: Arc<Rights>,
    resume_points: Arc<ResumePoints>,
    watch_timeouts: Arc<WatchTimeouts>,
    fallback: Fallback,
    cancellations: Cancellations,
    redirects: Redirects,
    audit: AuditLog,
    clients: Arc<Clients>,
    flow_control: Arc<FlowControl>,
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
    /// Why a flag is refused, if kube-apiserver's own flags contradict one.
    #[serde(default)]
    pub refused_flag: Option<String>,
    /// Whether each read costs a review, only because the cache has no `--authorization-mode`.
    #[serde(default)]
    pub lacks_authorization_mode: bool,
    /// Which authorities' clients get 429, because the cache has no probe for them.
    #[serde(default)]
    pub untried_authorities: Option<String>,
    /// Which write kube-apiserver forbids the cache, and what ends that.
    #[serde(default)]
    pub missing_right: Option<String>,
    /// The resources that are back from another etcd, and wait for `tidemark accept-restore`.
    #[serde(default)]
    pub returned: Vec<String>,
}

/// In the extensions of a watch that memory answers. Once it is cancelled the watch must end, at
/// the first point from which its client can resume. Only the writer of the stream knows those.
#[derive(Clone)]
pub struct Withdrawn(pub CancellationToken);

impl Gateway {
    /// Reads the credentials, and starts following kube-apiserver and its kinds. `port_authorities`
    /// is the file by which the port checks client certificates.
    pub fn start(
        options: &Options,
        security: &Security,
        port_authorities: &Path,
        memory: Arc<dyn Memory>,
        clients: Arc<Clients>,
    ) -> anyhow::Result<Arc<Self>> {
        let metrics = Metrics::default();
        let servers = Arc::new(ApiServers::new(options, security)?);
        let audit = AuditLog::open(
            options.audit_log_path.as_deref(),
            options.audit_log_rotation,
            metrics.audit_events_lost.clone(),
        )?;
        let routes = Arc::new(Routes::new(memory.clone(), servers.clone()));
        let rights = Rights::new(options, &servers, memory.clone(), routes.clone(), &metrics);
        let mut upkeep = JoinSet::new();
        let proxy_names = options.requestheader_allowed_names.clone();
        let authorities =
            ClientAuthorities::new(servers.clone(), port_authorities.to_owned(), proxy_names)?;
        let authorities = Arc::new(authorities);
        let (checked, followed) = (servers.clone(), authorities.clone());
        upkeep.spawn(async move {
            tokio::join!(checked.keep_checking(), followed.keep_reading());
        });
        let api_only = options.is_api_only.then(|| {
            let spread = Arc::new(Spread::new(servers.clone()));
            upkeep.spawn(tidemark_net::threads::run_apart(
                spread.clone().keep_dialing(),
            ));
            Arc::new(ApiOnly::new(spread, options.cache_secrets))
        });
        let of_kinds = Shared::new(servers.clone(), memory.clone(), routes.clone(), api_only);
        upkeep.spawn(crate::kinds::follow(of_kinds.clone()));
        upkeep.spawn(routes.clone().prepare_pods());
        let watch_timeouts = Arc::<WatchTimeouts>::default();
        upkeep.spawn(watch_timeouts.clone().keep_measuring(servers.clone()));
        let flow_control = Arc::<FlowControl>::default();
        upkeep.spawn(flow_control.clone().follow(servers.clone()));
        let resume_points = ResumePoints::new(memory.clone(), servers.clone(), routes.clone());
        let resume_points = Arc::new(resume_points);
        upkeep.spawn(resume_points.clone().keep_retrying());
        Ok(Arc::new(Self {
            metrics,
            memory,
            servers,
            authorities,
            routes,
            forwarded_builds: ForwardedBuilds::new(of_kinds),
            sharding: Sharding::default(),
            rights: rights.into(),
            resume_points,
            watch_timeouts,
            fallback: Fallback::default(),
            cancellations: Cancellations::default(),
            redirects: Redirects::default(),
            audit,
            clients,
            flow_control,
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
            refused_flag: self.rights.authorizers.refusal(),
            untried_authorities: self.authorities.problem(),
            lacks_authorization_mode: self.rights.authorizers.are_undeclared_and_hidden(),
            missing_right: self.resume_points.problem(),
            returned: Vec::from_iter(self.routes.returned()),
        }
    }

    /// The present condition, without the explanations unless the caller may list everything.
    /// They can name any object.
    pub async fn report_for(&self, peer: &Peer, request: &Parts) -> Report {
        let may_list_everything = async {
            let caller = self
                .authorities
                .credential(peer, &request.headers)
                .await
                .ok()?;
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
        self.authorities.check()?;
        self.routes.check_started()
    }

    /// Why kube-apiserver's FlowSchemas are not being followed.
    pub fn flow_control_problem(&self) -> Option<String> {
        self.flow_control.problem()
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
        if let Some(list_path) = request.uri.path().strip_prefix(PEER_PATH) {
            return Box::pin(self.respond_to_peer(peer, &request, list_path)).await;
        }
        let watch = PassedWatch::of(&request);
        let read = Attributes::with_watch(&request, watch);
        let mut visit = Visit {
            read: read.as_ref(),
            watch,
            ..self.visit(peer, &request)
        };
        if self.reach() == Reach::Gone {
            self.redirects.send_elsewhere(peer, &request);
        }
        let answer = self.try_respond(&mut visit, body).await;
        answer.unwrap_or_else(|refusal| {
            let message = refusal.to_string();
            let is_limited = matches!(refusal, Refusal::LevelIsFull(_));
            let (status, response) = match refusal {
                Refusal::Expired(_) if watch.is_some() => {
                    let event = self
                        .memory
                        .expire_watch(peer, &request, refusal.to_string());
                    (http::StatusCode::GONE, event)
                }
                refusal => {
                    if let Some(cause) = refusal.expiry() {
                        self.memory.note_expiry(cause, refusal.to_string());
                    }
                    let response = Response::from(refusal);
                    (response.status(), response)
                }
            };
            // The operator has asked for such a refusal, so it must raise no alert.
            let why = if is_limited {
                Some("Limited")
            } else {
                status.canonical_reason()
            };
            let why = why.unwrap_or_default();
            self.metrics
                .count_request(&request, &response, "refused", why);
            self.count_refusal(&visit, status, &message);
            self.complete(&visit, self.audit.follow(&visit, response))
        })
    }

    fn visit<'a>(&self, peer: &'a Peer, request: &'a Parts) -> Visit<'a> {
        Visit {
            peer,
            request,
            arrived: SystemTime::now(),
            read: None,
            watch: None,
            authorities: self.servers.named_authorities.current(),
            user: None,
            is_allowed: false,
            meter: None,
        }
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

    /// Call once the cache serves nobody any more. It notes how each kind was shown, in case
    /// kube-apiserver is upgraded while the cache is away.
    pub async fn leave_defaults(&self) {
        let kinds = self.routes.report().into_iter();
        let kinds = Vec::from_iter(kinds.map(|it| (it.resource, it.version)));
        let leaving = async {
            let memory = &*self.memory;
            let note = |kind| note_shown_forms(memory, kind, memory.shown_forms(kind));
            join_all(Vec::from_iter(kinds.iter().map(note))).await;
            self.memory.release_defaults().await;
        };
        _ = tokio::time::timeout(LAST_NOTES_PATIENCE, leaving).await;
    }

    /// Waits for the audit log to be written, before the process ends.
    pub async fn finish(&self) {
        self.audit.flush().await;
    }

    /// Gives `page`, which is the cache's own metrics or status, to a caller who may see it.
    pub async fn respond_to_monitoring(
        &self,
        peer: &Peer,
        request: &Parts,
        page: impl Future<Output = Response<Body>>,
    ) -> Response<Body> {
        let mut visit = self.visit(peer, request);
        let response = match self.admit_to_monitoring(&mut visit).await {
            Ok(()) => page.await,
            Err(refusal) => refusal.into(),
        };
        self.audit.follow(&visit, response)
    }

    /// As on a cache that stands alone, any user with a trusted certificate will do, except for seeing
    /// other clients. An administrator needs no review, and so can look while kube-apiserver is overloaded.
    async fn admit_to_monitoring(&self, visit: &mut Visit<'_>) -> Result<(), Refusal> {
        let (peer, headers) = (visit.peer, &visit.request.headers);
        let caller = (self.authorities.credential_for_monitoring(peer, headers)).await?;
        visit.user = self.rights.authenticate(&caller).await?;
        visit.is_allowed = match (&caller, &visit.user) {
            (Credential::Certified(user), _)
                if visit.request.uri.path() != TOP_PATH || user.is_administrator() =>
            {
                user.is_authenticated()
            }
            (_, Some(_)) => (self.rights.reviews.may_get_path(&caller, "/metrics")).await?,
            (Credential::Bearer(_), None) => return Err(Refusal::Unauthorized),
            (_, None) => false,
        };
        visit.is_allowed.then_some(()).ok_or(Refusal::Forbidden)
    }
}
