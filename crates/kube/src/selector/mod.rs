//! Which objects of a collection a request is about.

mod fields;
pub(crate) mod labels;
mod shards;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use tidemark_history::KeyRange;

use self::fields::FieldRequirement;
use self::labels::LabelRequirement;
use self::shards::Shards;
pub(crate) use self::shards::shard_hash;
use crate::collection::{Collection, FieldId};
use crate::decoded::{Attributes, Decoded, Term, TermKind};
use crate::status::Status;

/// The longest label selector, and the longest field selector.
pub const MAX_SELECTOR_BYTES: usize = 16 * 1024;

/// The most requirements in both selectors together. It bounds the work for each object tested.
pub const MAX_REQUIREMENTS: usize = 128;

/// The longest name, namespace or owner that a read may demand. Servers keep it for as long as they
/// follow the read's slice.
pub const MAX_NAME_BYTES: usize = 1024;

/// A collection and requirements that must all hold. The namespace and name in a request's path
/// are among them. Selectors that differ only in the order of their requirements are equal.
#[derive(Clone, Debug)]
pub struct Selector {
    collection: Arc<Collection>,
    /// Both sorted, with no repeats.
    fields: Vec<FieldRequirement>,
    labels: Vec<LabelRequirement>,
    shards: Option<Box<Shards>>,
}

impl Selector {
    /// Parses a label selector and a field selector, either of which may be empty.
    pub fn parse(collection: Arc<Collection>, labels: &str, fields: &str) -> Result<Self, Status> {
        for (option, text) in [("labelSelector", labels), ("fieldSelector", fields)] {
            if text.len() > MAX_SELECTOR_BYTES {
                let length = text.len();
                return Err(Status::bad_request(format!(
                    "{option} is {length} bytes long; the limit is {MAX_SELECTOR_BYTES}"
                )));
            }
        }
        let labels = labels::parse(labels).map_err(|problem| {
            Status::bad_request(format!(
                "invalid labelSelector: unable to parse requirement: {problem}"
            ))
        })?;
        let fields = fields::parse(&collection, fields)
            .map_err(|problem| Status::bad_request(format!("invalid fieldSelector: {problem}")))?;
        let count = labels.len() + fields.len();
        if count > MAX_REQUIREMENTS {
            return Err(Status::bad_request(format!(
                "the selectors have {count} requirements; the limit is {MAX_REQUIREMENTS}"
            )));
        }
        Ok(Self {
            collection,
            fields: normalized(fields),
            labels: normalized(labels),
            shards: None,
        })
    }

    /// Also demands that an object lies in one of the ranges of a `shardSelector`, unless that is empty.
    pub fn sharded(mut self, text: &str) -> Result<Self, Status> {
        if !text.is_empty() {
            let invalid =
                |problem| Status::bad_request(format!("invalid shardSelector: {problem}"));
            self.shards = Some(Shards::parse(text).map_err(invalid)?.into());
        }
        Ok(self)
    }

    /// Its `shardSelector` as Kubernetes writes it, if it has one.
    pub fn shard_selector(&self) -> Option<String> {
        self.shards.as_deref().map(Shards::to_string)
    }

    /// Whether [`matches`](Self::matches) reads labels or fields, which lie apart from the record.
    pub fn reads_strings(&self) -> bool {
        let is_declared = |it: &FieldRequirement| matches!(it.field, FieldId::Declared(_));
        !self.labels.is_empty() || self.fields.iter().any(is_declared)
    }

    /// Also demands that `field` equals `value`.
    pub(crate) fn pin(mut self, field: FieldId, value: &str) -> Self {
        self.fields.push(FieldRequirement {
            field,
            equal: true,
            value: value.into(),
        });
        Self {
            fields: normalized(self.fields),
            ..self
        }
    }

    /// Also demands that the owner is `node`.
    #[must_use]
    pub fn of_owner(self, node: &str) -> Self {
        match self.collection.owner {
            Some(owner) => self.pin(owner, node),
            None => self,
        }
    }

    /// Whether one of its requirements is on `field`.
    pub(crate) fn names(&self, field: FieldId) -> bool {
        self.fields.iter().any(|it| it.field == field)
    }

    /// Fails if it demands a name, a namespace or an owner of more than [`MAX_NAME_BYTES`].
    pub(crate) fn require_short_names(&self) -> Result<(), Status> {
        let fields = [FieldId::Name, FieldId::Namespace]
            .into_iter()
            .chain(self.collection.owner);
        match fields
            .flat_map(|field| self.pinned(field))
            .find(|it| it.len() > MAX_NAME_BYTES)
        {
            // kube-apiserver has no such limit, and a gateway follows no slices for its clients.
            Some(name) if !self.collection.is_behind_gateway => Err(Status::bad_request(format!(
                "a name is {} bytes long; the limit is {MAX_NAME_BYTES}",
                name.len()
            ))),
            _ => Ok(()),
        }
    }

    /// The collection that it selects from.
    pub fn collection(&self) -> &Arc<Collection> {
        &self.collection
    }

    /// Whether an answer has to hold the object at `key`, which must belong to the collection.
    /// A foreign value always matches.
    pub fn matches(&self, key: &[u8], decoded: &Decoded) -> bool {
        let is_unknown = decoded.could_be_anybodys();
        let takes = |attributes: Attributes| {
            let field_holds = |requirement: &FieldRequirement| match requirement.field {
                FieldId::Declared(_) if is_unknown => true,
                FieldId::Declared(_) if !attributes.has_fields() => !requirement.equal,
                field => {
                    let value = attributes.field(&self.collection, key, field);
                    (value == requirement.value.as_bytes()) == requirement.equal
                }
            };
            let uid_hash = (!is_unknown).then(|| attributes.uid_hash());
            let is_in_shard = |shards: &Shards| shards.contain(&self.collection, key, uid_hash);
            self.shards.as_deref().is_none_or(is_in_shard)
                && self.fields.iter().all(field_holds)
                && (self.labels.is_empty() || is_unknown || self.labels_hold(attributes))
        };
        matches!(decoded, Decoded::Foreign(_)) || decoded.attributes().any(takes)
    }

    /// Requirements and labels are both sorted by name, so one pass over each is enough.
    fn labels_hold(&self, attributes: Attributes) -> bool {
        let mut labels = attributes.labels(&self.collection).peekable();
        self.labels.iter().all(|requirement| {
            let wanted = requirement.name.as_bytes();
            while labels.next_if(|(name, _)| *name < wanted).is_some() {}
            let label = labels.peek().filter(|(name, _)| *name == wanted);
            requirement.accepts(label.map(|(_, value)| *value))
        })
    }

    /// The terms that every match has among its [`Decoded::terms`].
    pub fn terms(&self) -> impl Iterator<Item = Term<'_>> {
        let equalities = self.fields.iter().filter(|requirement| requirement.equal);
        equalities
            .filter_map(|requirement| {
                Term::field(
                    &self.collection,
                    requirement.field,
                    requirement.value.as_bytes(),
                )
            })
            .chain(self.labels.iter().filter_map(LabelRequirement::term))
    }

    /// Whether it demands one name or one value of an indexed field, which few objects have.
    pub fn is_narrow(&self) -> bool {
        self.terms().any(|term| term.kind <= TermKind::IndexedField)
    }

    /// The narrowest range that holds every match: one key, one namespace or the collection.
    pub fn keys(&self) -> KeyRange {
        match self.place() {
            (namespace, Some(name)) => {
                KeyRange::key(&self.collection.key(namespace.unwrap_or(""), name))
            }
            (namespace, None) => {
                KeyRange::prefix(&self.collection.namespace_prefix(namespace.unwrap_or("")))
            }
        }
    }

    /// Whether everything in [`keys`](Self::keys) matches, so that objects need no testing.
    pub fn takes_whole_range(&self) -> bool {
        let (namespace, name) = self.place();
        self.shards.is_none()
            && self.labels.is_empty()
            && self.fields.len() == namespace.iter().chain(&name).count()
    }

    /// Whether only objects whose owner field is `node` can match.
    pub fn pins_owner(&self, node: &str) -> bool {
        // An empty owner means unassigned, which belongs to nobody.
        !node.is_empty()
            && self
                .collection
                .owner
                .is_some_and(|owner| self.pinned(owner).any(|value| value == node))
    }

    /// Whether an object's key and owner alone decide if it matches.
    pub fn reads_only_owner(&self) -> bool {
        let is_known = |it: &FieldRequirement| {
            !matches!(it.field, FieldId::Declared(_)) || Some(it.field) == self.collection.owner
        };
        self.shards.is_none() && self.labels.is_empty() && self.fields.iter().all(is_known)
    }

    /// The namespace and name that narrow the key range. A name does so only in a known namespace.
    fn place(&self) -> (Option<&str>, Option<&str>) {
        let segment = |field| {
            self.pinned(field)
                .find(|value| !value.is_empty() && !value.contains('/'))
        };
        let namespace = segment(FieldId::Namespace).filter(|_| self.collection.namespaced);
        let name =
            segment(FieldId::Name).filter(|_| namespace.is_some() || !self.collection.namespaced);
        (namespace, name)
    }

    fn pinned(&self, field: FieldId) -> impl Iterator<Item = &str> {
        let pins = self
            .fields
            .iter()
            .filter(move |requirement| requirement.equal && requirement.field == field);
        pins.map(|requirement| requirement.value.as_str())
    }

    fn identity(&self) -> impl PartialEq + Hash {
        (self.collection.id, &self.fields, &self.labels, &self.shards)
    }
}

impl PartialEq for Selector {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for Selector {}

impl Hash for Selector {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.identity().hash(state);
    }
}

fn normalized<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    items.dedup();
    items
}
