//! Puts a cache on its sockets.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use futures::FutureExt;
use futures::future::{join, try_join};
use http::request::Parts;
use hyper::ext::ReasonPhrase;
use prometheus_client::registry::Registry;
use serde_json::json;
use tidemark_clients::{Clients, TOP_PATH};
use tidemark_gateway::Gateway;
use tidemark_kube::{Catalog, Declaration, Status, TenantPath};
use tidemark_mirror::Mirror;
use tidemark_mirror::restores::{Verdict, WitnessLocation};
use tidemark_net::{Limits, Peer, Responding, Service, Steering, monitoring, serve};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::durations::Timer;
use crate::http::AnonymousWrites;
use crate::metrics::Exporter;
use crate::oversight::Oversight;
use crate::sharing::{Sharing, peer_port};
use crate::timing::READINESS_TIMEOUT;
use crate::{Cache, Dialers, HttpApi, Options, Report, Unproven, gateway};

const STATUS_PATH: &str = "/tidemark/status";
pub(crate) const WEIGHT_PATH: &str = "/weight";
pub(crate) const OWN_PATHS: [&str; 6] = [
    "/metrics",
    "/livez",
    "/readyz",
    "/healthz",
    STATUS_PATH,
    TOP_PATH,
];

/// Runs one cache until `told_to_stop`.
pub async fn run(mut options: Options, told_to_stop: CancellationToken) -> anyhow::Result<()> {
    // At first use, rayon would panic if the system refused it a thread.
    (rayon::ThreadPoolBuilder::new().build_global()).context("cannot start threads")?;
    options.choose_mode()?;
    options.complete_prefix();
    let shutdown = CancellationToken::new();
    let security = options.security.load()?;
    security.deny(&options.denied)?;
    anyhow::ensure!(
        options.upstream_cert.is_none()
            || options.security.cert.is_some()
            || options.security.insecure,
        "without TLS, any local program could use the rights of --upstream-cert: give the cache --ca, --cert and --key, or allow that with --insecure"
    );
    let catalog = read_catalog(&options)?;
    let clients = Clients::new(options.limits.clone())?;
    // Before anything slow: a client that is held is served sooner than one that is refused.
    let mut listener = security.bind(options.listen.as_str())?;
    listener.trusts_balancers = !options.proxy_protocol_from.is_empty();
    listener.balancers = match listener.trusts_balancers {
        true => options.proxy_protocol_from.clone(),
        false => tidemark_net::Network::everywhere(),
    };
    if options.gateway.is_on() {
        listener = listener.open_to_all();
        listener.limits = Limits::KUBE_APISERVER;
    }
    listener.limits.stall = options.settings.stall_timeout;
    let tenant_path = options.tenant_path();
    tracing::info!(
        address = %listener.local_addr(),
        path = Some(tenant_path.as_str()).filter(|it| !it.is_empty()),
        "serving the Kubernetes API"
    );
    let etcd_listener = options
        .etcd_listen
        .as_deref()
        .map(|address| security.bind(address))
        .transpose()?;
    let dialer = match options.upstream_security() {
        Some(own) => {
            let own = own.load_for_dialing()?;
            own.deny(&options.denied)?;
            own.dialer()
        }
        None => security.dialer(),
    };
    let dialers = Dialers {
        upstream: dialer,
        caches: security.dialer(),
    };
    let mut settings = options.settings.clone();
    // A gateway checks for each kind that kube-apiserver's objects lie under the prefix.
    settings.mirror.allow_empty_prefix |= options.gateway.is_on();
    settings.mirror.serves_etcd = options.etcd_listen.is_some();
    settings.mirror.is_copy_awaited = options.gateway.is_on();
    settings.mirror.witness = (!options.stateless).then(|| WitnessLocation {
        directory: options.state_dir.clone(),
        address: options.listen.clone(),
    });
    settings.mirror.peer_port = peer_port(&options, listener.local_addr(), &security);
    // Strangers may reach the port.
    if options.security.insecure && settings.anonymous_writes == AnonymousWrites::Local {
        settings.anonymous_writes = AnonymousWrites::Never;
    }
    settings.is_gateway = options.gateway.is_on();
    let (cache, upkeep) = match options.gateway.is_api_only {
        true => Cache::without_store(settings, catalog, &dialers.caches, rand::random())
            .map(|(cache, upkeep)| (cache, upkeep.left_future())),
        false => Cache::new(settings, catalog, dialers, rand::random())
            .map(|(cache, upkeep)| (cache, upkeep.right_future())),
    }?;
    let gateway = gateway::start(
        &options,
        listener.local_addr(),
        &security,
        &cache,
        clients.clone(),
    )?;
    let oversight = Oversight::new(&options, clients.clone(), gateway.clone())?;
    _ = cache.http().policy.set(oversight.clone());
    let _counting = AbortOnDropHandle::new(tokio::spawn(clients.keep_up()));

    let mut registry = Registry::default();
    registry.register_collector(Box::new(Exporter(cache.clone())));
    oversight.register(&mut registry);
    let checks_etcd_callers = etcd_listener.is_some() && options.security.cert.is_some();
    cache
        .awaits_rules
        .store(checks_etcd_callers && cache.mirror.is_some(), Relaxed);
    let etcd_routes = cache.etcd_routes(
        options.etcd_advertise_urls.clone(),
        &mut registry,
        shutdown.clone(),
    );
    let serve_etcd = async {
        let Some(mut listener) = etcd_listener else {
            return Ok(());
        };
        tracing::info!(address = %listener.local_addr(), "serving etcd v3");
        listener.limits = Limits::ETCD;
        serve(listener, etcd_routes, shutdown.clone()).await
    };
    let steering = listener.steering.clone();
    let routes = http_routes(
        cache.clone(),
        gateway.clone(),
        oversight.clone(),
        registry,
        steering.clone(),
        told_to_stop.clone(),
        tenant_path,
    );
    let _shedding = AbortOnDropHandle::new(tokio::spawn({
        let (mirror, scheduler) = (cache.mirror.clone(), cache.http().scheduler.clone());
        let (gateway, told_to_stop) = (gateway.clone(), told_to_stop.clone());
        let can_serve = move || {
            !told_to_stop.is_cancelled()
                && (mirror.as_ref()).is_none_or(|it| it.definitions().check_ready().is_ok())
                && gateway.as_ref().is_none_or(|it| it.check_ready().is_ok())
        };
        let link_delay = move || scheduler.link_delay();
        cache.clone().shed(steering.clone(), link_delay, can_serve)
    }));
    let stopping = async {
        told_to_stop.cancelled().await;
        if gateway.is_some() {
            tokio::time::sleep(options.gateway.shutdown_delay()).await;
        }
        let grace = options.shutdown_watch_termination_grace_period;
        cache.hand_over(&steering, grace).await;
        steering.finish_with_port_open().await;
        shutdown.cancel();
    };
    let following = async {
        match &gateway {
            Some(gateway) => gateway::follow_outages(&cache, gateway, &steering).await,
            None => std::future::pending().await,
        }
    };
    let serving = async {
        try_join(serve(listener, routes, shutdown.clone()), serve_etcd).await?;
        if let Some(gateway) = &gateway {
            gateway.leave_defaults().await;
        }
        Ok(())
    };
    let outcome = tokio::select! {
        biased;
        untrusted = upkeep => Err(untrusted),
        ((), never) = join(stopping, following) => match never {},
        served = serving => served,
    };
    oversight.finish().await;
    outcome
}

fn http_routes(
    cache: Arc<Cache>,
    gateway: Option<Arc<Gateway>>,
    oversight: Arc<Oversight>,
    mut registry: Registry,
    steering: Steering,
    told_to_stop: CancellationToken,
    tenant_path: TenantPath,
) -> HttpRoutes {
    if let Some(gateway) = &gateway {
        gateway.register(&mut registry);
    }
    let readiness = {
        let (cache, gateway) = (cache.clone(), gateway.clone());
        move || check_ready(cache.clone(), gateway.clone(), told_to_stop.is_cancelled())
    };
    let status = {
        let oversight = oversight.clone();
        let (cache, gateway) = (cache.clone(), gateway.clone());
        async move |Extension(peer): Extension<Peer>, request: Parts| {
            let mut report = json!(Report {
                limits_refused: oversight.limits_refused(),
                ..cache.report()
            });
            if let Some(gateway) = &gateway {
                report["gateway"] = json!(gateway.report_for(&peer, &request).await);
            }
            report.to_string()
        }
    };
    let top = {
        let oversight = oversight.clone();
        async move |Extension(peer): Extension<Peer>, uri: http::Uri| {
            oversight.respond_to_top(&peer, &uri).await
        }
    };
    let own = monitoring::routes(registry, readiness).route(STATUS_PATH, get(status));
    let own = own.route(TOP_PATH, get(top));
    let reads = gateway.is_none().then(|| cache.http().clone());
    let router = match gateway {
        Some(gateway) => gateway::routes(gateway, cache.http().clone(), own, steering),
        None => own,
    };
    HttpRoutes {
        router,
        reads,
        sharing: cache.sharing(),
        tenant_path: tenant_path.into(),
        cache,
        oversight,
    }
}

/// What the HTTP port serves.
#[derive(Clone)]
struct HttpRoutes {
    router: Router,
    /// A cache on its own answers every other path than [`OWN_PATHS`] from this. Going through the
    /// router would take a fifth as long again as a resumed watch does.
    reads: Option<Arc<HttpApi>>,
    sharing: Option<Sharing>,
    tenant_path: Arc<TenantPath>,
    cache: Arc<Cache>,
    oversight: Arc<Oversight>,
}

impl Service for HttpRoutes {
    fn respond(&self, request: Request) -> Responding {
        let path = request.uri().path();
        if path == WEIGHT_PATH {
            return Box::pin(std::future::ready(Ok(weight(&self.cache))));
        }
        if let Some(sharing) = self.sharing.as_ref().filter(|_| Sharing::is_for(&request)) {
            return sharing.respond(request);
        }
        if let Some(api) = &self.reads
            && HttpApi::impersonates(request.headers())
            && !monitoring::HEALTH_PATHS.contains(&path)
        {
            let refusal = api.refuse_at_once(&request.into_parts().0, Status::no_impersonation());
            return Box::pin(std::future::ready(Ok(refusal)));
        }
        let is_client = !OWN_PATHS.contains(&path);
        // A gateway counts a client once it knows who that is.
        if is_client && self.reads.is_some() && !monitoring::HEALTH_PATHS.contains(&path) {
            let peer: &Peer = request.extensions().get().expect("the server adds it");
            peer.connection.count_as_client();
        }
        let Some(api) = self.reads.clone() else {
            return self.router.respond(request);
        };
        let (mut request, body) = request.into_parts();
        if !is_client {
            let audited = self.oversight.audit_own_path(&request);
            let responding = self.router.respond(Request::from_parts(request, body));
            return Box::pin(async move { responding.await.inspect(audited) });
        }
        if let Err(refusal) = enter_tenant(&self.tenant_path, &mut request) {
            let refusal = api.refuse_at_once(&request, refusal);
            return Box::pin(std::future::ready(Ok(refusal)));
        }
        let timer = Timer::start(&request);
        // A future of its own, so that no read carries the size of a write.
        if request.method != http::Method::GET {
            return Box::pin(async move {
                let peer = request.extensions.get().expect("the server adds it");
                let response = api.write(peer, &request, body).await;
                api.metrics.durations.observe(timer, &response);
                Ok(response)
            });
        }
        Box::pin(async move {
            HttpApi::listen_to_edge(&mut request, body);
            let peer = request.extensions.get().expect("the server adds it");
            let response = api.respond(peer, &request).await;
            api.metrics.durations.observe(timer, &response);
            Ok(response)
        })
    }
}

/// Takes the tenant's path off a request for the Kubernetes API, or refuses it as another tenant's.
fn enter_tenant(tenant: &TenantPath, request: &mut Parts) -> Result<(), Status> {
    if HttpApi::names_its_keys(request) {
        return Ok(());
    }
    let rest = tenant.strip(request.uri.path())?;
    if !tenant.as_str().is_empty() {
        let rest = match request.uri.query() {
            Some(query) => format!("{rest}?{query}"),
            None => rest.to_owned(),
        };
        let mut uri = std::mem::take(&mut request.uri).into_parts();
        uri.path_and_query = Some(rest.try_into().expect("it was the end of a valid one"));
        request.uri = uri.try_into().expect("only its path has changed");
    }
    Ok(())
}

/// HAProxy's `agent-check` reads only the first line, and takes from it the word that ends in `%`.
fn weight(cache: &Cache) -> Response {
    let percent = format!("{}%", cache.shedding.percent_for_balancer());
    let reason = ReasonPhrase::try_from(percent.as_bytes()).expect("it is printable");
    (Extension(reason), percent + "\n").into_response()
}

fn read_catalog(options: &Options) -> anyhow::Result<Catalog> {
    let root = options.root();
    if options.gateway.is_on() {
        return Ok(gateway::catalog(root)?);
    }
    let Some(path) = &options.collections else {
        return Ok(Catalog::new(root, "")?);
    };
    let read = || {
        let (declaration, notes) = Declaration::read(path)?;
        notes.iter().for_each(|note| tracing::warn!("{note}"));
        Catalog::declared(root, declaration)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

/// Ready means able to prove freshness, so the check is a proof.
async fn check_ready(
    cache: Arc<Cache>,
    gateway: Option<Arc<Gateway>>,
    is_stopping: bool,
) -> Result<(), String> {
    cache.hand_off.note_check();
    if is_stopping {
        return Err("the cache is stopping".to_owned());
    }
    if cache.hand_off.is_evacuating() {
        return Err("the cache is sending its watchers to others".to_owned());
    }
    cache.shedding.check_ready()?;
    if let Some(mirror) = &cache.mirror {
        check_mirror(mirror, cache.http().serves_etcd()).await?;
    }
    if cache.awaits_rules.load(Relaxed) {
        return Err("the cache has yet to read the store's records of all prefixes".to_owned());
    }
    gateway.map_or(Ok(()), |gateway| gateway.check_ready())
}

async fn check_mirror(mirror: &Mirror, serves_etcd: bool) -> Result<(), String> {
    // etcd's clients need no definitions.
    let definitions = mirror.definitions();
    if !serves_etcd || !mirror.has_window() {
        definitions.check_ready()?;
    }
    let proof = match mirror.is_filled() {
        true => tokio::time::timeout(READINESS_TIMEOUT, mirror.prove_for_check())
            .await
            .unwrap_or(Err(Unproven::Stale)),
        false if mirror.has_wrong_prefix() => Err(Unproven::WrongPrefix),
        false => Err(Unproven::Filling),
    };
    proof.map_err(|why| why.to_string())?;
    // Its watchers would get nothing. This also halts a rolling upgrade at its first cache.
    let verdict = mirror.restore_verdict();
    if let (Verdict::Unexplained, Some(why)) = (verdict, verdict.explanation()) {
        return Err(why.to_owned());
    }
    if definitions.is_recording() && !mirror.misses_objects() {
        return Err("the cache is recording its collections in the store".to_owned());
    }
    Ok(())
}
