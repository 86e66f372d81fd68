//! The framing of answers in JSON. A watch is one event on each line.

use tidemark_history::Revision;

use super::{ListMeta, Stored, type_of};
use crate::collection::Collection;
use crate::decoded::Decoded;
use crate::format::{Encoding, IncludeObject, Shape};
use crate::json::{self, Layout, write_revision, write_type};
use crate::status::Status;
use crate::table;

pub(super) const LIST_TAIL: &[u8] = b"]}\n";

pub(super) struct Framer<'a> {
    pub collection: &'a Collection,
    pub shape: Shape,
    /// Only the first event of a watch of tables defines the columns.
    pub columns_sent: bool,
}

impl Framer<'_> {
    pub fn object(&self, out: &mut Vec<u8>, layout: &Layout, stored: Stored, now: i64) {
        self.single(out, layout, stored, now);
        out.push(b'\n');
    }

    pub fn list_head(&self, out: &mut Vec<u8>, meta: &ListMeta) {
        let (api_version, kind) = type_of(self.collection, self.shape);
        if let Shape::Table(_) = self.shape {
            write_type(out, kind, api_version);
            write_list_metadata(out, meta);
            out.extend_from_slice(b",\"columnDefinitions\":");
            let columns = (!self.columns_sent).then(|| table::definitions(self.collection));
            json::write(out, &columns);
            out.extend_from_slice(b",\"rows\":[");
        } else {
            write_type(out, &format!("{kind}List"), api_version);
            write_list_metadata(out, meta);
            // kube-apiserver's lists of custom resources always have it, and clients rely on that.
            if meta.next.is_none() && self.collection.is_custom && self.shape == Shape::Object {
                out.pop();
                out.extend_from_slice(br#","continue":""}"#);
            }
            out.extend_from_slice(b",\"items\":[");
        }
    }

    pub fn list_item(
        &self,
        out: &mut Vec<u8>,
        layout: &Layout,
        stored: Stored,
        is_first: bool,
        now: i64,
    ) {
        if !is_first {
            out.push(b',');
        }
        // kube-apiserver names no type in the items of a list. What was stored as JSON keeps its own.
        let is_converted = matches!(stored.decoded, Decoded::Object(object) if object.layout.encoding() != Encoding::Json);
        let is_as_shown = self.collection.is_behind_gateway;
        self.item(out, layout, stored, !is_converted && !is_as_shown, now);
    }

    fn item(&self, out: &mut Vec<u8>, layout: &Layout, stored: Stored, needs_type: bool, now: i64) {
        match self.shape {
            Shape::Table(include) => self.row(out, layout, stored, include, now),
            shape => write_shape(out, self.collection, layout, stored, shape, needs_type),
        }
    }

    pub fn event(&self, out: &mut Vec<u8>, name: &str, layout: &Layout, stored: Stored, now: i64) {
        write_event(out, name, |out| self.single(out, layout, stored, now));
    }

    pub fn bookmark(&self, out: &mut Vec<u8>, revision: Revision, ends_state: bool) {
        write_event(out, "BOOKMARK", |out| {
            write_bookmark(out, self.collection, self.shape, revision, ends_state);
        });
    }

    /// An object that stands alone, which as a table is a list of one row.
    fn single(&self, out: &mut Vec<u8>, layout: &Layout, stored: Stored, now: i64) {
        let is_table = matches!(self.shape, Shape::Table(_));
        if is_table {
            let meta = ListMeta {
                revision: stored.revision,
                ..ListMeta::default()
            };
            self.list_head(out, &meta);
        }
        self.item(out, layout, stored, true, now);
        if is_table {
            out.extend_from_slice(b"]}");
        }
    }

    fn row(
        &self,
        out: &mut Vec<u8>,
        layout: &Layout,
        stored: Stored,
        include: IncludeObject,
        now: i64,
    ) {
        let write =
            |out: &mut _, shape| write_shape(out, self.collection, layout, stored, shape, true);
        // Cells are computed from the object as a client would get it.
        let start = out.len();
        write(out, Shape::Object);
        let cells = table::cells(self.collection, stored.key, &out[start..], now);
        out.truncate(start);
        out.extend_from_slice(b"{\"cells\":");
        json::write(out, &cells);
        out.extend_from_slice(b",\"object\":");
        match include {
            IncludeObject::None => out.extend_from_slice(b"null"),
            IncludeObject::Metadata => write(out, Shape::Metadata),
            IncludeObject::Object => write(out, Shape::Object),
        }
        out.push(b'}');
    }
}

/// Appends an object's `PartialObjectMetadata` if that is `shape`, and otherwise all of it.
pub(crate) fn write_shape(
    out: &mut Vec<u8>,
    collection: &Collection,
    layout: &Layout,
    stored: Stored,
    shape: Shape,
    needs_type: bool,
) {
    if shape == Shape::Metadata {
        let (api_version, kind) = type_of(collection, shape);
        write_type(out, kind, api_version);
        layout.write_metadata(out, collection, stored);
        out.push(b'}');
    } else {
        layout.write_object(out, collection, stored, needs_type);
    }
}

/// Appends the value of a list's `metadata`.
pub(super) fn write_list_metadata(out: &mut Vec<u8>, meta: &ListMeta) {
    open_metadata(out, meta.revision);
    if let Some(next) = &meta.next {
        out.extend_from_slice(b",\"continue\":");
        json::write(out, &next.encode());
        if let Some(remaining) = meta.remaining {
            out.extend_from_slice(b",\"remainingItemCount\":");
            json::write(out, &remaining);
        }
    }
    if let Some(selector) = &meta.shard_selector {
        out.extend_from_slice(b",\"shardInfo\":{\"selector\":");
        json::write(out, selector);
        out.push(b'}');
    }
    out.push(b'}');
}

/// Appends the object that a bookmark carries.
pub(super) fn write_bookmark(
    out: &mut Vec<u8>,
    collection: &Collection,
    shape: Shape,
    revision: Revision,
    ends_state: bool,
) {
    let (api_version, kind) = type_of(collection, shape);
    write_type(out, kind, api_version);
    open_metadata(out, revision);
    if ends_state {
        out.extend_from_slice(br#","annotations":{"k8s.io/initial-events-end":"true"}"#);
    }
    out.extend_from_slice(match shape {
        Shape::Table(_) => br#"},"columnDefinitions":null,"rows":[]}"#,
        _ => b"}}",
    });
}

pub(super) fn error(out: &mut Vec<u8>, status: &Status) {
    write_event(out, "ERROR", |out| out.extend(status.to_json()));
}

fn open_metadata(out: &mut Vec<u8>, revision: Revision) {
    out.extend_from_slice(b"{\"resourceVersion\":");
    write_revision(out, revision);
}

/// Frames what `object` appends as one line of a watch.
fn write_event(out: &mut Vec<u8>, name: &str, object: impl FnOnce(&mut Vec<u8>)) {
    out.extend_from_slice(b"{\"type\":\"");
    out.extend_from_slice(name.as_bytes());
    out.extend_from_slice(b"\",\"object\":");
    object(out);
    out.extend_from_slice(b"}\n");
}
