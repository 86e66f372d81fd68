//! Takes watch streams and lists apart as they arrive. Only envelopes, bookmarks and errors are
//! parsed as JSON; objects are hashed.

use memchr::memmem::{self, Finder};
use serde::Deserialize;

use super::{Item, Outcome};
use crate::objects::{Collection, Contents, Fingerprint, KeyId, Revision, ending, fingerprint};
use crate::observation::{Event, EventKind, Interruption};

const EVENT_OPENINGS: [(&str, EventKind); 3] = [
    (r#"{"type":"ADDED","object":"#, EventKind::Added),
    (r#"{"type":"MODIFIED","object":"#, EventKind::Modified),
    (r#"{"type":"DELETED","object":"#, EventKind::Deleted),
];

pub fn malformed(what: &str, text: &[u8]) -> Interruption {
    Interruption::Malformed(format!(
        "{what}: {}",
        String::from_utf8_lossy(&text[..text.len().min(300)])
    ))
}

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

    fn into_interruption(self) -> Interruption {
        match (self.code, self.details.retry_after_seconds) {
            (410, _) => Interruption::TooOld,
            (429, hint) | (500.., hint @ Some(_)) => Interruption::Refused(hint),
            (code, _) => Interruption::Failed(format!("{code} {}", self.message)),
        }
    }
}

/// What an HTTP error means for the reader.
pub fn failure(code: u16, retry_after: Option<u32>, body: &[u8]) -> Interruption {
    let mut status: Envelope = serde_json::from_slice(body).unwrap_or_default();
    status.code = code;
    status.details.retry_after_seconds = retry_after;
    status.into_interruption()
}

/// Identifies the objects of one collection.
pub struct Objects {
    opening: String,
    /// The same members in the other order.
    other_opening: String,
}

impl Objects {
    pub fn new(collection: &Collection) -> Self {
        let kind = format!(r#""kind":"{}","#, collection.kind_name);
        let version = format!(r#""apiVersion":"{}","#, collection.api_version());
        Self {
            opening: format!(r#"{{{kind}{version}"metadata":"#),
            other_opening: format!(r#"{{{version}{kind}"metadata":"#),
        }
    }

    pub fn whole(&self, object: &[u8]) -> Outcome<Fingerprint> {
        let typed = object.starts_with(self.opening.as_bytes())
            || object.starts_with(self.other_opening.as_bytes());
        typed
            .then(|| fingerprint(object))
            .flatten()
            .ok_or_else(|| malformed("unknown object", object))
    }

    /// A list's items may leave out their kind.
    fn item(&self, object: &[u8]) -> Outcome<Fingerprint> {
        let untyped = object
            .starts_with(br#"{"metadata":"#)
            .then(|| fingerprint(object))
            .flatten();
        untyped.map_or_else(|| self.whole(object), Ok)
    }
}

pub struct WatchParser {
    objects: Objects,
    /// The start of a line that the last chunk cut.
    partial: Vec<u8>,
}

impl WatchParser {
    pub fn new(collection: &Collection) -> Self {
        Self {
            objects: Objects::new(collection),
            partial: Vec::new(),
        }
    }

    pub fn is_between_lines(&self) -> bool {
        self.partial.is_empty()
    }

    pub fn feed(&mut self, chunk: &[u8], items: &mut Vec<Item>) -> Outcome<()> {
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', chunk) {
            let line = &chunk[start..end];
            start = end + 1;
            if self.partial.is_empty() {
                items.push(self.line(line)?);
            } else {
                self.partial.extend_from_slice(line);
                items.push(self.line(&self.partial)?);
                self.partial.clear();
            }
        }
        self.partial.extend_from_slice(&chunk[start..]);
        Ok(())
    }

    fn line(&self, line: &[u8]) -> Outcome<Item> {
        for (opening, kind) in EVENT_OPENINGS {
            if let Some(object) = line
                .strip_prefix(opening.as_bytes())
                .and_then(|rest| rest.strip_suffix(b"}"))
            {
                return Ok(Item::Event(Event {
                    kind,
                    object: self.objects.whole(object)?,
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
            Notice::Error(status) => Err(status.into_interruption()),
            Notice::Bookmark(bookmark) => Ok(Item::Bookmark {
                revision: bookmark.revision(line)?,
                ends_initial_state: bookmark
                    .metadata
                    .annotations
                    .contains_key("k8s.io/initial-events-end"),
            }),
        }
    }
}

/// Sums a list, over one page or many.
pub struct ListParser {
    objects: Objects,
    ending: Finder<'static>,
    /// The page's text up to its first item, once that has all arrived.
    head: Option<Vec<u8>>,
    unread: Vec<u8>,
    last_key: Option<KeyId>,
    pub contents: Contents,
}

impl ListParser {
    pub fn new(collection: &Collection) -> Self {
        let (objects, ending) = (
            Objects::new(collection),
            Finder::new(ending(collection.kind)),
        );
        Self {
            objects,
            ending,
            head: None,
            unread: Vec::new(),
            last_key: None,
            contents: Contents::default(),
        }
    }

    pub fn feed(&mut self, chunk: &[u8]) -> Outcome<()> {
        const ITEMS: &[u8] = br#""items":["#;
        self.unread.extend_from_slice(chunk);
        let mut start = 0;
        if self.head.is_none() {
            let Some(found) = memmem::find(&self.unread, ITEMS) else {
                return Ok(());
            };
            start = found + ITEMS.len();
            self.head = Some(self.unread[..start].to_vec());
        }
        while let Some(found) = self.ending.find(&self.unread[start..]) {
            let end = start + found + self.ending.needle().len();
            let text = self.unread[start..end].trim_ascii_start();
            let text = text.strip_prefix(b",").unwrap_or(text).trim_ascii_start();
            let object = self.objects.item(text)?;
            if self.last_key.replace(object.key) >= Some(object.key) {
                return Err(malformed("a list item is out of key order", text));
            }
            self.contents.add(object);
            start = end;
        }
        self.unread.drain(..start);
        Ok(())
    }

    /// Returns the page's revision and its continue token, which is empty on the last page.
    pub fn end_page(&mut self) -> Outcome<(Revision, String)> {
        let mut text = self.head.take().unwrap_or_default();
        text.append(&mut self.unread);
        #[derive(Deserialize)]
        struct Page {
            /// An item that was not split off makes this fail.
            #[serde(rename = "items")]
            _items: Option<[(); 0]>,
            #[serde(flatten)]
            envelope: Envelope,
        }
        let page: Page =
            serde_json::from_slice(&text).map_err(|_| malformed("unknown list", &text))?;
        Ok((
            page.envelope.revision(&text)?,
            page.envelope.metadata.r#continue,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::objects::{Catalog, Placement, render};

    fn pods() -> (Collection, [String; 2]) {
        let pods = Catalog::new(&crate::workload::load("tidewater", &[], 0.01).unwrap(), 1)
            .collections
            .remove(0);
        let served = [1, 2].map(|key| {
            let stamped = format!(r#""metadata":{{"resourceVersion":"{key}0","#);
            render(&pods, 1, key, Placement::default(), 0).replace(r#""metadata":{"#, &stamped)
        });
        (pods, served)
    }

    fn list(text: &str, chunk: usize) -> Outcome<(Contents, (Revision, String))> {
        let mut parser = ListParser::new(&pods().0);
        text.as_bytes()
            .chunks(chunk)
            .try_for_each(|chunk| parser.feed(chunk))?;
        Ok((parser.contents, parser.end_page()?))
    }

    #[test]
    fn a_list_and_a_stream_give_the_same_contents_however_they_are_cut() {
        let (collection, [a, b]) = pods();
        let bookmark = r#"{"metadata":{"resourceVersion":"25","annotations":{"k8s.io/initial-events-end":"true"}}}"#;
        let stream = [("ADDED", &*a), ("ADDED", &*b), ("BOOKMARK", bookmark)]
            .map(|(kind, object)| format!("{{\"type\":\"{kind}\",\"object\":{object}}}\n"))
            .concat();
        let untyped = b.replace(r#""kind":"Pod","apiVersion":"v1","#, "");
        let page = format!(
            r#"{{"items":[{a},{untyped}],"metadata":{{"resourceVersion":"25","continue":"x"}}}}"#
        );
        for chunk in [1, 7, 1000, 100_000] {
            let (mut parser, mut items) = (WatchParser::new(&collection), Vec::new());
            stream
                .as_bytes()
                .chunks(chunk)
                .for_each(|chunk| parser.feed(chunk, &mut items).unwrap());
            let [
                Item::Event(a),
                Item::Event(b),
                Item::Bookmark {
                    revision: 25,
                    ends_initial_state: true,
                },
            ] = items[..]
            else {
                panic!("{items:?}")
            };
            let mut contents = Contents::default();
            [a, b].iter().for_each(|event| contents.add(event.object));
            assert_eq!(list(&page, chunk), Ok((contents, (25, "x".into()))));
        }
    }

    #[test]
    fn a_list_out_of_order_or_with_a_stranger_is_malformed() {
        let (_, [a, b]) = pods();
        for items in [
            format!("{b},{a}"),
            format!("{a},{a}"),
            format!("{a},{{}}"),
            format!("{{}},{a}"),
        ] {
            let page = format!(r#"{{"metadata":{{"resourceVersion":"25"}},"items":[{items}]}}"#);
            assert!(matches!(list(&page, 100), Err(Interruption::Malformed(_))));
        }
    }
}
