//! An object that is put whole under its key, as `tidemark put` does it.
//!
//! That is a create or an update, less what would lose part of a copied object. So the status is
//! written too, and a new object keeps the `uid`, `creationTimestamp` and `generation` that it brings.
//! A built-in kind keeps the members that Kubernetes' types lack, and annotations may have any size.

use std::sync::Arc;

use super::body::make_whole_numbers_integers;
use super::budget::Budget;
use super::stored::{Stored, encoding_of, from_first_brace};
use super::{Body, Change, FieldValidation, MediaType, Write, WriteVerb, text};
use crate::collection::Collection;
use crate::decoded::{Decoded, Verdict, decode_stored, judge};
use crate::format::Encoding;
use crate::status::Status;

impl Change {
    /// Puts `value` under `key`, which is one of `collection`'s. `random` decides a new object's uid.
    pub fn put(
        collection: Arc<Collection>,
        key: &[u8],
        value: &[u8],
        random: u128,
    ) -> Result<Self, Status> {
        let mut write = Write::new(collection, WriteVerb::Update, "", "");
        let Stored {
            mut object,
            inexact,
            ..
        } = Stored::load(&write.collection, key, value, &mut Budget(write.budget))?;
        let inexact = match encoding_of(value) {
            Encoding::Json => inexact.with_numbers_of_body(from_first_brace(value)),
            Encoding::Protobuf => Ok(inexact),
        };
        (inexact.map_err(|why| why.to_string()))
            .and_then(|it| it.require_none_in(&object))
            .map_err(|why| Status::bad_request(format!("the value is refused: {why}")))?;
        make_whole_numbers_integers(&mut object);
        [write.namespace, write.name] = ["namespace", "name"].map(|it| text(&object, it).into());
        write.field_validation = FieldValidation::Strict;
        if encoding_of(value) == Encoding::Protobuf {
            write.media_type = MediaType::Protobuf;
        }
        Ok(Self {
            budget: Budget(write.budget),
            write,
            body: Body::Whole(object),
            duplicates: Vec::new(),
            random,
        })
    }

    /// Deletes the object under `key`, which is one of `collection`'s, with the options of `kubectl delete`.
    pub fn delete(collection: Arc<Collection>, key: &[u8]) -> Result<Self, Status> {
        if let Some(flaw) = collection.flaw_of_key(key) {
            let key = String::from_utf8_lossy(key);
            return Err(Status::bad_request(format!(
                "{key} is no object's key: {flaw}"
            )));
        }
        let named = collection.name_of(key);
        let [namespace, name] = [named.namespace, named.name].map(String::from_utf8_lossy);
        let mut write = Write::new(collection, WriteVerb::Delete, &namespace, &name);
        write.asks_for_background = true;
        write.with_body(b"", 0)
    }
}

/// Refuses a damaged value, which no reader could be served. `replaced` is empty for a new key.
pub fn check_intact(
    collection: &Collection,
    key: &[u8],
    value: &[u8],
    replaced: &[u8],
) -> Result<(), Status> {
    let defect = match decode_stored(collection, key, value, Some(replaced)) {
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
