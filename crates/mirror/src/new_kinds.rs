//! Lets a running mirror take on further collections, so that it keeps its copy and its watchers.
//!
//! A record is decoded once, as it arrives, and only if a collection holds its key. So this is possible
//! only while the mirror holds no version of any key of the new collections. That is so when a kind is
//! declared before its objects are written, and always at an edge, which holds only what is read.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_history::{History, KeyRange};
use tidemark_kube::{Catalog, Decoded};

use crate::Mirror;
use crate::change::Change;
use crate::index::{Event, Index, Record, admit_as};
use crate::proof::Prefix;
use crate::upstream::ReplacedVersions;

/// Puts `history` under `catalog`, or returns false if the mirror has to start over. No refill may be
/// under way, and `history` must have advanced past all its events.
pub fn take_on(mirror: &Mirror, history: &mut History<Index>, catalog: &Arc<Catalog>) -> bool {
    let (view, proof) = (history.draft(), &mirror.upstream.proof);
    let Some(added) = catalog.added_to(&view.indexes.catalog) else {
        return false;
    };
    // Until it has found an object, the mirror looks for misplaced ones, and those depend on the catalog.
    // A cache upstream with the same prefix does that for it.
    let is_vouched_for = mirror
        .upstream
        .members
        .preferred()
        .has_same_prefix
        .load(Relaxed)
        && !mirror.misses_objects();
    let has_found_object = *proof.prefix.borrow() == Prefix::Right
        && (is_vouched_for || !proof.awaits_object.load(Relaxed));
    let keys = Vec::from_iter(
        added
            .iter()
            .map(|it| KeyRange::prefix(it.prefix.as_bytes())),
    );
    if !has_found_object
        || keys.iter().any(|it| !view.head.positions(it).is_empty())
        || has_undecoded(catalog, view.events(view.floor, view.revision()))
    {
        return false;
    }
    mirror.trimmed.lock().begin_collections(&added, view.floor);
    tracing::info!(added = added.len(), "serving further collections");
    history.indexes_mut().catalog = catalog.clone();
    true
}

/// Whether any version in `events` was read before its collection was in the `catalog`.
pub fn has_undecoded<'a>(catalog: &Catalog, events: impl IntoIterator<Item = &'a Event>) -> bool {
    (events.into_iter().flat_map(Event::versions)).any(|it| is_undecoded(catalog, it))
}

fn is_undecoded(catalog: &Catalog, record: &Record) -> bool {
    record.note.is_none() && !record.is_tombstone() && catalog.collection_of(&record.key).is_some()
}

/// Decodes the `changes` that the feed had read before the mirror took their collection on. Returns
/// false if one is or may be damaged, since only the feed can look for the version that it has replaced.
pub fn decode_overtaken(catalog: &Catalog, changes: &mut [Change]) -> bool {
    let versions =
        (changes.iter_mut()).flat_map(|it| it.previous.iter_mut().chain([&mut it.record]));
    versions
        .filter(|it| is_undecoded(catalog, it))
        .all(|version| {
            *version = admit_as(catalog, (&**version).into(), version.value.clone());
            !matches!(version.note, Some(Decoded::Malformed(_)))
                && !ReplacedVersions::is_incomplete(version)
        })
}

#[test]
fn an_overtaken_version_that_may_have_emptied_an_object_is_left_to_the_feed() {
    use tidemark_history::Revision;

    let tasks = r#"collection = [{group = "example.com", version = "v1", kind = "Task", plural = "tasks", owner = "spec.node"}]"#;
    let catalog = Catalog::new("/registry/", tasks).unwrap();
    let is_decoded = |version, value: &str| {
        let key = "/registry/example.com/tasks/default/a";
        assert!(catalog.collection_of(key.as_bytes()).is_some());
        let record = Arc::new(Record {
            value: value.as_bytes().into(),
            version,
            ..Record::tombstone(key.as_bytes().into(), Revision(5))
        });
        let previous = None;
        decode_overtaken(&catalog, &mut [Change { record, previous }])
    };
    let status = r#"{"status":{"phase":"Done"}}"#;
    assert!(is_decoded(2, r#"{"spec":{"node":"n1"}}"#));
    assert!(is_decoded(1, status));
    assert!(!is_decoded(2, status));
}
