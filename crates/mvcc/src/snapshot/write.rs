//! Cuts a state into chunks.

use std::iter;

use bytes::Bytes;
use prost::Message;
use tidemark_history::{Revision, Snapshot};
use tidemark_kv::block::{self, Entry};

use super::{FORMAT_VERSION, Header};
use crate::{Lease, State};

impl State {
    /// The whole state, history included. All the work is done while iterating.
    pub fn chunks(self) -> impl Iterator<Item = Bytes> + Send {
        let floor = self.view.floor;
        self.chunks_from(floor)
    }

    /// The live keys and the leases, without history.
    pub fn chunks_of_head(self) -> impl Iterator<Item = Bytes> + Send {
        let head = self.view.revision();
        self.chunks_from(head)
    }

    fn chunks_from(self, floor: Revision) -> impl Iterator<Item = Bytes> + Send {
        iter::once_with(move || {
            let base = self
                .view
                .snapshot_at(floor)
                .expect("the floor is in the window");
            let mut blocks = Blocks {
                state: self,
                base,
                written: 0,
                raw: Vec::new(),
            };
            iter::once(blocks.header()).chain(iter::from_fn(move || blocks.next_block()))
        })
        .flatten()
    }
}

struct Blocks {
    state: State,
    base: Snapshot,
    /// Counts the entries of all three kinds.
    written: usize,
    raw: Vec<u8>,
}

impl Blocks {
    fn header(&self) -> Bytes {
        let State {
            view,
            leases,
            compacted,
        } = &self.state;
        let header = Header {
            floor: self.base.revision.0,
            revision: view.revision().0,
            compacted: compacted.0,
            last_lease_stamp: leases.last_stamp,
            leases: leases.all().len() as u64,
            records: self.base.records().len() as u64,
            events: view.events(self.base.revision, view.revision()).len() as u64,
        };
        [vec![FORMAT_VERSION], header.encode_to_vec()]
            .concat()
            .into()
    }

    fn next_block(&mut self) -> Option<Bytes> {
        let view = &self.state.view;
        let (leases, records) = (self.state.leases.all(), self.base.records());
        let records_written = self.written.saturating_sub(leases.len());
        let events_written = records_written.saturating_sub(records.len());
        let events = view
            .events(self.base.revision, view.revision())
            .skip(events_written);
        let versions = records
            .slice(records_written..records.len())
            .chain(events.map(|event| &event.record));
        let entries = leases
            .slice(self.written..leases.len())
            .map(lease_entry)
            .chain(versions.map(|record| Entry::from(&**record)));

        self.raw.clear();
        for entry in entries {
            entry.encode(&mut self.raw);
            self.written += 1;
            if self.raw.len() >= block::TARGET_BYTES {
                break;
            }
        }
        let length = self.raw.len() as u32;
        (length > 0).then(|| {
            [&length.to_le_bytes()[..], &block::compress(&self.raw)]
                .concat()
                .into()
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
