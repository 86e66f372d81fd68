//! Takes watch streams and lists apart as they arrive, in either encoding.

mod json;
mod protobuf;
#[cfg(test)]
mod tests;

use super::{Item, Outcome};
use crate::objects::{Collection, Contents, Fingerprint, KeyId, Revision};
use crate::observation::Interruption;
use crate::workload::Encoding;

/// The annotation on the bookmark that closes an initial state.
const INITIAL_EVENTS_END: &str = "k8s.io/initial-events-end";

pub fn malformed(what: &str, text: &[u8]) -> Interruption {
    Interruption::Malformed(format!(
        "{what}: {}",
        String::from_utf8_lossy(&text[..text.len().min(300)])
    ))
}

/// Kubernetes' `Status`.
struct Status {
    code: u16,
    message: String,
    retry_after_seconds: Option<u32>,
}

impl From<Status> for Interruption {
    fn from(status: Status) -> Self {
        match (status.code, status.retry_after_seconds) {
            (410, _) => Self::TooOld,
            (429, hint) | (500.., hint @ Some(_)) => Self::Refused(hint),
            (code, _) => Self::Failed(format!("{code} {}", status.message)),
        }
    }
}

/// What an HTTP error means for the reader.
pub fn failure(code: u16, retry_after_seconds: Option<u32>, body: &[u8]) -> Interruption {
    let Status { message, .. } = protobuf::status(body).unwrap_or_else(|| json::status(body));
    Status {
        code,
        message,
        retry_after_seconds,
    }
    .into()
}

#[derive(Debug, PartialEq, Eq)]
pub struct Page {
    pub revision: Revision,
    /// Empty on the last page.
    pub token: String,
}

/// One collection's answers in one encoding.
trait Format: Send {
    /// An object that states its kind, as in a get or an event.
    fn object(&self, object: &[u8]) -> Outcome<Fingerprint>;

    /// How many bytes of `input` complete the watch frame that starts with `begun`, if it has enough.
    fn rest_of_frame(&self, begun: &[u8], input: &[u8]) -> Option<usize>;

    fn frame(&self, frame: &[u8]) -> Outcome<Item>;

    /// Sums the whole items in the next part of a page. Returns how many bytes it is done with.
    fn items(&mut self, input: &[u8], sum: &mut ListSum) -> Outcome<usize>;

    /// Ends a page, given the bytes that `items` left.
    fn end_page(&mut self, rest: &[u8]) -> Outcome<Page>;
}

fn format(collection: &Collection, encoding: Encoding) -> Box<dyn Format> {
    match encoding {
        Encoding::Json => Box::new(json::Json::new(collection)),
        Encoding::Protobuf => Box::new(protobuf::Protobuf::new(collection)),
    }
}

/// The answer to a get.
pub fn object(collection: &Collection, encoding: Encoding, body: &[u8]) -> Outcome<Fingerprint> {
    format(collection, encoding).object(body)
}

pub struct WatchParser {
    format: Box<dyn Format>,
    /// The start of a frame that the last chunk cut.
    partial: Vec<u8>,
}

impl WatchParser {
    pub fn new(collection: &Collection, encoding: Encoding) -> Self {
        Self {
            format: format(collection, encoding),
            partial: Vec::new(),
        }
    }

    pub fn is_between_frames(&self) -> bool {
        self.partial.is_empty()
    }

    pub fn feed(&mut self, mut chunk: &[u8], items: &mut Vec<Item>) -> Outcome<()> {
        while let Some(length) = self.format.rest_of_frame(&self.partial, chunk) {
            let (end, later) = chunk.split_at(length);
            chunk = later;
            if self.partial.is_empty() {
                items.push(self.format.frame(end)?);
            } else {
                self.partial.extend_from_slice(end);
                items.push(self.format.frame(&self.partial)?);
                self.partial.clear();
            }
        }
        self.partial.extend_from_slice(chunk);
        Ok(())
    }
}

#[derive(Default)]
struct ListSum {
    last_key: Option<KeyId>,
    contents: Contents,
}

impl ListSum {
    fn add(&mut self, object: Fingerprint, bytes: &[u8]) -> Outcome<()> {
        if self.last_key.replace(object.key) >= Some(object.key) {
            return Err(malformed("a list item is out of key order", bytes));
        }
        self.contents.add(object);
        Ok(())
    }
}

/// Sums a list, over one page or many.
pub struct ListParser {
    format: Box<dyn Format>,
    unread: Vec<u8>,
    sum: ListSum,
}

impl ListParser {
    pub fn new(collection: &Collection, encoding: Encoding) -> Self {
        Self {
            format: format(collection, encoding),
            unread: Vec::new(),
            sum: ListSum::default(),
        }
    }

    pub fn feed(&mut self, chunk: &[u8]) -> Outcome<()> {
        self.unread.extend_from_slice(chunk);
        let taken = self.format.items(&self.unread, &mut self.sum)?;
        self.unread.drain(..taken);
        Ok(())
    }

    pub fn end_page(&mut self) -> Outcome<Page> {
        self.format.end_page(&std::mem::take(&mut self.unread))
    }

    pub fn contents(&self) -> Contents {
        self.sum.contents
    }
}
