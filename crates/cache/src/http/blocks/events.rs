//! The compressed blocks of single small events, which all their watchers want at about the same moment.
//!
//! A thread asks the cache's table for an event once, and then remembers the answer. So its other
//! watchers find the block without a lock or an allocation.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock, Weak};

use tidemark_deflate::Effort;
use tidemark_kube::{CollectionId, Format, Renderer};
use tidemark_mirror::Record;

use super::kept::Name;
use super::{Block, Part, with_buffer};
use crate::http::HttpApi;
use crate::http::objects::Framing;

/// A fifth of a second at 15,000 pods a second, since each counts twice. A watcher that lags more
/// asks for whole runs instead.
const KEPT_BYTES: usize = 32 << 20;
/// How many events a thread remembers. That takes about 100 KB.
const REMEMBERED: usize = 1024;

/// Where an event's block is, or soon will be.
pub struct Slot {
    block: OnceLock<Arc<Block>>,
    /// While the slot lives, no other records can be at the addresses in its [`ShortName`].
    _addresses: [Option<Weak<Record>>; 2],
}

/// A [`Name`] of one or two parts, which needs no allocation.
#[derive(PartialEq, Eq, Hash)]
struct ShortName {
    collection: CollectionId,
    format: Format,
    parts: [Option<(usize, Framing)>; 2],
}

/// It does not keep the block alive, so an idle thread holds on to nothing.
type Memory = Option<(ShortName, Weak<Slot>)>;

/// The compressed block of one small event. `previous` is the event that the stream carries right
/// before it, if there is one. Objects of a kind have so much in common that it halves the size.
pub fn event(
    api: &HttpApi,
    previous: Option<Part>,
    event: Part,
    renderer: &Renderer,
    is_for_crowd: bool,
) -> Arc<Block> {
    thread_local! {
        static MEMORIES: RefCell<Vec<Memory>> = RefCell::new(Vec::from_iter((0..REMEMBERED).map(|_| None)));
    }
    let address = |(record, framing): Part| (Arc::as_ptr(record).addr(), framing);
    let name = ShortName {
        collection: renderer.collection().id,
        format: renderer.format(),
        parts: [previous.map(address), Some(address(event))],
    };
    let place = foldhash::quality::FixedState::default().hash_one(&name) as usize % REMEMBERED;
    let slot = MEMORIES.with_borrow_mut(|memories| {
        if let Some((known, slot)) = &memories[place]
            && *known == name
            && let Some(slot) = slot.upgrade()
        {
            api.metrics.blocks_shared.inc();
            return slot;
        }
        let slot = find_or_add(api, previous, event, renderer);
        memories[place] = Some((name, Arc::downgrade(&slot)));
        slot
    });
    // The first watcher to need it compresses it, and others wait: another core would take as long to wake.
    let compress = |raw: &mut Vec<u8>| {
        let mut renderer = renderer.clone();
        if let Some((record, framing)) = previous {
            framing.write(raw, &mut renderer, record);
        }
        let (start, (record, framing)) = (raw.len(), event);
        framing.write(raw, &mut renderer, record);
        // Only the few who have just had a bookmark share an event that follows no other.
        let is_widely_shared = is_for_crowd && previous.is_some();
        let effort = match is_widely_shared && api.scheduler.has_cores_to_spare() {
            true => Effort::Thorough,
            false => Effort::Quick,
        };
        Arc::new(Block::compress_from(raw, start, effort))
    };
    slot.block.get_or_init(|| with_buffer(compress)).clone()
}

fn find_or_add(
    api: &HttpApi,
    previous: Option<Part>,
    event: Part,
    renderer: &Renderer,
) -> Arc<Slot> {
    let both = [previous.unwrap_or(event), event];
    let parts = &both[usize::from(previous.is_none())..];
    let name = Arc::new(Name::new(renderer, parts));
    let mut kept = api.blocks.events.lock();
    if let Some(entry) = kept.read(&name) {
        api.metrics.blocks_shared.inc();
        return entry.block.clone();
    }
    api.metrics.blocks_made.inc();
    let slot = Arc::new(Slot {
        block: OnceLock::new(),
        _addresses: [previous, Some(event)].map(|part| Some(Arc::downgrade(part?.0))),
    });
    kept.insert(name, parts, slot.clone(), KEPT_BYTES);
    slot
}
