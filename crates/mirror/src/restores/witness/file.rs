//! Where a witness lies, and its format.
//!
//! The file has three slots, which are overwritten in place so that a disk which fills up changes nothing.
//! The first takes every write. The others take turns at being synced, so a power cut leaves one of them whole.
//! A slot is one line: `tidemark-witness`, the format's version, a checksum of the rest, a serial number, and JSON.
//! Fields are only ever added to the JSON, with a default, so every release since 0.8.0 reads every other's.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Witness;

const HEADER: &str = "tidemark-witness 1 ";
const SLOT_BYTES: usize = 8192;
const SLOTS: usize = 3;

/// Where one cache keeps its witness of etcd.
#[derive(Clone, Debug)]
pub struct Location {
    /// `None` for the default.
    pub directory: Option<PathBuf>,
    /// The address that the cache listens at, which tells it from the other caches of its host.
    pub address: String,
}

impl Location {
    pub(super) fn is_chosen(&self) -> bool {
        self.directory.is_some()
    }

    pub(super) fn directory(&self) -> PathBuf {
        // Unlike a home directory, every user has this one. Unlike /tmp, it outlasts a reboot.
        let by_default = || format!("/var/tmp/tidemark-{}", own_user()).into();
        self.directory.clone().unwrap_or_else(by_default)
    }
}

fn own_user() -> u32 {
    rustix::process::geteuid().as_raw()
}

/// It is locked for as long as it is open.
pub struct WitnessFile {
    own: File,
    /// Those of earlier runs that overlapped, until this one has taken over what they hold.
    others: Mutex<Vec<File>>,
}

/// A witness as it is written, and the serial number that orders it.
#[derive(Clone, Debug, PartialEq)]
pub struct Numbered {
    pub serial: u64,
    pub witness: Witness,
}

impl WitnessFile {
    /// Opens or creates a file, and returns the witnesses of all runs with this address that have ended.
    pub fn open(location: &Location) -> io::Result<(Self, Vec<Numbered>)> {
        let directory = location.directory();
        (DirBuilder::new().recursive(true).mode(0o700)).create(&directory)?;
        if !location.is_chosen() && directory.symlink_metadata()?.uid() != own_user() {
            let why = "it belongs to another user";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        // Two processes have one address while a restart overlaps, or in two network namespaces.
        let mut name = format!("witness-{}", location.address.replace('/', "_"));
        let (mut files, mut found) = (Vec::new(), Vec::new());
        while files.is_empty() || directory.join(&name).exists() {
            let mut options = File::options();
            options.read(true).write(true).create(true).mode(0o600);
            let file = options.open(directory.join(&name))?;
            match file.try_lock() {
                Ok(()) => {
                    found.extend(read_newest(&file, &name)?);
                    files.push(file);
                }
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(failure)) => return Err(failure),
            }
            name.push('+');
        }
        let (own, others) = (files.remove(0), Mutex::new(files));
        Ok((Self { own, others }, found))
    }

    /// Returns once the witness would outlast this process.
    pub fn write(&self, latest: &Numbered) -> io::Result<()> {
        self.write_slot(0, latest)
    }

    /// Returns once the witness would outlast a power cut. `turn` counts the calls that have succeeded.
    pub fn write_durably(&self, latest: &Numbered, turn: usize) -> io::Result<()> {
        self.write_slot(1 + turn % (SLOTS - 1), latest)?;
        self.own.sync_data()?;
        // They would grow older than any acceptance can show itself to be later than.
        let others = std::mem::take(&mut *self.others.lock());
        others.iter().try_for_each(|it| it.set_len(0))
    }

    fn write_slot(&self, slot: usize, Numbered { serial, witness }: &Numbered) -> io::Result<()> {
        let rest = format!("{serial} {}", serde_json::to_string(witness)?);
        let line = format!("{HEADER}{:016x} {rest}\n", xxh3_64(rest.as_bytes()));
        if line.len() > SLOT_BYTES {
            return Err(io::Error::other("the witness is too long for its slot"));
        }
        (self.own).write_all_at(line.as_bytes(), (slot * SLOT_BYTES) as u64)
    }
}

fn read_newest(file: &File, name: &str) -> io::Result<Option<Numbered>> {
    let mut bytes = Vec::new();
    (file.take((SLOTS * SLOT_BYTES) as u64)).read_to_end(&mut bytes)?;
    let slots = bytes.chunks(SLOT_BYTES).filter_map(decode);
    let newest = slots.max_by_key(|it| it.serial);
    if newest.is_none() && !bytes.is_empty() {
        tracing::warn!(
            name,
            "ignoring a witness that is damaged or of a later release"
        );
    }
    Ok(newest)
}

fn decode(slot: &[u8]) -> Option<Numbered> {
    let line = str::from_utf8(slot.split(|it| *it == b'\n').next()?).ok()?;
    let (checksum, rest) = line.strip_prefix(HEADER)?.split_once(' ')?;
    let (serial, json) = rest.split_once(' ')?;
    (u64::from_str_radix(checksum, 16).ok()? == xxh3_64(rest.as_bytes())).then_some(())?;
    Some(Numbered {
        serial: serial.parse().ok()?,
        witness: serde_json::from_str(json).ok()?,
    })
}

#[cfg(test)]
mod tests {
    use super::super::Evidence;
    use super::*;
    use crate::restores::memory::Memory;

    fn location() -> (tempfile::TempDir, Location) {
        let temporary = tempfile::tempdir().unwrap();
        let (directory, address) = (Some(temporary.path().join("new")), "[::]:7420".into());
        (temporary, Location { directory, address })
    }

    fn numbered(serial: u64) -> Numbered {
        let witness = Witness {
            root: Some(7),
            prefix: "/registry/".into(),
            addresses: None,
            memory: Memory::default(),
            evidence: Evidence::starting_at(serial as i64),
        };
        Numbered { serial, witness }
    }

    #[test]
    fn a_torn_slot_leaves_the_newest_of_the_others() {
        let (_temporary, location) = location();
        let (file, none) = WitnessFile::open(&location).unwrap();
        assert_eq!(none, []);
        file.write_durably(&numbered(1), 0).unwrap();
        file.write_durably(&numbered(2), 1).unwrap();
        file.write(&numbered(3)).unwrap();
        drop(file);
        for (serial, slot) in [(3, 0), (2, 2), (1, 1)] {
            let (file, newest) = WitnessFile::open(&location).unwrap();
            assert_eq!(newest, [numbered(serial)]);
            let at_root = slot * SLOT_BYTES + HEADER.len() + 17 + r#"1 {"root":"#.len();
            file.own.write_all_at(b"8", at_root as u64).unwrap();
        }
        assert_eq!(WitnessFile::open(&location).unwrap().1, []);
    }

    #[test]
    fn two_caches_with_one_address_never_share_a_file_and_the_next_reads_both() {
        let (_temporary, location) = location();
        let (first, _) = WitnessFile::open(&location).unwrap();
        first.write(&numbered(1)).unwrap();
        let (second, none) = WitnessFile::open(&location).unwrap();
        assert_eq!(none, []);
        second.write(&numbered(2)).unwrap();
        drop(first);
        assert_eq!(WitnessFile::open(&location).unwrap().1, [numbered(1)]);
        drop(second);
        assert_eq!(
            WitnessFile::open(&location).unwrap().1,
            [1, 2].map(numbered)
        );
        let (third, _) = WitnessFile::open(&location).unwrap();
        third.write_durably(&numbered(3), 0).unwrap();
        drop(third);
        assert_eq!(WitnessFile::open(&location).unwrap().1, [numbered(3)]);
    }
}
