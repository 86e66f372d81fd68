//! Where each entry lies in the log's files.
//!
//! A log can have thousands of them, so each is open only while it is being written or read.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::record::{FILE_HEADER_BYTES, RecordFile, Series, decode};
use crate::Disk;
use crate::wire::{Batch, Entry};

pub const SEGMENTS: Series = Series("log");

struct Segment {
    /// Its readers hold it too.
    name: Arc<str>,
    size: u64,
    /// No live entry in it has a greater index.
    last_index: u64,
    /// The first index and the offset of each record that holds live entries, in order. They are
    /// live up to the next such record's first index. 16 bytes for each record on disk.
    records: Vec<(u64, u64)>,
}

/// The log's files, oldest first. Shared by its writer, its readers and the engine.
#[derive(Clone, Default)]
pub struct Segments(Arc<Mutex<VecDeque<Segment>>>);

/// How much of the log to keep.
pub struct Retention {
    /// Later entries are in no snapshot, and must stay.
    pub snapshot_index: u64,
    /// This much stays anyway, so that a short absence needs no snapshot.
    pub min_bytes: u64,
    /// Later entries are awaited by a follower, and stay while the log is within `max_bytes`.
    pub follower_index: u64,
    pub max_bytes: u64,
}

impl Segments {
    pub fn push(&self, name: &str) {
        self.0.lock().push_back(Segment {
            name: name.into(),
            size: FILE_HEADER_BYTES,
            last_index: 0,
            records: Vec::new(),
        });
    }

    /// Notes that the newest segment holds `batch` from `offset` to `end`.
    pub fn note(&self, batch: &Batch, offset: u64, end: u64) {
        let mut segments = self.0.lock();
        let first_index = batch.entries.first().map(|entry| entry.index);
        if let Some(void_from) = batch.restart_after.map(|_| 0).or(first_index) {
            for segment in segments
                .iter_mut()
                .filter(|segment| segment.last_index >= void_from)
            {
                segment.records.truncate(
                    segment
                        .records
                        .partition_point(|(first, _)| *first < void_from),
                );
                segment.last_index = void_from.saturating_sub(1);
            }
        }
        let newest = segments.back_mut().expect("a batch lies in a segment");
        newest.size = end;
        if let Some((first_index, last)) = first_index.zip(batch.entries.last()) {
            newest.records.push((first_index, offset));
            newest.last_index = last.index;
        }
    }

    /// The size of the segments that hold entries after `index`.
    pub fn bytes_after(&self, index: u64) -> u64 {
        self.0
            .lock()
            .iter()
            .filter(|segment| segment.last_index > index)
            .map(|segment| segment.size)
            .sum()
    }

    /// Forgets the segments that can go. Returns their names, oldest first, and the last index
    /// that went with them.
    pub fn release(&self, retention: &Retention) -> (Vec<String>, u64) {
        let mut segments = self.0.lock();
        let mut bytes: u64 = segments.iter().map(|segment| segment.size).sum();
        let (mut names, mut last_index) = (Vec::new(), 0);
        // The newest segments may be empty still, which leaves term and vote in one before them.
        let has_records = |segment: &Segment| segment.size > FILE_HEADER_BYTES;
        while segments.len() > 2 && segments.iter().skip(1).any(has_records) {
            let oldest = &segments[0];
            let awaited =
                oldest.last_index > retention.follower_index && bytes <= retention.max_bytes;
            let is_being_read = Arc::strong_count(&oldest.name) > 1;
            if oldest.last_index > retention.snapshot_index
                || bytes <= retention.min_bytes
                || awaited
                || is_being_read
            {
                break;
            }
            bytes -= oldest.size;
            last_index = last_index.max(oldest.last_index);
            names.push(oldest.name.to_string());
            segments.pop_front();
        }
        (names, last_index)
    }

    /// Reads entries from `first` to at most `last`, stopping after about `max_bytes`. Returns
    /// none if `first` has been trimmed.
    pub fn read(
        &self,
        disk: &dyn Disk,
        first: u64,
        last: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes, mut next) = (Vec::new(), 0, first);
        let mut open = None;
        while next <= last && bytes < max_bytes {
            let Some((name, offset, size, live_through)) = self.locate(next) else {
                break;
            };
            let file = match open.take().filter(|(open, _)| *open == name) {
                Some((_, file)) => file,
                None => RecordFile::open(disk, &name)?,
            };
            let batch: Batch = decode(file.read(offset, size)?.payload)?;
            open = Some((name, file));
            let wanted = next..=live_through.min(last);
            next = wanted.end() + 1;
            for entry in batch
                .entries
                .into_iter()
                .filter(|entry| wanted.contains(&entry.index))
            {
                bytes += entry.weight();
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    /// The file, record offset and file size for `index`, and the record's last live index.
    fn locate(&self, index: u64) -> Option<(Arc<str>, u64, u64, u64)> {
        self.0
            .lock()
            .iter()
            .rev()
            .filter(|segment| segment.last_index >= index)
            .find_map(|segment| {
                let after = segment
                    .records
                    .partition_point(|(first, _)| *first <= index);
                let (_, offset) = segment.records[after.checked_sub(1)?];
                let live_through = segment
                    .records
                    .get(after)
                    .map_or(segment.last_index, |(first, _)| first - 1);
                Some((segment.name.clone(), offset, segment.size, live_through))
            })
    }
}
