//! A cache's upstream is a balancer, which leads calls to another server than the probes.

use std::collections::VecDeque;
use std::ops::ControlFlow::Break;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_proto::v3electionpb::election_client::ElectionClient;
use tidemark_proto::v3electionpb::{CampaignRequest, LeaderRequest};
use tidemark_proto::v3lockpb::LockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tokio::net::{TcpListener, TcpStream};
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::harness::*;
use crate::strays::split_off;

/// Where the next connections go. The last address takes all later ones.
#[derive(Clone, Default)]
struct Balancer(Arc<Mutex<VecDeque<String>>>);

impl Balancer {
    /// Starts one before the server at `first`, and a cache behind it.
    async fn with_cache(cluster: &mut Cluster, first: &str) -> Self {
        let listener = TcpListener::bind((cluster.stores[0].ip, 0)).await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let balancer = Self::default();
        balancer.lead_to(&[first]);
        tokio::spawn(balancer.clone().serve(listener));
        let cache = cluster.add_cache(&url, &[]);
        cache.start();
        cache.ready().await;
        balancer
    }

    fn lead_to(&self, urls: &[&str]) {
        *self.0.lock() = urls.iter().map(|it| it.replace("http://", "")).collect();
    }

    fn addresses_left(&self) -> usize {
        self.0.lock().len()
    }

    async fn serve(self, listener: TcpListener) {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let address = match &mut *self.0.lock() {
                last if last.len() == 1 => last[0].clone(),
                several => several.pop_front().unwrap(),
            };
            tokio::spawn(async move {
                let mut server = TcpStream::connect(address).await?;
                client.set_nodelay(true)?;
                server.set_nodelay(true)?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_call_is_passed_on_to_another_healthy_cache() {
    let mut cluster = Cluster::start(1, 2).await;
    let [probed, other] = [0, 1].map(|at| cluster.caches[at].etcd_url.clone());
    let balancer = Balancer::with_cache(&mut cluster, &probed).await;
    balancer.lead_to(&[&other]);
    let client = cluster.caches[2].patient_etcd();
    let lock = LockRequest {
        name: "/mutex".into(),
        lease: client.grant(600).await,
    };
    let mut locks = LockClient::new(client.channel.clone());
    locks.lock(lock).await.unwrap();
    assert_eq!(client.list("/mutex/").await.0.len(), 1);
}

/// No probe goes to the other cache, so nothing else would notice.
#[tokio::test(flavor = "multi_thread")]
async fn calls_leave_the_other_cache_when_that_is_cut_off() {
    let mut cluster = Cluster::start(1, 2).await;
    let [probed, other] = [0, 1].map(|at| cluster.caches[at].etcd_url.clone());
    let balancer = Balancer::with_cache(&mut cluster, &probed).await;
    balancer.lead_to(&[&other, &probed]);
    let client = cluster.caches[2].patient_etcd();
    client.put("/before", "").await;
    let passed_on = cluster.caches[1].metric(r#"tidemark_etcd_passed_on_total{method="Put"}"#);
    assert_eq!(passed_on.await, 1.0);
    cluster.separate(&cluster.caches[1], &cluster.stores, Link::Cut);
    until("it to notice", async || !cluster.caches[1].is_ready().await).await;
    client.put("/after", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_take_the_connection_for_probes_while_all_others_reach_a_stray() {
    let mut cluster = Cluster::start(3, 0).await;
    let [stray, good] = [0, 1].map(|at| cluster.stores[at].url.clone());
    split_off(&cluster).await;
    let balancer = Balancer::with_cache(&mut cluster, &good).await;
    // Its revision does not give it away.
    let ahead = cluster.stores[1].etcd().revision().await;
    while cluster.stores[0].etcd().put("/padding", "").await <= ahead {}
    balancer.lead_to(&[&stray]);
    cluster.caches[0].patient_etcd().put("/written", "").await;
    assert_eq!(cluster.stores[0].etcd().get("/written").await, None);
    assert!(cluster.stores[1].etcd().get("/written").await.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_does_not_stay_with_a_stray() {
    let mut cluster = Cluster::start(3, 0).await;
    let [stray, good] = [0, 1].map(|at| cluster.stores[at].url.clone());
    split_off(&cluster).await;
    let balancer = Balancer::with_cache(&mut cluster, &good).await;
    for (store, value) in cluster.stores.iter().zip(["stray", "true"]) {
        let campaign = CampaignRequest {
            name: "/vote".into(),
            lease: store.etcd().grant(600).await,
            value: value.into(),
        };
        let mut election = ElectionClient::new(store.etcd().channel);
        election.campaign(campaign).await.unwrap();
    }
    balancer.lead_to(&[&stray, &good]);
    let mut election = ElectionClient::new(cluster.caches[0].patient_etcd().channel);
    let name = "/vote".into();
    assert_eq!(balancer.addresses_left(), 2);
    let mut leaders = election.observe(LeaderRequest { name }).await.unwrap();
    let leader = patiently("a leader", leaders.get_mut().message()).await;
    assert_eq!(balancer.addresses_left(), 1, "it has not tried the stray");
    assert_eq!(leader.unwrap().unwrap().kv.unwrap().value, "true");
}

/// An HTTP/2 proxy deals out each call anew. This one turns to the other cache at each write.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_taken_by_a_cache_that_answered_an_earlier_probe() {
    let mut cluster = Cluster::start(1, 2).await;
    let caches = [0, 1].map(|at| cluster.caches[at].patient_etcd().channel);
    let writes = Arc::new(AtomicUsize::new(0));
    start_cache_behind(&mut cluster, &[], move |request| {
        if request.uri().path().ends_with("/Put") {
            writes.fetch_add(1, SeqCst);
        }
        let answer = caches[writes.load(SeqCst) % 2].clone().oneshot(request);
        Break(answer.map(Result::unwrap).boxed())
    })
    .await;
    cluster.ready().await;
    cluster.caches[2].patient_etcd().put("/written", "").await;
}

/// Starts a server by which one member passes for etcd, and returns its URL.
async fn as_etcd(cluster: &Cluster, member: usize) -> String {
    let behind = cluster.stores[member].patient_etcd().channel;
    let proxy = go_between(cluster, move |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        _ => Break(behind.clone().oneshot(request).map(Result::unwrap).boxed()),
    });
    proxy.await
}

/// etcd takes any call, and says nothing to an observer while it knows no leader.
#[tokio::test(flavor = "multi_thread")]
async fn an_observer_does_not_wait_at_a_stray_etcd() {
    let mut cluster = Cluster::start(3, 0).await;
    split_off(&cluster).await;
    leave_note(&cluster.stores[1]).await;
    let (stray, good) = (as_etcd(&cluster, 0).await, as_etcd(&cluster, 1).await);
    let balancer = Balancer::with_cache(&mut cluster, &good).await;
    balancer.lead_to(&[&stray]);
    let mut election = ElectionClient::new(cluster.caches[0].patient_etcd().channel);
    let name = "/vote".into();
    let mut leaders = election.observe(LeaderRequest { name }).await.unwrap();
    let ending = patiently("an error", leaders.get_mut().message()).await;
    assert_eq!(ending.unwrap_err().code(), Code::Unavailable);
}

/// The second cache checks for a restore through the first, and needs all answers from one member.
#[tokio::test(flavor = "multi_thread")]
async fn a_chained_cache_resumes_although_calls_reach_another_etcd_than_the_probes() {
    let mut cluster = Cluster::start(3, 0).await;
    leave_note(&cluster.stores[0]).await;
    let (probed, other) = (as_etcd(&cluster, 0).await, as_etcd(&cluster, 1).await);
    let balancer = Balancer::with_cache(&mut cluster, &probed).await;
    balancer.lead_to(&[&other]);
    let first = cluster.caches[0].etcd_url.clone();
    cluster.add_cache(&first, &[]).start();
    cluster.ready().await;
    let (store, second) = (cluster.stores[0].patient_etcd(), &cluster.caches[1]);
    let before = store.put_pod("a", "n1").await;
    store.put_pod("b", "n1").await;
    let is_trusting = async || second.metric("tidemark_cache_revisions_refused").await == 0.0;
    until("a verdict", is_trusting).await;
    let resume = format!("/api/v1/pods?watch=true&resourceVersion={before}");
    let event = second.http().watch(&resume).await.next().await;
    assert_eq!(name_of(&event["object"]), "b");
}

#[tokio::test(flavor = "multi_thread")]
async fn watches_are_passed_on_through_a_proxy_that_deals_calls_out() {
    let mut cluster = Cluster::start(3, 0).await;
    let members = Vec::from_iter(cluster.stores.iter().map(|it| it.patient_etcd().channel));
    let calls = Arc::new(AtomicUsize::new(0));
    start_cache_behind(&mut cluster, &[], move |request| {
        let member = members[calls.fetch_add(1, SeqCst) % members.len()].clone();
        Break(member.oneshot(request).map(Result::unwrap).boxed())
    })
    .await;
    cluster.ready().await;
    let revision = cluster.stores[0].etcd().put("/elsewhere/a", "").await;
    for _ in 0..10 {
        let client = cluster.caches[0].patient_etcd();
        client.watch("/elsewhere/", revision).await.events(1).await;
    }
}

/// A proxy deals the probes out to healthy members and the question for the members to a stray. Then
/// it sends everything there.
#[tokio::test(flavor = "multi_thread")]
async fn a_strays_list_of_members_is_not_believed_with_another_members_answer() {
    let mut cluster = Cluster::start(3, 0).await;
    split_off(&cluster).await;
    let servers = Vec::from_iter(cluster.stores.iter().map(|it| it.patient_etcd().channel));
    let [phase, probes, lists] = [0; 3].map(|it| Arc::new(AtomicUsize::new(it)));
    let (now, counted, listed) = (phase.clone(), probes.clone(), lists.clone());
    start_cache_behind(&mut cluster, &[], move |request| {
        let at = match (now.load(SeqCst), request.uri().path()) {
            (0, _) => 1,
            (1, path) if path.ends_with("/Probe") => 1 + counted.fetch_add(1, SeqCst) % 2,
            (1, path) if path.ends_with("/MemberList") => {
                listed.fetch_add(1, SeqCst);
                0
            }
            (1, _) => 1,
            _ => 0,
        };
        let answer = servers[at].clone().oneshot(request);
        Break(answer.map(Result::unwrap).boxed())
    })
    .await;
    let cache = &cluster.caches[0];
    cache.ready().await;
    cluster.separate(cache, &cluster.stores, Link::Cut);
    phase.store(1, SeqCst);
    until("the stray is asked", async || lists.load(SeqCst) > 0).await;
    until("some probes", async || probes.load(SeqCst) > 4).await;
    phase.store(2, SeqCst);
    let list = cache.http().get("/api/v1/pods").await;
    assert_eq!(list.status, 429, "{}", list.text());
}
