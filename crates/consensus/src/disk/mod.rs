//! The one door to storage and to threads, so that a simulator can replace both.

mod directory;
mod memory;

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;

pub use directory::Directory;
pub use memory::{DiskFault, MemoryDisk};

/// Says whether background work still has time to pause for the sake of the log's syncs.
pub type MayRest<'a> = &'a (dyn Fn() -> bool + Sync);

/// A flat directory of files. Any method may block, so call them only inside [`Disk::spawn`].
///
/// Creating, renaming and removing are durable only after [`Disk::sync_names`].
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, replacing any of that name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens an existing file.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Renames a file atomically, replacing any called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file. Open handles stay usable.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Removes a large file durably, without holding up other files' syncs. Nobody may be reading it.
    async fn remove_gently(&self, name: &str, _may_rest: MayRest<'_>) -> io::Result<()> {
        self.remove(name)?;
        self.sync_names().await
    }
    /// Makes the directory's names durable.
    async fn sync_names(&self) -> io::Result<()>;
    /// Runs `work` where it may block without holding up other tasks.
    fn spawn(&self, name: &str, work: BoxFuture<'static, ()>);
}

/// An open file. Its contents are durable only after [`File::sync`].
#[async_trait]
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// By how much it could still grow, if the file system tells.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
    /// Reads exactly `length` bytes.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    /// Writes all of `data`, growing the file if need be.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Cuts the file down to `size` bytes.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes its contents and length durable.
    async fn sync(&self) -> io::Result<()>;
}
