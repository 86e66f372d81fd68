//! Finds a topic's events in a long run of the window without testing each one.
//!
//! Every event carries a Bloom filter of its topics. After a restart, thousands of watchers each
//! search the same seconds of events for their own few. So the filters of a block of events are
//! turned on their side, once, into one bitmap for each filter bit. Four of those bitmaps then say
//! which events of the block may be on a topic, 64 events at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;

use crate::topic::TopicFilter;
use crate::{Event, Indexes, Topic, View};

/// A block's bitmaps take 32 bytes for each event, and only once somebody has searched it.
const BLOCK_EVENTS: usize = 512;
/// A whole fleet searches at once, so each takes the lock on the blocks once for this many.
const BLOCKS_PER_LOOKUP: usize = 32;

/// One bit for each event of a block.
type Bitmap = [u64; BLOCK_EVENTS / 64];

/// For each bit of a filter, the events whose filters have it.
struct Block(Box<[Bitmap]>);

/// The blocks that have been searched, by number. All views of one history share them, since an
/// event keeps its serial number while the window moves.
#[derive(Default)]
pub(crate) struct Blocks(RwLock<BTreeMap<i64, Arc<OnceLock<Block>>>>);

impl Block {
    fn new(filters: impl Iterator<Item = TopicFilter>) -> Self {
        let mut bitmaps = vec![Bitmap::default(); TopicFilter::BITS];
        for (event, filter) in filters.enumerate() {
            for bit in set_bits(filter.words()) {
                bitmaps[bit][event / 64] |= 1 << (event % 64);
            }
        }
        Self(bitmaps.into())
    }

    fn events_on(&self, topics: [Topic; 2]) -> Bitmap {
        let bitmaps = topics.map(|topic| TopicFilter::bits_of(topic).map(|bit| &self.0[bit]));
        let bitmaps = bitmaps.as_flattened();
        std::array::from_fn(|word| bitmaps.iter().fold(!0, |all, bitmap| all & bitmap[word]))
    }
}

impl Blocks {
    /// Those of the blocks with these numbers that may have events on both `topics`, and which events.
    fn events_on(
        &self,
        mut numbers: Range<i64>,
        topics: [Topic; 2],
        build: impl Fn(i64) -> Block,
    ) -> Vec<(i64, Bitmap)> {
        let mut found = Vec::new();
        while !numbers.is_empty() {
            for (&number, cell) in self.0.read().range(numbers.clone()) {
                let Some(block) = cell.get().filter(|_| number == numbers.start) else {
                    break;
                };
                let events = block.events_on(topics);
                if events.iter().any(|&word| word != 0) {
                    found.push((number, events));
                }
                numbers.start += 1;
            }
            if !numbers.is_empty() {
                let cell = self.0.write().entry(numbers.start).or_default().clone();
                let events = cell.get_or_init(|| build(numbers.start)).events_on(topics);
                found.push((numbers.start, events));
                numbers.start += 1;
            }
        }
        found
    }

    /// Forgets the blocks that end before the event with this serial number.
    pub(crate) fn forget_before(&self, serial: i64) {
        let first_kept = serial.div_euclid(BLOCK_EVENTS as i64);
        let is_stale = |blocks: &BTreeMap<i64, _>| blocks.range(..first_kept).next().is_some();
        if is_stale(&self.0.read()) {
            self.0.write().retain(|&number, _| number >= first_kept);
        }
    }
}

impl<I: Indexes> View<I> {
    /// The events at these positions of the window that may be on both `topics`, with their positions.
    pub(crate) fn search(
        &self,
        topics: [Topic; 2],
        positions: Range<usize>,
    ) -> impl Iterator<Item = (usize, &Event<I::Note>)> {
        let length = BLOCK_EVENTS as i64;
        let number_at = |position: usize| (self.first_serial + position as i64).div_euclid(length);
        let first_of = move |number: i64| number * length - self.first_serial;
        let Range { start, end } = positions.start..positions.end.max(positions.start);
        // The events of a short run, and of a block that the window has only a part of, are tested one by one.
        let first_whole = number_at(start) + i64::from(first_of(number_at(start)) < 0);
        let numbers = first_whole..number_at(end);
        let (numbers, blocks_start, blocks_end) = match end - start >= BLOCK_EVENTS {
            true => {
                let from = start.max(first_of(numbers.start) as usize);
                (numbers.clone(), from, first_of(numbers.end) as usize)
            }
            false => (0..0, end, end),
        };
        let one_by_one = move |run: Range<usize>| {
            let events = run.clone().zip(self.window.slice(run));
            events.filter(move |(_, event)| topics.iter().all(|&it| event.may_concern(it)))
        };
        let events_of = move |number: i64| {
            let first = first_of(number) as usize;
            self.window.slice(first..first + BLOCK_EVENTS)
        };
        let build = move |number| Block::new(events_of(number).map(|event| event.topics));
        let in_block = move |(number, bitmap): (i64, Bitmap)| {
            let (first, mut events, mut next) = (first_of(number) as usize, events_of(number), 0);
            let places = set_bits(bitmap).filter(move |place| first + place >= start);
            places.map(move |place| {
                let skipped = place - std::mem::replace(&mut next, place + 1);
                let event = events.nth(skipped).expect("the block is whole");
                (first + place, event)
            })
        };
        let blocks = (numbers.clone().step_by(BLOCKS_PER_LOOKUP)).flat_map(move |first| {
            let some = first..numbers.end.min(first + BLOCKS_PER_LOOKUP as i64);
            self.blocks.events_on(some, topics, build)
        });
        one_by_one(start..blocks_start)
            .chain(blocks.flat_map(in_block))
            .chain(one_by_one(blocks_end..end))
    }
}

/// The places of the bits that are set, in ascending order.
fn set_bits<const WORDS: usize>(mut words: [u64; WORDS]) -> impl Iterator<Item = usize> {
    let mut word = 0;
    std::iter::from_fn(move || {
        while *words.get(word)? == 0 {
            word += 1;
        }
        let bit = words[word].trailing_zeros() as usize;
        words[word] &= words[word] - 1;
        Some(word * 64 + bit)
    })
}

#[test]
fn a_search_finds_what_a_scan_does_wherever_it_and_the_window_begin_and_end() {
    use crate::{History, HistoryId, Record, Revision};

    let record = |revision: i64| {
        let key = format!("/{}/{}", revision % 2, revision % 37);
        Arc::new(Record::tombstone(key.as_bytes().into(), Revision(revision)))
    };
    let mut history = History::without_state(HistoryId(1), Revision(1300), ());
    history.prepend(Revision(0), (1..=1300).map(|it| (record(it), None)));
    (1301..20_000).for_each(|it| history.pass_on(record(it), None, false));
    let (view, edges) = (history.draft(), [0, 275, 276, 277, 787, 788, 1300, 19_999]);
    for names in [["/1/5", "/1/5"], ["/1/5", "/1/"], ["/", "/0/"]] {
        let topics = names.map(|name| Topic::of_name(name.as_bytes()));
        let is_on_both = |event: &Event| topics.iter().all(|&it| event.may_concern(it));
        for run in edges.iter().flat_map(|&start| edges.map(|end| start..end)) {
            let scanned = (run.clone()).filter(|&at| is_on_both(view.window.get(at).unwrap()));
            let found = view.search(topics, run.clone());
            let found = found.inspect(|(at, event)| assert_eq!(event.revision.0, *at as i64 + 1));
            assert!(found.map(|(at, _)| at).eq(scanned), "{names:?} in {run:?}");
        }
    }
}
