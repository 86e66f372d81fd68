//! Puts a member together.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use prometheus_client::registry::Registry;
use tidemark_consensus::{Config, Disk, Fatal, Node};
use tidemark_etcd::Error;
use tidemark_mvcc::Command;
use tidemark_net::threads::{run_apart, run_pooled};
use tidemark_net::{Caller, Dialer, Peer, monitoring};
use tidemark_proto::tidemark::v1::departure_server::DepartureServer;
use tidemark_proto::tidemark::v1::lone_store_server::LoneStoreServer;
use tidemark_proto::tidemark::v1::operator_server::OperatorServer;
use tokio_util::sync::CancellationToken;
use tonic::service::interceptor::InterceptedService;
use tonic::service::{Interceptor, Routes};

use crate::member::Member;
use crate::replica::Replica;
use crate::retirement::Retirement;
use crate::service::Service;
use crate::substitutes::Substitutes;
use crate::values::keep_outlined;
use crate::{
    FirstRevision, discarded_revisions, expiry, lone_start, metrics, retention, timeline,
    wrong_state,
};

/// How much a store keeps. Give every member the same: the leader's history limits are the ones
/// in force, and each member applies its own quota to the writes that it takes.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// History older than this is compacted.
    pub history_age: Duration,
    /// The oldest history is compacted once it takes more memory than this. By default that
    /// grows with the live data, as a cache's window does.
    pub history_bytes: Option<usize>,
    /// Writes that would grow the live data beyond this are refused.
    pub quota_bytes: usize,
    /// The size of a transaction.
    pub txn: tidemark_kv::validate::TxnLimit,
}

/// Returns everything that a member serves, and the future that runs it.
///
/// The routes expect a [`tidemark_net::Peer`] in each request. Keep serving them until the future
/// completes: after `shutdown` a leader first hands over to another member.
pub fn assemble(
    mut config: Config,
    limits: Limits,
    first_revision: FirstRevision,
    disk: Arc<dyn Disk>,
    dialer: Dialer,
    shutdown: CancellationToken,
) -> (Router, impl Future<Output = Result<(), Fatal>> + Send) {
    config.term_command = Some(|id| Command::BeginTimeline(id).encode());
    let replica = Replica::default();
    let published = replica.machine.published();
    let (seed, election_timeout) = (config.seed, config.election_timeout);
    let name = config.name.clone();
    let substitutes = Substitutes::new(&config, dialer.clone());
    let (node, runner) = Node::new(config, replica, disk.clone(), dialer);
    let member = Arc::new(Member::new(node, published));
    let service = Service::new(member.clone(), &limits, seed, substitutes.clone());

    let mut registry = Registry::default();
    member.node.register_metrics(&mut registry);
    metrics::register(&mut registry, &service);
    let stopped = CancellationToken::new();
    let probed = member.clone();
    let retired = CancellationToken::new();
    let retirement = LoneStoreServer::new(Retirement {
        member: member.clone(),
        disk,
        retired: retired.clone(),
    });
    let routes = Routes::from(tidemark_etcd::routes(
        Arc::new(service.clone()),
        &mut registry,
        stopped.clone(),
    ))
    .add_service(only_for(Caller::is_member, member.node.peer_service()))
    .add_service(only_for(
        Caller::is_admin,
        OperatorServer::from_arc(member.clone()),
    ))
    .add_service(only_for(
        Caller::is_member,
        DepartureServer::from_arc(service.0.clone()),
    ))
    .add_service(only_for(Caller::is_admin, retirement))
    .into_axum_router()
    .merge(monitoring::routes(registry, move || {
        probed.clone().readiness()
    }));

    let run = async move {
        let end_streams = stopped.drop_guard();
        let drained = CancellationToken::new();
        let drain = async {
            shutdown.cancelled().await;
            service.drain().await;
            drained.cancel();
            std::future::pending::<Infallible>().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = runner.run(drained.clone()) => outcome,
            () = retired.cancelled() => Err(Fatal::Moved),
            Err(refusal) = lone_start::skip_ahead(&member, first_revision) => Err(refusal),
            never = drain => match never {},
            never = member.watch_quorum(election_timeout) => match never {},
            never = run_apart(expiry::run(member.clone(), service.countdowns())) => match never {},
            never = discarded_revisions::skip(&member) => match never {},
            never = timeline::keep_named(&member, seed) => match never {},
            never = run_pooled(keep_outlined(member.clone())) => match never {},
            never = run_pooled(tidemark_kv::keep_packed(member.published.history().clone())) => match never {},
            never = retention::run(member.clone(), limits) => match never {},
        };
        drop(end_streams);
        if matches!(outcome, Err(Fatal::Diverged(_))) {
            wrong_state::report(&member, name, &substitutes.channels).await;
        }
        outcome
    };
    (routes, run)
}

/// Refuses other callers before their request is read. A tonic service holds a whole message, with
/// no budget and no deadline, before its handler can look at the caller.
fn only_for<S>(
    has_role: fn(&Caller) -> bool,
    service: S,
) -> InterceptedService<S, impl Interceptor + Clone> {
    InterceptedService::new(service, move |request: tonic::Request<()>| {
        match request.extensions().get::<Peer>() {
            Some(peer) if has_role(&peer.caller) => Ok(request),
            _ => Err(Error::PermissionDenied.into()),
        }
    })
}
