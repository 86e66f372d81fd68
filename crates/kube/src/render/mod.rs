//! Appends objects, lists and watch events to a buffer, in the format that a client asked for.
//!
//! This file finds each object's bytes in the wanted encoding. All framing is in one file for each
//! encoding, so callers only ever join the bytes that they are given.

mod bookmarks;
mod json;
mod protobuf;

pub(crate) use self::bookmarks::Bookmarks;

use std::sync::Arc;

use tidemark_history::{Revision, ValueRef};

pub(crate) use self::json::write_shape as write_json;
use crate::collection::Collection;
use crate::decoded::{Decoded, Layout, Object};
use crate::format::{Encoding, Format, Shape};
use crate::status::Status;
use crate::token::Continue;

const META_V1: &str = "meta.k8s.io/v1";
const PARTIAL: &str = "PartialObjectMetadata";

/// One stored version of an object.
#[derive(Clone, Copy, Debug)]
pub struct Stored<'a> {
    /// Its key.
    pub key: &'a [u8],
    /// Its bytes in the store. They are read, and so unpacked, only if they are needed.
    pub value: ValueRef<'a>,
    /// What [`decode`](crate::decode) made of exactly those bytes.
    pub decoded: &'a Decoded,
    /// The `resourceVersion` to show. In a DELETED event, that of the deletion.
    pub revision: Revision,
}

/// What happened to an object, as one watcher sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EventType {
    /// It was created, entered the selector, or is part of the initial state.
    Added,
    /// It changed within the selector.
    Modified,
    /// It was deleted or left the selector.
    Deleted,
}

/// What a list says about itself.
#[derive(Clone, Debug, Default)]
pub struct ListMeta {
    /// The revision of the snapshot it is cut from.
    pub revision: Revision,
    /// Where the next page starts, if there is one.
    pub next: Option<Continue>,
    /// How many objects later pages hold. Given only if the selector takes its whole key range.
    pub remaining: Option<u64>,
    /// The request's [`shard_info`](crate::Read::shard_info).
    pub shard_selector: Option<String>,
    /// The sum of what [`Renderer::prepare`] returned for its items.
    pub item_bytes: usize,
}

/// Writes one response. A method that fails has appended nothing.
///
/// `now` is in seconds since the Unix epoch, and only shows in the ages in tables. In other formats
/// the bytes depend on nothing but the arguments, so they can be shared between responses.
#[derive(Clone, Debug)]
pub struct Renderer {
    collection: Arc<Collection>,
    format: Format,
    /// The client also takes the other encoding, and that has not been tried yet.
    has_fallback: bool,
    columns_sent: bool,
}

/// Most bookmarks fit in this much.
const BOOKMARK_BYTES: usize = 256;

impl Renderer {
    /// A renderer at the start of a response. Only built-in kinds can be whole objects in protobuf.
    pub fn new(collection: Arc<Collection>, format: Format) -> Self {
        Self {
            collection,
            format,
            has_fallback: false,
            columns_sent: false,
        }
    }

    /// A watch cannot change its encoding once it has begun. So while the collection is known to
    /// hold an object that does not convert, watches begin in the client's second choice. They
    /// can still fall back to the first.
    pub(crate) fn with_fallback(mut self, is_watch: bool) -> Self {
        self.has_fallback = true;
        let other = self.format.in_other_encoding();
        if is_watch && self.may_fail() && !self.collection.converter.has_failed(other.encoding) {
            self.format = other;
        }
        self
    }

    /// Whether the collection is known to hold an object that does not convert to its encoding.
    pub fn may_fail(&self) -> bool {
        self.collection.converter.has_failed(self.format.encoding)
    }

    /// Changes to the other encoding after an object did not convert, if the client takes that
    /// one too. Nothing may have been written yet.
    pub fn fall_back(&mut self) -> bool {
        if self.has_fallback {
            self.format = self.format.in_other_encoding();
        }
        std::mem::take(&mut self.has_fallback)
    }

    /// Whose objects it writes.
    pub fn collection(&self) -> &Collection {
        &self.collection
    }

    /// What it writes.
    pub fn format(&self) -> Format {
        self.format
    }

    /// Whether every readable object can be written without being [prepared](Self::prepare).
    pub fn needs_no_preparation(&self) -> bool {
        self.format.encoding == Encoding::Json && self.collection.message.is_none()
    }

    /// Whether [`prepare`](Self::prepare) has a conversion to do, which takes microseconds.
    pub fn must_convert(&self, decoded: &Decoded) -> bool {
        matches!(decoded, Decoded::Object(object)
            if object.layout.encoding() != self.format.encoding
                && !object.conversions.is_ready(self.is_whole()))
    }

    /// Makes sure that writing `stored` will not fail, converting it if need be. Returns its share
    /// of [`ListMeta::item_bytes`]. Unless there is a conversion to do, the value is not read.
    pub fn prepare(&self, stored: Stored) -> Result<usize, Status> {
        // Even many a `kubectl get` of everything should not leave a second copy of it in memory.
        self.with_source(
            stored,
            !self.format.is_table(),
            |layout, stored| match layout {
                Layout::Json(_) => 0,
                Layout::Protobuf(layout) => self.protobuf().item_length(layout, stored),
            },
        )
    }

    /// The same for an object of a large answer, whose conversion to JSON is left for when it is written.
    pub fn prepare_lazily(&self, stored: Stored) -> Result<usize, Status> {
        // A table is written on one core, which should find the conversions done.
        let may_wait = self.format.encoding == Encoding::Json && !self.format.is_table();
        if let Decoded::Object(object) = stored.decoded
            && may_wait
            && object.prove_convertible(&self.collection, served(object, stored), self.is_whole())
        {
            return Ok(0);
        }
        self.prepare(stored)
    }

    /// The answer to a get.
    pub fn object(&mut self, out: &mut Vec<u8>, stored: Stored, now: i64) -> Result<(), Status> {
        self.with_source(stored, false, |layout, stored| match layout {
            Layout::Json(layout) => self.json().object(out, layout, stored, now),
            Layout::Protobuf(layout) => self.protobuf().object(out, layout, stored),
        })
    }

    /// A list up to its first item.
    pub fn list_head(&self, out: &mut Vec<u8>, meta: &ListMeta) {
        match self.format.encoding {
            Encoding::Json => self.json().list_head(out, meta),
            Encoding::Protobuf => self.protobuf().list_head(out, meta),
        }
    }

    /// One item of a list. All but the first can stand anywhere after the first.
    pub fn list_item(
        &self,
        out: &mut Vec<u8>,
        stored: Stored,
        is_first: bool,
        now: i64,
    ) -> Result<(), Status> {
        self.with_source(stored, false, |layout, stored| match layout {
            Layout::Json(layout) => self.json().list_item(out, layout, stored, is_first, now),
            Layout::Protobuf(layout) => self.protobuf().list_item(out, layout, stored),
        })
    }

    /// Whether a list with no items is more than a head and a tail.
    pub fn marks_empty_list(&self) -> bool {
        let Format { shape, encoding } = self.format;
        self.collection.is_behind_gateway && (shape, encoding) == (Shape::Metadata, Encoding::Json)
    }

    /// A whole list with no items. kube-apiserver gives one of metadata `null` for them.
    pub fn empty_list(&self, out: &mut Vec<u8>, meta: &ListMeta) {
        self.list_head(out, meta);
        if self.marks_empty_list() {
            out.pop();
            out.extend_from_slice(b"null}\n");
        } else {
            out.extend_from_slice(self.list_tail());
        }
    }

    /// What follows a list's last item.
    pub fn list_tail(&self) -> &'static [u8] {
        match self.format.encoding {
            Encoding::Json => json::LIST_TAIL,
            Encoding::Protobuf => protobuf::LIST_TAIL,
        }
    }

    /// One event of a watch.
    pub fn event(
        &mut self,
        out: &mut Vec<u8>,
        event: EventType,
        stored: Stored,
        now: i64,
    ) -> Result<(), Status> {
        let name = match event {
            EventType::Added => "ADDED",
            EventType::Modified => "MODIFIED",
            EventType::Deleted => "DELETED",
        };
        self.with_source(stored, false, |layout, stored| match layout {
            Layout::Json(layout) => self.json().event(out, name, layout, stored, now),
            Layout::Protobuf(layout) => self.protobuf().event(out, name, layout, stored),
        })?;
        self.columns_sent = true;
        Ok(())
    }

    /// The event which says that all changes through `revision` have been sent.
    pub fn bookmark(&self, out: &mut Vec<u8>, revision: Revision) {
        self.write_bookmark(out, revision, false);
    }

    /// The bookmark that closes a streamed initial state.
    pub fn initial_events_end(&self, out: &mut Vec<u8>, revision: Revision) {
        self.write_bookmark(out, revision, true);
    }

    /// The ERROR event that ends a watch.
    pub fn error(&self, out: &mut Vec<u8>, status: &Status) {
        error_event(out, status, self.format.encoding);
    }

    fn write_bookmark(&self, out: &mut Vec<u8>, revision: Revision, ends_state: bool) {
        out.reserve(BOOKMARK_BYTES);
        match self.format.encoding {
            Encoding::Json => self.json().bookmark(out, revision, ends_state),
            Encoding::Protobuf => self.protobuf().bookmark(out, revision, ends_state),
        }
    }

    /// Gives `write` the object in this renderer's encoding: the stored value, or else its twin.
    fn with_source<T>(
        &self,
        stored: Stored,
        is_new_answer: bool,
        write: impl FnOnce(&Layout, Stored) -> T,
    ) -> Result<T, Status> {
        let Decoded::Object(object) = stored.decoded else {
            return Err(Status::unreadable(stored.key, stored.decoded));
        };
        let stored = served(object, stored);
        if object.layout.encoding() == self.format.encoding {
            return Ok(write(&object.layout, stored));
        }
        let (encoding, is_whole) = (self.format.encoding, self.is_whole());
        object
            .with_twin(
                &self.collection,
                stored,
                encoding,
                is_whole,
                is_new_answer,
                write,
            )
            .map_err(|why| Status::unconvertible(stored.key, encoding, why))
    }

    fn is_whole(&self) -> bool {
        self.format.shape != Shape::Metadata
    }

    fn json(&self) -> json::Framer<'_> {
        json::Framer {
            collection: &self.collection,
            shape: self.format.shape,
            columns_sent: self.columns_sent,
        }
    }

    fn protobuf(&self) -> protobuf::Framer<'_> {
        protobuf::Framer {
            collection: &self.collection,
            is_whole: self.is_whole(),
        }
    }
}

/// `stored`, with the value that `object`'s layout refers to.
fn served<'a>(object: &'a Object, stored: Stored<'a>) -> Stored<'a> {
    let value = object.replacement().map_or(stored.value, ValueRef::Slice);
    Stored { value, ..stored }
}

/// The `apiVersion` and `kind` that an object has in `shape`.
fn type_of(collection: &Collection, shape: Shape) -> (&str, &str) {
    match shape {
        Shape::Object => (&collection.api_version, &collection.kind),
        Shape::Metadata => (META_V1, PARTIAL),
        Shape::Table(_) => (META_V1, "Table"),
    }
}

pub(crate) fn error_event(out: &mut Vec<u8>, status: &Status, encoding: Encoding) {
    match encoding {
        Encoding::Json => json::error(out, status),
        Encoding::Protobuf => protobuf::error(out, status),
    }
}

pub(crate) fn status_body(status: &Status, encoding: Encoding) -> Vec<u8> {
    match encoding {
        Encoding::Json => [status.to_json(), b"\n".into()].concat(),
        Encoding::Protobuf => protobuf::status_body(status),
    }
}
