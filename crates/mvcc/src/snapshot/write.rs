//! Cuts a state into chunks.

use std::collections::{BTreeSet, VecDeque};
use std::iter;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use tidemark_history::{BaseId, KnownBases, LastChanges, Record, Tree, ValueRef, portable};
use tidemark_kv::block::{self, Entry};
use tidemark_kv::replaced::NoteWriter;

use super::{Header, PACKED_FORMAT, PLAIN_FORMAT};
use crate::{Lease, Rebase, State};

enum Extent {
    WithHistory,
    Head,
}

impl State {
    /// The whole state, history included. All the work is done while iterating.
    pub fn chunks(self) -> impl Iterator<Item = Bytes> + Send {
        self.chunks_for(KnownBases::ALL)
    }

    /// The same for a reader that knows these bases.
    pub fn chunks_for(self, known: KnownBases) -> impl Iterator<Item = Bytes> + Send {
        self.chunks_of(Extent::WithHistory, Some(known))
    }

    /// The live keys and the leases, without history. A store that starts from them takes writes.
    ///
    /// They are plain, and lack the bases, which may hold bytes that only deleted values had.
    pub fn chunks_of_head(mut self) -> impl Iterator<Item = Bytes> + Send {
        self.is_read_only = false;
        (self.bases, self.timelines, self.timeline_term) = Default::default();
        self.chunks_of(Extent::Head, None)
    }

    /// The size of what a chunk other than the first holds.
    pub fn unpacked_bytes(mut chunk: &[u8]) -> usize {
        chunk.get_u32_le() as usize
    }

    fn chunks_of(
        self,
        extent: Extent,
        packed_for: Option<KnownBases>,
    ) -> impl Iterator<Item = Bytes> + Send {
        iter::once_with(move || {
            let Self {
                view,
                leases,
                bases,
                is_read_only,
                timelines,
                timeline_term,
                compacted,
            } = self;
            let (floor, deletions) = match extent {
                Extent::WithHistory => (view.floor, view.trimmed_deletions()),
                Extent::Head => (view.revision(), None),
            };
            let oldest = view.snapshot_at(floor).expect("the floor is in the window");
            let events = view.events(floor, view.revision());
            let header = Header {
                deletions_known_from: deletions.as_ref().map(|it| it.known_from().0),
                deletions: (deletions.iter().flat_map(LastChanges::iter))
                    .map(|(topic, revision)| (topic.0, revision.0))
                    .collect(),
                floor: floor.0,
                revision: view.revision().0,
                compacted: compacted.0,
                last_lease_stamp: leases.last_stamp,
                leases: leases.all().len() as u64,
                records: oldest.records().len() as u64,
                events: events.len() as u64,
                is_read_only,
                timelines: timelines.iter().collect(),
                timeline_term,
                bases: Vec::from_iter(bases.iter().map(|(directory, base)| Rebase {
                    directory,
                    text: Bytes::copy_from_slice(base.text()),
                    replaces: None,
                })),
            };
            let format = packed_for.map_or(PLAIN_FORMAT, |_| PACKED_FORMAT);
            let header = [vec![format], header.encode_to_vec()].concat();
            let mut blocks = Blocks {
                leases: leases.all().clone(),
                records: oldest.records().clone(),
                leases_written: 0,
                records_written: 0,
                events: events.map(|event| event.record.clone()).collect(),
                packed_for,
                written_bases: BTreeSet::new(),
                raw: Vec::new(),
            };
            iter::once(header.into()).chain(iter::from_fn(move || blocks.next_block()))
        })
        .flatten()
    }
}

/// What is still to be written. It holds no view, and lets go of what it has written, so that the
/// history which is trimmed meanwhile can be freed.
struct Blocks {
    leases: Tree<Lease>,
    leases_written: usize,
    records: Tree<Arc<Record>>,
    records_written: usize,
    events: VecDeque<Arc<Record>>,
    /// The bases that the reader knows, or `None` in the plain format.
    packed_for: Option<KnownBases>,
    written_bases: BTreeSet<BaseId>,
    raw: Vec<u8>,
}

impl Blocks {
    fn next_block(&mut self) -> Option<Bytes> {
        let raw = &mut self.raw;
        raw.clear();
        let mut notes = NoteWriter::default();
        let mut has_room = true;
        let mut bases = Vec::new();
        let mut add = |entry: Entry<'_>, is_event: bool| {
            match (entry.value, self.packed_for) {
                // Only events name bases, so that their texts go when the history of 0.6.0 does.
                (ValueRef::Value(value), Some(known)) if is_event => {
                    entry.encode_with(raw, |raw| {
                        let base = portable::write_inherited(value, known, raw);
                        bases.extend(base.filter(|it| self.written_bases.insert(it.id())));
                    })
                }
                (ValueRef::Value(value), Some(known)) => entry.encode_with(raw, |raw| {
                    portable::write(value, known, raw);
                }),
                _ => entry.encode(raw),
            }
            notes.push(&entry);
            raw.len() + notes.bytes() < block::TARGET_BYTES
        };
        let mut leases = self.leases.slice(self.leases_written..usize::MAX);
        while has_room && let Some(lease) = leases.next() {
            has_room = add(lease_entry(lease), false);
            self.leases_written += 1;
        }
        let mut records = self.records.slice(self.records_written..usize::MAX);
        while has_room && let Some(record) = records.next() {
            has_room = add(Entry::from(&**record), false);
            self.records_written += 1;
        }
        if self.records_written == self.records.len() {
            (self.records, self.records_written) = Default::default();
        }
        while has_room && let Some(record) = self.events.pop_front() {
            has_room = add(Entry::from(&*record), true);
        }
        let length = raw.len() as u32;
        (length > 0).then(|| {
            let mut chunk = length.to_le_bytes().to_vec();
            if self.packed_for.is_some() {
                chunk.put_u32_le(bases.len() as u32);
                for base in bases {
                    chunk.put_u32_le(base.text().len() as u32);
                    chunk.put_slice(base.text());
                }
            }
            chunk.extend(block::compress(raw));
            notes.append_to(&mut chunk);
            chunk.into()
        })
    }
}

fn lease_entry(lease: &Lease) -> Entry<'_> {
    Entry {
        key: &[],
        value: Default::default(),
        create_revision: lease.stamp as i64,
        mod_revision: 0,
        version: lease.ttl_seconds,
        lease: lease.id,
    }
}
