//! Gives an object a twin in the encoding that it is not stored in, once for all its readers.
//!
//! A twin is made when a client first needs it and lives as long as that version of the object.
//! It is a value like any stored one: packed, with a layout, and with no revision of its own.

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tidemark_history::{Base, Revision, Value, ValueRef};

use crate::collection::Collection;
use crate::decoded::{Layout, Object};
use crate::format::{Encoding, Shape};
use crate::json;
use crate::protobuf::envelope::Type;
use crate::protobuf::{self, Mismatch};
use crate::render::{Stored, write_json};

/// One object's twins: that of its metadata alone, and that of all of it.
#[derive(Debug, Default)]
pub(crate) struct Conversions(OnceLock<Box<[Attempt; 2]>>);

/// A twin, or why there can be none.
type Attempt = OnceLock<Result<Twin, Arc<String>>>;

/// What a collection's conversions share, for each encoding that they produce.
#[derive(Debug, Default)]
pub(crate) struct Converter([Target; 2]);

#[derive(Default)]
struct Target {
    /// What twins are packed against, for metadata and for whole objects: the first one made.
    bases: [OnceLock<Base>; 2],
    /// The failure that a reader met last. It is gone once its object has left memory.
    last_failure: Mutex<Weak<String>>,
}

#[derive(Debug)]
pub(crate) struct Twin {
    pub value: Value,
    pub layout: Layout,
}

impl Converter {
    /// Whether the last object that did not convert to `encoding` is still in memory.
    pub fn has_failed(&self, encoding: Encoding) -> bool {
        self.0[encoding as usize].last_failure.lock().strong_count() > 0
    }
}

impl Conversions {
    /// Whether [`Object::twin`] would return at once.
    pub fn has_tried(&self, is_whole: bool) -> bool {
        let twins = self.0.get();
        twins.is_some_and(|twins| twins[usize::from(is_whole)].get().is_some())
    }
}

impl Object {
    /// The twin in `encoding` of this object, which is `stored`, or why it has none.
    pub(crate) fn twin(
        &self,
        collection: &Collection,
        stored: Stored,
        encoding: Encoding,
        is_whole: bool,
    ) -> Result<&Twin, &str> {
        let target = &collection.converter.0[encoding as usize];
        let make = || match convert(collection, &self.layout, stored, is_whole) {
            Ok(twin) => {
                // A base outlives the object that it was taken from, which a secret must not.
                if !collection.secret {
                    let base = &target.bases[usize::from(is_whole)];
                    twin.value
                        .pack(|own| base.get_or_init(|| Base::new(own)).clone());
                }
                Ok(twin)
            }
            Err(mismatch) => Err(mismatch.to_string().into()),
        };
        let twin =
            self.conversions.0.get_or_init(Box::default)[usize::from(is_whole)].get_or_init(make);
        // Noted at every meeting, since the object may have been converted under an earlier catalog.
        twin.as_ref().map_err(|why| {
            *target.last_failure.lock() = Arc::downgrade(why);
            why.as_str()
        })
    }
}

/// Converts the object as a client would be sent it, which has its name and one place for a
/// revision, and decodes the outcome like a stored value.
pub(crate) fn convert(
    collection: &Collection,
    layout: &Layout,
    stored: Stored,
    is_whole: bool,
) -> Result<Twin, Mismatch> {
    let message = collection.message_of(is_whole);
    let shape = if is_whole {
        Shape::Object
    } else {
        Shape::Metadata
    };
    let stored = Stored {
        revision: Revision(0),
        ..stored
    };
    let mut source = Vec::with_capacity(stored.value.len() + 256);
    let (value, twin) = match layout {
        Layout::Json(layout) => {
            write_json(&mut source, collection, layout, stored, shape, false);
            let object = protobuf::from_json(message, &source)?;
            source.clear();
            Type::new("", "").wrap(&mut source, &object);
            let twin = protobuf::decode_layout(message, &source)?;
            (source, Layout::Protobuf(twin))
        }
        Layout::Protobuf(layout) => {
            layout.write(&mut source, collection, stored, is_whole);
            let json = protobuf::to_json(collection, message, &source)?;
            let twin = json::decode(collection, None, &json)?;
            (twin.replacement().map_or(json, <[u8]>::to_vec), twin.layout)
        }
    };
    Ok(Twin {
        value: Value::from(&value[..]),
        layout: twin,
    })
}

impl Twin {
    /// `stored`, with this value in place of its own.
    pub fn standing_for<'a>(&'a self, stored: Stored<'a>) -> Stored<'a> {
        Stored {
            value: ValueRef::Value(&self.value),
            ..stored
        }
    }
}

// Twins follow from the stored value, so they count neither in a copy nor in a comparison.
impl Clone for Conversions {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for Conversions {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Conversions {}

impl std::fmt::Debug for Target {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Target").finish_non_exhaustive()
    }
}
