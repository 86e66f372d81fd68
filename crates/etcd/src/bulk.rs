//! Keeps large reads off the threads that serve everything else.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tonic::Status;

/// The piece in which a large response leaves.
pub const CHUNK_BYTES: usize = crate::block::TARGET_BYTES;
/// A snapshot keeps every version that has since been overwritten, so a slow reader costs as much
/// as is written meanwhile.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(300);

static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder
        .thread_name("etcd-bulk")
        .enable_time()
        .build()
        .expect("threads can be started")
});

/// Where large reads run, so that a write never queues behind one. A single-threaded runtime, such
/// as a simulation's, keeps them to itself.
pub fn runtime() -> Handle {
    let current = Handle::current();
    match current.runtime_flavor() {
        RuntimeFlavor::CurrentThread => current,
        _ => THREADS.handle().clone(),
    }
}

/// Runs `work` on [`runtime`], and waits for it.
pub async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let task = tokio_util::task::AbortOnDropHandle::new(runtime().spawn(work));
    task.await.expect("a large read does not panic")
}

/// Bounds how long `sending` may hold on to its snapshot.
pub async fn within_lifetime(
    sending: impl Future<Output = Result<(), Status>>,
) -> Result<(), Status> {
    let late = |_| Status::aborted("tidemark: the response was not read within five minutes");
    tokio::time::timeout(SNAPSHOT_LIFETIME, sending)
        .await
        .map_err(late)?
}
