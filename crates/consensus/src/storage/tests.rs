//! The log and the snapshot against a simple model, and against arbitrary bytes.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::log::{LogWriter, Scan};
use super::record::{FILE_HEADER_BYTES, RecordFile};
use super::segments::SEGMENTS;
use super::snapshot::{self, SNAPSHOTS, Snapshot};
use crate::wire::{Batch, Entry, Position, SnapshotHeader};
use crate::{Directory, Disk, DiskFault, MemoryDisk};

const SEGMENT_BYTES: u64 = 1_000;

/// How many entries to overwrite, and the sizes of the new ones.
type Append = (usize, Vec<usize>);

fn appends() -> impl Strategy<Value = Vec<Append>> {
    vec(
        (
            prop_oneof![3 => Just(0), 1 => 0..6_usize],
            vec(0..150_usize, 1..4),
        ),
        1..20,
    )
}

/// A log on a disk, and what it should hold.
struct Modelled {
    disk: Arc<dyn Disk>,
    writer: LogWriter,
    entries: Vec<Entry>,
    term: u64,
    is_only_copy: bool,
}

impl Modelled {
    fn open(disk: Arc<dyn Disk>, seed: u64) -> Self {
        let scan = block_on(Scan::of(&*disk)).unwrap();
        let writer = LogWriter::new(
            disk.clone(),
            &scan,
            SEGMENT_BYTES,
            StdRng::seed_from_u64(seed),
        );
        Self {
            entries: read_all(&*disk).unwrap(),
            disk,
            writer,
            term: scan.term,
            is_only_copy: false,
        }
    }

    fn with(disk: impl Disk, appends: &[Append]) -> Self {
        let mut log = Self::open(Arc::new(disk), 0);
        appends
            .iter()
            .for_each(|append| log.append(append).unwrap());
        log
    }

    fn append(&mut self, (overwritten, sizes): &Append) -> io::Result<()> {
        self.term += u64::from(*overwritten > 0 || self.term == 0);
        self.entries
            .truncate(self.entries.len().saturating_sub(*overwritten));
        let entry = |(size, index): (&usize, u64)| Entry {
            term: self.term,
            index,
            data: vec![index as u8; *size].into(),
            tag: Bytes::new(),
        };
        let entries: Vec<_> = sizes
            .iter()
            .zip(self.entries.len() as u64 + 1..)
            .map(entry)
            .collect();
        self.entries.extend(entries.clone());
        block_on(self.writer.commit(
            &[Batch {
                term: self.term,
                entries,
                ..Batch::default()
            }],
            self.is_only_copy,
        ))
        .map(drop)
    }
}

fn read_all(disk: &dyn Disk) -> io::Result<Vec<Entry>> {
    let scan = block_on(Scan::of(disk))?;
    let entries = scan.segments.read(
        disk,
        scan.summary.base.index + 1,
        scan.summary.last_index,
        u64::MAX,
    )?;
    for entry in &entries {
        assert_eq!(
            scan.summary.position(entry.index),
            Some(Position::of(entry))
        );
    }
    Ok(entries)
}

fn write_snapshot(chunks: &[Vec<u8>]) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let header = SnapshotHeader {
        position: Some(Position { term: 1, index: 1 }),
        membership: None,
        copied_from: 0,
    };
    let chunks: Vec<_> = chunks.iter().cloned().map(Bytes::from).collect();
    block_on(snapshot::write(
        &disk,
        &header,
        Box::new(chunks.into_iter()),
        7,
    ))
    .unwrap();
    disk
}

fn read_snapshot(disk: &dyn Disk) -> io::Result<Vec<Bytes>> {
    Snapshot::open_newest(disk)?.unwrap().collect()
}

fn flip(disk: &dyn Disk, name: &str, place: prop::sample::Index, bit: u8) {
    let file = disk.open(name).unwrap();
    let offset = place.index(file.size().unwrap() as usize) as u64;
    file.write_at(offset, &[file.read_at(offset, 1).unwrap()[0] ^ (1 << bit)])
        .unwrap();
}

fn is_damage<T>(result: &io::Result<T>) -> bool {
    result
        .as_ref()
        .is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
}

proptest! {
    #[test]
    fn a_crash_keeps_every_synced_batch_and_all_or_none_of_the_last(
        lives in vec((appends(), any::<u64>(), any::<bool>()), 1..4),
    ) {
        let disk = MemoryDisk::default();
        for (appends, seed, is_only_copy) in lives {
            let mut log = Modelled::open(Arc::new(disk.clone()), seed);
            log.is_only_copy = is_only_copy;
            let (last, synced) = appends.split_last().unwrap();
            synced.iter().for_each(|append| log.append(append).unwrap());
            let before = log.entries.clone();
            disk.set_fault(Some(if seed % 2 == 0 { DiskFault::FailedSync } else { DiskFault::Full }));
            prop_assert!(log.append(last).is_err());
            disk.lose_power(seed);
            disk.set_fault(None);
            let recovered = read_all(&disk).unwrap();
            prop_assert!(recovered == before || recovered == log.entries);
        }
    }

    #[test]
    fn a_flipped_bit_in_the_log_is_reported_or_costs_no_entry(
        appends in appends(), file: prop::sample::Index, place: prop::sample::Index, bit in 0..8_u8,
    ) {
        let log = Modelled::with(MemoryDisk::default(), &appends);
        flip(&*log.disk, file.get::<String>(&log.disk.list().unwrap()), place, bit);
        let read = read_all(&*log.disk);
        prop_assert!(is_damage(&read) || read.unwrap() == log.entries);
    }

    #[test]
    fn any_range_reads_back(appends in appends(), first: prop::sample::Index, count in 1..10_usize) {
        let log = Modelled::with(MemoryDisk::default(), &appends);
        let wanted: Vec<_> = log.entries.iter().skip(first.index(log.entries.len())).take(count).cloned().collect();
        let segments = block_on(Scan::of(&*log.disk)).unwrap().segments;
        prop_assert_eq!(segments.read(&*log.disk, wanted[0].index, wanted.last().unwrap().index, u64::MAX).unwrap(), wanted);
    }

    #[test]
    fn a_snapshot_reads_back_whole_or_not_at_all(
        chunks in vec(vec(any::<u8>(), 0..100), 0..6), place: prop::sample::Index, bit in 0..9_u8,
    ) {
        let (disk, name) = (write_snapshot(&chunks), SNAPSHOTS.name(1));
        prop_assert_eq!(read_snapshot(&disk).unwrap(), chunks);
        if bit < 8 {
            flip(&disk, &name, place, bit);
        } else {
            let file = disk.open(&name).unwrap();
            file.truncate(place.index(file.size().unwrap() as usize) as u64).unwrap();
        }
        prop_assert!(is_damage(&read_snapshot(&disk)));
    }

    /// Behind valid checksums, so that the bytes reach the decoders.
    #[test]
    fn arbitrary_records_cause_no_panic(
        payloads in vec(prop_oneof![vec(any::<u8>(), 0..40), arbitrary_batch()], 0..6),
        tail in vec(any::<u8>(), 0..60),
    ) {
        let disk = MemoryDisk::default();
        for name in [SEGMENTS.name(0), SNAPSHOTS.name(0)] {
            let file = RecordFile::create(&disk, name, 7).unwrap();
            let write = |offset, payload: &Vec<u8>| file.write(offset, 0, payload).unwrap();
            file.file.write_at(payloads.iter().fold(FILE_HEADER_BYTES, write), &tail).unwrap();
            block_on(file.publish(&disk)).unwrap();
        }
        let log = read_all(&disk);
        prop_assert!(log.is_ok() || is_damage(&log));
        prop_assert!(is_damage(&read_snapshot(&disk)), "it has no end record");
    }
}

fn arbitrary_batch() -> impl Strategy<Value = Vec<u8>> {
    let position = || (0..3_u64, 0..8_u64).prop_map(|(term, index)| Position { term, index });
    (prop::option::of(position()), vec(position(), 0..4)).prop_map(|(restart_after, positions)| {
        let entries = positions.iter().map(|&Position { term, index }| Entry {
            term,
            index,
            ..Entry::default()
        });
        prost::Message::encode_to_vec(&Batch {
            restart_after,
            entries: entries.collect(),
            ..Batch::default()
        })
    })
}

#[test]
fn a_missing_segment_is_damage() {
    let log = Modelled::with(MemoryDisk::default(), &vec![(0, vec![600]); 8]);
    log.disk.remove(&SEGMENTS.name(1)).unwrap();
    assert!(is_damage(&read_all(&*log.disk)));
}

#[test]
fn a_later_format_is_refused_and_not_taken_for_damage() {
    let disk = write_snapshot(&[]);
    let mut header = [
        &b"TIDEMARK"[..],
        &(super::record::VERSION + 1).to_le_bytes(),
        &[0; 8],
    ]
    .concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    disk.open(&SNAPSHOTS.name(1))
        .unwrap()
        .write_at(0, &header)
        .unwrap();
    assert_eq!(
        read_snapshot(&disk).unwrap_err().kind(),
        io::ErrorKind::Unsupported
    );
}

#[test]
fn a_real_directory_keeps_the_log_and_admits_one_process() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("not/there/yet");
    let Modelled {
        disk,
        writer,
        entries,
        ..
    } = Modelled::with(
        Directory::open(&path).unwrap(),
        &vec![(1, vec![300, 300]); 8],
    );
    assert!(Directory::open(&path).is_err());
    drop((disk, writer));
    assert_eq!(read_all(&Directory::open(&path).unwrap()).unwrap(), entries);
}

#[test]
fn a_gentle_removal_spares_a_hard_link() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, path) = (Directory::open(folder.path()).unwrap(), folder.path());
    let contents = vec![7; 3 << 20];
    for name in ["alone", "linked"] {
        disk.create(name).unwrap().write_at(0, &contents).unwrap();
    }
    std::fs::hard_link(path.join("linked"), path.join("copy")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for name in ["alone", "linked"] {
        runtime
            .block_on(disk.remove_gently(name, &|| true))
            .unwrap();
    }
    assert_eq!(disk.list().unwrap(), ["copy"]);
    assert!(std::fs::read(path.join("copy")).unwrap() == contents);
}

#[test]
fn most_small_appends_leave_the_length_of_the_file_alone() {
    let disk = Arc::new(MemoryDisk::default());
    let mut log = Modelled::open(disk.clone(), 0);
    log.writer = LogWriter::new(
        disk.clone(),
        &Scan::default(),
        1 << 20,
        StdRng::seed_from_u64(0),
    );
    let mut sizes = Vec::new();
    for _ in 0..1_000 {
        log.append(&(0, vec![100])).unwrap();
        sizes.push(disk.open(&SEGMENTS.name(0)).unwrap().size().unwrap());
    }
    sizes.dedup();
    assert!(sizes.len() < 50, "{sizes:?}");
    disk.lose_power(0);
    assert_eq!(read_all(&*disk).unwrap(), log.entries);
}

#[test]
fn a_lost_end_of_the_log_is_damage() {
    for is_cut_short in [false, true] {
        let log = Modelled::with(MemoryDisk::default(), &vec![(0, vec![20]); 5]);
        let file = log.disk.open(&SEGMENTS.name(0)).unwrap();
        let size = file.size().unwrap();
        match is_cut_short {
            true => file.truncate(FILE_HEADER_BYTES).unwrap(),
            false => file.write_at(100, &vec![0; size as usize - 100]).unwrap(),
        }
        assert!(is_damage(&read_all(&*log.disk)));
    }
}

#[test]
fn what_was_set_aside_outlives_later_sets() {
    let disk = MemoryDisk::default();
    let contents = |prefix: &str| {
        let names = disk.list().unwrap().into_iter();
        let read = |name: String| {
            let file = disk.open(&name).unwrap();
            file.read_at(0, file.size().unwrap() as usize).unwrap()
        };
        Vec::from_iter(names.filter(|name| name.starts_with(prefix)).map(read))
    };
    let mut logs = Vec::new();
    for size in [10, 20] {
        Modelled::with(disk.clone(), &[(0, vec![size])]);
        logs.extend(contents("log-"));
        // The second call is what follows a crash just after the first.
        block_on(super::set_aside(&disk)).unwrap();
        block_on(super::set_aside(&disk)).unwrap();
        assert!(contents("aside-log-") == logs);
    }
}
