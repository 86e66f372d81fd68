//! Works out the namespaces, and their changes, from the keys of the objects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::json;
use tidemark_history::{KeyRange, Revision, Value};
use tidemark_kube::{Catalog, Collection, Decoded, decode};

use crate::{Record, Snapshot, View};

/// It is listed even while it is empty.
const DEFAULT: &str = "default";

/// A namespace has got its first object, or has lost its last.
#[derive(Clone)]
pub struct Transition {
    /// Its revision is that of the change.
    pub namespace: Arc<Record>,
    pub is_added: bool,
}

/// The namespace `name` as it is shown at `revision`. `None` if no object can have that name.
pub fn namespace(namespaces: &Collection, name: &str, revision: Revision) -> Option<Arc<Record>> {
    let metadata = json!({"name": name, "labels": {"kubernetes.io/metadata.name": name}});
    let object = json!({"metadata": metadata, "spec": {}, "status": {"phase": "Active"}});
    let value = object.to_string().into_bytes();
    let decoded = decode(namespaces, &value);
    matches!(decoded, Decoded::Object(_)).then(|| {
        Arc::new(Record {
            key: namespaces.key("", name)[..].into(),
            value: Value::from(&value[..]),
            create_revision: revision,
            mod_revision: revision,
            version: 1,
            lease: 0,
            note: Some(decoded),
        })
    })
}

/// Takes one lookup for each namespace of each collection, however many objects there are.
pub fn names_in<'a>(catalog: &Catalog, objects: &'a Snapshot) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::from([DEFAULT]);
    for collection in catalog.sources_of_namespaces() {
        let mut rest = KeyRange::prefix(collection.prefix.as_bytes());
        while let Some(first) = objects.range(&rest).next() {
            rest.start = match namespace_of(collection, &first.key) {
                None => KeyRange::successor(&first.key),
                Some(name) => {
                    names.insert(name);
                    let keys = KeyRange::prefix(&collection.namespace_prefix(name));
                    keys.end.expect("the prefix ends in a slash")
                }
            };
        }
    }
    names
}

/// The transitions in the window of `objects` after `after`, in order. The view must have a state.
pub fn transitions(namespaces: &Collection, objects: &View, after: Revision) -> Vec<Transition> {
    let catalog = &objects.indexes.catalog;
    let mut growth = BTreeMap::<(Revision, &str), isize>::new();
    for event in objects.events(after, objects.revision()) {
        let step = isize::from(event.current().is_some()) - isize::from(event.previous.is_some());
        if step != 0
            && let Some(collection) = catalog.collection_of(&event.record.key)
            && collection.implies_namespaces()
            && let Some(name) = namespace_of(collection, &event.record.key)
            && name != DEFAULT
        {
            *growth.entry((event.revision, name)).or_default() += step;
        }
    }
    let count_at_head = |name| {
        let keys = |it: &Collection| KeyRange::prefix(&it.namespace_prefix(name));
        let sources = catalog.sources_of_namespaces();
        (sources.map(|it| objects.head.positions(&keys(it)).len() as isize)).sum()
    };
    // Only the head can be counted, so this goes back from there.
    let (mut counts, mut found) = (BTreeMap::<&str, isize>::new(), Vec::new());
    for ((revision, name), step) in growth.into_iter().rev() {
        let count = counts.entry(name).or_insert_with(|| count_at_head(name));
        let is_added = *count > 0;
        *count -= step;
        if is_added != (*count > 0)
            && let Some(namespace) = namespace(namespaces, name, revision)
        {
            found.push(Transition {
                namespace,
                is_added,
            });
        }
    }
    found.reverse();
    found
}

fn namespace_of<'a>(collection: &Collection, key: &'a [u8]) -> Option<&'a str> {
    let name = str::from_utf8(collection.name_of(key).namespace).ok();
    name.filter(|it| !it.is_empty())
}
