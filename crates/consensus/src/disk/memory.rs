//! A disk for tests and simulation, which loses unsynced writes and fails on demand.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{Disk, File};

/// Unsynced writes reach the medium in pieces of this size, in any order. Smaller than a real
/// sector, so that small records tear too.
const SECTOR_BYTES: usize = 64;

/// A way for a [`MemoryDisk`] to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Writes stop half-way and report a full disk.
    Full,
    /// Syncs fail.
    FailedSync,
}

/// A [`Disk`] in memory. Clones are handles to the same disk. Work runs on the caller's runtime.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    sync_delay: Duration,
    fault: Option<DiskFault>,
    capacity: Option<u64>,
    /// Counts power losses, so that a sync begun before one cannot finish after it.
    boot: u64,
}

type Inode = Arc<Mutex<Contents>>;

#[derive(Clone, Default)]
struct Contents {
    current: Vec<u8>,
    synced: Vec<u8>,
    /// `current` and `synced` agree below this offset.
    clean_bytes: usize,
}

impl Contents {
    fn sync(&mut self) {
        self.synced.truncate(self.clean_bytes);
        self.synced
            .extend_from_slice(&self.current[self.clean_bytes..]);
        self.clean_bytes = self.current.len();
    }

    fn lose_power(&mut self, random: &mut StdRng) {
        let mut kept = self.synced.clone();
        if random.random_bool(0.5) {
            let (old, new) = (kept.len(), self.current.len());
            kept.resize(random.random_range(old.min(new)..=old.max(new)), 0);
            let end = kept.len().min(new);
            let survival = if random.random_bool(0.5) { 1.0 } else { 0.7 };
            for start in (self.clean_bytes..end).step_by(SECTOR_BYTES) {
                let sector = start..end.min(start + SECTOR_BYTES);
                if random.random_bool(survival) {
                    kept[sector.clone()].copy_from_slice(&self.current[sector]);
                }
            }
        }
        *self = Self {
            clean_bytes: kept.len(),
            synced: kept.clone(),
            current: kept,
        };
    }
}

impl MemoryDisk {
    /// Makes each sync take `delay`.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.0.lock().sync_delay = delay;
    }

    /// Limits the bytes in all files together, or ends that limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Starts or ends a fault.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.0.lock().fault = fault;
    }

    /// Drops or tears whatever was not synced. Stop the member first.
    pub fn lose_power(&self, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        state.boot += 1;
        if random.random_bool(0.5) {
            state.names = state.synced_names.clone();
        }
        state.synced_names = state.names.clone();
        for inode in state.names.values() {
            inode.lock().lose_power(&mut random);
        }
    }

    /// An independent disk holding what this one holds now, as a backup tool would copy it.
    pub fn copy(&self) -> Self {
        let state = self.0.lock();
        let copy_file = |(name, inode): (&String, &Inode)| {
            let mut contents = inode.lock().clone();
            contents.sync();
            (name.clone(), Arc::new(Mutex::new(contents)))
        };
        let names: BTreeMap<_, _> = state.names.iter().map(copy_file).collect();
        let (synced_names, sync_delay) = (names.clone(), state.sync_delay);
        Self(Arc::new(Mutex::new(State {
            names,
            synced_names,
            sync_delay,
            ..State::default()
        })))
    }

    fn handle(&self, inode: Inode) -> Box<dyn File> {
        Box::new(MemoryFile {
            disk: self.clone(),
            inode,
        })
    }

    async fn wait_for_sync(&self) -> io::Result<()> {
        let (delay, boot) = {
            let state = self.0.lock();
            (state.sync_delay, state.boot)
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let state = self.0.lock();
        if state.boot != boot || state.fault == Some(DiskFault::FailedSync) {
            return Err(io::Error::other("input/output error"));
        }
        Ok(())
    }
}

#[async_trait]
impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inode = Inode::default();
        self.0.lock().names.insert(name.to_owned(), inode.clone());
        Ok(self.handle(inode))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inode = self.0.lock().names.get(name).cloned();
        Ok(self.handle(inode.ok_or(io::ErrorKind::NotFound)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let names = &mut self.0.lock().names;
        let inode = names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        names.insert(to.to_owned(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0
            .lock()
            .names
            .remove(name)
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    async fn sync_names(&self) -> io::Result<()> {
        self.wait_for_sync().await?;
        let state = &mut *self.0.lock();
        state.synced_names = state.names.clone();
        Ok(())
    }

    fn spawn(&self, _name: &str, work: BoxFuture<'static, ()>) {
        tokio::spawn(work);
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
}

#[async_trait]
impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.lock().current.len() as u64)
    }

    fn free_bytes(&self) -> Option<u64> {
        let state = self.disk.0.lock();
        let sizes = state
            .names
            .values()
            .map(|it| it.lock().current.len() as u64);
        Some(state.capacity?.saturating_sub(sizes.sum()))
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let contents = self.inode.lock();
        let data = contents
            .current
            .get(offset as usize..offset as usize + length);
        Ok(Bytes::copy_from_slice(
            data.ok_or(io::ErrorKind::UnexpectedEof)?,
        ))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let growth = (offset + data.len() as u64).saturating_sub(self.size()?);
        let full = self.free_bytes().is_some_and(|free| free < growth)
            || self.disk.0.lock().fault == Some(DiskFault::Full);
        let data = if full { &data[..data.len() / 2] } else { data };
        let (start, end) = (offset as usize, offset as usize + data.len());
        let contents = &mut *self.inode.lock();
        if contents.current.len() < end {
            contents.current.resize(end, 0);
        }
        contents.current[start..end].copy_from_slice(data);
        contents.clean_bytes = contents.clean_bytes.min(start);
        if full {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let contents = &mut *self.inode.lock();
        contents.current.truncate(size as usize);
        contents.clean_bytes = contents.clean_bytes.min(size as usize);
        Ok(())
    }

    async fn sync(&self) -> io::Result<()> {
        self.disk.wait_for_sync().await?;
        self.inode.lock().sync();
        Ok(())
    }
}
