//! A writer without the right to secrets revokes a lease only where the store checks the lease's
//! keys in the same step. Nor does it renew a lease that holds a secret.

use std::ops::ControlFlow::Continue;

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tonic::{Code, Status};

use super::*;

/// Revokes a new lease that holds no secret, as a caller with `roles`.
async fn revoke(cluster: &Cluster, node: &Node, roles: &[Role]) -> Result<(), Status> {
    let security = cluster.credentials(&Subject::client("writer", roles));
    let etcd = Etcd::new(&security, &node.etcd_url);
    let id = etcd.grant(600).await;
    put_on_lease(&etcd, "/own", id).await;
    let revoked = etcd
        .lease()
        .lease_revoke(pb::LeaseRevokeRequest { id })
        .await;
    assert_eq!(etcd.get("/own").await.is_none(), revoked.is_ok());
    revoked.map(drop)
}

#[tokio::test]
async fn in_front_of_etcd_a_revoke_needs_the_right_to_secrets() {
    let mut cluster = Cluster::builder().tls().start().await;
    start_cache_behind(&mut cluster, &[], |request| {
        match request.uri().path().starts_with("/tidemark.") {
            true => refuse(Status::unimplemented("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (on_store, on_etcd) = (&cluster.caches[0], &cluster.caches[1]);
    revoke(&cluster, on_store, &[Role::Writer]).await.unwrap();
    let refusal = revoke(&cluster, on_etcd, &[Role::Writer])
        .await
        .unwrap_err();
    assert_eq!(refusal.code(), Code::PermissionDenied);
    assert!(refusal.message().contains("right to secrets"));
    revoke(&cluster, on_etcd, &[Role::Writer, Role::Secrets])
        .await
        .unwrap();
}

#[tokio::test]
async fn a_member_of_unknown_release_holds_no_revoke_up() {
    let cluster = Cluster::builder().tls().stores(3).start().await;
    let absent = format!("https://{}:1", cluster.stores[0].ip);
    cluster
        .cli(&["member", "add", "absent", &absent, "--learner"])
        .await
        .success();
    for node in cluster.nodes() {
        revoke(&cluster, node, &[Role::Writer]).await.unwrap();
    }
}

#[tokio::test]
async fn renewing_the_lease_of_a_secret_needs_the_right_to_secrets() {
    let mut cluster = Cluster::builder().tls().start().await;
    start_cache_behind(&mut cluster, &[], |request| {
        match request.uri().path().starts_with("/tidemark.") {
            true => refuse(Status::unimplemented("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let admin = cluster.stores[0].etcd();
    let (plain, secret) = (admin.grant(600).await, admin.grant(600).await);
    put_on_lease(&admin, "/own", plain).await;
    put_on_lease(&admin, "/registry/secrets/default/a", secret).await;
    for node in cluster.nodes() {
        let renew = async |roles: &[Role], id| {
            let security = cluster.credentials(&Subject::client("writer", roles));
            let requests = futures::stream::iter([pb::LeaseKeepAliveRequest { id }]);
            let mut client = Etcd::new(&security, &node.etcd_url).lease();
            let mut answers = client.lease_keep_alive(requests).await?.into_inner();
            let ttl = answers.message().await?.unwrap().ttl;
            let ending = answers.message().await;
            assert_eq!(ttl == 0, ending.is_err());
            ending.map(|_| ttl)
        };
        assert_eq!(renew(&[Role::Writer], plain).await.unwrap(), 600);
        let refusal = renew(&[Role::Writer], secret).await.unwrap_err();
        assert_eq!(refusal.code(), Code::PermissionDenied, "{}", node.name);
        let trusted = [Role::Writer, Role::Secrets];
        assert_eq!(renew(&trusted, secret).await.unwrap(), 600);
    }
}
