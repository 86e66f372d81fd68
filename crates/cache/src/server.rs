//! Puts a cache on its sockets.

use std::sync::Arc;

use anyhow::Context;
use axum::extract::Request;
use axum::routing::get;
use futures::future::try_join;
use prometheus_client::registry::Registry;
use tidemark_kube::Catalog;
use tidemark_mirror::Need;
use tidemark_net::{Peer, monitoring, serve};
use tokio_util::sync::CancellationToken;

use crate::metrics::Exporter;
use crate::timing::READINESS_TIMEOUT;
use crate::{Cache, Options, Unproven};

/// Runs one cache until `shutdown`.
pub async fn run(options: Options, shutdown: CancellationToken) -> anyhow::Result<()> {
    let security = options.security.load()?;
    let catalog = read_catalog(&options)?;
    // Before anything slow: a client that is held is served sooner than one that is refused.
    let listener = security.bind(options.listen.as_str())?;
    tracing::info!(address = %listener.local_addr(), "serving the Kubernetes read API");
    let etcd_listener = options
        .etcd_listen
        .as_deref()
        .map(|address| security.bind(address))
        .transpose()?;
    let (cache, upkeep) = Cache::new(options.settings, catalog, security.dialer(), rand::random())?;

    let mut registry = Registry::default();
    registry.register_collector(Box::new(Exporter(cache.clone())));
    let etcd_routes = cache.etcd_routes(&mut registry, shutdown.clone());
    let serve_etcd = async {
        let Some(listener) = etcd_listener else {
            return Ok(());
        };
        tracing::info!(address = %listener.local_addr(), "serving etcd v3");
        serve(listener, etcd_routes, shutdown.clone()).await
    };
    let (checked, reported) = (cache.clone(), cache.clone());
    let routes = monitoring::routes(registry, move || check_ready(checked.clone()))
        .route(
            "/tidemark/status",
            get(async move || serde_json::json!(reported.mirror.report()).to_string()),
        )
        .fallback(async move |request: Request| {
            let (request, _) = request.into_parts();
            let peer = request
                .extensions
                .get::<Peer>()
                .expect("the server adds it");
            cache.http().respond(peer, &request).await
        });
    tokio::select! {
        biased;
        untrusted = upkeep => Err(untrusted),
        served = try_join(serve(listener, routes, shutdown.clone()), serve_etcd) => served.map(drop),
    }
}

fn read_catalog(options: &Options) -> anyhow::Result<Catalog> {
    let root = Some(options.settings.mirror.prefix.as_str())
        .filter(|prefix| !prefix.is_empty())
        .unwrap_or("/registry/");
    let Some(path) = &options.collections else {
        return Ok(Catalog::new(root, "")?);
    };
    let read = || anyhow::Ok(Catalog::new(root, &std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot use {}", path.display()))
}

/// Ready means able to prove freshness, so the check is a proof.
async fn check_ready(cache: Arc<Cache>) -> Result<(), String> {
    if cache.hand_off.is_evacuating() {
        return Err("the cache is sending its watchers to others".to_owned());
    }
    let proof = match cache.mirror.is_filled() {
        true => tokio::time::timeout(READINESS_TIMEOUT, cache.mirror.fresh_view(Need::Everything))
            .await
            .unwrap_or(Err(Unproven::Stale)),
        false => Err(Unproven::Filling),
    };
    proof.map(drop).map_err(|why| why.to_string())
}
