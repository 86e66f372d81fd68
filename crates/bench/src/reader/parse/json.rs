//! Reads JSON. Only a list's own members, bookmarks and errors are parsed; objects are hashed.

use memchr::memmem::{self, Finder};
use serde::Deserialize;

use super::{Format, INITIAL_EVENTS_END, ListSum, Page, Status, malformed};
use crate::objects::json::{ending_in_two_parts, fingerprint};
use crate::objects::{Collection, Fingerprint, Revision};
use crate::observation::{Event, EventKind};
use crate::reader::{Item, Outcome};

const EVENT_OPENINGS: [(&str, EventKind); 3] = [
    (r#"{"type":"ADDED","object":"#, EventKind::Added),
    (r#"{"type":"MODIFIED","object":"#, EventKind::Modified),
    (r#"{"type":"DELETED","object":"#, EventKind::Deleted),
];

/// A list without its items, a bookmark or a `Status`.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Envelope {
    metadata: Metadata,
    code: u16,
    message: String,
    details: Details,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Metadata {
    resource_version: String,
    r#continue: String,
    annotations: std::collections::BTreeMap<String, String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Details {
    retry_after_seconds: Option<u32>,
}

impl Envelope {
    fn revision(&self, text: &[u8]) -> Outcome<Revision> {
        self.metadata
            .resource_version
            .parse()
            .map_err(|_| malformed("no resourceVersion", text))
    }

    fn into_status(self) -> Status {
        Status {
            code: self.code,
            message: self.message,
            retry_after_seconds: self.details.retry_after_seconds,
        }
    }
}

pub fn status(body: &[u8]) -> Status {
    let envelope: Envelope = serde_json::from_slice(body).unwrap_or_default();
    envelope.into_status()
}

pub struct Json {
    opening: String,
    /// The same members in the other order.
    other_opening: String,
    ending: [Finder<'static>; 2],
    /// The current page's text up to its first item, once that has all arrived.
    head: Option<Vec<u8>>,
}

impl Json {
    pub fn new(collection: &Collection) -> Self {
        let kind = format!(r#""kind":"{}","#, collection.kind_name);
        let version = format!(r#""apiVersion":"{}","#, collection.api_version());
        Self {
            opening: format!(r#"{{{kind}{version}"metadata":"#),
            other_opening: format!(r#"{{{version}{kind}"metadata":"#),
            ending: ending_in_two_parts(collection).map(Finder::new),
            head: None,
        }
    }

    /// Where the first item that ends after `start` does so.
    fn end_of_item(&self, input: &[u8], start: usize) -> Option<usize> {
        self.ending.iter().try_fold(start, |from, part| {
            Some(from + part.find(&input[from..])? + part.needle().len())
        })
    }

    /// A list's items may leave out their kind.
    fn item(&self, object: &[u8]) -> Outcome<Fingerprint> {
        let untyped = object
            .starts_with(br#"{"metadata":"#)
            .then(|| fingerprint(object))
            .flatten();
        untyped.map_or_else(|| self.object(object), Ok)
    }
}

impl Format for Json {
    fn object(&self, object: &[u8]) -> Outcome<Fingerprint> {
        let typed = object.starts_with(self.opening.as_bytes())
            || object.starts_with(self.other_opening.as_bytes());
        typed
            .then(|| fingerprint(object.trim_ascii_end()))
            .flatten()
            .ok_or_else(|| malformed("unknown object", object))
    }

    fn rest_of_frame(&self, _begun: &[u8], input: &[u8]) -> Option<usize> {
        Some(memchr::memchr(b'\n', input)? + 1)
    }

    fn frame(&self, line: &[u8]) -> Outcome<Item> {
        for (opening, kind) in EVENT_OPENINGS {
            if let Some(object) = line
                .strip_prefix(opening.as_bytes())
                .and_then(|rest| rest.strip_suffix(b"}\n"))
            {
                return Ok(Item::Event(Event {
                    kind,
                    object: self.object(object)?,
                }));
            }
        }
        #[derive(Deserialize)]
        #[serde(tag = "type", content = "object", rename_all = "UPPERCASE")]
        enum Notice {
            Bookmark(Envelope),
            Error(Envelope),
        }
        match serde_json::from_slice(line).map_err(|_| malformed("unknown event", line))? {
            Notice::Error(status) => Err(status.into_status().into()),
            Notice::Bookmark(bookmark) => Ok(Item::Bookmark {
                revision: bookmark.revision(line)?,
                ends_initial_state: bookmark
                    .metadata
                    .annotations
                    .contains_key(INITIAL_EVENTS_END),
            }),
        }
    }

    fn items(&mut self, input: &[u8], sum: &mut ListSum) -> Outcome<usize> {
        const ITEMS: &[u8] = br#""items":["#;
        let mut start = 0;
        if self.head.is_none() {
            let Some(found) = memmem::find(input, ITEMS) else {
                return Ok(0);
            };
            start = found + ITEMS.len();
            self.head = Some(input[..start].to_vec());
        }
        while let Some(end) = self.end_of_item(input, start) {
            let text = input[start..end].trim_ascii_start();
            let text = text.strip_prefix(b",").unwrap_or(text).trim_ascii_start();
            sum.add(self.item(text)?, text)?;
            start = end;
        }
        Ok(start)
    }

    fn end_page(&mut self, rest: &[u8]) -> Outcome<Page> {
        let mut text = self.head.take().unwrap_or_default();
        text.extend_from_slice(rest);
        #[derive(Deserialize)]
        struct Emptied {
            /// An item that was not split off makes this fail.
            #[serde(rename = "items")]
            _items: Option<[(); 0]>,
            #[serde(flatten)]
            envelope: Envelope,
        }
        let Emptied { envelope, .. } =
            serde_json::from_slice(&text).map_err(|_| malformed("unknown list", &text))?;
        Ok(Page {
            revision: envelope.revision(&text)?,
            token: envelope.metadata.r#continue,
        })
    }
}
