//! Makes outlines again when an upgrade or a change of the collections has outdated them.
//!
//! No answer depends on this. A reader passes over an outdated outline, and decodes the value itself.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_history::{KeyRange, ValueRef};
use tidemark_kube::{Collection, outline};

use crate::member::Member;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// At most about 5 ms of decoding, for which a view is held.
const BYTES_PER_STEP: usize = 4 << 20;

/// A shorter value is decoded quickly, and an outline would add too much to it.
pub(super) const MIN_OUTLINED_BYTES: usize = 1 << 10;

/// An object that consists mostly of labels would nearly be held twice.
pub(super) fn is_worth_keeping(outline: &[u8], value: &[u8]) -> bool {
    (1..=value.len() / 2).contains(&outline.len())
}

/// Goes through a collection once for each definition of it, and for each state that has been loaded.
pub(crate) async fn keep_outlined(member: Arc<Member>) -> Infallible {
    let mut visited = Vec::new();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let state = member.published.state();
        let prefixes = member.gate.collections.prefixes(&state.view);
        let collections = prefixes.collections(&state.view);
        let occasion = |it: &Arc<Collection>| (it.id, state.view.origin());
        let due = Vec::from_iter(collections.iter().map(occasion));
        drop(state);
        if member.serving().is_ok() {
            for (collection, occasion) in collections.iter().zip(&due) {
                if !visited.contains(occasion) {
                    outline_all(&member, collection).await;
                }
            }
            visited = due;
        }
    }
}

async fn outline_all(member: &Member, collection: &Collection) {
    let mut rest = KeyRange::prefix(collection.prefix.as_bytes());
    while let Some(next) = outline_some(member, collection, &rest) {
        rest.start = next;
        tokio::task::yield_now().await;
    }
}

/// Returns the first of `keys` that it has left for the next step.
fn outline_some(member: &Member, collection: &Collection, keys: &KeyRange) -> Option<Bytes> {
    let (view, mut bytes) = (member.published.history().view(), 0);
    for record in view.head.range(keys) {
        if bytes >= BYTES_PER_STEP {
            return Some(Bytes::copy_from_slice(&record.key));
        }
        bytes += record.bytes();
        if record.value.len() >= MIN_OUTLINED_BYTES
            && !ValueRef::Value(&record.value).with_outline(|it| collection.has_made(it))
        {
            let value = record.value.to_bytes();
            let outline = outline(collection, &record.key, &value);
            if is_worth_keeping(&outline, &value) {
                record.value.set_outline(&outline);
            }
        }
    }
    None
}
