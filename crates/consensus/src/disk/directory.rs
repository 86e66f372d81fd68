//! The real disk.

use std::fs;
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, fstatvfs, openat, renameat, unlinkat};

use super::{Disk, File, MayRest};

/// Freeing 256 MiB at once stalls the device for tens of milliseconds, so it goes in steps.
const FREE_STEP_BYTES: u64 = 1 << 20;
const FREE_STEP_REST: Duration = Duration::from_millis(2);
const THREAD_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A data directory, locked against other processes for as long as this value lives.
///
/// Files are reached through the locked handle. If the directory is moved away, its path may come
/// to hold another member's data, or a restore's.
pub struct Directory {
    handle: fs::File,
}

impl Directory {
    /// Opens `path`, creating it if need be.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|step| !step.exists()).count();
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&path)?;
        for parent in path.ancestors().skip(1).take(missing) {
            fs::File::open(parent)?.sync_all()?;
        }
        let handle = fs::File::open(&path)?;
        handle.try_lock().map_err(|error| {
            io::Error::other(format!(
                "{} is in use by another process: {error}",
                path.display()
            ))
        })?;
        Ok(Self { handle })
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        Ok(openat(&self.handle, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }
}

#[async_trait]
impl Disk for Directory {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Dir::read_from(&self.handle)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != "." && name != "..");
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(
            self.open_file(name, OFlags::CREATE | OFlags::TRUNC)?,
        ))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.open_file(name, OFlags::empty())?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.handle, from, &self.handle, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.handle, name, AtFlags::empty())?)
    }

    async fn remove_gently(&self, name: &str, may_rest: MayRest<'_>) -> io::Result<()> {
        let file = self.open_file(name, OFlags::empty())?;
        self.remove(name)?;
        self.sync_names().await?;
        // A hard link elsewhere is somebody's copy.
        if file.metadata()?.nlink() == 0 {
            // Closing the file frees whatever is left at once.
            let steps = (0..file.size()?.div_ceil(FREE_STEP_BYTES)).rev();
            for step in steps.take_while(|_| may_rest()) {
                file.truncate(step * FREE_STEP_BYTES)?;
                tokio::time::sleep(FREE_STEP_REST).await;
            }
        }
        Ok(())
    }

    async fn sync_names(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn spawn(&self, name: &str, work: BoxFuture<'static, ()>) {
        let (name, work) = (name.to_owned(), Arc::new(Mutex::new(Some(work))));
        if let Err(error) = start_thread(&name, &work) {
            // To the member, that looks like a disk that stalls.
            tracing::warn!(%error, name, "the system has refused a thread; its work waits");
            tokio::spawn(async move {
                while start_thread(&name, &work).is_err() {
                    tokio::time::sleep(THREAD_RETRY_PAUSE).await;
                }
            });
        }
    }
}

/// Leaves `work` where it is if that fails.
fn start_thread(name: &str, work: &Arc<Mutex<Option<BoxFuture<'static, ()>>>>) -> io::Result<()> {
    let (runtime, work) = (tokio::runtime::Handle::current(), work.clone());
    let run = move || {
        let work = work.lock().take().expect("only one thread starts");
        runtime.block_on(work);
    };
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(run)
        .map(drop)
}

#[async_trait]
impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn free_bytes(&self) -> Option<u64> {
        let system = fstatvfs(self).ok().filter(|it| it.f_blocks > 0)?;
        // Some blocks are reserved for root.
        let blocks = match self.metadata().ok()?.uid() {
            0 => system.f_bfree,
            _ => system.f_bavail,
        };
        Some(blocks.saturating_mul(system.f_frsize))
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        self.read_exact_at(&mut buffer, offset)?;
        Ok(buffer.into())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    async fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
