//! Appends objects, lists and watch events to a buffer, in the format that a client asked for.

use std::ops::Deref;
use std::sync::Arc;

use crate::collection::Collection;
use crate::decoded::Decoded;
use crate::json::{self, Layout, write_revision, write_type};
use crate::request::{Format, IncludeObject};
use crate::status::Status;
use crate::table;
use crate::token::Continue;

const META_V1: &str = "meta.k8s.io/v1";
const PARTIAL: &str = "PartialObjectMetadata";

/// One stored version of an object.
#[derive(Clone, Copy, Debug)]
pub struct Stored<'a, V = &'a [u8]> {
    /// Its key.
    pub key: &'a [u8],
    /// Its bytes in the store.
    pub value: V,
    /// What [`decode`](crate::decode) made of exactly those bytes.
    pub decoded: &'a Decoded,
    /// The `resourceVersion` to show. In a DELETED event, that of the deletion.
    pub revision: i64,
}

impl<V: Deref<Target = [u8]>> Stored<'_, V> {
    fn borrowed(&self) -> Stored<'_> {
        Stored {
            key: self.key,
            value: &self.value,
            decoded: self.decoded,
            revision: self.revision,
        }
    }
}

impl<'a> Stored<'a> {
    fn layout(self) -> Result<&'a Layout, Status> {
        match self.decoded {
            Decoded::Object(object) => Ok(&object.layout),
            unreadable => Err(Status::unreadable(self.key, unreadable)),
        }
    }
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
    pub revision: i64,
    /// Where the next page starts, if there is one.
    pub next: Option<Continue>,
    /// How many objects later pages hold. Given only if the selector takes its whole key range.
    pub remaining: Option<u64>,
}

/// Writes one response. A method that fails has appended nothing.
///
/// `now` is in seconds since the Unix epoch, and only shows in the ages in tables. In other formats
/// the bytes depend on nothing but the arguments, so they can be shared between responses.
#[derive(Clone, Debug)]
pub struct Renderer {
    collection: Arc<Collection>,
    format: Format,
    columns_sent: bool,
}

impl Renderer {
    /// The content type of every response.
    pub const CONTENT_TYPE: &str = "application/json";
    /// What goes between two [`list_item`](Self::list_item)s.
    pub const LIST_SEPARATOR: u8 = b',';
    /// What follows the last [`list_item`](Self::list_item).
    pub const LIST_TAIL: &[u8] = b"]}\n";

    /// A renderer at the start of a response.
    pub fn new(collection: Arc<Collection>, format: Format) -> Self {
        Self {
            collection,
            format,
            columns_sent: false,
        }
    }

    /// The answer to a get.
    pub fn object(
        &mut self,
        out: &mut Vec<u8>,
        stored: Stored<impl Deref<Target = [u8]>>,
        now: i64,
    ) -> Result<(), Status> {
        let stored = stored.borrowed();
        self.single(out, stored.layout()?, stored, now);
        out.push(b'\n');
        Ok(())
    }

    /// A list up to its first item.
    pub fn list_head(&mut self, out: &mut Vec<u8>, meta: &ListMeta) {
        let Collection {
            kind, api_version, ..
        } = &*self.collection;
        match self.format {
            Format::Object => write_type(out, &format!("{kind}List"), api_version),
            Format::Metadata => write_type(out, "PartialObjectMetadataList", META_V1),
            Format::Table(_) => write_type(out, "Table", META_V1),
        }
        open_metadata(out, meta.revision);
        if let Some(next) = &meta.next {
            out.extend_from_slice(b",\"continue\":");
            json::write(out, &next.encode());
            if let Some(remaining) = meta.remaining {
                out.extend_from_slice(b",\"remainingItemCount\":");
                json::write(out, &remaining);
            }
        }
        if let Format::Table(_) = self.format {
            out.extend_from_slice(b"},\"columnDefinitions\":");
            let columns = (!self.columns_sent).then(|| table::definitions(&self.collection));
            json::write(out, &columns);
            self.columns_sent = true;
            out.extend_from_slice(b",\"rows\":[");
        } else {
            out.extend_from_slice(b"},\"items\":[");
        }
    }

    /// One item of a list, with no separator.
    pub fn list_item(
        &self,
        out: &mut Vec<u8>,
        stored: Stored<impl Deref<Target = [u8]>>,
        now: i64,
    ) -> Result<(), Status> {
        let stored = stored.borrowed();
        self.item(out, self.format, stored.layout()?, stored, now);
        Ok(())
    }

    /// One line of a watch.
    pub fn event(
        &mut self,
        out: &mut Vec<u8>,
        event: EventType,
        stored: Stored<impl Deref<Target = [u8]>>,
        now: i64,
    ) -> Result<(), Status> {
        let stored = stored.borrowed();
        let layout = stored.layout()?;
        let name = match event {
            EventType::Added => "ADDED",
            EventType::Modified => "MODIFIED",
            EventType::Deleted => "DELETED",
        };
        write_event(out, name, |out| self.single(out, layout, stored, now));
        Ok(())
    }

    /// The line which says that all changes through `revision` have been sent.
    pub fn bookmark(&self, out: &mut Vec<u8>, revision: i64) {
        self.write_bookmark(out, revision, b"");
    }

    /// The bookmark that closes a streamed initial state.
    pub fn initial_events_end(&self, out: &mut Vec<u8>, revision: i64) {
        self.write_bookmark(
            out,
            revision,
            br#","annotations":{"k8s.io/initial-events-end":"true"}"#,
        );
    }

    fn write_bookmark(&self, out: &mut Vec<u8>, revision: i64, annotations: &[u8]) {
        write_event(out, "BOOKMARK", |out| {
            match self.format {
                Format::Object => {
                    write_type(out, &self.collection.kind, &self.collection.api_version)
                }
                Format::Metadata => write_type(out, PARTIAL, META_V1),
                Format::Table(_) => write_type(out, "Table", META_V1),
            }
            open_metadata(out, revision);
            out.extend_from_slice(annotations);
            out.extend_from_slice(match self.format {
                Format::Table(_) => br#"},"columnDefinitions":null,"rows":[]}"#,
                _ => b"}}",
            });
        });
    }

    /// An object that stands alone, which as a table is a list of one row.
    fn single(&mut self, out: &mut Vec<u8>, layout: &Layout, stored: Stored, now: i64) {
        let is_table = matches!(self.format, Format::Table(_));
        if is_table {
            self.list_head(
                out,
                &ListMeta {
                    revision: stored.revision,
                    ..ListMeta::default()
                },
            );
        }
        self.item(out, self.format, layout, stored, now);
        if is_table {
            out.extend_from_slice(b"]}");
        }
    }

    fn item(&self, out: &mut Vec<u8>, format: Format, layout: &Layout, stored: Stored, now: i64) {
        match format {
            Format::Object => layout.write_object(out, &self.collection, stored),
            Format::Metadata => {
                write_type(out, PARTIAL, META_V1);
                layout.write_metadata(out, &self.collection, stored);
                out.push(b'}');
            }
            Format::Table(include) => {
                // Cells are computed from the object as a client would get it.
                let start = out.len();
                layout.write_object(out, &self.collection, stored);
                let cells = table::cells(&self.collection, stored.key, &out[start..], now);
                out.truncate(start);
                out.extend_from_slice(b"{\"cells\":");
                json::write(out, &cells);
                out.extend_from_slice(b",\"object\":");
                match include {
                    IncludeObject::None => out.extend_from_slice(b"null"),
                    IncludeObject::Metadata => {
                        self.item(out, Format::Metadata, layout, stored, now)
                    }
                    IncludeObject::Object => self.item(out, Format::Object, layout, stored, now),
                }
                out.push(b'}');
            }
        }
    }
}

fn open_metadata(out: &mut Vec<u8>, revision: i64) {
    out.extend_from_slice(b"{\"resourceVersion\":");
    write_revision(out, revision);
}

/// Frames what `object` appends as one line of a watch.
pub(crate) fn write_event(out: &mut Vec<u8>, name: &str, object: impl FnOnce(&mut Vec<u8>)) {
    out.extend_from_slice(b"{\"type\":\"");
    out.extend_from_slice(name.as_bytes());
    out.extend_from_slice(b"\",\"object\":");
    object(out);
    out.extend_from_slice(b"}\n");
}
