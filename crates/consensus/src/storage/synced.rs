//! A note, outside the log, of how much of its newest segment has been synced.
//!
//! The log's own evidence of a sync lies just after the records that it vouches for, usually in the
//! same block. If that block goes bad, confirmed writes look like a torn tail. So the same empty
//! record is also written to a file of its own. Its salt ties it to its segment. The segment's
//! number follows, with a checksum, so that the loss of that whole file shows too. Releases before
//! 0.7.0 neither write nor read the number.
//!
//! A note that is old, torn or missing merely shows less. The member then has an old disk, which
//! the other voters make good. An only voter has no such help, so it syncs the note as well.

use std::io;

use bytes::Buf;

use super::exists;
use super::record::RecordFile;
use crate::{Disk, File};

const NOTE_FILE: &str = "synced";
/// Where the empty record ends.
const NUMBER_OFFSET: u64 = 24;
const CHECKED_NUMBER_BYTES: usize = 12;

pub struct SyncedNote(Box<dyn File>);

impl SyncedNote {
    pub async fn open_or_create(disk: &dyn Disk) -> io::Result<Self> {
        // A name that was there at the start has been made durable by the load.
        if exists(disk, NOTE_FILE)? {
            return disk.open(NOTE_FILE).map(Self);
        }
        let file = disk.create(NOTE_FILE)?;
        disk.sync_names().await?;
        Ok(Self(file))
    }

    pub fn write(&self, number: u64, segment: &RecordFile, synced_size: u64) -> io::Result<()> {
        let mut record = Vec::new();
        segment.encode(&mut record, 0, synced_size, |_| {});
        record.extend(number.to_le_bytes());
        record.extend(crc32fast::hash(&number.to_le_bytes()).to_le_bytes());
        self.0.write_at(0, &record)
    }

    pub async fn sync(&self) -> io::Result<()> {
        self.0.sync().await
    }
}

/// How much of `segment` the note shows to have been synced.
pub fn size_of(disk: &dyn Disk, segment: &RecordFile) -> io::Result<u64> {
    if !exists(disk, NOTE_FILE)? {
        return Ok(0);
    }
    let note = disk.open(NOTE_FILE)?;
    let record = segment.try_read_in(&*note, 0, note.size()?)?;
    Ok(record.map_or(0, |record| record.metadata))
}

/// The number of a segment that has existed. Only older ones than the newest are ever trimmed.
pub fn segment_number(disk: &dyn Disk) -> io::Result<Option<u64>> {
    if !exists(disk, NOTE_FILE)? {
        return Ok(None);
    }
    let note = disk.open(NOTE_FILE)?;
    if note.size()? < NUMBER_OFFSET + CHECKED_NUMBER_BYTES as u64 {
        return Ok(None);
    }
    let mut fields = note.read_at(NUMBER_OFFSET, CHECKED_NUMBER_BYTES)?;
    let (number, checksum) = (fields.get_u64_le(), fields.get_u32_le());
    Ok((checksum == crc32fast::hash(&number.to_le_bytes())).then_some(number))
}

pub fn forget(disk: &dyn Disk) -> io::Result<()> {
    match exists(disk, NOTE_FILE)? {
        true => disk.remove(NOTE_FILE),
        false => Ok(()),
    }
}
