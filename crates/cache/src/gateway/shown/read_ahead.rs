//! Reads from the store the versions that a replay's changes replaced, while the replay is under way.

use std::sync::Arc;

use foldhash::HashMap;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tidemark_gateway::{Replay, Replayed, Replayer, WatchCache};
use tidemark_history::{Key, Revision};
use tidemark_mirror::Mirror;

use super::admit::Admitter;
use super::replayed::VersionsAt;

/// Each watch of a replay brings a few times as many, and they all end at about the same time.
const KEYS_PER_READ: usize = 512;
const READS_AT_ONCE: usize = 15;

/// As [`Replayer::replay`], and most of what the first change of each key replaced.
pub async fn replay_and_read(
    mirror: &Mirror,
    admitter: &Admitter,
    mut replayer: Replayer,
    (after, through): (Revision, Revision),
    max_bytes: usize,
) -> (Replay, Vec<VersionsAt>) {
    let (reads, batches) = mpsc::unbounded();
    let listener = Arc::new(Listener {
        admitter: admitter.clone(),
        through,
        first_changes: Mutex::default(),
        reads: reads.clone(),
    });
    for server in &mut replayer.servers {
        let (source, listener) = (server.clone(), listener.clone());
        *server = Arc::new(Listened { source, listener });
    }
    let replaying = async {
        let replay = replayer.replay(after.0, through.0, max_bytes).await;
        reads.close_channel();
        replay
    };
    // What fails here is read again, once it is known to be needed.
    let read = |(revision, keys): (Revision, Vec<Key>)| async move {
        let versions = mirror.versions_at(&keys, revision).await.ok()?;
        Some(VersionsAt {
            revision,
            versions: keys.into_iter().zip(versions).collect(),
        })
    };
    let reading = batches.map(read).buffer_unordered(READS_AT_ONCE);
    tokio::join!(replaying, reading.filter_map(std::future::ready).collect())
}

struct Listened {
    source: Arc<dyn WatchCache>,
    listener: Arc<Listener>,
}

struct Listener {
    admitter: Admitter,
    through: Revision,
    /// The oldest change of each key that any watch has shown.
    first_changes: Mutex<HashMap<Key, Revision>>,
    reads: mpsc::UnboundedSender<(Revision, Vec<Key>)>,
}

/// The keys that one watch has been the first to show since its last read.
struct Batch {
    listener: Arc<Listener>,
    /// The revision before the first of those changes.
    before: Revision,
    keys: Vec<Key>,
}

impl Batch {
    fn note(&mut self, key: Key, revision: Revision) {
        let mut first_changes = self.listener.first_changes.lock();
        let has_earlier = first_changes.get(&key).is_some_and(|it| *it <= revision);
        if has_earlier || revision > self.listener.through {
            return;
        }
        first_changes.insert(key.clone(), revision);
        drop(first_changes);
        if self.keys.is_empty() {
            self.before = revision - 1;
        }
        self.keys.push(key);
        if self.keys.len() == KEYS_PER_READ {
            self.send();
        }
    }

    fn send(&mut self) {
        let keys = std::mem::take(&mut self.keys);
        if !keys.is_empty() {
            _ = self.listener.reads.unbounded_send((self.before, keys));
        }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.send();
    }
}

impl Listened {
    fn listen(
        &self,
        after: i64,
        watch: BoxStream<'static, Replayed>,
    ) -> BoxStream<'static, Replayed> {
        let mut batch = Batch {
            listener: self.listener.clone(),
            before: Revision(after),
            keys: Vec::new(),
        };
        let listen = move |replayed: &Replayed| match replayed {
            // A watch begins one revision early.
            Replayed::Change(change) if change.version.revision > after + 1 => {
                let key = batch.listener.admitter.key(&change.version);
                batch.note(key, Revision(change.version.revision));
            }
            _ => {}
        };
        watch.inspect(listen).boxed()
    }
}

impl WatchCache for Listened {
    fn start_for(&self, revision: i64) -> i64 {
        self.source.start_for(revision)
    }

    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        self.listen(after, self.source.replay(after, reached))
    }

    fn replay_at_length(&self, after: i64, reached: i64) -> BoxStream<'static, Replayed> {
        self.listen(after, self.source.replay_at_length(after, reached))
    }

    fn oldest_accepted(&self) -> Option<i64> {
        self.source.oldest_accepted()
    }

    fn most_watches(&self) -> usize {
        self.source.most_watches()
    }
}
