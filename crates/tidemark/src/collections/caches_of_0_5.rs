//! Keeps a name from changing its meaning while a cache of 0.5.0 serves the old one.
//!
//! Such a cache does not follow the record, so it would hand out later revisions under the old meaning.
//! The command therefore changes their key as one of them would: it adds a second meaning, and puts the
//! new one in place of both once no cache has spoken for the old one.

use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use tidemark_kube::own_keys::definitions_key_of_0_5;
use tidemark_kube::{Catalog, RecordOf05};
use tidemark_mirror::{get_if_allowed, put_if_unchanged};
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::mvccpb::KeyValue;
use tokio::time::sleep;

use super::Store;
use crate::endpoints::explain;

/// Such a cache serves new revisions for at most 4 s after it has last read the key.
const SILENCE: Duration = Duration::from_secs(5);
/// They resume no watch by a name while it has two meanings, so a refusal should come soon.
const LOOKS: u32 = 50;

/// Their key for one tenant, as it was read.
pub struct CachesOf05 {
    pub tenant: String,
    pub agreed: RecordOf05,
    stored: Option<KeyValue>,
}

impl CachesOf05 {
    /// The key that concerns `catalog`, which lies under `prefix`. It is that of `tenant` if the caches
    /// had moved from there, and otherwise the prefix's own.
    pub async fn read(
        store: &Store,
        catalog: &Catalog,
        prefix: &str,
        tenant: &str,
    ) -> anyhow::Result<Self> {
        let tenants = Self::of_tenant(store, tenant).await?;
        match tenants.agreed.names_prefix_of(catalog, tenant) {
            true => Ok(tenants),
            false => Self::of_tenant(store, prefix).await,
        }
    }

    async fn of_tenant(store: &Store, tenant: &str) -> anyhow::Result<Self> {
        let key = definitions_key_of_0_5(tenant);
        let stored = get_if_allowed(store, key.clone()).await.map_err(explain)?;
        let agreed = stored.as_ref().map(|it| RecordOf05::decode(&it.value));
        let agreed = (agreed.transpose())
            .with_context(|| format!("{key} is damaged: delete it once no cache of 0.5.0 runs"))?;
        Ok(Self {
            tenant: tenant.into(),
            agreed: agreed.unwrap_or_default(),
            stored,
        })
    }

    fn version(&self) -> i64 {
        self.stored.as_ref().map_or(0, |it| it.mod_revision)
    }

    /// Fails if one of those caches gives a name another meaning than `catalog` does. Otherwise it
    /// extends `write`, so that one which starts later resumes no watch under an old meaning.
    pub async fn rule_out(
        &self,
        store: &Store,
        catalog: &Catalog,
        write: &mut TxnRequest,
    ) -> anyhow::Result<()> {
        let Some([disputed, settled]) = self.agreed.steps_to(&catalog.meanings(&self.tenant))
        else {
            return Ok(());
        };
        let key = definitions_key_of_0_5(&self.tenant);
        let put = |value: Bytes, version| put_if_unchanged(key.clone(), value, version);
        let announcing = put(serde_json::to_vec(&disputed)?.into(), self.version());
        let announced = store.write(announcing).await;
        let announced = announced.with_context(|| format!("cannot write {key}"))?;
        for _ in 0..LOOKS {
            sleep(SILENCE / LOOKS).await;
            if Self::of_tenant(store, &self.tenant).await?.version() != announced {
                let before = (self.stored.as_ref()).map_or("{}".into(), |it| it.value.clone());
                // Whatever they have written since was only their answer to this.
                let mut withdrawal = put(before, 0);
                withdrawal.compare.clear();
                store.write(withdrawal).await?;
                bail!(
                    "a cache of 0.5.0 is running and would not follow, or so is another such command, so nothing was changed: first upgrade every cache, with the --prefix and --collections that it has"
                );
            }
        }
        let settling = put(serde_json::to_vec(&settled)?.into(), announced);
        write.compare.extend(settling.compare);
        write.success.extend(settling.success);
        Ok(())
    }
}
