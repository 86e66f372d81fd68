//! What a platform that lives on Tidemark alone needs besides writes: rights, schemas and namespaces.

mod denied;
mod judged_writes;
mod lawful_calls;
mod moved_kinds;
mod namespaces;
mod nodes;
mod old_rules;
mod put;
mod reviews_and_audits;
mod writers;
mod writes;

use crate::harness::*;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/platform.toml");

/// A store and a cache with TLS, and with the collections of the examples.
async fn platform() -> Cluster {
    let cluster = Cluster::builder().tls().start().await;
    cluster
        .cli(&["collections", "apply", EXAMPLE])
        .await
        .success();
    until("the cache serves tasks", async || {
        let reply = cluster.caches[0]
            .http()
            .try_get("/apis/example.com/v1/tasks")
            .await;
        reply.is_ok_and(|it| it.status == 200)
    })
    .await;
    cluster
}
