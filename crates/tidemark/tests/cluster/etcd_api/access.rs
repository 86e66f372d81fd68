//! What each identity may do, which is the same at every level of a chain.

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::tidemark::v1::refill_client::RefillClient;
use tidemark_proto::tidemark::v1::{ScanRequest, SplitRequest};
use tonic::{Code, Status};

use super::{bytes, chain, put_of, range_of, txn_of, watch_of};
use crate::harness::{Cluster, Etcd, prefix_end};

const SECRET: &str = "/registry/secrets/default/password";

fn allowed<T>(outcome: Result<T, Status>) -> bool {
    outcome
        .inspect_err(|status| assert_eq!(status.code(), Code::PermissionDenied, "{status}"))
        .is_ok()
}

/// Whether each way of learning something about the keys under `prefix` is allowed.
async fn reads(etcd: &Etcd, prefix: &str) -> Vec<bool> {
    let (key, range_end) = (bytes(prefix), prefix_end(prefix));
    let compare = Compare {
        key: key.clone(),
        range_end: range_end.clone(),
        ..Default::default()
    };
    let compares = TxnRequest {
        compare: vec![compare],
        ..Default::default()
    };
    let in_the_untaken_branch = TxnRequest {
        failure: txn_of([Request::RequestRange(range_of(prefix))]).success,
        ..Default::default()
    };
    let mut refill = RefillClient::new(etcd.channel.clone());
    let watch = match etcd.try_watch_stream().await {
        Ok(mut watch) => {
            watch.create(watch_of(prefix, 0));
            let response = watch.next().await;
            assert_eq!(
                response.canceled,
                response.cancel_reason.contains("permission denied")
            );
            !response.canceled
        }
        refused => allowed(refused),
    };
    vec![
        watch,
        allowed(
            etcd.try_range(RangeRequest {
                count_only: true,
                ..range_of(prefix)
            })
            .await,
        ),
        allowed(etcd.kv().range_stream(range_of(prefix)).await),
        allowed(etcd.kv().txn(txn_of([Request::RequestTxn(compares)])).await),
        allowed(etcd.kv().txn(in_the_untaken_branch).await),
        allowed(
            refill
                .split(SplitRequest {
                    key: key.clone(),
                    range_end: range_end.clone(),
                    parts: 2,
                })
                .await,
        ),
        allowed(
            refill
                .scan(ScanRequest {
                    key,
                    range_end,
                    ..Default::default()
                })
                .await,
        ),
    ]
}

/// Whether each way of changing `key` is allowed.
async fn writes(etcd: &Etcd, administrator: &Etcd, key: &str) -> Vec<bool> {
    let lease = administrator.grant(600).await;
    administrator
        .kv()
        .put(PutRequest {
            key: bytes(key),
            lease,
            ..Default::default()
        })
        .await
        .unwrap();
    vec![
        allowed(
            etcd.lease()
                .lease_revoke(LeaseRevokeRequest { id: lease })
                .await,
        ),
        allowed(etcd.try_put(key, "x").await),
        allowed(
            etcd.kv()
                .txn(txn_of([Request::RequestTxn(txn_of([put_of(key, "x")]))]))
                .await,
        ),
        allowed(
            etcd.kv()
                .delete_range(DeleteRangeRequest {
                    key: bytes(key),
                    ..Default::default()
                })
                .await,
        ),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn no_server_lends_a_caller_more_than_its_certificate_grants() {
    let cluster = chain(Cluster::builder().tls()).await;
    let administrator = cluster.stores[0].etcd();
    let callers: [(&str, &[Role], [bool; 3]); 6] = [
        ("system:node:n1", &[Role::Writer], [false, false, false]),
        ("nobody", &[], [false, false, false]),
        ("reader", &[Role::Reader], [true, false, false]),
        ("writer", &[Role::Writer], [true, true, false]),
        (
            "trusted-reader",
            &[Role::Reader, Role::Secrets],
            [true, false, true],
        ),
        (
            "trusted-writer",
            &[Role::Writer, Role::Secrets],
            [true, true, true],
        ),
    ];
    for (name, roles, [may_read, may_write, has_secrets]) in callers {
        let security = cluster.credentials(&Subject::client(name, roles));
        for node in cluster.nodes() {
            let etcd = Etcd::new(&security, &node.etcd_url);
            for (prefix, secret) in [
                ("/registry/pods/", false),
                ("/outside/", false),
                (SECRET, true),
                ("/registry/s", true),
                ("/", true),
            ] {
                let expected = may_read && (has_secrets || !secret);
                assert_eq!(
                    reads(&etcd, prefix).await,
                    [expected; 7],
                    "{name} reads {prefix} on {}",
                    node.name
                );
            }
            for (key, secret) in [("/registry/a", false), ("/outside", false), (SECRET, true)] {
                let expected = may_write && (has_secrets || !secret);
                assert_eq!(
                    writes(&etcd, &administrator, key).await,
                    [expected; 4],
                    "{name} writes {key} on {}",
                    node.name
                );
            }
            assert_eq!(
                allowed(
                    etcd.lease()
                        .lease_grant(LeaseGrantRequest { ttl: 600, id: 0 })
                        .await
                ),
                may_write
            );
            assert!(
                may_write
                    || !allowed(
                        etcd.kv()
                            .compact(CompactionRequest {
                                revision: 2,
                                physical: false
                            })
                            .await
                    )
            );
            assert!(!allowed(
                etcd.maintenance().snapshot(SnapshotRequest {}).await
            ));
            assert!(!allowed(
                etcd.maintenance().hash_kv(HashKvRequest::default()).await
            ));
        }
    }
}
