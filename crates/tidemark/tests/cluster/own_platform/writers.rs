//! A collection's writers on the etcd ports.

use serde_json::json;
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::v3lockpb::UnlockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tonic::{Code, Status};

use super::platform;
use crate::harness::*;

const KEY: &str = "/registry/example.com/tasks/default/web";
const TASK: &str = r#"{"spec":{"image":"a"}}"#;

#[track_caller]
fn assert_shut_out<T: std::fmt::Debug>(outcome: Result<T, Status>) {
    let status = outcome.unwrap_err();
    assert_eq!(status.code(), Code::PermissionDenied, "{status}");
    assert!(
        status.message().contains("writers of tasks.example.com"),
        "{status}"
    );
}

#[tokio::test]
async fn a_file_that_forgets_a_collection_does_not_open_it_to_all_writers() {
    let cluster = platform().await;
    let error = cluster
        .cli(&["collections", "apply", "/dev/null"])
        .await
        .failure();
    assert!(error.contains("leaves out tasks.example.com"), "{error}");
}

#[tokio::test]
async fn only_the_named_writers_change_a_collection_over_http_and_a_name_grants_no_role() {
    let cluster = platform().await;
    cluster.stores[0].etcd().put(KEY, TASK).await;
    for (name, role, code) in [
        ("other", Role::Writer, 403),
        ("scheduler", Role::Reader, 403),
        ("scheduler", Role::Writer, 200),
        ("other", Role::Admin, 200),
    ] {
        let http = Http::new(
            &cluster.credentials(&Subject::client(name, &[role])),
            &cluster.caches[0].url,
        );
        let patch = json!({"spec": {"node": name}});
        let reply = http
            .write(
                "PATCH",
                "/apis/example.com/v1/namespaces/default/tasks/web",
                &patch,
            )
            .await;
        assert_eq!(reply.status, code, "{name} {role:?}");
        let question = json!({"spec": {"resourceAttributes": {"verb": "patch", "group": "example.com", "resource": "tasks"}}});
        let review = http
            .write(
                "POST",
                "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews",
                &question,
            )
            .await;
        assert_eq!(review.json()["status"]["allowed"], code == 200);
    }
}

#[tokio::test]
async fn only_the_named_writers_change_a_collection_through_any_etcd_port() {
    let mut cluster = platform().await;
    // This cache knows nothing of the tasks, and forwards through another.
    let upstream = cluster.caches[0].proxied_etcd_url.clone();
    cluster
        .add_cache(
            &upstream,
            &[
                "--prefix=/registry/blue/",
                "--tenant=/registry/blue/",
                "--allow-empty-prefix",
            ],
        )
        .start();
    cluster.ready().await;
    let scheduler = cluster.credentials(&Subject::client("scheduler", &[Role::Writer]));
    let other = cluster.credentials(&Subject::client("other", &[Role::Writer, Role::Secrets]));

    for server in cluster.nodes() {
        let [scheduler, other] = [&scheduler, &other].map(|it| Etcd::new(it, &server.etcd_url));
        server.etcd().put(KEY, TASK).await;
        let id = scheduler.grant(600).await;
        let put = PutRequest {
            key: KEY.into(),
            value: TASK.into(),
            lease: id,
            ..Default::default()
        };
        scheduler.kv().put(put.clone()).await.unwrap();

        assert_shut_out(other.try_put(KEY, TASK).await);
        let mut posing = tonic::Request::new(put.clone());
        posing
            .metadata_mut()
            .insert("tidemark-writer", "exempt".parse().unwrap());
        let refusal = other.kv().put(posing).await.unwrap_err();
        assert_eq!(refusal.code(), Code::PermissionDenied, "{refusal}");
        let failure = vec![RequestOp {
            request: Some(Request::RequestPut(put)),
        }];
        assert_shut_out(
            other
                .kv()
                .txn(TxnRequest {
                    failure,
                    ..Default::default()
                })
                .await,
        );
        let around = DeleteRangeRequest {
            key: "/registry/e".into(),
            range_end: "/registry/f".into(),
            prev_kv: false,
        };
        assert_shut_out(other.kv().delete_range(around).await);
        assert_shut_out(
            LockClient::new(other.channel.clone())
                .unlock(UnlockRequest { key: KEY.into() })
                .await,
        );
        assert_shut_out(other.lease().lease_revoke(LeaseRevokeRequest { id }).await);
        assert!(scheduler.renew(id).await > Some(0) && other.renew(id).await == Some(0));
        assert!(other.get(KEY).await.is_some());

        other.put_pod("web", "n1").await;
        let own = LeaseRevokeRequest {
            id: other.grant(600).await,
        };
        other.lease().lease_revoke(own).await.unwrap();
        scheduler
            .lease()
            .lease_revoke(LeaseRevokeRequest { id })
            .await
            .unwrap();
        assert!(other.get(KEY).await.is_none());
    }
}
