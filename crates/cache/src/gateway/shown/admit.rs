//! Turns kube-apiserver's bytes into records. Where they say what the store does, the mirror's
//! record is used, so that a kind takes little memory of its own.

use std::sync::Arc;

use rayon::prelude::*;
use tidemark_gateway::protobuf;
use tidemark_gateway::{List, Version};
use tidemark_history::{Key, Revision, Value, ValueRef};
use tidemark_kube::{
    Catalog, Collection, Decoded, Encoding, Format, Renderer, Shape, Stored, decode,
};
use tidemark_mirror::{Event, Index, IndexPart, Record, Snapshot};

/// How many objects of a list one core takes at a time.
const RUN: usize = 1024;
/// The most that its revision adds to a stored object.
const REVISION_BYTES: usize = 32;

/// The kinds whose labels and selectable fields kube-apiserver derives from nothing but those same
/// stored values, [`TWINS`] aside. A job, for one, can take its labels from its template.
pub const SELECTED_AS_STORED: [(&str, &str); 6] = [
    ("", "configmaps"),
    ("", "nodes"),
    ("", "pods"),
    ("", "secrets"),
    ("coordination.k8s.io", "leases"),
    ("discovery.k8s.io", "endpointslices"),
];

/// A pod's selectable fields that kube-apiserver fills from a twin if they are empty. Each is given
/// by its pointer in JSON and its numbers in protobuf.
const TWINS: [[(&str, &[u32]); 2]; 2] = [
    [
        ("/spec/serviceAccountName", &[2, 8]),
        ("/spec/serviceAccount", &[2, 9]),
    ],
    [
        ("/status/podIP", &[3, 6]),
        ("/status/podIPs/0/ip", &[3, 12, 1]),
    ],
];

fn has_ephemeral_volume(pod: &[u8]) -> bool {
    let spec = protobuf::bytes(protobuf::unwrap_envelope(pod).unwrap_or_default(), &[2]);
    protobuf::fields(spec, 1).any(|volume| !protobuf::bytes(volume, &[2, 29]).is_empty())
}

/// kube-apiserver stores both twins, but a program that writes to the store itself may not.
fn has_field_only_in_twin(pod: &[u8]) -> bool {
    let message = protobuf::unwrap_envelope(pod);
    let json = (message.is_none()).then(|| serde_json::from_slice::<serde_json::Value>(pod));
    // It is nested too deeply to tell.
    if matches!(json, Some(Err(_))) {
        return true;
    }
    let is_set = |(pointer, numbers)| match &json {
        None => !protobuf::bytes(message.unwrap_or_default(), numbers).is_empty(),
        Some(json) => (json.as_ref().ok())
            .and_then(|json| json.pointer(pointer)?.as_str())
            .is_some_and(|text| !text.is_empty()),
    };
    (TWINS.into_iter()).any(|[field, twin]| !is_set(field) && is_set(twin))
}

#[derive(Clone)]
pub struct Admitter {
    /// It holds one collection.
    pub catalog: Arc<Catalog>,
}

/// A list, ready to become a history's state.
pub struct Listed {
    pub state: Snapshot,
    pub index: Index,
}

impl Admitter {
    pub fn collection(&self) -> &Arc<Collection> {
        &self.catalog.collections()[0]
    }

    pub fn key(&self, version: &Version) -> Key {
        let mut key = self.collection().key(&version.namespace, "");
        key.extend(&version.name);
        key.into()
    }

    /// Whether every watcher selects both versions of the store's event or neither, however
    /// kube-apiserver shows them. None of them is then sent the older one.
    pub fn keeps_selection(&self, event: &Event) -> bool {
        let collection = self.collection();
        let notes = (event.current().and_then(|it| it.note.as_ref()))
            .zip(event.previous.as_ref().and_then(|it| it.note.as_ref()));
        SELECTED_AS_STORED.contains(&(&collection.group, &collection.plural))
            && notes.is_some_and(|(new, old)| new.is_selected_like(old))
            && !(collection.plural == "pods"
                && (event.versions()).any(|pod| has_field_only_in_twin(&pod.value.read())))
    }

    /// The record of the version that is stored as `stored`, and was shown as `object`.
    pub fn record(&self, stored: &Arc<Record>, object: &[u8]) -> Arc<Record> {
        let value = self.collection().as_stored(object);
        match self.can_share(stored, &value) {
            true => stored.clone(),
            false => self.own_record(stored.key.clone(), stored.mod_revision, &value),
        }
    }

    /// The same for a version that has a record already, which may have been made without `stored`.
    pub fn shared<'a>(&self, stored: &'a Arc<Record>, shown: &'a Arc<Record>) -> &'a Arc<Record> {
        match Arc::ptr_eq(stored, shown) || self.can_share(stored, &shown.value.to_bytes()) {
            true => stored,
            false => shown,
        }
    }

    /// Whether [`Admitter::recalled`] would give readers the `shown` version.
    pub fn is_as_stored(&self, shown: &Arc<Record>, stored: &Arc<Record>) -> bool {
        let shown = self.shared(stored, shown);
        Arc::ptr_eq(shown, stored)
            || stored.note.is_some() && shown.value.to_bytes() == stored.value.to_bytes()
    }

    fn can_share(&self, stored: &Record, value: &[u8]) -> bool {
        self.has_mirrors_json(stored) && self.is_served_as(stored, value)
    }

    /// The record of a version that is known to have been shown just as it is stored.
    pub fn recalled(&self, stored: &Arc<Record>) -> Arc<Record> {
        match self.has_mirrors_json(stored) {
            true => stored.clone(),
            false => self.own_record(
                stored.key.clone(),
                stored.mod_revision,
                &stored.value.read(),
            ),
        }
    }

    /// See [`Collection::former_nulls`]. Pods are most of a store, and few of them have a template.
    fn has_mirrors_json(&self, stored: &Record) -> bool {
        let collection = self.collection();
        collection.former_nulls.is_empty()
            || collection.plural == "pods" && !has_ephemeral_volume(&stored.value.read())
    }

    /// The record of a version whose stored form is not at hand.
    pub fn unshared(&self, version: &Version) -> Arc<Record> {
        let value = self.collection().as_stored(&version.object);
        self.own_record(self.key(version), Revision(version.revision), &value)
    }

    fn own_record(&self, key: Key, revision: Revision, value: &[u8]) -> Arc<Record> {
        Arc::new(Record {
            key,
            value: Value::from(value),
            // Nothing that is served depends on these two.
            create_revision: revision,
            version: 1,
            mod_revision: revision,
            lease: 0,
            note: Some(decode(self.collection(), value)),
        })
    }

    /// Whether two records of one version give readers the same object.
    pub fn are_alike(&self, one: &Arc<Record>, other: &Arc<Record>) -> bool {
        Arc::ptr_eq(one, other) || {
            let values = [one, other].map(|it| it.value.to_bytes());
            values[0] == values[1]
                || self.is_served_as(one, &values[1])
                || self.is_served_as(other, &values[0])
        }
    }

    /// Whether a get that is answered from `stored` would give exactly `value`.
    fn is_served_as(&self, stored: &Record, value: &[u8]) -> bool {
        (self.served_protobuf(stored)).is_some_and(|it| it == value)
    }

    /// Has `read` look at a shown version as kube-apiserver's list holds it. A record is shared with the
    /// mirror only if it gives just those bytes. `None` if it cannot be read.
    pub fn as_listed<T>(&self, shown: &Record, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match self.collection().has_protobuf() {
            true => protobuf::unwrap_envelope(&self.served_protobuf(shown)?).map(read),
            false => Some(read(&shown.value.read())),
        }
    }

    /// The answer to a get, if that needs no conversion.
    fn served_protobuf(&self, stored: &Record) -> Option<Vec<u8>> {
        let format = Format {
            shape: Shape::Object,
            encoding: Encoding::Protobuf,
        };
        let mut renderer = Renderer::new(self.collection().clone(), format);
        let Some(decoded @ Decoded::Object(_)) = &stored.note else {
            return None;
        };
        if !self.collection().has_protobuf() || renderer.must_convert(decoded) {
            return None;
        }
        let mut served = Vec::with_capacity(stored.value.len() + REVISION_BYTES);
        let stored = Stored {
            key: &stored.key,
            value: ValueRef::Value(&stored.value),
            decoded,
            revision: stored.mod_revision,
        };
        renderer.object(&mut served, stored, 0).ok()?;
        Some(served)
    }

    /// Admits a list on all cores. `stored` is any recent state of the mirror.
    pub fn list(&self, list: List, stored: &Snapshot) -> Listed {
        let admit = |version: Version| {
            let (key, revision) = (self.key(&version), Revision(version.revision));
            match stored.get(&key).filter(|it| it.mod_revision == revision) {
                Some(stored) => self.record(stored, &version.object),
                None => self.unshared(&version),
            }
        };
        let items = list.items.into_par_iter().with_min_len(RUN);
        let mut records: Vec<_> = items.map(admit).collect();
        records.sort_by(|one, other| one.key.cmp(&other.key));
        self.state(Revision(list.revision), records)
    }

    /// Indexes `records`, which are in key order, on all cores.
    pub fn state(&self, revision: Revision, records: Vec<Arc<Record>>) -> Listed {
        let parts = records.par_chunks(RUN).map(|run| {
            let mut part = IndexPart::default();
            run.iter()
                .for_each(|record| part.push(&self.catalog, record));
            part
        });
        Listed {
            index: Index::assemble(self.catalog.clone(), parts.collect()),
            state: Snapshot::from_sorted(revision, records),
        }
    }
}
