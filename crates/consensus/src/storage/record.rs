//! The framing shared by every file: a versioned header, then checksummed records.
//!
//! ```text
//! header  "TIDEMARK" | version u32 | salt u64 | crc32 u32
//! record  salt u64 | metadata u64 | length u32 | crc32 u32 | payload
//! ```
//!
//! Integers are little-endian. A record's checksum also covers its offset. The salt is random for
//! each file, so records can be found again after a bad one and stored values cannot mimic them.

use std::io;

use bytes::{Buf, BufMut, Bytes};

use crate::{Disk, File};

const MAGIC: &[u8; 8] = b"TIDEMARK";
/// Raise it whenever a file may hold something that the last release cannot read, a new kind of
/// command included. That release then refuses the directory, before it has served any of it.
///
/// Version 2 has the layout of version 1. Its logs may hold guarded revocations.
/// Version 3 has it too. Its snapshots note what damaged values replaced, which older releases would drop.
/// Version 4 has it too. Its logs and snapshots may make the store read-only.
/// Version 5 has it too. Its `member` file may say that the member is paused, which 0.5.0 would ignore.
/// Its logs and snapshots may hold packed values.
/// Version 6 has it too. Its logs may hold protected revocations.
/// Version 7 has it too. Its logs and snapshots may hold values that are packed against fixed bases.
pub const VERSION: u32 = 7;
pub const FILE_HEADER_BYTES: u64 = 24;
const RECORD_HEADER_BYTES: usize = 24;
/// Marks a file that is not complete yet.
pub const TEMPORARY_PREFIX: &str = "tmp-";

/// The error for contents that fail a check, as opposed to a disk that fails.
pub fn damaged(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

pub fn decode<M: prost::Message + Default>(payload: Bytes) -> io::Result<M> {
    M::decode(payload).map_err(|error| damaged(error.to_string()))
}

pub struct Record {
    /// In a log, how much of the file was synced when this record was written. In a snapshot,
    /// whether this record is the last.
    pub metadata: u64,
    pub payload: Bytes,
    /// Where the next record starts.
    pub end: u64,
}

pub struct RecordFile {
    pub name: String,
    pub file: Box<dyn File>,
    version: u32,
    salt: u64,
}

impl RecordFile {
    /// Starts a file under a temporary name, until [`publish`](Self::publish).
    pub fn create(disk: &dyn Disk, name: String, salt: u64) -> io::Result<Self> {
        let mut header = MAGIC.to_vec();
        header.put_u32_le(VERSION);
        header.put_u64_le(salt);
        header.put_u32_le(crc32fast::hash(&header));
        let this = Self {
            file: disk.create(&temporary_name(&name, salt))?,
            name,
            version: VERSION,
            salt,
        };
        this.file.write_at(0, &header)?;
        Ok(this)
    }

    /// Makes the file durable under its real name.
    pub async fn publish(&self, disk: &dyn Disk) -> io::Result<()> {
        self.file.sync().await?;
        disk.rename(&temporary_name(&self.name, self.salt), &self.name)?;
        disk.sync_names().await
    }

    /// Removes a file that was never published.
    pub fn discard(self, disk: &dyn Disk) -> io::Result<()> {
        disk.remove(&temporary_name(&self.name, self.salt))
    }

    pub fn open(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let file = disk.open(name)?;
        let bad_header = || damaged(format!("{name} has a bad header"));
        if file.size()? < FILE_HEADER_BYTES {
            return Err(bad_header());
        }
        let header = file.read_at(0, FILE_HEADER_BYTES as usize)?;
        let mut fields = &header[MAGIC.len()..];
        let (version, salt, checksum) = (
            fields.get_u32_le(),
            fields.get_u64_le(),
            fields.get_u32_le(),
        );
        if !header.starts_with(MAGIC) || checksum != crc32fast::hash(&header[..header.len() - 4]) {
            return Err(bad_header());
        }
        if !(1..=VERSION).contains(&version) {
            let message = format!(
                "{name} has format version {version}, and this build reads up to {VERSION}: start the newer Tidemark that wrote it"
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok(Self {
            name: name.to_owned(),
            file,
            version,
            salt,
        })
    }

    /// Whether this build may add to it. An older version would no longer describe its contents.
    pub fn has_current_version(&self) -> bool {
        self.version == VERSION
    }

    /// Adds a record to `buffer`, which will be written at `buffer_offset`.
    pub fn encode(
        &self,
        buffer: &mut Vec<u8>,
        buffer_offset: u64,
        metadata: u64,
        fill: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = buffer.len();
        buffer.resize(start + RECORD_HEADER_BYTES, 0);
        fill(buffer);
        let (mut header, payload) = buffer[start..].split_at_mut(RECORD_HEADER_BYTES);
        header.put_u64_le(self.salt);
        header.put_u64_le(metadata);
        header.put_u32_le(u32::try_from(payload.len()).expect("records are bounded"));
        header.put_u32_le(checksum(buffer_offset + start as u64, metadata, payload));
    }

    /// Writes one record, and returns where the next starts.
    pub fn write(&self, offset: u64, metadata: u64, payload: &[u8]) -> io::Result<u64> {
        let mut buffer = Vec::with_capacity(RECORD_HEADER_BYTES + payload.len());
        self.encode(&mut buffer, offset, metadata, |buffer| {
            buffer.extend_from_slice(payload)
        });
        self.file.write_at(offset, &buffer)?;
        Ok(offset + buffer.len() as u64)
    }

    /// The record at `offset`, or `None` if no intact one ends by `size`.
    pub fn try_read(&self, offset: u64, size: u64) -> io::Result<Option<Record>> {
        self.try_read_in(&*self.file, offset, size)
    }

    /// The same for a record with this file's salt that was written to `file`.
    pub fn try_read_in(
        &self,
        file: &dyn File,
        offset: u64,
        size: u64,
    ) -> io::Result<Option<Record>> {
        let start = offset + RECORD_HEADER_BYTES as u64;
        if start > size {
            return Ok(None);
        }
        let mut header = file.read_at(offset, RECORD_HEADER_BYTES)?;
        let (salt, metadata, length) = (
            header.get_u64_le(),
            header.get_u64_le(),
            header.get_u32_le(),
        );
        let end = start + u64::from(length);
        if salt != self.salt || end > size {
            return Ok(None);
        }
        let payload = file.read_at(start, length as usize)?;
        Ok(
            (header.get_u32_le() == checksum(offset, metadata, &payload)).then_some(Record {
                metadata,
                payload,
                end,
            }),
        )
    }

    /// The record at `offset`, which must be intact.
    pub fn read(&self, offset: u64, size: u64) -> io::Result<Record> {
        self.try_read(offset, size)?
            .ok_or_else(|| self.damage_at(offset))
    }

    pub fn damage_at(&self, offset: u64) -> io::Error {
        damaged(format!("{} fails its checksum at byte {offset}", self.name))
    }

    /// The most of this log file that any intact record from `offset` on shows to have been synced.
    pub fn synced_size_shown_from(&self, offset: u64, size: u64) -> io::Result<u64> {
        let rest = self.file.read_at(offset, (size - offset) as usize)?;
        let mut greatest = 0;
        for found in memchr::memmem::find_iter(&rest, &self.salt.to_le_bytes()) {
            if let Some(record) = self.try_read(offset + found as u64, size)? {
                greatest = greatest.max(record.metadata);
            }
        }
        Ok(greatest)
    }
}

pub fn temporary_name(name: &str, salt: u64) -> String {
    format!("{TEMPORARY_PREFIX}{name}-{salt:016x}")
}

fn checksum(offset: u64, metadata: u64, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(&metadata.to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}

/// A family of files that are told apart by a number, and sort by it.
pub struct Series(pub &'static str);

impl Series {
    pub fn name(&self, number: u64) -> String {
        format!("{}-{number:020}", self.0)
    }

    pub fn list(&self, disk: &dyn Disk) -> io::Result<Vec<u64>> {
        let number = |name: &String| name.strip_prefix(self.0)?.strip_prefix('-')?.parse().ok();
        Ok(disk.list()?.iter().filter_map(number).collect())
    }
}
