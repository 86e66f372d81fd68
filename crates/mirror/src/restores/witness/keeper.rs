//! Reads the witness at a cache's start and keeps it written, without letting the disk hold anything up.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::Witness;
use super::file::{Location, Numbered, WitnessFile};

/// A starting cache waits this long for its witness. One that comes later is judged then.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// The first change after a pause waits this long to be written, before clients hear of it.
const WRITE_PATIENCE: Duration = Duration::from_millis(5);
/// Changes during this pause wait for nothing, and share one write. So the feed waits a fifth of the time at most.
const WRITE_PAUSE: Duration = Duration::from_millis(20);
const SYNC_PAUSE: Duration = Duration::from_secs(1);
/// A disk that takes longer than this is reported.
const STALL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// Only a cache that follows etcd itself needs a directory.
    #[default]
    Unwanted,
    Reading,
    /// The file has been read, or the cache has stopped waiting for it.
    Keeping,
}

#[derive(Default)]
pub struct Keeper {
    stage: watch::Sender<Stage>,
    changed: Notify,
    written: Notify,
    /// Whether the next change would be written at once.
    is_idle: AtomicBool,
    /// What went wrong in the latest opening or write, and in the latest sync.
    faults: [Mutex<Option<String>>; 2],
}

impl Keeper {
    /// Has the witness of an earlier run read, and waits a little for that.
    pub async fn start(&self) {
        if !self.has_started() {
            self.stage.send_replace(Stage::Reading);
            let mut stage = self.stage.subscribe();
            _ = timeout(READ_PATIENCE, stage.wait_for(|it| *it == Stage::Keeping)).await;
        }
    }

    pub fn has_started(&self) -> bool {
        *self.stage.borrow() != Stage::Unwanted
    }

    /// Call after changing the witness, and before anybody learns of that change.
    pub async fn save(&self) {
        let (was_idle, written) = (self.is_idle.swap(false, SeqCst), self.written.notified());
        self.changed.notify_one();
        if was_idle {
            _ = timeout(WRITE_PATIENCE, written).await;
        }
    }

    /// Why the witness on disk is out of date, if it is.
    pub fn fault(&self) -> Option<String> {
        let fault = self.faults.iter().find_map(|it| it.lock().clone())?;
        Some(format!(
            "it cannot keep its witness in --state-dir, so it may miss a rollback of etcd after its next restart: {fault}"
        ))
    }

    /// Gives the witnesses of earlier runs to `recall`, and then writes whatever `current` returns. It ends only if
    /// the directory is set up wrongly.
    pub async fn run(
        &self,
        location: &Location,
        recall: impl FnOnce(Vec<Witness>),
        current: impl Fn() -> Option<Witness>,
    ) -> anyhow::Error {
        let mut stage = self.stage.subscribe();
        _ = stage.wait_for(|it| *it == Stage::Reading).await;
        let (file, found) = loop {
            let own = location.clone();
            match self.on_disk(0, move || WitnessFile::open(&own)).await {
                Ok(opened) => break opened,
                Err(failure) if is_wrong_setup(&failure) => {
                    return anyhow::Error::from(failure).context(format!(
                        "in front of etcd a cache keeps a small witness, and cannot write it in {}: give --state-dir a directory that outlasts restarts, or --stateless if there is none",
                        location.directory().display()
                    ));
                }
                Err(_) => self.stage.send_replace(Stage::Keeping),
            };
            sleep(SYNC_PAUSE).await;
        };
        let serial = found.iter().map(|it| it.serial).max().unwrap_or(0);
        recall(Vec::from_iter(found.into_iter().map(|it| it.witness)));
        self.stage.send_replace(Stage::Keeping);
        let (file, (latest, to_sync)) = (Arc::new(file), watch::channel(None));
        tokio::select! {
            biased;
            never = self.keep_writing(&file, serial, current, latest) => match never {},
            never = self.keep_syncing(&file, to_sync) => match never {},
        }
    }

    async fn keep_writing(
        &self,
        file: &Arc<WitnessFile>,
        mut serial: u64,
        current: impl Fn() -> Option<Witness>,
        latest: watch::Sender<Option<Arc<Numbered>>>,
    ) -> Infallible {
        loop {
            self.is_idle.store(true, SeqCst);
            self.changed.notified().await;
            self.is_idle.store(false, SeqCst);
            let is_new =
                |new: &Witness| (latest.borrow().as_ref()).is_none_or(|it| it.witness != *new);
            let Some(witness) = current().filter(is_new) else {
                self.written.notify_waiters();
                continue;
            };
            serial += 1;
            let numbered = Arc::new(Numbered { serial, witness });
            let (file, own) = (file.clone(), numbered.clone());
            if self.on_disk(0, move || file.write(&own)).await.is_ok() {
                latest.send_replace(Some(numbered));
            }
            self.written.notify_waiters();
            sleep(WRITE_PAUSE).await;
        }
    }

    async fn keep_syncing(
        &self,
        file: &Arc<WitnessFile>,
        mut latest: watch::Receiver<Option<Arc<Numbered>>>,
    ) -> Infallible {
        let mut turn = 0;
        loop {
            _ = latest.changed().await;
            let numbered = latest.borrow_and_update().clone();
            let (file, numbered) = (file.clone(), numbered.expect("one has been written"));
            let syncing = self.on_disk(1, move || file.write_durably(&numbered, turn));
            match syncing.await {
                Ok(()) => turn += 1,
                Err(_) => latest.mark_changed(),
            }
            sleep(SYNC_PAUSE).await;
        }
    }

    /// Does `work` on a thread that may block, and keeps its outcome as the `nth` of the faults.
    async fn on_disk<T: Send + 'static>(
        &self,
        nth: usize,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let note = |fault: Option<String>| {
            let was_well = self.fault().is_none();
            *self.faults[nth].lock() = fault;
            if let Some(fault) = self.fault().filter(|_| was_well) {
                tracing::warn!("{fault}");
            }
        };
        let mut working = tokio::task::spawn_blocking(work);
        let outcome = match timeout(STALL, &mut working).await {
            Ok(outcome) => outcome,
            Err(_) => {
                note(Some("the disk does not answer".to_owned()));
                working.await
            }
        }?;
        note(outcome.as_ref().err().map(ToString::to_string));
        outcome
    }
}

/// A disk that is full or failing may recover, and must stop no cache.
fn is_wrong_setup(failure: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(
        failure.kind(),
        PermissionDenied | ReadOnlyFilesystem | NotFound | NotADirectory | AlreadyExists
    )
}
