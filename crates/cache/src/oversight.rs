//! What the operator sees of a cache's clients, and sets for them: `tidemark top`, the limits and the
//! audit log.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::response::{IntoResponse, Response};
use http::header::CONTENT_TYPE;
use http::request::Parts;
use http::{StatusCode, Uri};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidemark_clients::{Clients, verb_and_resource};
use tidemark_gateway::{AuditLog, Gateway};
use tidemark_net::monitoring::HEALTH_PATHS;
use tidemark_net::{Account, Peer, Policy, RequestInfo, Usage, Verdict};

use crate::Options;

const DEFAULT_SECONDS: &str = "seconds=10";

pub struct Oversight {
    clients: Arc<Clients>,
    gateway: Option<Arc<Gateway>>,
    /// A gateway keeps its own.
    audit: Option<AuditLog>,
    audit_events_lost: Counter,
}

impl Oversight {
    pub fn new(
        options: &Options,
        clients: Arc<Clients>,
        gateway: Option<Arc<Gateway>>,
    ) -> anyhow::Result<Arc<Self>> {
        let path = (options.gateway.audit_log_path.as_deref()).filter(|_| gateway.is_none());
        let audit_events_lost = Counter::default();
        let rotation = options.gateway.audit_log_rotation;
        let audit =
            path.map(|path| AuditLog::open(Some(path), rotation, audit_events_lost.clone()));
        Ok(Arc::new(Self {
            clients,
            gateway,
            audit: audit.transpose()?,
            audit_events_lost,
        }))
    }

    /// Why the operator's latest limits are not in force.
    pub fn limits_refused(&self) -> Option<String> {
        match &self.gateway {
            Some(gateway) => gateway.flow_control_problem(),
            None => self.clients.problem(),
        }
    }

    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        self.clients.register(registry);
        registry.register(
            "tidemark_cache_audit_events_lost",
            "Audit events that a cache on its own could not write",
            self.audit_events_lost.clone(),
        );
        registry.register_collector(Box::new(LimitsRefused(self.clone())));
    }

    /// Answers `tidemark top`. It waits in no queue, and a gateway has checked the rights already.
    pub async fn respond_to_top(&self, peer: &Peer, uri: &Uri) -> Response {
        if self.gateway.is_none() && !peer.caller.may_monitor() {
            let why = "this needs a certificate from `tidemark certs --admin` or `--monitor`\n";
            return (StatusCode::FORBIDDEN, why).into_response();
        }
        let seconds = (uri.query().unwrap_or(DEFAULT_SECONDS)).strip_prefix("seconds=");
        let Some(Ok(seconds)) = seconds.map(str::parse) else {
            let why = "the only option is seconds, a whole number\n";
            return (StatusCode::BAD_REQUEST, why).into_response();
        };
        let clients = self.clients.clone();
        let report = tokio::task::spawn_blocking(move || {
            serde_json::to_vec(&clients.report(Duration::from_secs(seconds)))
        });
        let report = report.await.expect("it does not panic");
        let report = report.expect("its keys are strings");
        ([(CONTENT_TYPE, "application/json")], report).into_response()
    }

    /// Begins the event of a request for one of the cache's own paths, and returns what completes it. A
    /// health check gets none, since it needs no certificate.
    pub fn audit_own_path(&self, head: &Parts) -> impl FnOnce(&Response) + Send + use<> {
        let audit = (self.audit.as_ref()).filter(|_| !HEALTH_PATHS.contains(&head.uri.path()));
        let account = audit.map(|audit| {
            let peer: &Peer = head.extensions.get().expect("the server adds it");
            let user = peer.caller.identity();
            let request = RequestInfo {
                peer,
                user: user.name,
                groups: user.groups,
                user_agent: "",
                verb: verb_and_resource(head).0,
                api_group: "",
                resource: "",
                head,
                flow: peer.flow(),
                is_passed_on: false,
            };
            audit.account(&request, true)
        });
        move |response| {
            if let Some(account) = account {
                account.answered(response.status().as_u16(), None);
                account.charge(Usage {
                    bytes: response.body().size_hint().lower() as usize,
                    ..Usage::default()
                });
            }
        }
    }

    /// Waits for the audit log to be written, before the process ends.
    pub async fn finish(&self) {
        if let Some(gateway) = &self.gateway {
            gateway.finish().await;
        }
        if let Some(audit) = &self.audit {
            audit.flush().await;
        }
    }

    fn audited(
        &self,
        account: Option<Box<dyn Account>>,
        request: &RequestInfo,
        is_allowed: bool,
    ) -> Option<Box<dyn Account>> {
        // Further caches probe many times a second, and a probe shows no data.
        let is_routine = || {
            let routine = ["/grpc.health.", "/tidemark.v1.Barrier/"];
            routine.iter().any(|it| request.verb.starts_with(it))
        };
        let Some(audit) = self.audit.as_ref().filter(|_| !is_routine()) else {
            return account;
        };
        let both = (account.into_iter()).chain([audit.account(request, is_allowed)]);
        Some(Box::new(Several(both.collect())))
    }
}

impl Policy for Oversight {
    fn classify(&self, request: &RequestInfo) -> Verdict {
        let verdict = self.clients.classify(request);
        Verdict {
            account: self.audited(verdict.account, request, true),
            ..verdict
        }
    }

    fn account(&self, request: &RequestInfo) -> Option<Box<dyn Account>> {
        self.audited(self.clients.account(request), request, false)
    }
}

struct Several(Vec<Box<dyn Account>>);

impl Account for Several {
    fn charge(&self, usage: Usage) {
        self.0.iter().for_each(|it| it.charge(usage));
    }

    fn concerns(&self, resource: &str) {
        self.0.iter().for_each(|it| it.concerns(resource));
    }

    fn answered(&self, code: u16, refusal: Option<&str>) {
        self.0.iter().for_each(|it| it.answered(code, refusal));
    }

    fn follows(&self) {
        self.0.iter().for_each(|it| it.follows());
    }

    fn pause(&self, bytes: usize) -> Option<futures::future::BoxFuture<'static, ()>> {
        self.0.iter().find_map(|it| it.pause(bytes))
    }
}

struct LimitsRefused(Arc<Oversight>);

impl std::fmt::Debug for LimitsRefused {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("LimitsRefused")
    }
}

impl Collector for LimitsRefused {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let gauge = ConstGauge::new(i64::from(self.0.limits_refused().is_some()));
        gauge.encode(encoder.encode_descriptor(
            "tidemark_cache_limits_refused",
            "Whether the file of limits is bad, or the FlowSchemas cannot be read.",
            None,
            MetricType::Gauge,
        )?)
    }
}
