//! What each identity may do over etcd v3. Every case runs on the store and through a cache, whose
//! own certificate could do all of it.

use bytes::Bytes;
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::tidemark::v1::ScanRequest;
use tidemark_proto::tidemark::v1::refill_client::RefillClient;
use tonic::{Code, Status};

use crate::harness::*;

const SECRET: &str = "/registry/secrets/default/token";

async fn cluster() -> Cluster {
    let cluster = Cluster::builder().tls().start().await;
    cluster.stores[0].etcd().put(SECRET, "hunter2").await;
    cluster.stores[0].etcd().put_pod("web", "n1").await;
    cluster
}

fn doors(cluster: &Cluster, subject: &Subject) -> Vec<Etcd> {
    let security = cluster.credentials(subject);
    cluster
        .nodes()
        .map(|node| Etcd::new(&security, &node.etcd_url))
        .collect()
}

#[track_caller]
fn assert_denied<T: std::fmt::Debug>(outcome: Result<T, Status>) {
    assert_eq!(outcome.unwrap_err().code(), Code::PermissionDenied);
}

fn range(key: &'static str, range_end: &'static str) -> RangeRequest {
    RangeRequest {
        key: key.into(),
        range_end: range_end.into(),
        ..Default::default()
    }
}

fn put(key: &'static str) -> Request {
    Request::RequestPut(PutRequest {
        key: key.into(),
        prev_kv: true,
        ..Default::default()
    })
}

fn delete(key: &'static str, range_end: &'static str) -> Request {
    Request::RequestDeleteRange(DeleteRangeRequest {
        key: key.into(),
        range_end: range_end.into(),
        prev_kv: true,
    })
}

/// `request` on its own, in the branch not taken, and two transactions deep.
fn hiding_places(request: Request) -> [TxnRequest; 3] {
    let only = |request| {
        vec![RequestOp {
            request: Some(request),
        }]
    };
    let plain = TxnRequest {
        success: only(request.clone()),
        ..Default::default()
    };
    let untaken = TxnRequest {
        failure: only(request),
        ..Default::default()
    };
    let nested = TxnRequest {
        success: only(Request::RequestTxn(plain.clone())),
        ..Default::default()
    };
    [plain, untaken, nested]
}

/// The status that a gRPC method answers an empty request with.
async fn call(etcd: &Etcd, method: &str) -> Code {
    let mut client = tonic::client::Grpc::new(etcd.channel.clone());
    client.ready().await.unwrap();
    let codec = tonic_prost::ProstCodec::<(), ()>::default();
    let outcome = client
        .server_streaming(tonic::Request::new(()), method.parse().unwrap(), codec)
        .await;
    match outcome {
        Ok(response) => response.into_inner().message().await.err(),
        Err(status) => Some(status),
    }
    .map_or(Code::Ok, |status| status.code())
}

const READS: [&str; 12] = [
    "/v3electionpb.Election/Leader",
    "/v3electionpb.Election/Observe",
    "/etcdserverpb.KV/Range",
    "/etcdserverpb.KV/RangeStream",
    "/etcdserverpb.KV/Txn",
    "/etcdserverpb.Watch/Watch",
    "/etcdserverpb.Cluster/MemberList",
    "/etcdserverpb.Maintenance/Status",
    "/tidemark.v1.Barrier/Probe",
    "/tidemark.v1.Refill/Split",
    "/tidemark.v1.Refill/MeasurePast",
    "/tidemark.v1.Refill/Scan",
];
const WRITES: [&str; 10] = [
    "/tidemark.v1.Peers/Exchange",
    "/v3lockpb.Lock/Lock",
    "/v3lockpb.Lock/Unlock",
    "/v3electionpb.Election/Campaign",
    "/v3electionpb.Election/Proclaim",
    "/v3electionpb.Election/Resign",
    "/etcdserverpb.KV/Compact",
    "/etcdserverpb.Lease/LeaseGrant",
    "/etcdserverpb.Lease/LeaseRevoke",
    "/etcdserverpb.Lease/LeaseKeepAlive",
];
const ADMINISTRATION: [&str; 5] = [
    "/etcdserverpb.Cluster/MemberAdd",
    "/etcdserverpb.Cluster/MemberRemove",
    "/etcdserverpb.Cluster/MemberPromote",
    "/etcdserverpb.Maintenance/Snapshot",
    "/etcdserverpb.Maintenance/MoveLeader",
];
const RAFT: [&str; 4] = [
    "/tidemark.consensus.v1.Peer/Describe",
    "/tidemark.consensus.v1.Peer/Subscribe",
    "/tidemark.consensus.v1.Peer/FetchSnapshot",
    "/tidemark.consensus.v1.Peer/ChangeMembers",
];

async fn assert_all_denied(etcd: &Etcd, methods: &[&str]) {
    for method in methods {
        assert_eq!(
            patiently(method, call(etcd, method)).await,
            Code::PermissionDenied,
            "{method}"
        );
    }
}

#[tokio::test]
async fn nodes_and_certificates_with_no_role_are_refused_everything() {
    let cluster = cluster().await;
    for subject in [
        Subject::node("n1"),
        Subject::client("system:node:n2", &[Role::Admin]),
        Subject::client("nobody", &[]),
    ] {
        for etcd in doors(&cluster, &subject) {
            assert_all_denied(&etcd, &[&READS[..], &WRITES, &ADMINISTRATION].concat()).await;
            assert_denied(etcd.try_put("/a", "1").await);
        }
    }
}

#[tokio::test]
async fn a_reader_changes_nothing_not_even_inside_a_transaction() {
    let cluster = cluster().await;
    let revision = cluster.stores[0].etcd().revision().await;
    for etcd in doors(&cluster, &Subject::client("reader", &[Role::Reader])) {
        assert_eq!(etcd.list("/registry/pods/").await.0.len(), 1);
        assert_eq!(etcd.get("/outside").await, None);
        assert_eq!(
            etcd.watch("/registry/pods/", revision)
                .await
                .events(1)
                .await
                .len(),
            1
        );

        assert_denied(etcd.try_put("/registry/pods/default/web", "{}").await);
        assert_denied(etcd.try_put("/outside", "1").await);
        assert_denied(
            etcd.kv()
                .delete_range(DeleteRangeRequest {
                    key: pod_key("web").into(),
                    ..Default::default()
                })
                .await,
        );
        for request in [
            put("/outside"),
            put("/registry/pods/default/web"),
            delete("/registry/pods/", "/registry/pods0"),
        ] {
            for txn in hiding_places(request) {
                assert_denied(etcd.kv().txn(txn).await);
            }
        }
        assert_all_denied(&etcd, &[&WRITES[..], &ADMINISTRATION].concat()).await;
    }
    assert_eq!(cluster.stores[0].etcd().revision().await, revision);
}

#[tokio::test]
async fn a_writer_writes_and_does_not_administer() {
    let cluster = cluster().await;
    for etcd in doors(&cluster, &Subject::client("writer", &[Role::Writer])) {
        etcd.put_pod("api", "n1").await;
        etcd.put("/outside", "1").await;
        assert_all_denied(&etcd, &ADMINISTRATION).await;
    }
}

#[tokio::test]
async fn only_members_join_raft() {
    let cluster = cluster().await;
    let store = |subject: &Subject| doors(&cluster, subject).remove(0);
    for subject in [
        Subject::client("root", &[Role::Admin]),
        Subject::cache("cache", &[]),
        Subject::node("n1"),
    ] {
        assert_all_denied(&store(&subject), &RAFT).await;
    }
    assert_ne!(
        call(&store(&Subject::store("member", &[])), RAFT[0]).await,
        Code::PermissionDenied
    );
    assert_all_denied(
        &store(&Subject::cache("cache", &[])),
        &["/tidemark.v1.Operator/Overrule"],
    )
    .await;
}

#[tokio::test]
async fn without_the_grant_no_request_touches_a_secret() {
    let cluster = cluster().await;
    for etcd in doors(&cluster, &Subject::client("writer", &[Role::Writer])) {
        for (key, end) in [
            (SECRET, ""),
            ("/registry/", "/registry0"),
            ("\0", "\0"),
            ("/registry/r", "\0"),
            ("/a", "/registry/secrets/e"),
        ] {
            assert_denied(etcd.try_range(range(key, end)).await);
            assert_denied(
                etcd.try_range(RangeRequest {
                    count_only: true,
                    ..range(key, end)
                })
                .await,
            );
            let (key_bytes, range_end) = (Bytes::from(key), Bytes::from(end));
            let compare = vec![Compare {
                key: key_bytes.clone(),
                range_end: range_end.clone(),
                ..Default::default()
            }];
            assert_denied(
                etcd.kv()
                    .txn(TxnRequest {
                        compare,
                        ..Default::default()
                    })
                    .await,
            );
            for txn in [
                Request::RequestRange(range(key, end)),
                delete(key, end),
                put(SECRET),
            ]
            .into_iter()
            .flat_map(hiding_places)
            {
                assert_denied(etcd.kv().txn(txn).await);
            }
            let scan = ScanRequest {
                key: key_bytes.clone(),
                range_end: range_end.clone(),
                ..Default::default()
            };
            assert_denied(RefillClient::new(etcd.channel.clone()).scan(scan).await);

            let mut watch = etcd.try_watch_stream().await.unwrap();
            watch.create(WatchCreateRequest {
                key: key_bytes,
                range_end,
                start_revision: 1,
                ..Default::default()
            });
            let refusal = watch.next().await;
            assert!(
                refusal.canceled && refusal.cancel_reason.contains("permission denied"),
                "{refusal:?}"
            );
        }
    }
    for etcd in doors(
        &cluster,
        &Subject::client("vault", &[Role::Reader, Role::Secrets]),
    ) {
        assert_eq!(etcd.get(SECRET).await.as_deref(), Some("hunter2"));
    }
}

#[tokio::test]
async fn without_the_grant_a_lease_neither_names_nor_deletes_a_secret() {
    let cluster = cluster().await;
    let administrator = cluster.stores[0].etcd();
    let id = administrator.grant(600).await;
    let attached = PutRequest {
        key: SECRET.into(),
        value: "hunter2".into(),
        lease: id,
        ..Default::default()
    };
    administrator.kv().put(attached).await.unwrap();
    for etcd in doors(&cluster, &Subject::client("writer", &[Role::Writer])) {
        let described = etcd
            .lease()
            .lease_time_to_live(LeaseTimeToLiveRequest { id, keys: true })
            .await;
        assert!(!format!("{described:?}").contains("token"), "{described:?}");
        assert_denied(etcd.lease().lease_revoke(LeaseRevokeRequest { id }).await);
    }
    assert_eq!(administrator.get(SECRET).await.as_deref(), Some("hunter2"));
}

/// A forged or missing record would let watches resume across a restore of etcd, or across new defaults.
#[tokio::test]
async fn only_a_cache_changes_the_records_that_caches_keep() {
    let cluster = cluster().await;
    let keys = [
        "tidemark_etcd_history",
        "/registry/tidemark%defaults",
        "/registry/tidemark%defaults-holder-1",
        "tidemark_defaults_registry",
    ];
    let ranges = [
        delete("tidemark_e", "tidemark_f"),
        delete("/registry/t", "/registry/u"),
        delete("/blue/tidemark%d/", "/blue/u"),
    ];
    let singles = keys.into_iter().flat_map(|key| [put(key), delete(key, "")]);
    let writers = doors(&cluster, &Subject::client("w", &[Role::Writer]));
    let vaults = doors(
        &cluster,
        &Subject::client("v", &[Role::Writer, Role::Secrets]),
    );
    let caches = doors(&cluster, &Subject::cache("c", &[]));
    for txn in singles.chain(ranges).flat_map(hiding_places) {
        for ((writer, vault), cache) in writers.iter().zip(&vaults).zip(&caches) {
            cache.put(keys[0], "{}").await;
            cache.put(keys[1], "{}").await;
            cluster.caches[0].etcd().get(keys[1]).await.unwrap();
            assert_denied(writer.kv().txn(txn.clone()).await);
            assert_denied(vault.kv().txn(txn.clone()).await);
            cache.kv().txn(txn.clone()).await.unwrap();
        }
    }
    for writer in writers.iter().chain(&vaults) {
        assert_denied(writer.try_put(keys[0], "{}").await);
        let [own, ..] = hiding_places(delete("tidemark/", "tidemark0"));
        writer.kv().txn(own).await.unwrap();
    }
}
