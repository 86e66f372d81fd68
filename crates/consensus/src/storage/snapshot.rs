//! Snapshot files: a header record, the state machine's chunks, and an end record.

use std::io;

use bytes::Bytes;
use prost::Message;

use super::record::{FILE_HEADER_BYTES, RecordFile, Series, decode, temporary_name};
use crate::disk::MayRest;
use crate::wire::{Membership, Position, SnapshotHeader};
use crate::{Disk, MAX_CHUNK_BYTES, MemberId, StateMachine};

pub const SNAPSHOTS: Series = Series("snapshot");
const MORE: u64 = 0;
const END: u64 = 1;
/// A log sync can queue behind whatever else is dirty on the device, so little is left dirty.
const SYNC_EVERY_BYTES: u64 = 2 << 20;
/// Enough for the log until a snapshot that does not fit has been removed again.
const ROOM_FOR_LOG_BYTES: u64 = 32 << 20;

/// Writes a snapshot. Dropping it unfinished removes what it wrote.
pub struct SnapshotWriter<'a> {
    disk: &'a dyn Disk,
    cleanup: Cleanup<'a>,
    file: RecordFile,
    index: u64,
    size: u64,
    synced_size: u64,
}

/// Holds the temporary name, unless the file is to outlive its writer.
struct Cleanup<'a>(&'a dyn Disk, Option<String>);

impl Drop for Cleanup<'_> {
    fn drop(&mut self) {
        // Fails once the file has its real name. Any other leftover goes at the next start.
        let _ = self.1.as_ref().map(|name| self.0.remove(name));
    }
}

impl<'a> SnapshotWriter<'a> {
    pub fn create(disk: &'a dyn Disk, header: &SnapshotHeader, salt: u64) -> io::Result<Self> {
        let index = header.position.unwrap_or_default().index;
        let name = SNAPSHOTS.name(index);
        let cleanup = Cleanup(disk, Some(temporary_name(&name, salt)));
        let file = RecordFile::create(disk, name, salt)?;
        let size = file.write(FILE_HEADER_BYTES, MORE, &header.encode_to_vec())?;
        Ok(Self {
            disk,
            cleanup,
            file,
            index,
            size,
            synced_size: 0,
        })
    }

    /// Fails before `chunk` would fill the disk, since a member stops if it cannot write its log. A small
    /// snapshot leaves only as much as it takes, so that a small disk can still have its log trimmed.
    pub fn check_room_for(&self, chunk: &[u8]) -> io::Result<()> {
        let needed = chunk.len() as u64 + self.size.min(ROOM_FOR_LOG_BYTES);
        match self.file.file.free_bytes() {
            Some(free) if free < needed => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        }
    }

    pub async fn push(&mut self, chunk: &[u8]) -> io::Result<()> {
        assert!(
            chunk.len() <= MAX_CHUNK_BYTES,
            "a snapshot chunk of {} bytes",
            chunk.len()
        );
        self.size = self.file.write(self.size, MORE, chunk)?;
        if self.size - self.synced_size >= SYNC_EVERY_BYTES {
            self.file.file.sync().await?;
            self.synced_size = self.size;
        }
        Ok(())
    }

    /// Makes the snapshot durable, and removes older ones.
    pub async fn finish(self) -> io::Result<Snapshot> {
        self.publish().await?;
        remove_older(self.disk, self.index)?;
        Snapshot::from_file(self.file)
    }

    /// The same, sparing the log's syncs. No older snapshot may be being restored.
    pub async fn finish_gently(self, may_rest: MayRest<'_>) -> io::Result<Snapshot> {
        self.publish().await?;
        for name in names_before(self.disk, self.index)? {
            self.disk.remove_gently(&name, may_rest).await?;
        }
        Snapshot::from_file(self.file)
    }

    /// The last entry that the snapshot holds.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// Completes the snapshot under its temporary name, so that the data in use stays as it is.
    pub async fn stage(mut self) -> io::Result<Staged> {
        self.file.write(self.size, END, &[])?;
        self.file.file.sync().await?;
        self.cleanup.1 = None;
        Ok(Staged(self.file))
    }

    async fn publish(&self) -> io::Result<()> {
        self.file.write(self.size, END, &[])?;
        self.file.publish(self.disk).await
    }
}

/// A whole snapshot that is not in use. The next start removes it, unless it is published first.
pub struct Staged(RecordFile);

impl Staged {
    pub async fn publish(self, disk: &dyn Disk) -> io::Result<()> {
        self.0.publish(disk).await
    }

    pub fn discard(self, disk: &dyn Disk) -> io::Result<()> {
        self.0.discard(disk)
    }
}

/// Writes a whole snapshot as fast as the disk allows.
pub async fn write(
    disk: &dyn Disk,
    header: &SnapshotHeader,
    chunks: impl Iterator<Item = Bytes> + Send,
    salt: u64,
) -> io::Result<Snapshot> {
    let mut writer = SnapshotWriter::create(disk, header, salt)?;
    for chunk in chunks {
        writer.push(&chunk).await?;
    }
    writer.finish().await
}

pub fn remove_older(disk: &dyn Disk, index: u64) -> io::Result<()> {
    names_before(disk, index)?
        .iter()
        .try_for_each(|name| disk.remove(name))
}

pub async fn remove_newer(disk: &dyn Disk, index: u64) -> io::Result<()> {
    for newer in SNAPSHOTS.list(disk)?.into_iter().filter(|it| *it > index) {
        disk.remove(&SNAPSHOTS.name(newer))?;
        disk.sync_names().await?;
    }
    Ok(())
}

fn names_before(disk: &dyn Disk, index: u64) -> io::Result<Vec<String>> {
    let older = SNAPSHOTS
        .list(disk)?
        .into_iter()
        .filter(|older| *older < index);
    Ok(older.map(|older| SNAPSHOTS.name(older)).collect())
}

/// An open snapshot, whose chunks are checked as they are read.
pub struct Snapshot {
    pub position: Position,
    pub membership: Membership,
    /// As in [`SnapshotHeader`].
    pub copied_from: MemberId,
    pub size: u64,
    file: RecordFile,
    /// `None` after the end or an error.
    next_offset: Option<u64>,
}

impl Snapshot {
    pub fn open_newest(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let open = |index| Self::from_file(RecordFile::open(disk, &SNAPSHOTS.name(index))?);
        SNAPSHOTS.list(disk)?.pop().map(open).transpose()
    }

    fn from_file(file: RecordFile) -> io::Result<Self> {
        let size = file.file.size()?;
        let record = file.read(FILE_HEADER_BYTES, size)?;
        let header: SnapshotHeader = decode(record.payload)?;
        let (position, membership) = (
            header.position.unwrap_or_default(),
            header.membership.unwrap_or_default(),
        );
        Ok(Self {
            position,
            membership,
            copied_from: header.copied_from,
            size,
            file,
            next_offset: Some(record.end),
        })
    }

    pub fn restore<R: Send + 'static>(
        mut self,
        machine: &mut dyn StateMachine<Reply = R>,
    ) -> io::Result<()> {
        machine.set_history(self.membership.history);
        machine.restore(&mut self)
    }
}

impl Iterator for Snapshot {
    type Item = io::Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        match self.file.read(self.next_offset.take()?, self.size) {
            Ok(record) if record.metadata == END => None,
            Ok(record) => {
                self.next_offset = Some(record.end);
                Some(Ok(record.payload))
            }
            Err(error) => Some(Err(error)),
        }
    }
}
