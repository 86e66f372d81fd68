//! Gives an object a twin in the encoding that it is not stored in, which its readers share.
//!
//! A twin is a value like any stored one: with a layout, and with no revision of its own. Packing and
//! keeping it costs more than making it, and most are read only once or at one moment. So at first it
//! stays unpacked, until newer ones push it out. One that had to be made for several answers is
//! packed, and lives as long as that version of the object. A large answer in JSON would only push out
//! its own twins. So it proves that its objects convert, and converts each as it is written.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};

use once_cell::race::OnceBox;
use parking_lot::Mutex;
use tidemark_history::{Revision, Value, ValueRef};

use crate::collection::Collection;
use crate::decoded::{Layout, Object};
use crate::format::{Encoding, Shape};
use crate::protobuf::envelope::Type;
use crate::protobuf::{self, Mismatch};
use crate::render::{Stored, write_json};

/// The most that one collection's unpacked twins take.
const MAX_RECENT_BYTES: usize = 128 << 20;
/// A twin is kept for good once it has been made for this many answers.
const ANSWERS_TO_KEEP: u8 = 3;

/// One object's twins: that of its metadata alone, and that of all of it. Every object has this, and
/// a `OnceLock` would be twice as large.
#[derive(Debug, Default)]
pub(crate) struct Conversions(OnceBox<Arc<[Slot; 2]>>);

#[derive(Debug, Default)]
struct Slot {
    /// The twin that is kept for good, or why there can be none.
    settled: OnceLock<Result<Box<Twin>, Arc<String>>>,
    /// Locked while a twin is being made.
    recent: Mutex<Recent>,
}

#[derive(Debug, Default)]
struct Recent {
    twin: Option<Arc<Twin>>,
    answers: u8,
    /// The conversion is known to succeed.
    is_proven: bool,
}

/// The slots with unpacked twins, oldest first. Each has its position in its pair, and the twin's length.
#[derive(Default)]
struct RecentSlots {
    slots: VecDeque<(Weak<[Slot; 2]>, usize, usize)>,
    bytes: usize,
}

/// What a collection's conversions share, for each encoding that they produce.
#[derive(Debug, Default)]
pub(crate) struct Converter([Target; 2]);

#[derive(Default)]
struct Target {
    recent: Mutex<RecentSlots>,
    /// The failure that a reader met last. It is gone once its object has left memory.
    last_failure: Mutex<Weak<String>>,
}

#[derive(Debug)]
struct Twin {
    value: Value,
    layout: Layout,
}

impl Converter {
    /// Whether the last object that did not convert to `encoding` is still in memory.
    pub fn has_failed(&self, encoding: Encoding) -> bool {
        self.0[encoding as usize].last_failure.lock().strong_count() > 0
    }
}

impl Conversions {
    /// Whether [`Object::with_twin`] has nothing to convert just now.
    pub fn is_ready(&self, is_whole: bool) -> bool {
        let Some(slot) = self.0.get().map(|slots| &slots[usize::from(is_whole)]) else {
            return false;
        };
        slot.settled.get().is_some() || slot.recent.try_lock().is_some_and(|it| it.twin.is_some())
    }
}

impl Target {
    /// Counts a new unpacked twin, and drops the oldest to make room for it.
    fn note_recent(&self, slots: &Arc<[Slot; 2]>, position: usize, length: usize) {
        let bytes = length + size_of::<([Slot; 2], Twin)>();
        let mut recent = self.recent.lock();
        recent
            .slots
            .push_back((Arc::downgrade(slots), position, bytes));
        recent.bytes += bytes;
        let mut oldest = Vec::new();
        while recent.bytes > MAX_RECENT_BYTES
            && let Some((slots, position, bytes)) = recent.slots.pop_front()
        {
            recent.bytes -= bytes;
            oldest.push((slots, position));
        }
        drop(recent);
        for (slots, position) in oldest {
            if let Some(slots) = slots.upgrade() {
                slots[position].recent.lock().twin = None;
            }
        }
    }
}

impl Object {
    /// Tries to prove that this object, which is `stored`, converts to JSON for a new answer.
    pub(crate) fn prove_convertible(
        &self,
        collection: &Collection,
        stored: Stored,
        is_whole: bool,
    ) -> bool {
        let Layout::Protobuf(layout) = &self.layout else {
            return false;
        };
        let slot = &self.conversions.0.get_or_init(Box::default)[usize::from(is_whole)];
        let mut recent = slot.recent.lock();
        if !recent.is_proven {
            let message = collection.message_of(is_whole);
            recent.is_proven = layout.is_convertible(message, &stored.value.read(), is_whole);
        }
        recent.answers = recent.answers.saturating_add(recent.is_proven.into());
        recent.is_proven
    }

    /// Shows the twin in `encoding` of this object, which is `stored`, or says why it has none. If it
    /// has to be made, `is_new_answer` says whether that counts towards keeping it.
    pub(crate) fn with_twin<T>(
        &self,
        collection: &Collection,
        stored: Stored,
        encoding: Encoding,
        is_whole: bool,
        is_new_answer: bool,
        show: impl FnOnce(&Layout, Stored) -> T,
    ) -> Result<T, &str> {
        let target = &collection.converter.0[encoding as usize];
        let (slots, position) = (
            self.conversions.0.get_or_init(Box::default),
            usize::from(is_whole),
        );
        let slot = &slots[position];
        if slot.settled.get().is_none()
            && let mut recent = slot.recent.lock()
            && slot.settled.get().is_none()
        {
            if let Some(twin) = recent.twin.clone() {
                drop(recent);
                return Ok(twin.show(stored, show));
            }
            recent.answers = recent.answers.saturating_add(is_new_answer.into());
            let is_kept = recent.answers >= ANSWERS_TO_KEEP;
            let converted = convert(collection, &self.layout, stored, is_whole, recent.is_proven);
            let outcome = match converted {
                Ok((bytes, layout)) if recent.is_proven && !is_new_answer && !is_kept => {
                    drop(recent);
                    let value = ValueRef::Slice(&bytes);
                    return Ok(show(&layout, Stored { value, ..stored }));
                }
                Ok(converted) if !is_kept => {
                    let twin = recent.twin.insert(Arc::new(converted.into())).clone();
                    drop(recent);
                    target.note_recent(slots, position, twin.value.len());
                    return Ok(twin.show(stored, show));
                }
                Ok(converted) => {
                    let twin = Twin::from(converted);
                    twin.value.pack();
                    Ok(Box::new(twin))
                }
                Err(mismatch) => Err(mismatch.to_string().into()),
            };
            _ = slot.settled.set(outcome);
        }
        let settled = slot.settled.get().expect("it has been set");
        // Noted at every meeting, since the object may have been converted under an earlier catalog.
        let shown = settled.as_deref().map(|twin| twin.show(stored, show));
        shown.map_err(|why| {
            *target.last_failure.lock() = Arc::downgrade(why);
            why.as_str()
        })
    }
}

/// Converts the object as a client would be sent it, which has its name and one place for a
/// revision.
fn convert(
    collection: &Collection,
    layout: &Layout,
    stored: Stored,
    is_whole: bool,
    is_proven: bool,
) -> Result<(Vec<u8>, Layout), Mismatch> {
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
    match layout {
        Layout::Json(layout) => {
            write_json(&mut source, collection, layout, stored, shape, false);
            let object = protobuf::from_json(message, &source)?;
            source.clear();
            Type::new("", "").wrap(&mut source, &object);
            let twin = protobuf::decode_layout(message, &source)?;
            Ok((source, Layout::Protobuf(twin)))
        }
        Layout::Protobuf(layout) => {
            layout.write(&mut source, collection, stored, is_whole);
            let (json, twin) = protobuf::to_json(collection, message, &source, is_proven)?;
            Ok((json, Layout::Json(twin)))
        }
    }
}

impl From<(Vec<u8>, Layout)> for Twin {
    fn from((bytes, layout): (Vec<u8>, Layout)) -> Self {
        let value = Value::from(&bytes[..]);
        Self { value, layout }
    }
}

impl Twin {
    /// Shows `stored` with this value in place of its own.
    fn show<T>(&self, stored: Stored, show: impl FnOnce(&Layout, Stored) -> T) -> T {
        let value = ValueRef::Value(&self.value);
        show(&self.layout, Stored { value, ..stored })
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

#[test]
fn a_twin_is_dropped_for_newer_ones_until_several_answers_have_needed_it() {
    let catalog = crate::Catalog::new("/registry/", "").unwrap();
    let (key, value) = (b"/registry/pods/a/b", br#"{"spec":{"nodeName":"n"}}"#);
    let pods = catalog.collection_of(key).unwrap();
    let stored = Stored {
        key,
        value: ValueRef::Slice(value),
        decoded: &crate::decode(pods, value),
        revision: Revision(7),
    };
    let (shape, encoding) = (Shape::Object, Encoding::Protobuf);
    let mut renderer = crate::Renderer::new(pods.clone(), crate::Format { shape, encoding });
    let target = &pods.converter.0[encoding as usize];
    let push_out = || target.note_recent(&Arc::default(), 0, MAX_RECENT_BYTES);
    let mut first = None;
    for answer in 1..=ANSWERS_TO_KEEP + 1 {
        renderer.prepare(stored).unwrap();
        assert!(!renderer.must_convert(stored.decoded));
        for _ in 0..2 {
            let mut out = Vec::new();
            renderer.object(&mut out, stored, 0).unwrap();
            assert_eq!(*first.get_or_insert(out.clone()), out);
            push_out();
            assert_eq!(
                renderer.must_convert(stored.decoded),
                answer < ANSWERS_TO_KEEP
            );
        }
    }
}

#[test]
fn a_large_answer_leaves_no_twin_until_several_have_needed_it() {
    let catalog = crate::Catalog::new("/registry/", "").unwrap();
    let (key, value) = (
        b"/registry/pods/a/b",
        b"k8s\0\x0a\x00\x12\x05\x12\x03\x52\x01n",
    );
    let pods = catalog.collection_of(key).unwrap();
    let stored = Stored {
        key,
        value: ValueRef::Slice(value),
        decoded: &crate::decode(pods, value),
        revision: Revision(7),
    };
    let (shape, encoding) = (Shape::Object, Encoding::Json);
    let renderer = crate::Renderer::new(pods.clone(), crate::Format { shape, encoding });
    for answer in 1..=ANSWERS_TO_KEEP {
        let mut out = Vec::new();
        renderer.prepare_lazily(stored).unwrap();
        renderer.list_item(&mut out, stored, true, 0).unwrap();
        let expected = r#"{"metadata":{"name":"b","namespace":"a","resourceVersion":"7"},"spec":{"containers":null,"nodeName":"n"}}"#;
        assert_eq!(String::from_utf8(out).unwrap(), expected);
        assert_eq!(
            renderer.must_convert(stored.decoded),
            answer < ANSWERS_TO_KEEP
        );
    }
}
