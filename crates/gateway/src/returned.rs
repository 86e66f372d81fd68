//! A resource that has returned from another etcd waits for the operator.
//!
//! Both etcds have issued the same numbers, and no cache knows how far the other came. So from the first
//! sight of a resource elsewhere, the store holds a *mark* for it. Wherever a marked resource is back,
//! nothing goes on from a revision. Only `tidemark accept-restore` deletes the mark, and it raises the
//! [floor](crate::floor) in the same write. The mark has a key of its own, because 0.7.0 drops what it
//! does not know of a floor's note.

use tidemark_kube::own_keys::OWN_NAME;

use crate::floor::{FloorNote, write_own_key};
use crate::{Memory, State};

/// Why a revision is refused meanwhile.
pub const WHY_REFUSED: &str = "the resource has returned from another etcd, which may have issued the same \
    revisions; restart its clients and run `tidemark accept-restore --resource RESOURCE`";

/// The key of a resource's mark, below the root of all keys. A right to the record of defaults covers it.
pub fn mark_key(resource: &str) -> String {
    format!("{OWN_NAME}defaults-elsewhere-{resource}")
}

/// Whether a client may hold a revision of this resource from another etcd.
pub fn was_elsewhere(state: &dyn State, resource: &str) -> bool {
    // The note alone says so if only 0.7.0 has seen it there, or the store takes no writes.
    state.revision_of(&mark_key(resource)).is_some()
        || FloorNote::in_state(state, resource)
            .is_some_and(|it| it.is_elsewhere || it.reached_elsewhere >= state.position().revision)
}

/// Marks the resource, unless it has a mark or `is_due` finds no cause. It fails, with the reason, only
/// if the store refuses the write.
pub async fn mark(
    memory: &dyn Memory,
    resource: &str,
    is_due: impl Fn(&dyn State) -> bool,
) -> Result<(), String> {
    let key = mark_key(resource);
    let value = |state: &dyn State| {
        (state.revision_of(&key).is_none() && is_due(state)).then(|| b"{}".to_vec())
    };
    write_own_key(memory, &key, value).await.map(drop)
}
