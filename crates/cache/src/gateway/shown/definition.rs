//! Keeps a custom kind's history from passing a write of its definition that nobody has looked at.

use tidemark_gateway::StoredDefinition;
use tidemark_history::Revision;
use tidemark_mirror::Snapshot;

/// When the definition was created. Objects can be older than that, and had another form then.
pub fn created_at(definition: &StoredDefinition, store: &Snapshot) -> Revision {
    let stored = store.get(definition.key.as_bytes());
    stored.map_or(Revision(0), |it| it.create_revision)
}

pub fn is_deleted(definition: &StoredDefinition, store: &Snapshot) -> bool {
    store.get(definition.key.as_bytes()).is_none()
}

/// How far the kind's history may follow `store`. Once the definition is gone there is no limit:
/// the watchers need the last deletions, and none can resume across a new definition's creation.
pub fn limit(definition: &mut StoredDefinition, store: &Snapshot) -> Revision {
    let unchanged_through = Revision(*definition.unchanged_through.borrow_and_update());
    match store.get(definition.key.as_bytes()) {
        Some(stored) if stored.mod_revision > unchanged_through => unchanged_through,
        _ => store.revision,
    }
}

/// Returns when the limit may have risen.
pub async fn confirmation(definition: &mut Option<StoredDefinition>) {
    if let Some(definition) = definition
        && definition.unchanged_through.changed().await.is_ok()
    {
        return;
    }
    std::future::pending().await
}
