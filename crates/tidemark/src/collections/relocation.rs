//! Keeps `collections apply` from looking for a kind's objects where they are not. Clients would take
//! them for deleted, and a garbage collector would delete their dependents.

use std::sync::Arc;

use anyhow::bail;
use tidemark_history::KeyRange;
use tidemark_kube::{Catalog, Collection};
use tidemark_mirror::ReadKeys;
use tidemark_proto::etcdserverpb::RangeRequest;

use super::Store;
use super::comparison::differences;
use crate::endpoints::explain;

/// A kind whose objects get other keys.
pub struct Relocation {
    from: Arc<Collection>,
    to: Arc<Collection>,
}

impl Relocation {
    /// Those that replacing `present` by `next` makes.
    pub fn all(present: &Catalog, next: &Catalog) -> Vec<Self> {
        let of = |from: &Arc<Collection>| {
            let to = (next.collections().iter()).find(|it| it.resource() == from.resource())?;
            let keeps_keys = from.prefix == to.prefix && from.namespaced == to.namespaced;
            (!keeps_keys).then(|| Self {
                from: from.clone(),
                to: to.clone(),
            })
        };
        present.collections().iter().filter_map(of).collect()
    }

    /// The kind's name, as `--drop` takes it.
    pub fn resource(&self) -> String {
        self.from.resource()
    }

    /// Fails if it hides or changes an object of `revision`, which is zero for the latest.
    pub async fn check(&self, store: &Store, revision: i64) -> anyhow::Result<()> {
        let (name, from, to) = (self.resource(), &self.from.prefix, &self.to.prefix);
        let (key, range_end) = KeyRange::prefix(from.as_bytes()).to_etcd();
        let first = store.range(RangeRequest {
            key,
            range_end,
            revision,
            limit: 1,
            keys_only: true,
            ..RangeRequest::default()
        });
        if first.await.map_err(explain)?.kvs.is_empty() {
            return Ok(());
        }
        if self.from.namespaced != self.to.namespaced {
            bail!(
                "this changes `namespaced` of {name}, whose objects clients could take for deleted: delete them first, or add --drop {name}"
            );
        }
        if let Some(differences) = differences(store, from, to, revision).await? {
            bail!(
                "this moves {name} to {to}, which is no exact copy of {from}, so clients could take objects for deleted: stop their writers and copy the keys, or add --drop {name}. {differences}"
            );
        }
        Ok(())
    }
}
