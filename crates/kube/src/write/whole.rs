//! The rules for an object that is put whole under its key, as `tidemark put` does it.
//!
//! They are those of a create or an update, less what would lose part of a copied object. So the status
//! is written too, and a new object keeps the `uid`, `creationTimestamp` and `generation` that it brings.
//! A built-in kind keeps the members that Kubernetes' types lack, and annotations may have any size.

use tidemark_history::Revision;

use super::body::make_whole_numbers_integers;
use super::rules::{self, MODIFIED};
use super::stored::{conform, parse, set_type};
use super::{encode, encoding_of, load, metadata, text, validate};
use crate::collection::Collection;
use crate::decoded::{Decoded, Verdict, decode_stored, judge};
use crate::field_error::FieldError;
use crate::status::Status;

/// A value for one of a collection's keys.
pub struct WholeValue<'a> {
    /// The collection of the key.
    pub collection: &'a Collection,
    /// Where it is to lie.
    pub key: &'a [u8],
    /// As its writer gave it.
    pub value: &'a [u8],
    /// What the key holds, and since when.
    pub stored: Option<(&'a [u8], Revision)>,
}

impl WholeValue<'_> {
    /// Refuses a damaged value, which no reader could be served.
    pub fn check_intact(&self) -> Result<(), Status> {
        let Self {
            collection,
            key,
            value,
            ..
        } = *self;
        let defect = match decode_stored(collection, key, value, Some(self.replaced())) {
            Decoded::Malformed(bad) => bad.defect,
            Decoded::Foreign(_) if let Verdict::Damaged(defect) = judge(collection, key, value) => {
                defect
            }
            Decoded::Object(_) | Decoded::Foreign(_) => return Ok(()),
        };
        Err(Status::bad_request(format!(
            "the value for {} is refused, since it is no object of {}: {defect}",
            String::from_utf8_lossy(key),
            collection.resource(),
        )))
    }

    /// The value to store. `None` if it takes the last finalizer from an object that is being deleted.
    pub fn complete(&self, random: u128, now: i64) -> Result<Option<Vec<u8>>, Status> {
        let Self {
            collection, key, ..
        } = *self;
        self.check_intact()?;
        let mut object = load(collection, key, self.value, Revision(0))?;
        make_whole_numbers_integers(&mut object);
        let name = text(&object, "name").to_owned();
        let given = parse(collection, self.value).unwrap_or_default();
        let current = self.stored.map(|(_, revision)| revision.to_string());
        if !["", "0", &current.unwrap_or_default()].contains(&text(&given, "resourceVersion")) {
            return Err(Status::conflict(collection, &name, MODIFIED));
        }

        let unknown = validate::normalize(collection, &mut object).into_iter();
        let mut errors = Vec::from_iter(
            unknown.map(|it| FieldError::forbidden(it, "the schema has no such field")),
        );
        if let Err(why) = conform(collection, &mut object.clone(), None) {
            errors.push(FieldError::forbidden("object", &why.to_string()));
        }
        // A damaged value is replaced as if there were none.
        let old =
            (self.stored).and_then(|(value, revision)| load(collection, key, value, revision).ok());
        let has_changed =
            (old.as_ref()).is_some_and(|old| !rules::contents(&object).eq(rules::contents(old)));
        match &old {
            Some(old) => {
                rules::keep_servers_metadata(&mut object["metadata"], &old["metadata"]);
                // What was written before 0.6.0 may have no uid yet.
                let may_name =
                    |it: &FieldError| it.field == "metadata.uid" && text(old, "uid").is_empty();
                errors.extend(
                    metadata::check_update(&object, old)
                        .into_iter()
                        .filter(|it| !may_name(it)),
                );
            }
            None => errors.extend(metadata::check_new(collection, &object)),
        }
        errors
            .retain(|it| (&*it.field, it.reason) != ("metadata.annotations", "FieldValueTooLong"));
        errors.extend(validate::validate(collection, &object, old.as_ref()));
        if !errors.is_empty() {
            return Err(Status::invalid_object(collection, &name, errors));
        }
        if old.is_some_and(|old| rules::is_released(&object, &old)) {
            return Ok(None);
        }

        let metadata = &mut object["metadata"];
        if has_changed {
            rules::raise_generation(metadata);
        }
        for (member, value) in rules::first_metadata(random, now) {
            if metadata[member].is_null() {
                metadata[member] = value;
            }
        }
        // Go's spelling of a built-in kind served only for comparing, and can be much longer.
        if collection.has_protobuf()
            && let Ok(mut given) = serde_json::from_slice(self.value)
        {
            set_type(collection, &mut given);
            make_whole_numbers_integers(&mut given);
            given["metadata"] = metadata.take();
            object = given;
        }
        encode(
            collection,
            key,
            &mut object,
            encoding_of(self.value),
            self.replaced(),
        )
        .map(Some)
    }

    fn replaced(&self) -> &[u8] {
        self.stored.map_or(&[], |(value, _)| value)
    }
}
