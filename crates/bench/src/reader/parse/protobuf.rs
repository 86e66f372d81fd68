//! Reads Kubernetes' protobuf. Objects are hashed, not decoded.

use super::{Format, INITIAL_EVENTS_END, ListSum, Page, Status, malformed};
use crate::objects::protobuf::{
    ANNOTATIONS, ENVELOPE_END, METADATA, OBJECT, RESOURCE_VERSION, entry, fingerprint, opening,
    unwrap,
};
use crate::objects::wire::{at, number_at, take_field, take_header};
use crate::objects::{Collection, Fingerprint, decimal};
use crate::observation::{Event, EventKind};
use crate::reader::{Item, Outcome};

/// A watch's frame begins with its length in this many big-endian bytes.
const LENGTH_BYTES: usize = 4;
const EVENT_TYPE: [u32; 1] = [1];
const EVENT_OBJECT: [u32; 2] = [2, 1];
const LIST_ITEMS: u32 = 2;
const LIST_RESOURCE_VERSION: [u32; 1] = [2];
const LIST_CONTINUE: [u32; 1] = [3];
const STATUS_MESSAGE: [u32; 1] = [3];
const STATUS_DETAILS: [u32; 1] = [5];
const STATUS_CODE: u32 = 6;
const DETAILS_RETRY_AFTER: u32 = 5;

/// `None` if the body is not protobuf.
pub fn status(body: &[u8]) -> Option<Status> {
    let status = unwrap(body)?;
    let retry_after = number_at(at(status, &STATUS_DETAILS), DETAILS_RETRY_AFTER);
    Some(Status {
        code: number_at(status, STATUS_CODE).unwrap_or(0) as u16,
        message: String::from_utf8_lossy(at(status, &STATUS_MESSAGE)).into(),
        // Go writes a zero where there is no hint.
        retry_after_seconds: retry_after
            .map(|seconds| seconds as u32)
            .filter(|&seconds| seconds > 0),
    })
}

pub struct Protobuf {
    object_opening: Vec<u8>,
    list_opening: Vec<u8>,
    /// The bytes of the current page's list that are still to come, once its length has arrived.
    list_left: Option<usize>,
    list_metadata: Vec<u8>,
}

impl Protobuf {
    pub fn new(collection: &Collection) -> Self {
        let (version, kind) = (collection.api_version(), &collection.kind_name);
        Self {
            object_opening: opening(&version, kind),
            list_opening: opening(&version, &format!("{kind}List")),
            list_left: None,
            list_metadata: Vec::new(),
        }
    }

    /// What an envelope of the collection's kind holds.
    fn unwrap<'a>(&self, envelope: &'a [u8]) -> Option<&'a [u8]> {
        let mut rest = envelope.strip_prefix(&self.object_opening[..])?;
        let (number, object) = take_field(&mut rest)?;
        (number == OBJECT && rest == ENVELOPE_END).then_some(object)
    }

    fn bookmark(&self, envelope: &[u8]) -> Option<Item> {
        let metadata = at(self.unwrap(envelope)?, &[METADATA]);
        Some(Item::Bookmark {
            revision: decimal(at(metadata, &[RESOURCE_VERSION]))?,
            ends_initial_state: entry(metadata, ANNOTATIONS, INITIAL_EVENTS_END).is_some(),
        })
    }
}

impl Format for Protobuf {
    fn object(&self, envelope: &[u8]) -> Outcome<Fingerprint> {
        self.unwrap(envelope)
            .and_then(fingerprint)
            .ok_or_else(|| malformed("unknown object", envelope))
    }

    fn rest_of_frame(&self, begun: &[u8], input: &[u8]) -> Option<usize> {
        let mut bytes = begun.iter().chain(input);
        let length = (0..LENGTH_BYTES).try_fold(0, |length, _| {
            Some(length << 8 | usize::from(*bytes.next()?))
        })?;
        Some(LENGTH_BYTES + length - begun.len()).filter(|&rest| rest <= input.len())
    }

    fn frame(&self, frame: &[u8]) -> Outcome<Item> {
        let event = &frame[LENGTH_BYTES..];
        let envelope = at(event, &EVENT_OBJECT);
        let unknown = || malformed("unknown event", frame);
        let kind = match at(event, &EVENT_TYPE) {
            b"ADDED" => EventKind::Added,
            b"MODIFIED" => EventKind::Modified,
            b"DELETED" => EventKind::Deleted,
            b"BOOKMARK" => return self.bookmark(envelope).ok_or_else(unknown),
            b"ERROR" => return Err(status(envelope).ok_or_else(unknown)?.into()),
            _ => return Err(unknown()),
        };
        let object = self.object(envelope)?;
        Ok(Item::Event(Event { kind, object }))
    }

    fn items(&mut self, input: &[u8], sum: &mut ListSum) -> Outcome<usize> {
        let mut rest = input;
        let left = match self.list_left {
            Some(left) => left,
            None => {
                // What never turns out to be a list is left over, which `end_page` reports.
                rest = input
                    .strip_prefix(&self.list_opening[..])
                    .unwrap_or_default();
                let Some((OBJECT, length)) = take_header(&mut rest) else {
                    return Ok(0);
                };
                length
            }
        };
        let arrived = left.min(rest.len());
        let mut list = &rest[..arrived];
        while let Some((number, value)) = take_field(&mut list) {
            match (number, fingerprint(value)) {
                (METADATA, _) => self.list_metadata = value.to_vec(),
                (LIST_ITEMS, Some(object)) => sum.add(object, value)?,
                _ => return Err(malformed("unknown object", value)),
            }
        }
        let taken = arrived - list.len();
        self.list_left = Some(left - taken);
        Ok(input.len() - rest.len() + taken)
    }

    fn end_page(&mut self, rest: &[u8]) -> Outcome<Page> {
        let metadata = std::mem::take(&mut self.list_metadata);
        let whole = self.list_left.take() == Some(0) && rest == ENVELOPE_END;
        Ok(Page {
            revision: decimal(at(&metadata, &LIST_RESOURCE_VERSION))
                .filter(|_| whole)
                .ok_or_else(|| malformed("unknown list", rest))?,
            token: String::from_utf8_lossy(at(&metadata, &LIST_CONTINUE)).into(),
        })
    }
}
