//! The framing of answers in Kubernetes' protobuf, where every part is preceded by its length.
//!
//! Stored objects are spliced in. The small things that we make up ourselves (a list's metadata,
//! bookmarks and errors) are written as JSON and converted, so that each is defined only once.

use tidemark_history::Revision;

use super::{ListMeta, Stored, json, type_of};
use crate::collection::Collection;
use crate::format::Shape;
use crate::protobuf::envelope::{self, Type};
use crate::protobuf::{Layout, MessageId, from_json, wire};
use crate::status::Status;

pub(super) const LIST_TAIL: &[u8] = envelope::TAIL;
const LIST_METADATA: usize = 1;
const LIST_ITEM: usize = 2;
const STATUS: Type = Type::new("v1", "Status");

pub(super) struct Framer<'a> {
    pub collection: &'a Collection,
    /// Otherwise objects are cut down to `PartialObjectMetadata`.
    pub is_whole: bool,
}

impl Framer<'_> {
    pub fn object(&self, out: &mut Vec<u8>, layout: &Layout, stored: Stored) {
        self.item_type()
            .write_head(out, self.length(layout, stored));
        layout.write(out, self.collection, stored, self.is_whole);
        out.extend_from_slice(envelope::TAIL);
    }

    pub fn list_head(&self, out: &mut Vec<u8>, meta: &ListMeta) {
        let mut text = Vec::new();
        json::write_list_metadata(&mut text, meta);
        let metadata = encode(MessageId::named("meta/v1.ListMeta"), &text);
        let (api_version, kind) = type_of(self.collection, self.shape());
        let length = wire::field_length(LIST_METADATA, metadata.len()) + meta.item_bytes;
        Type::new(api_version, &format!("{kind}List")).write_head(out, length);
        wire::put_bytes(out, LIST_METADATA, &metadata);
    }

    /// How many bytes [`list_item`](Self::list_item) appends.
    pub fn item_length(&self, layout: &Layout, stored: Stored) -> usize {
        wire::field_length(LIST_ITEM, self.length(layout, stored))
    }

    pub fn list_item(&self, out: &mut Vec<u8>, layout: &Layout, stored: Stored) {
        wire::open_field(out, LIST_ITEM, self.length(layout, stored));
        layout.write(out, self.collection, stored, self.is_whole);
    }

    pub fn event(&self, out: &mut Vec<u8>, name: &str, layout: &Layout, stored: Stored) {
        open_event(out, name, self.item_type(), self.length(layout, stored));
        self.object(out, layout, stored);
    }

    pub fn bookmark(&self, out: &mut Vec<u8>, revision: Revision, ends_state: bool) {
        let make = |revision| self.make_bookmark(revision, ends_state);
        (self.collection.bookmarks).write(out, [self.is_whole, ends_state], revision, make);
    }

    fn make_bookmark(&self, revision: Revision, ends_state: bool) -> Vec<u8> {
        let (mut text, mut out) = (Vec::new(), Vec::new());
        json::write_bookmark(
            &mut text,
            self.collection,
            self.shape(),
            revision,
            ends_state,
        );
        let object = encode(self.collection.message_of(self.is_whole), &text);
        open_event(&mut out, "BOOKMARK", self.item_type(), object.len());
        self.item_type().wrap(&mut out, &object);
        out
    }

    fn length(&self, layout: &Layout, stored: Stored) -> usize {
        layout.length(self.collection, stored, self.is_whole)
    }

    fn shape(&self) -> Shape {
        match self.is_whole {
            true => Shape::Object,
            false => Shape::Metadata,
        }
    }

    fn item_type(&self) -> Type<'_> {
        let (api_version, kind) = type_of(self.collection, self.shape());
        Type::new(api_version, kind)
    }
}

pub(super) fn status_body(status: &Status) -> Vec<u8> {
    let mut body = Vec::new();
    STATUS.wrap(&mut body, &encode_status(status));
    body
}

pub(super) fn error(out: &mut Vec<u8>, status: &Status) {
    let object = encode_status(status);
    open_event(out, "ERROR", STATUS, object.len());
    STATUS.wrap(out, &object);
}

fn encode_status(status: &Status) -> Vec<u8> {
    encode(MessageId::named("meta/v1.Status"), &status.to_json())
}

fn encode(message: MessageId, own_json: &[u8]) -> Vec<u8> {
    from_json(message, own_json).expect("what we write ourselves fits the schema table")
}

/// Appends a watch's frame up to the envelope of its object, which has `length` bytes without it.
fn open_event(out: &mut Vec<u8>, name: &str, kind: Type, length: usize) {
    let envelope = kind.wrapped_length(length);
    let raw_extension = wire::field_length(1, envelope);
    let frame = wire::field_length(1, name.len()) + wire::field_length(2, raw_extension);
    out.extend_from_slice(&(frame as u32).to_be_bytes());
    wire::put_bytes(out, 1, name.as_bytes());
    wire::open_field(out, 2, raw_extension);
    wire::open_field(out, 1, envelope);
}
