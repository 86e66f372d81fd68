//! Keeps an export from giving a lock a second holder.
//!
//! Holders and waiters remember the revisions of their keys, which an export changes. Each library names
//! those keys in its own way, and all that they share is a lease. An import keeps revisions, and so locks.

use anyhow::ensure;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_proto::mvccpb::KeyValue;

use super::remote::{CALLS_AT_ONCE, Leases, Remote};
use super::verify::is_data;
use crate::config::REQUEST;

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct LockArgs {
    /// Prefixes whose keys belong to no lock or election, although they have a lease. Kubernetes needs none
    // It lets keys with a lease through. It is off because a lock among them could get two holders. Turn
    // it on when the export asks for it. See journal/bugs/export_misses_read_write_lock.md.
    #[arg(long, value_name = "PREFIX,..", value_delimiter = ',', help_heading = REQUEST)]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    no_locks_under: Vec<String>,
}

impl LockArgs {
    /// Fails if one of `leases` has a key that may belong to a lock.
    pub async fn ensure_none(&self, store: &Remote, leases: &Leases) -> anyhow::Result<()> {
        let is_excused =
            |key: &Bytes| (self.no_locks_under.iter()).any(|it| key.starts_with(it.as_bytes()));
        let keys = leases.values().flat_map(|lease| lease.keys.clone());
        stream::iter(keys.filter(|key| !is_excused(key)))
            .map(Ok)
            .try_for_each_concurrent(CALLS_AT_ONCE, |key| ensure_no_lock(store, key))
            .await
    }
}

async fn ensure_no_lock(store: &Remote, key: Bytes) -> anyhow::Result<()> {
    let found = store.get(key.clone()).await?;
    ensure!(
        found.is_none_or(|it| !is_data(&it) || is_of_kubernetes(&it)),
        "{} has a lease. If it belongs to a lock or an election, that would not survive new \
         revisions: stop its program, and export again once the key has gone. If not, name its \
         prefix in --no-locks-under",
        key.escape_ascii()
    );
    Ok(())
}

/// Its events and kube-apiserver's addresses have leases. They are in protobuf, encrypted, or in JSON.
fn is_of_kubernetes(pair: &KeyValue) -> bool {
    let is_leased_kind = |object: serde_json::Value| {
        object["apiVersion"] == "v1" && (object["kind"] == "Event" || object["kind"] == "Endpoints")
    };
    pair.value.starts_with(b"k8s\0")
        || pair.value.starts_with(b"k8s:enc:")
        || serde_json::from_slice(&pair.value).is_ok_and(is_leased_kind)
}
