//! Rebuilds a state from its chunks, unpacking them on all cores.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, mpsc};

use bytes::{Buf, Bytes};
use prost::Message;
use tidemark_history::{History, HistoryId, Record, Revision, Value};
use tidemark_kv::replaced::NoteReader;
use tidemark_kv::{Timelines, block};

use super::{FORMAT_VERSION, Header, check, damaged, rebuild};
use crate::{Lease, Leases};

/// Keeps every core of a large machine busy, for about 32 MiB.
const BLOCKS_IN_FLIGHT: usize = 64;

/// Less than the blocks in flight, so that the cores have those to work on between two steps.
const PACK_EVERY_BYTES: usize = 16 << 20;

pub(crate) struct Restored {
    pub history: History,
    pub leases: Leases,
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
    let header = match first.split_first() {
        Some((&FORMAT_VERSION, header)) => Header::decode(header)?,
        _ => {
            return Err(damaged(
                "has an unknown format; was it written by a newer Tidemark?",
            ));
        }
    };
    check::header(&header)?;
    let mut entries = Entries {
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

    let live = history
        .draft()
        .head
        .records()
        .iter()
        .map(|record| &**record);
    Ok(Restored {
        leases: Leases::restore(leases, header.last_lease_stamp, live)
            .ok_or_else(|| damaged("has a key on a lease that it lacks"))?,
        compacted: Revision(header.compacted),
        is_read_only: header.is_read_only,
        timelines: header.timelines.into_iter().collect(),
        timeline_term: header.timeline_term,
        history,
    })
}

/// Values are packed as they arrive. Unpacked, a large state would not fit in the memory that held it.
fn read_versions(
    entries: &mut Entries<impl Iterator<Item = io::Result<Bytes>>>,
    count: u64,
) -> io::Result<Vec<Arc<Record>>> {
    let (mut versions, mut packer) = (Vec::new(), crate::packer());
    let (mut packed, mut unpacked_bytes) = (0, 0);
    for _ in 0..count {
        let version = entries.require()?;
        unpacked_bytes += version.bytes();
        versions.push(version);
        if unpacked_bytes >= PACK_EVERY_BYTES {
            packer.pack_all(versions[packed..].iter().map(|version| &**version));
            (packed, unpacked_bytes) = (versions.len(), 0);
        }
    }
    Ok(versions)
}

type Unpacked = io::Result<Vec<Arc<Record>>>;

/// Hands out entries in order, so the number of threads has no bearing on the result.
struct Entries<C> {
    chunks: C,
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
                let (mut frame, (done, unpacked)) = (chunk?, mpsc::sync_channel(1));
                let length = frame
                    .try_get_u32_le()
                    .map_err(|_| damaged("has a short chunk"))?
                    as usize;
                rayon::spawn(move || _ = done.send(unpack(&frame, length)));
                self.unpacking.push_back(unpacked);
            }
            let Some(oldest) = self.unpacking.pop_front() else {
                return Ok(None);
            };
            self.block = oldest.recv().map_err(io::Error::other)??.into_iter();
        }
        Ok(self.block.next())
    }
}

fn unpack(frame: &[u8], length: usize) -> Unpacked {
    let unreadable = |error| damaged(format_args!("is unreadable: {error}"));
    let mut raw = Vec::new();
    block::decompress(frame, length, &mut raw).map_err(unreadable)?;
    let mut notes = NoteReader::new(frame).map_err(unreadable)?;
    let record = |entry: block::Entry<'_>| {
        let value = notes.attach(Value::from(&*entry.value.read()));
        Arc::new(entry.to_record_with(value, ()))
    };
    let entries: Result<Vec<_>, _> = block::entries(&raw).collect();
    Ok(entries
        .map_err(unreadable)?
        .into_iter()
        .map(record)
        .collect())
}

fn lease(entry: &Record) -> Lease {
    Lease {
        id: entry.lease,
        ttl_seconds: entry.version,
        stamp: entry.create_revision.0 as u64,
    }
}
