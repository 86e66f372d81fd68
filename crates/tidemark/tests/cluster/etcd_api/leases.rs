//! Revoking a lease on behalf of a caller who may not touch secrets.

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::{LeaseRevokeRequest, PutRequest};

use super::bytes;
use crate::harness::{Cluster, Etcd};

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_never_deletes_a_secret_that_is_attached_meanwhile() {
    let cluster = Cluster::builder().stores(3).tls().start().await;
    let writer = cluster.credentials(&Subject::client("writer", &[Role::Writer]));
    let administrator = cluster.stores[0].etcd();
    for node in [&cluster.stores[1], &cluster.caches[0]] {
        let revoker = Etcd::new(&writer, &node.etcd_url);
        for round in 0..100 {
            let id = administrator.grant(600).await;
            let key = bytes(&format!("/registry/secrets/default/{id}"));
            let attach = async {
                // Each round gives the revocation a different lead.
                for _ in 0..round % 4 {
                    administrator.revision().await;
                }
                administrator
                    .kv()
                    .put(PutRequest {
                        key,
                        lease: id,
                        ..Default::default()
                    })
                    .await
            };
            let mut client = revoker.lease();
            let (attached, revoked) =
                tokio::join!(attach, client.lease_revoke(LeaseRevokeRequest { id }));
            assert!(
                attached.is_ok() != revoked.is_ok(),
                "{attached:?} {revoked:?}"
            );
        }
    }
}
