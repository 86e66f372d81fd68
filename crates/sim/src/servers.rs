//! The real store and the real cache, put on the simulated network as their `run`s put them on
//! sockets.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::middleware::Next;
use clap::Parser;
use futures::future::ready;
use futures::{FutureExt, StreamExt};
use http::header::DATE;
use http::{HeaderValue, Request, Response};
use http_body_util::{BodyStream, StreamBody};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_cache::{Cache, Settings, Sharing};
use tidemark_consensus::{Config, MemoryDisk};
use tidemark_kube::Catalog;
use tidemark_mirror::{PeerPort, Peers};
use tidemark_net::{Caller, Peer, Steering, serve_stream};
use tidemark_proto::etcdserverpb::StatusRequest;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::tidemark::v1::OrderRequest;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_store::{FirstRevision, Limits};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use crate::elections::Link;
use crate::etcd_front::EtcdLog;
use crate::ledger;
use crate::network::{Host, Network, url};
use crate::process::revision_from_clock;
use crate::scenario::{Emphasis, Forgetting, Scenario, spread};

pub const ETCD_PORT: u16 = 2379;
pub const HTTP_PORT: u16 = 8080;
/// As in the product's listener.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const NEVER_FORGET: Forgetting = Forgetting {
    history_age: Duration::from_secs(3600),
    history_bytes: 1 << 30,
    window_age: Duration::from_secs(3600),
    window_bytes: 1 << 30,
    has_compactor: false,
};

/// What one start of a server is given.
pub struct Boot {
    pub scenario: Arc<Scenario>,
    pub network: Network,
    pub host: Host,
    pub seed: u64,
    pub shutdown: CancellationToken,
    pub signs: Arc<Signs>,
    pub etcd_log: EtcdLog,
    pub steering: Steering,
    /// What the operator tells this process.
    pub order: Option<Order>,
    /// Whether the operator gives it again. A member that finds a trace of its first start takes it for done at first.
    pub repeats_order: bool,
}

/// What a member shows of itself, so that faults can be aimed.
#[derive(Default)]
pub struct Signs {
    pub has_been_ready: AtomicBool,
    pub leads: AtomicBool,
    /// All that it serves, with no network in between. Only set in runs with several histories.
    pub routes: OnceLock<Router>,
}

/// The settings of the member on `host`. `members` are those on its command line.
pub fn member_config(scenario: &Scenario, host: Host, members: Range<Host>, seed: u64) -> Config {
    let members = members.map(|host| (scenario.name(host), url(host, ETCD_PORT)));
    Config::new(scenario.name(host), members.collect(), seed)
}

impl Boot {
    /// `members` are those on its command line.
    pub async fn store(self, disk: MemoryDisk, members: Range<Host>) -> anyhow::Result<()> {
        let scenario = &self.scenario;
        let mut config = member_config(scenario, self.host, members.clone(), self.seed);
        // Every start finds its clock reset, which must do no harm.
        config.started_at = std::time::UNIX_EPOCH;
        if scenario.emphasis.forks() {
            // Only time keeps the revisions of several histories apart.
            config.started_at += Duration::from_micros(revision_from_clock() as u64);
        }
        // etcd skips no revisions, and the checker can follow a skip only where it keeps several histories.
        config.trusts_lone_disk = scenario.emphasis.is_on_etcd() || !scenario.emphasis.forks();
        config.snapshot_log_bytes = scenario.snapshot_log_bytes;
        config.commit_delay = scenario.commit_delay.unwrap_or(config.commit_delay);
        // A cluster starts just above the number that it is given, unless that is 1.
        let first_revision = Some((scenario.first_revision - 1).max(1));
        let first_revision = FirstRevision { first_revision };
        config.first_command = first_revision.command()?;
        let Forgetting {
            history_age,
            history_bytes,
            ..
        } = scenario.forgetting.unwrap_or(NEVER_FORGET);
        let limits = Limits {
            history_age,
            history_bytes: Some(history_bytes),
            quota_bytes: 1 << 30,
            txn: Default::default(),
        };
        let dialer = self.network.dialer(self.host);
        let (routes, member) = tidemark_store::assemble(
            config,
            limits,
            // The flag only founds the store here. A lone store would add it to the clock at each restart.
            FirstRevision::default(),
            Arc::new(disk),
            dialer,
            self.shutdown.clone(),
        );
        let local = (routes.clone()).layer(axum::Extension(Peer::detached(Caller::anonymous())));
        if let Some(order) = self.order.map(Into::into) {
            let mut member = OperatorClient::new(local.clone());
            let (repeats, signs) = (self.repeats_order, self.signs.clone());
            tokio::spawn(async move {
                _ = member.give_order(OrderRequest { order }).await;
                while repeats && !signs.has_been_ready.load(Relaxed) {
                    sleep(Duration::from_secs(1)).await;
                    _ = member.give_order(OrderRequest { order }).await;
                }
            });
        }
        if scenario.emphasis.forks() {
            _ = self.signs.routes.set(local);
        }
        tokio::spawn(show_signs(routes.clone(), self.signs.clone()));
        let mut routes = ledger::entering_advances(routes, self.seed);
        if scenario.emphasis.is_on_etcd() {
            routes = self.etcd_log.in_front_of(routes, self.host, members);
        }
        let stopped = CancellationToken::new();
        let member = async {
            let _stop_serving = stopped.drop_guard_ref();
            member.await
        };
        Ok(futures::join!(member, self.serve(ETCD_PORT, routes, &stopped)).0?)
    }

    pub async fn cache(self) -> anyhow::Result<()> {
        let scenario = &self.scenario;
        let upstream: Vec<_> = scenario
            .upstream_of(self.host)
            .map(|host| url(host, ETCD_PORT))
            .collect();
        let mut settings = Settings::try_parse_from(["cache", "--upstream", &upstream.join(",")])?;
        let forgetting = scenario.forgetting.unwrap_or(NEVER_FORGET);
        settings.mirror.window_age = forgetting.window_age;
        settings.mirror.window_bytes = Some(bytesize::ByteSize(forgetting.window_bytes as u64));
        settings.stall_timeout = scenario.stall_timeout;
        settings.rebalance_period = scenario.rebalance_period;
        if scenario.edges.contains(&self.host) {
            settings.mirror.edge = true;
            settings.mirror.slice_bytes = scenario.slice_bytes.map(bytesize::ByteSize);
            settings.full_caches = (scenario.full_caches().map(|it| url(it, HTTP_PORT))).collect();
        }
        if scenario.has_peers {
            settings.mirror.peers = Peers::Always;
            settings.mirror.peer_port = Some(PeerPort {
                url: ready(Some(url(self.host, HTTP_PORT))).boxed().shared(),
                dialer: self.network.dialer(self.host),
                shows_certificate: false,
                secret: StdRng::seed_from_u64(self.seed).random(),
            });
        }
        let catalog = Catalog::new("/registry/", "")?;
        let (cache, upkeep) =
            Cache::new(settings, catalog, self.network.dialer(self.host), self.seed)?;
        let etcd_side =
            cache.etcd_routes(Vec::new(), &mut Registry::default(), self.shutdown.clone());
        // The ledger has no place for the keys with which caches in front of etcd share their load.
        if !scenario.emphasis.is_on_etcd() {
            let (network, host) = (self.network.clone(), self.host);
            let link_delay = move || network.link_delay(host);
            tokio::spawn((cache.clone()).shed(self.steering.clone(), link_delay, || true));
        }
        if scenario.balanced().contains(&self.host) {
            tokio::spawn(answer_balancer(
                cache.clone(),
                self.network.clone(),
                self.host,
            ));
        }
        let host = self.host;
        let http_side = Router::new().fallback(async move |request: Request<Body>| {
            if let Some(sharing) = cache.sharing().filter(|_| Sharing::is_for(&request)) {
                let link: &Link = request.extensions().get().expect("the server adds it");
                link.saw_call_to(host);
                let late = |_| tonic::Status::deadline_exceeded("").into_http();
                return sharing.respond(request).await.unwrap_or_else(late);
            }
            let (mut request, body) = request.into_parts();
            tidemark_cache::HttpApi::listen_to_edge(&mut request, body);
            let peer: &Peer = request.extensions.get().expect("the server adds it");
            peer.connection.count_as_client();
            cache.http().respond(peer, &request).await
        });
        let serving = futures::future::join(
            self.serve(ETCD_PORT, etcd_side, &self.shutdown),
            self.serve(HTTP_PORT, http_side, &self.shutdown),
        );
        tokio::select! {
            biased;
            untrusted = upkeep => Err(untrusted),
            _ = serving => Ok(()),
        }
    }

    async fn serve(&self, port: u16, routes: Router, shutdown: &CancellationToken) {
        let scenario = self.scenario.clone();
        let random = Arc::new(Mutex::new(StdRng::seed_from_u64(self.seed)));
        let routes = routes.layer(axum::middleware::from_fn(
            move |request: Request<Body>, next: Next| {
                let (path, now) = (request.uri().path(), crate::process::now());
                let is_refused = path.ends_with("/Scan") && scenario.refuses_scans(now);
                let frames = (path.ends_with("/Follow") && scenario.breaks_slice_streams(now))
                    .then(|| spread(&mut random.lock(), 1..512).as_millis() as usize);
                let scenario = scenario.clone();
                async move {
                    if is_refused {
                        return tonic::Status::unavailable("").into_http();
                    }
                    let response = next.run(request).await;
                    let Some(frames) = frames else {
                        return response;
                    };
                    let goes_on = move |(nth, _): &(usize, _)| {
                        ready(
                            *nth < frames || !scenario.breaks_slice_streams(crate::process::now()),
                        )
                    };
                    response.map(|body| {
                        let kept = BodyStream::new(body).enumerate().take_while(goes_on);
                        Body::new(StreamBody::new(kept.map(|(_, frame)| frame)))
                    })
                }
            },
        ));
        // The server would put the real time on the wire.
        let service =
            ServiceExt::<Request<Body>>::map_response(routes, |mut response: Response<Body>| {
                response
                    .headers_mut()
                    .insert(DATE, HeaderValue::from_static("simulated"));
                response
            });
        let mut listener = self.network.listen(self.host, port);
        let (connections, mut client_port) = (TaskTracker::new(), 0_u16);
        while let Some(Some(stream)) = shutdown.run_until_cancelled(listener.recv()).await {
            client_port = client_port.wrapping_add(1);
            let peer = match self.scenario.emphasis {
                Emphasis::Crowds => {
                    Peer::detached_at(Caller::anonymous(), ([10, 0, 0, 1], client_port).into())
                }
                _ => Peer::detached(Caller::anonymous()),
            };
            let (connection, shutdown) = (peer.connection.clone(), shutdown.clone());
            let link = self.network.elections.link_from(stream.client());
            let service = service
                .clone()
                .map_request(move |mut request: Request<Body>| {
                    request.extensions_mut().insert(link.clone());
                    request
                });
            let conversation = serve_stream(stream, service, peer);
            let registered = self.steering.register(&connection);
            connections.spawn(async move {
                let _registered = registered;
                let mut conversation = std::pin::pin!(conversation);
                if shutdown
                    .run_until_cancelled(&mut conversation)
                    .await
                    .is_none()
                {
                    connection.dismiss();
                    _ = conversation.await;
                }
            });
        }
        drop(listener);
        connections.close();
        _ = timeout(DRAIN_TIMEOUT, connections.wait()).await;
    }
}

async fn answer_balancer(cache: Arc<Cache>, network: Network, host: Host) {
    loop {
        sleep(Duration::from_millis(250)).await;
        let weight = cache.shedding.percent_for_balancer();
        (network.balancer).set_weight(host, cache.shedding.check_ready().map_or(0, |()| weight));
    }
}

async fn show_signs(routes: Router, signs: Arc<Signs>) {
    let routes = routes.map_request(|request: Request<tonic::body::Body>| {
        let mut request = request.map(Body::new);
        request
            .extensions_mut()
            .insert(Peer::detached(Caller::anonymous()));
        request
    });
    loop {
        sleep(Duration::from_millis(200)).await;
        if !signs.has_been_ready.load(Relaxed) {
            let request = Request::get("/readyz")
                .body(Default::default())
                .expect("it is well formed");
            let Ok(response) = routes.clone().oneshot(request).await;
            signs
                .has_been_ready
                .store(response.status().is_success(), Relaxed);
        }
        let status = MaintenanceClient::new(routes.clone())
            .status(StatusRequest {})
            .await;
        let leads = status.map(tonic::Response::into_inner).is_ok_and(|status| {
            status
                .header
                .is_some_and(|header| header.member_id == status.leader && status.leader != 0)
        });
        signs.leads.store(leads, Relaxed);
    }
}
