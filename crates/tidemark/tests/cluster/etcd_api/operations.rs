//! What an operator's tools ask: health, the version, the members and metrics.

use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::{DefragmentRequest, MemberListRequest, RangeRequest};
use tidemark_proto::health::HealthCheckRequest;
use tidemark_proto::health::health_check_response::ServingStatus;
use tidemark_proto::health::health_client::HealthClient;
use tonic::Code;

use super::{chain, range_of};
use crate::harness::{Cluster, Http, Node, patiently, until};

#[tokio::test(flavor = "multi_thread")]
async fn health_follows_the_majority() {
    let cluster = Cluster::start(3, 1).await;
    let mut watches = Vec::new();
    let http = |node: &Node| Http::new(&Default::default(), &node.etcd_url);
    let checked = [&cluster.stores[0], &cluster.caches[0]];
    for node in checked {
        let mut client = HealthClient::new(node.etcd().channel);
        let answer = client.check(HealthCheckRequest::default()).await.unwrap();
        assert_eq!(answer.get_ref().status(), ServingStatus::Serving);
        let unknown = client
            .check(HealthCheckRequest {
                service: "other".into(),
            })
            .await;
        assert_eq!(unknown.unwrap_err().code(), Code::NotFound);
        watches.push(
            client
                .watch(HealthCheckRequest::default())
                .await
                .unwrap()
                .into_inner(),
        );
        assert_eq!(http(node).json("/health").await["health"], "true");
        assert_eq!(http(node).get("/readyz").await.status, 200);
        assert_eq!(http(node).json("/version").await["etcdserver"], "3.7.0");
    }
    cluster.stores[1..].iter().for_each(Node::kill);
    for (node, mut watch) in checked.into_iter().zip(watches) {
        for expected in [ServingStatus::Serving, ServingStatus::NotServing] {
            let answer = patiently("a change of health", watch.message()).await;
            assert_eq!(answer.unwrap().unwrap().status(), expected);
        }
        assert_eq!(http(node).get("/health").await.status, 503);
        assert_eq!(http(node).get("/readyz").await.status, 503);
        assert_eq!(http(node).get("/livez").await.status, 200);
        assert_eq!(
            http(node).json("/health?serializable=true").await["health"],
            "true"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_syncs_its_endpoints_stays_with_the_caches() {
    let mut cluster = chain(Cluster::builder()).await;
    let upstream = cluster.stores[0].proxied_url.clone();
    let advertised = ["http://one.example:2379", "http://two.example:2379"];
    cluster
        .add_cache(&upstream, &["--etcd-advertise-urls", &advertised.join(",")])
        .start();
    cluster.ready().await;
    let own = |cache: usize| vec![cluster.caches[cache].etcd_url.as_str()];
    for (cache, expected) in cluster
        .caches
        .iter()
        .zip([own(0), own(1), advertised.into()])
    {
        let mut client = ClusterClient::new(cache.etcd().channel);
        let listed = client.member_list(MemberListRequest::default()).await;
        let [member] = &listed.unwrap().into_inner().members[..] else {
            panic!("not one member")
        };
        assert_eq!(member.client_ur_ls, expected);
        assert_eq!(member.peer_ur_ls, [upstream.as_str()]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn defragment_reaches_the_server_behind_a_cache() {
    let cluster = Cluster::start(1, 1).await;
    let mut client = cluster.caches[0].etcd().maintenance();
    client.defragment(DefragmentRequest {}).await.unwrap();
    let calls = "tidemark_etcd_requests_total{method=\"Defragment\"}";
    assert_eq!(cluster.stores[0].metric(calls).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_are_counted_by_method_resource_and_code() {
    let cluster = Cluster::start(1, 1).await;
    let cache = &cluster.caches[0];
    let etcd = cache.etcd();
    etcd.put_all([("/registry/example.com/widgets/a".into(), String::new())])
        .await;
    etcd.put("/registry/\"odd/a", "").await;
    let mut stream = etcd
        .kv()
        .range_stream(range_of("/registry/pods/"))
        .await
        .unwrap();
    stream.get_mut().trailers().await.unwrap();
    let future = RangeRequest {
        revision: i64::MAX,
        ..range_of("/registry/pods/")
    };
    etcd.try_range(future).await.unwrap_err();
    drop(etcd.watch("/registry/", 0).await);
    for (method, resource, code) in [
        ("Txn", "example.com/widgets", "OK"),
        ("Put", "other", "OK"),
        ("RangeStream", "pods", "OK"),
        ("Range", "pods", "OutOfRange"),
        ("Watch", "", "Canceled"),
    ] {
        let name = format!(
            r#"tidemark_etcd_responses_total{{method="{method}",resource="{resource}",code="{code}"}}"#
        );
        until(&name, async || cache.metric(&name).await == 1.0).await;
    }
}
