//! The durable log: appending with group commit, and reading it back after a crash.
//!
//! Each record's header says how much of its file was synced when it was written, and each sync is
//! followed by an empty record. So a bad record is one of two things. If neither a later record nor
//! the [`synced`] note shows that it was synced, it is a torn tail, which is cut off. Otherwise it
//! is damage, which is reported.
//!
//! The newest segment ends in zeroes, written ahead. A sync that changes a file's length must also
//! write the file system's records, which takes twice as long as one that only overwrites.

use std::io;
use std::sync::Arc;

use prost::Message;
use rand::RngExt;
use rand::rngs::StdRng;

use super::record::{FILE_HEADER_BYTES, RecordFile, damaged, decode};
use super::segments::{SEGMENTS, Segments};
use super::summary::LogSummary;
use super::synced::{self, SyncedNote};
use crate::Disk;
use crate::wire::{Batch, Position};

/// The most zeroes written at once, which the group that they ride with must wait for.
const ZEROES_BYTES: u64 = 128 << 10;

/// What the log's files hold.
#[derive(Default)]
pub struct Scan {
    pub segments: Segments,
    /// The term of its base is unknown (zero) if the log was trimmed.
    pub summary: LogSummary,
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    pub next_segment: u64,
    /// The newest segment and its size, all of it synced. `None` if the log must go on in a new one.
    newest: Option<(Arc<RecordFile>, u64)>,
}

impl Scan {
    /// Checks every record, and cuts off a torn tail.
    pub async fn of(disk: &dyn Disk) -> io::Result<Self> {
        let numbers = SEGMENTS.list(disk)?;
        if let Some(noted) = synced::segment_number(disk)?
            && numbers.last() < Some(&noted)
        {
            return Err(damaged(format!("{} is missing", SEGMENTS.name(noted))));
        }
        let mut scan = Self {
            next_segment: numbers.first().copied().unwrap_or(0),
            ..Self::default()
        };
        for number in &numbers {
            if *number != scan.next_segment {
                return Err(damaged(format!(
                    "{} is missing",
                    SEGMENTS.name(scan.next_segment)
                )));
            }
            scan.next_segment += 1;
            let file = Arc::new(RecordFile::open(disk, &SEGMENTS.name(*number))?);
            let size = file.file.size()?;
            let intact = scan.read_segment(&file, size)?;
            let is_newest = Some(number) == numbers.last();
            if is_newest && synced::size_of(disk, &file)? > intact {
                return Err(file.damage_at(intact));
            }
            if intact < size {
                if !is_newest || file.synced_size_shown_from(intact, size)? > intact {
                    return Err(file.damage_at(intact));
                }
                let tail = file.file.read_at(intact, (size - intact) as usize)?;
                if let Some(last) = tail.iter().rposition(|&byte| byte != 0) {
                    tracing::warn!(
                        file = file.name,
                        bytes = last + 1,
                        "dropping the log's torn tail"
                    );
                }
                file.file.truncate(intact)?;
            }
            if is_newest {
                // A killed process leaves writes that were read just now but never synced.
                file.file.sync().await?;
                scan.newest = file.has_current_version().then_some((file, intact));
            }
        }
        Ok(scan)
    }

    /// Makes `batch` durable, and leaves this as a new scan would be.
    pub async fn append(
        &mut self,
        disk: Arc<dyn Disk>,
        batch: Batch,
        segment_bytes: u64,
        random: StdRng,
    ) -> io::Result<()> {
        self.replay(&batch).map_err(io::Error::other)?;
        let mut writer = LogWriter::new(disk, self, segment_bytes, random);
        writer.commit(&[batch], true).await?;
        self.next_segment = writer.next_segment;
        self.newest = writer.open.map(|(file, _)| (file, writer.synced_size));
        Ok(())
    }

    /// Returns where the intact records end.
    fn read_segment(&mut self, file: &Arc<RecordFile>, size: u64) -> io::Result<u64> {
        self.segments.push(&file.name);
        let mut offset = FILE_HEADER_BYTES;
        while let Some(record) = file.try_read(offset, size)? {
            if !record.payload.is_empty() {
                let batch = decode(record.payload)?;
                self.replay(&batch)
                    .map_err(|what| damaged(format!("{}: {what}", file.name)))?;
                self.segments.note(&batch, offset, record.end);
            }
            offset = record.end;
        }
        Ok(offset)
    }

    fn replay(&mut self, batch: &Batch) -> Result<(), String> {
        (self.term, self.vote, self.commit) = (batch.term, batch.vote, batch.commit);
        if let Some(base) = batch.restart_after {
            self.summary = LogSummary::after(base);
        }
        if batch
            .entries
            .windows(2)
            .any(|pair| pair[0].index.checked_add(1) != Some(pair[1].index))
        {
            return Err("a record's entries are not consecutive".to_owned());
        }
        for entry in &batch.entries {
            let before = entry.index.checked_sub(1).ok_or("an entry has index 0")?;
            if self.summary.last_index == 0 || before < self.summary.base.index {
                // What came before was in segments that have been trimmed.
                self.summary = LogSummary::after(Position {
                    term: 0,
                    index: before,
                });
            } else if before > self.summary.last_index {
                return Err(format!(
                    "entries {} to {before} are missing",
                    self.summary.last_index + 1
                ));
            }
            self.summary.append(entry);
        }
        Ok(())
    }
}

/// Appends to the log. After an error the file's state is unknown, so drop it.
pub struct LogWriter {
    disk: Arc<dyn Disk>,
    segments: Segments,
    segment_bytes: u64,
    next_segment: u64,
    random: StdRng,
    /// The newest segment and its size; `None` before the first.
    open: Option<(Arc<RecordFile>, u64)>,
    synced_size: u64,
    /// `None` before the first sync.
    note: Option<SyncedNote>,
    /// Where the newest segment's zeroes end; never past `segment_bytes`.
    zeroed_size: u64,
    buffer: Vec<u8>,
}

impl LogWriter {
    pub fn new(disk: Arc<dyn Disk>, scan: &Scan, segment_bytes: u64, random: StdRng) -> Self {
        Self {
            disk,
            segments: scan.segments.clone(),
            segment_bytes,
            next_segment: scan.next_segment,
            random,
            open: scan.newest.clone(),
            synced_size: scan.newest.as_ref().map_or(0, |(_, size)| *size),
            note: None,
            zeroed_size: 0,
            buffer: Vec::new(),
        }
    }

    /// Makes `batches` durable with one write and one sync. Returns the bytes written.
    ///
    /// If this disk may hold the only copy, a second sync makes the [`synced`] note durable. The two
    /// cannot overlap: a note that arrived before its records would turn a torn tail into damage.
    pub async fn commit(&mut self, batches: &[Batch], is_only_copy: bool) -> io::Result<u64> {
        let (file, start) = match self.open.take() {
            Some(open) => open,
            None => self.start_segment().await?,
        };
        self.buffer.clear();
        let mut bounds = vec![start];
        for batch in batches {
            file.encode(&mut self.buffer, start, self.synced_size, |buffer| {
                batch.encode(buffer).expect("a vector grows");
            });
            bounds.push(start + self.buffer.len() as u64);
        }
        let end = start + self.buffer.len() as u64;
        self.add_zeroes(start, end);
        file.file.write_at(start, &self.buffer)?;
        if let Err(error) = file.file.sync().await {
            // The kernel may now hold these pages as if they were on disk. A restart must not
            // find them there and build on them.
            drop(file.file.truncate(start));
            return Err(error);
        }
        self.synced_size = end;
        for (batch, bounds) in batches.iter().zip(bounds.windows(2)) {
            self.segments.note(batch, bounds[0], bounds[1]);
        }

        let (file, size) = if self.synced_size < self.segment_bytes {
            let size = file.write(self.synced_size, self.synced_size, &[])?;
            (file, size)
        } else {
            // A full segment gets no empty record, because it must end with synced bytes. That the
            // next segment exists shows that all of it was synced.
            self.start_segment().await?
        };
        let note = match &self.note {
            Some(note) => note,
            None => (self.note).insert(SyncedNote::open_or_create(&*self.disk).await?),
        };
        note.write(self.next_segment - 1, &file, self.synced_size)?;
        if is_only_copy {
            note.sync().await?;
        }
        self.open = Some((file, size));
        Ok(end - start)
    }

    /// Adds zeroes after a group that makes the file longer, so that the next groups only
    /// overwrite. That pays only if at least four groups of this size fit in the zeroes.
    fn add_zeroes(&mut self, start: u64, end: u64) {
        let zeroes = ZEROES_BYTES
            .min(end / 4)
            .min(self.segment_bytes.saturating_sub(end));
        if end > self.zeroed_size && zeroes >= 4 * (end - start) {
            self.zeroed_size = end + zeroes;
            self.buffer.resize((self.zeroed_size - start) as usize, 0);
        }
    }

    async fn start_segment(&mut self) -> io::Result<(Arc<RecordFile>, u64)> {
        let name = SEGMENTS.name(self.next_segment);
        let file = Arc::new(RecordFile::create(&*self.disk, name, self.random.random())?);
        file.publish(&*self.disk).await?;
        self.segments.push(&file.name);
        self.next_segment += 1;
        (self.synced_size, self.zeroed_size) = (FILE_HEADER_BYTES, 0);
        Ok((file, FILE_HEADER_BYTES))
    }
}
