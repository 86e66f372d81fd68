//! Every way to change a key is judged, and by the records as they are when it takes effect.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::v3electionpb::election_client::ElectionClient;
use tidemark_proto::v3electionpb::{CampaignRequest, ProclaimRequest, ResignRequest};
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tidemark_proto::v3lockpb::{LockRequest, UnlockRequest};
use tonic::{Code, Status};

use crate::harness::*;

pub(super) const MAP: &str = "/registry/configmaps/default/plan";
const BLUE_MAP: &str = "/blue/configmaps/default/plan";
pub(super) const WITH_SECRETS: &[Role] = &[Role::Writer, Role::Secrets];

/// A store, a cache of it, and a cache to which it looks like etcd, and for which it judges nothing.
pub(super) async fn cluster() -> Cluster {
    cluster_whose_etcd(Arc::default()).await
}

async fn cluster_whose_etcd(is_down: Arc<AtomicBool>) -> Cluster {
    let mut cluster = Cluster::builder().tls().start().await;
    start_cache_behind(&mut cluster, &[], move |mut request| {
        for name in ["writer", "spares-secrets", "spares-records"] {
            request.headers_mut().remove(format!("tidemark-{name}"));
        }
        match request.uri().path().starts_with("/tidemark.") {
            _ if is_down.load(SeqCst) => refuse(Status::unavailable("")),
            true => refuse(Status::unimplemented("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    cluster
}

pub(super) fn client(cluster: &Cluster, node: &Node, name: &str, roles: &[Role]) -> Etcd {
    let credentials = cluster.credentials(&Subject::client(name, roles));
    Etcd::new(&credentials, &node.etcd_url)
}

pub(super) fn file_naming(cluster: &Cluster, writer: &str) -> String {
    let path = cluster.path().join(format!("{writer}.toml"));
    let text = format!("[[collection]]\nplural = 'configmaps'\nwriters = ['{writer}']");
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

/// Makes `writer` the only one of the config maps under `prefix`.
pub(super) async fn name_writer(cluster: &Cluster, prefix: &str, writer: &str) {
    let file = file_naming(cluster, writer);
    let (prefix, tenant) = (format!("--prefix={prefix}"), format!("--tenant={prefix}"));
    let arguments = ["collections", "apply", &file, &prefix, &tenant];
    cluster.cli(&arguments).await.success();
}

pub(super) fn put(key: &str, lease: i64) -> PutRequest {
    PutRequest {
        key: key.to_owned().into(),
        value: "{}".into(),
        lease,
        ..Default::default()
    }
}

fn deletion_of(prefix: &str) -> DeleteRangeRequest {
    DeleteRangeRequest {
        key: prefix.to_owned().into(),
        range_end: prefix_end(prefix),
        prev_kv: true,
    }
}

fn only(request: Request) -> Vec<RequestOp> {
    let request = Some(request);
    vec![RequestOp { request }]
}

/// Creates a key or reads it, as Go's election does.
fn create_or_get(key: &str, lease: i64) -> TxnRequest {
    TxnRequest {
        compare: vec![Compare {
            key: key.to_owned().into(),
            target: CompareTarget::Create.into(),
            target_union: Some(TargetUnion::CreateRevision(0)),
            ..Default::default()
        }],
        success: only(Request::RequestPut(put(key, lease))),
        failure: only(Request::RequestRange(RangeRequest {
            key: key.to_owned().into(),
            ..Default::default()
        })),
    }
}

pub(super) async fn revoke(etcd: &Etcd, id: i64) -> Result<(), Status> {
    let request = LeaseRevokeRequest { id };
    etcd.lease().lease_revoke(request).await.map(drop)
}

#[track_caller]
pub(super) fn assert_denied<T: std::fmt::Debug>(outcome: Result<T, Status>) {
    let status = outcome.unwrap_err();
    assert_eq!(status.code(), Code::PermissionDenied, "{status}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_never_deletes_an_object_that_is_put_on_the_lease_meanwhile() {
    let cluster = cluster().await;
    name_writer(&cluster, "/registry/", "scheduler").await;
    for node in cluster.nodes() {
        let [scheduler, other] =
            ["scheduler", "other"].map(|name| client(&cluster, node, name, WITH_SECRETS));
        for _ in 0..40 {
            let id = other.grant(600).await;
            let mut kv = scheduler.kv();
            let (put, revoked) = tokio::join!(kv.put(put(MAP, id)), revoke(&other, id));
            assert_ne!(put.is_ok(), revoked.is_ok(), "at {}", node.name);
        }
    }
}

#[tokio::test]
async fn a_foreign_key_on_a_lease_does_not_end_its_renewals() {
    let cluster = cluster().await;
    name_writer(&cluster, "/registry/", "scheduler").await;
    for node in cluster.nodes() {
        let holder = client(&cluster, node, "holder", &[Role::Writer]);
        let id = holder.grant(600).await;
        holder.kv().put(put("/own", id)).await.unwrap();
        for foreign in [MAP, "/registry/secrets/default/a"] {
            let mut administrator = cluster.stores[0].etcd().kv();
            administrator.put(put(foreign, id)).await.unwrap();
        }
        assert_eq!(holder.renew(id).await, Some(600), "at {}", node.name);
        holder.delete("/own").await;
        assert!(holder.renew(id).await < Some(1), "at {}", node.name);
    }
}

#[tokio::test]
async fn a_starting_cache_renews_only_the_leases_that_a_ready_one_would() {
    let is_down = Arc::new(AtomicBool::new(false));
    let cluster = cluster_whose_etcd(is_down.clone()).await;
    name_writer(&cluster, "/registry/", "scheduler").await;
    let (administrator, cache) = (cluster.stores[0].etcd(), &cluster.caches[1]);
    let (guarded, plain) = (
        administrator.grant(600).await,
        administrator.grant(600).await,
    );
    administrator.kv().put(put(MAP, guarded)).await.unwrap();
    cache.kill();
    is_down.store(true, SeqCst);
    cache.start();
    cache.listening().await;
    let other = client(&cluster, cache, "other", WITH_SECRETS);
    let returning = async {
        let renewals = "tidemark_etcd_requests_total{method=\"LeaseKeepAlive\"}";
        until("the cache has both renewals", async || {
            cache.metric(renewals).await == 2.0
        })
        .await;
        is_down.store(false, SeqCst);
    };
    let (guarded, plain, ()) = tokio::join!(other.renew(guarded), other.renew(plain), returning);
    assert_eq!((guarded, plain), (Some(0), Some(600)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_lags_lets_no_former_writer_in() {
    let cluster = Cluster::builder().tls().stores(3).caches(0);
    let cluster = cluster.store_args(&["--election-timeout=3s"]).start().await;
    let leader = cluster.leader().await;
    let (follower, administrator) = (cluster.stores_except(leader)[0], leader.etcd());
    let (other, key) = (
        client(&cluster, follower, "other", &[Role::Writer]),
        "/registry/tidemark%collections",
    );
    name_writer(&cluster, "/registry/", "scheduler").await;
    let without_other = administrator.get(key).await.unwrap();
    name_writer(&cluster, "/registry/", "other").await;
    let id = other.grant(600).await;
    other.kv().put(put(MAP, id)).await.unwrap();

    cluster.separate(follower, cluster.stores_except(follower), Link::Frozen);
    administrator.put(key, without_other).await;
    let healing = async {
        until("the follower has both calls", async || {
            let of = |method| format!("tidemark_etcd_requests_total{{method=\"{method}\"}}");
            follower.metric(&of("Put")).await + follower.metric(&of("LeaseRevoke")).await == 3.0
        })
        .await;
        cluster.heal();
    };
    let late = r#"{"data":{"by":"other"}}"#;
    let (written, revoked, ()) =
        tokio::join!(other.try_put(MAP, late), revoke(&other, id), healing);
    assert_denied(written);
    assert_denied(revoked);
    assert_eq!(administrator.get(MAP).await.unwrap(), "{}");
}

#[tokio::test]
async fn every_write_under_another_prefix_follows_that_prefixs_latest_record() {
    let cluster = cluster().await;
    for node in cluster.nodes() {
        let other = client(&cluster, node, "other", &[Role::Writer]);
        let lease = other.grant(600).await;
        let elections = || ElectionClient::new(other.channel.clone());
        let campaign = CampaignRequest {
            name: "/blue/configmaps/default".into(),
            lease,
            value: "{}".into(),
        };
        for way in 0..7 {
            name_writer(&cluster, "/blue/", "other").await;
            let maps = deletion_of("/blue/configmaps/");
            other.kv().delete_range(maps.clone()).await.unwrap();
            let won = elections().campaign(campaign.clone()).await.unwrap();
            let leader = won.into_inner().leader;
            let key = leader.clone().unwrap().key;
            let joining = create_or_get(str::from_utf8(&key).unwrap(), lease);
            let value = "{}".into();
            let mut locks = LockClient::new(other.channel.clone());
            name_writer(&cluster, "/blue/", "scheduler").await;
            assert_denied(match way {
                0 => other.try_put(BLUE_MAP, "{}").await.map(drop),
                1 => other.kv().delete_range(maps).await.map(drop),
                2 => other.kv().txn(joining).await.map(drop),
                3 => elections().campaign(campaign.clone()).await.map(drop),
                4 => elections().resign(ResignRequest { leader }).await.map(drop),
                5 => locks.unlock(UnlockRequest { key }).await.map(drop),
                _ => (elections()
                    .proclaim(ProclaimRequest { leader, value })
                    .await)
                    .map(drop),
            });
        }
        assert_denied(other.kv().delete_range(deletion_of("/blue/t")).await);
    }
}

#[tokio::test]
async fn a_transaction_in_the_shape_of_gos_election_is_judged_like_any_other() {
    let cluster = cluster().await;
    name_writer(&cluster, "/registry/", "scheduler").await;
    for node in cluster.nodes() {
        let other = client(&cluster, node, "other", &[Role::Writer]);
        let lease = other.grant(600).await;
        let key = format!("/registry/configmaps/default/{lease:x}");
        assert_denied(other.kv().txn(create_or_get(&key, lease)).await);
    }
}

#[tokio::test]
async fn a_judged_write_is_answered_as_it_was_asked() {
    let cluster = cluster().await;
    for node in cluster.nodes() {
        let writer = client(&cluster, node, "writer", &[Role::Writer]);
        let large = "x".repeat(100_000);
        let revision = writer.put("/app/0", &large).await;
        assert_eq!(revision, cluster.stores[0].etcd().revision().await);
        let batch = (1..=128).map(|number| (format!("/app/{number}"), "a".to_owned()));
        writer.put_all(batch).await;

        let created = writer.kv().txn(create_or_get("/app/new", 0)).await.unwrap();
        assert!(created.get_ref().succeeded);
        assert_eq!(created.get_ref().header.unwrap().revision, revision + 2);
        let found = writer.kv().txn(create_or_get("/app/0", 0)).await.unwrap();
        assert!(!found.get_ref().succeeded);
        let [ResponseOp { response }] = &found.get_ref().responses[..] else {
            panic!("{found:?}");
        };
        assert!(matches!(response, Some(Response::ResponseRange(it)) if it.kvs[0].value == large));

        let deleted = writer.kv().delete_range(deletion_of("/app/")).await;
        let deleted = deleted.unwrap().into_inner();
        assert_eq!((deleted.deleted, deleted.prev_kvs.len()), (130, 130));
        let header = deleted.header.unwrap();
        assert!(header.revision == revision + 3 && header.cluster_id != 0);
    }
}

#[tokio::test]
async fn no_writer_changes_tidemarks_own_keys_in_any_way() {
    let cluster = cluster().await;
    let administrator = cluster.stores[0].etcd();
    let held = administrator.grant(600).await;
    let holder = put("/registry/tidemark%defaults-holder-1", held);
    administrator.kv().put(holder).await.unwrap();
    for node in cluster.nodes() {
        let writer = client(&cluster, node, "writer", WITH_SECRETS);
        let mut creation = create_or_get("/registry/tidemark%collections", 0);
        creation.compare[0].target = CompareTarget::Mod.into();
        creation.compare[0].target_union = Some(TargetUnion::ModRevision(0));
        let lock = LockRequest {
            name: "tidemark_prefix:/locked".into(),
            lease: writer.grant(600).await,
        };
        let marks = deletion_of("tidemark_waiting_");
        let outcomes = [
            writer.try_put("tidemark_prefix:/app/", "").await.err(),
            writer.try_put("tidemark_load_pool_/1", "").await.err(),
            writer.try_put("tidemark_advance_key", "").await.err(),
            writer.kv().delete_range(marks).await.err(),
            writer.kv().txn(creation).await.err(),
            LockClient::new(writer.channel.clone())
                .lock(lock)
                .await
                .err(),
            revoke(&writer, held).await.err(),
        ];
        let codes = outcomes.map(|it| it.map(|it| it.code()));
        assert_eq!(codes, [Some(Code::PermissionDenied); 7], "at {}", node.name);
    }
}

#[tokio::test]
async fn what_a_member_passes_on_is_judged_by_its_first_caller() {
    let cluster = Cluster::builder().tls().caches(0).start().await;
    name_writer(&cluster, "/blue/", "scheduler").await;
    let member = client(&cluster, &cluster.stores[0], "starting", &[Role::Member]);
    let mut passed_on = tonic::Request::new(deletion_of("/blue/t"));
    (passed_on.metadata_mut()).insert("tidemark-writer", "7".parse().unwrap());
    assert_denied(member.kv().delete_range(passed_on).await);
}

#[tokio::test]
async fn a_claim_to_speak_for_another_is_refused_without_the_group_of_caches() {
    let cluster = Cluster::builder().tls().caches(0).start().await;
    name_writer(&cluster, "/registry/", "listed").await;
    let with_host = Subject {
        hosts: vec!["backup.example.com".into()],
        ..Subject::client("other", WITH_SECRETS)
    };
    let listed = Subject::client("listed", WITH_SECRETS);
    for (subject, claim) in [(with_host, "exempt"), (listed, "7")] {
        let etcd = Etcd::new(&cluster.credentials(&subject), &cluster.stores[0].etcd_url);
        let mut posing = tonic::Request::new(put(MAP, 0));
        (posing.metadata_mut()).insert("tidemark-writer", claim.parse().unwrap());
        let refusal = etcd.kv().put(posing).await.unwrap_err();
        assert!(refusal.message().contains("tidemark:caches"), "{refusal}");
    }
}

#[tokio::test]
async fn the_writers_in_a_caches_file_hold_at_its_etcd_port() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    name_writer(&cluster, "/registry/", "other").await;
    let (url, file) = (
        cluster.stores[0].url.clone(),
        file_naming(&cluster, "scheduler"),
    );
    cluster.add_cache(&url, &["--collections", &file]).start();
    cluster.ready().await;
    let [direct, through_cache] = [&cluster.stores[0], &cluster.caches[0]]
        .map(|node| client(&cluster, node, "other", &[Role::Writer]));
    let id = direct.grant(600).await;
    direct.kv().put(put(MAP, id)).await.unwrap();
    assert_denied(through_cache.try_put(MAP, "{}").await);
    assert_denied(revoke(&through_cache, id).await);
    through_cache.put("/own", "a").await;
}

#[tokio::test]
async fn secrets_are_guarded_under_every_recorded_prefix() {
    let (cluster, secret) = (cluster().await, "/blue/secrets/default/token");
    let mut watches = Vec::new();
    for node in cluster.nodes() {
        let reader = client(&cluster, node, "reader", &[Role::Reader]);
        watches.push(reader.watch("/blue/secrets/", 0).await);
    }
    name_writer(&cluster, "/blue/", "scheduler").await;
    for mut watch in watches {
        assert_eq!(
            watch.try_next().await.unwrap_err().code(),
            Code::Unavailable
        );
    }
    let administrator = cluster.stores[0].etcd();
    let id = administrator.grant(600).await;
    administrator.kv().put(put(secret, id)).await.unwrap();
    for node in cluster.nodes() {
        let writer = client(&cluster, node, "scheduler", &[Role::Writer]);
        assert_denied(writer.try_get(secret).await);
        assert_denied(writer.try_put(secret, "{}").await);
        assert_denied(revoke(&writer, id).await);
        assert_eq!(writer.get(BLUE_MAP).await, None);
        let vault = client(&cluster, node, "vault", WITH_SECRETS);
        assert!(vault.get(secret).await.is_some());
    }
}

#[tokio::test]
async fn a_file_that_lets_nodes_write_everything_must_name_their_namespaces() {
    let cluster = Cluster::builder().caches(0).start().await;
    let file = cluster.path().join("kinds.toml");
    let text = "[[collection]]\nplural = 'pods'\nowner = 'spec.nodeName'\nowner-writes = 'all'";
    std::fs::write(&file, text).unwrap();
    let applying = ["collections", "apply", file.to_str().unwrap()];
    let error = cluster.cli(&applying).await.failure();
    assert!(error.contains("needs owner-namespaces"), "{error}");
}
