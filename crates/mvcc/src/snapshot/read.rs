//! Rebuilds a state from its chunks, unpacking them on all cores.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use prost::Message;
use rayon::prelude::*;
use tidemark_history::{
    Base, BaseId, History, HistoryId, LastChanges, Record, Revision, Topic, Value, portable,
};
use tidemark_kv::Timelines;
use tidemark_kv::block::{self, Malformed, take_counted, take_number};
use tidemark_kv::replaced::NoteReader;

use super::{Header, PACKED_FORMAT, PLAIN_FORMAT, check, damaged, rebuild};
use crate::{Bases, Lease, Leases};

/// Keeps every core of a large machine busy, for about 32 MiB.
const BLOCKS_IN_FLIGHT: usize = 64;

/// Less than the blocks in flight, so that the cores have those to work on between two steps.
const PACK_EVERY_BYTES: usize = 16 << 20;

pub(crate) struct Restored {
    pub history: History,
    pub leases: Leases,
    pub bases: Bases,
    pub compacted: Revision,
    pub is_read_only: bool,
    pub timelines: Timelines,
    pub timeline_term: Option<u64>,
}

pub(crate) fn read(
    identity: HistoryId,
    mut chunks: impl Iterator<Item = io::Result<Bytes>>,
) -> io::Result<Restored> {
    let first = chunks.next().ok_or_else(|| damaged("is empty"))??;
    let (header, was_packed) = match first.split_first() {
        Some((&PLAIN_FORMAT, header)) => (Header::decode(header)?, false),
        Some((&PACKED_FORMAT, header)) => (Header::decode(header)?, true),
        _ => {
            return Err(damaged(
                "has an unknown format; was it written by a newer Tidemark?",
            ));
        }
    };
    check::header(&header)?;
    let listed = header.bases.iter();
    let bases = Bases::from_iter(listed.map(|it| (it.directory.clone(), Base::new(&it.text))));
    let by_id = || Arc::new(bases.iter().map(|(_, it)| (it.id(), it)).collect());
    let mut entries = Entries {
        bases: was_packed.then(by_id),
        chunks: chunks.fuse(),
        unpacking: VecDeque::new(),
        block: Vec::new().into_iter(),
    };

    let leases = (0..header.leases).map(|_| entries.require().map(|entry| lease(&entry)));
    let leases = leases.collect::<io::Result<Vec<_>>>()?;
    check::leases(&header, &leases)?;
    let versions = read_versions(&mut entries, header.records + header.events)?;
    check::require(entries.next()?.is_none(), "goes on after its end")?;
    check::versions(&header, &versions)?;
    let (floor, head) = (Revision(header.floor), Revision(header.revision));
    let mut history = rebuild::history(identity, &versions, header.records as usize, floor, head)
        .ok_or_else(|| damaged("changes a key that it never created"))?;
    history.compact(Revision(header.compacted));
    let known_from = header.deletions_known_from.map_or(floor, Revision);
    let mut deletions = LastChanges::new(known_from);
    for (&topic, &revision) in &header.deletions {
        deletions.note(Topic(topic), Revision(revision));
    }
    history.keep_track_of_deletions(deletions);

    let live = history
        .draft()
        .head
        .records()
        .iter()
        .map(|record| &**record);
    let live = Vec::from_iter(live);
    live.par_iter().for_each(|record| record.value.leave_base());
    let leased: Vec<_> = live.into_par_iter().filter(|it| it.lease != 0).collect();
    Ok(Restored {
        leases: Leases::restore(leases, header.last_lease_stamp, leased.into_iter())
            .ok_or_else(|| damaged("has a key on a lease that it lacks"))?,
        bases,
        compacted: Revision(header.compacted),
        is_read_only: header.is_read_only,
        timelines: header.timelines.into_iter().collect(),
        timeline_term: header.timeline_term,
        history,
    })
}

/// Plain values are packed as they arrive, or a large state would not fit in the memory that held it.
fn read_versions(
    entries: &mut Entries<impl Iterator<Item = io::Result<Bytes>>>,
    count: u64,
) -> io::Result<Vec<Arc<Record>>> {
    if entries.bases.is_some() {
        return (0..count).map(|_| entries.require()).collect();
    }
    let mut versions = Vec::new();
    let (mut packed, mut unpacked_bytes) = (0, 0);
    for left in (0..count).rev() {
        let version = entries.require()?;
        unpacked_bytes += version.bytes();
        versions.push(version);
        if unpacked_bytes >= PACK_EVERY_BYTES || left == 0 {
            versions[packed..].par_iter().for_each(|it| it.value.pack());
            (packed, unpacked_bytes) = (versions.len(), 0);
        }
    }
    Ok(versions)
}

type Unpacked = Result<Vec<Arc<Record>>, Malformed>;
type BasesById = BTreeMap<BaseId, Base>;

/// Hands out entries in order, so the number of threads has no bearing on the result.
struct Entries<C> {
    chunks: C,
    /// Those that have come so far, or `None` in the plain format.
    bases: Option<Arc<BasesById>>,
    unpacking: VecDeque<mpsc::Receiver<Unpacked>>,
    block: std::vec::IntoIter<Arc<Record>>,
}

impl<C: Iterator<Item = io::Result<Bytes>>> Entries<C> {
    fn require(&mut self) -> io::Result<Arc<Record>> {
        self.next()?.ok_or_else(|| damaged("ends early"))
    }

    fn next(&mut self) -> io::Result<Option<Arc<Record>>> {
        while self.block.len() == 0 {
            for chunk in self
                .chunks
                .by_ref()
                .take(BLOCKS_IN_FLIGHT - self.unpacking.len())
            {
                let (chunk, (done, unpacked)) = (chunk?, mpsc::sync_channel(1));
                let (length, frame) = open(&chunk, self.bases.as_mut()).map_err(unreadable)?;
                let (frame, bases) = (chunk.slice_ref(frame), self.bases.clone());
                rayon::spawn(move || _ = done.send(unpack(&frame, length, bases.as_deref())));
                self.unpacking.push_back(unpacked);
            }
            let Some(oldest) = self.unpacking.pop_front() else {
                return Ok(None);
            };
            let block = oldest.recv().map_err(io::Error::other)?;
            self.block = block.map_err(unreadable)?.into_iter();
        }
        Ok(self.block.next())
    }
}

fn unreadable(error: Malformed) -> io::Error {
    damaged(format_args!("is unreadable: {error}"))
}

/// Adds a chunk's bases to `bases`. Returns the length of its block, and the rest of it.
fn open<'a>(
    mut chunk: &'a [u8],
    bases: Option<&mut Arc<BasesById>>,
) -> Result<(usize, &'a [u8]), Malformed> {
    let length = take_number(&mut chunk)?;
    if let Some(bases) = bases {
        for _ in 0..take_number(&mut chunk)? {
            let base = Base::new(take_counted(&mut chunk)?);
            Arc::make_mut(bases).insert(base.id(), base);
        }
    }
    Ok((length, chunk))
}

fn unpack(frame: &[u8], length: usize, bases: Option<&BasesById>) -> Unpacked {
    let mut raw = Vec::new();
    block::decompress(frame, length, &mut raw)?;
    let mut notes = NoteReader::new(frame)?;
    let record = |entry: Result<block::Entry<'_>, Malformed>| {
        let entry = entry?;
        let bytes = &*entry.value.read();
        let value = match bases {
            Some(bases) => {
                portable::read_inherited(bytes, |id| bases.get(&id)).ok_or(Malformed::Packing)?
            }
            None => Value::from(bytes),
        };
        Ok(Arc::new(entry.to_record_with(notes.attach(value), ())))
    };
    block::entries(&raw).map(record).collect()
}

fn lease(entry: &Record) -> Lease {
    Lease {
        id: entry.lease,
        ttl_seconds: entry.version,
        stamp: entry.create_revision.0 as u64,
    }
}
