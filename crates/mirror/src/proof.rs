//! Holds reads at the [`Barrier`], and tells the mirror's other parts what the probes have found.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidemark_history::{HistoryId, Revision};
use tidemark_kv::StoreKind;
use tokio::sync::{Notify, oneshot, watch};

use crate::Era;
use crate::barrier::{Barrier, Holding, Probe, Probed, Unproven, Wants};
use crate::ticks::Ticks;
use crate::timing::CUT_OFF;
use crate::upstream::Answer;

/// Waking a read can cost a system call, so a longer run is split between tasks.
const WOKEN_BY_ONE_TASK: usize = 16;

type Release = oneshot::Sender<Result<(), Unproven>>;

/// When a waiter's probe is sent. In either case that is after it has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    AtOnce,
    /// If another such waiter has only just had a probe, this one waits for the next heartbeat.
    Unhurried,
}

/// Whether the objects lie where the mirror looks for them, as of the latest check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prefix {
    Unchecked,
    /// It holds no key, and no objects lie elsewhere.
    Empty,
    /// It holds none of the objects, and there are some elsewhere.
    Wrong,
    /// It has held objects, or need not be checked, or no read has to wait for the checks any more.
    Right,
}

/// Its inputs are reads, the probes' answers, what the ingest holds, and ticks.
pub struct Proof {
    barrier: Mutex<Barrier<Release>>,
    /// What every request asks of the barrier, kept up under its lock so that they need not take it.
    holding: ArcSwap<Holding>,
    staleness: AtomicU64,
    pub probe_wanted: Arc<Notify>,
    /// The answer to the latest probe.
    probed: watch::Sender<Probed>,
    is_etcd: AtomicBool,
    /// The last that a probe has named. The store forgets it sooner than the window may.
    pub skipped_revision: Mutex<Option<(HistoryId, Revision)>>,
    /// The opposite of [`Proof::is_cut_off`] as of the last tick, for streams that wait on it.
    in_touch: watch::Sender<bool>,
    /// Whether any feed has reached a member yet.
    pub has_had_feed: AtomicBool,
    pub prefix: watch::Sender<Prefix>,
    /// The era whose history `prefix` speaks of.
    pub prefix_era: Mutex<Era>,
    /// See [`crate::Mirror::misses_objects`].
    pub misses_objects: AtomicBool,
    /// The prefix counts as right, but no object has shown that yet.
    pub awaits_object: AtomicBool,
}

impl Proof {
    pub fn new(max_waiting: usize) -> Self {
        Self {
            barrier: Mutex::new(Barrier::new(max_waiting)),
            holding: ArcSwap::from_pointee(Holding::Nothing),
            staleness: AtomicU64::new(0),
            probe_wanted: Arc::default(),
            probed: watch::Sender::default(),
            is_etcd: true.into(),
            skipped_revision: Mutex::default(),
            in_touch: watch::Sender::new(true),
            has_had_feed: false.into(),
            prefix: watch::Sender::new(Prefix::Unchecked),
            prefix_era: Mutex::default(),
            misses_objects: false.into(),
            awaits_object: false.into(),
        }
    }

    /// Waits until the mirror holds what a read `wants`, with every write acknowledged before this call.
    pub async fn pass(&self, wants: Wants) -> Result<(), Unproven> {
        self.pass_at(wants, Pace::AtOnce).await
    }

    /// The same, at a `pace` that the caller chooses.
    pub async fn pass_at(&self, wants: Wants, pace: Pace) -> Result<(), Unproven> {
        let (release, released) = oneshot::channel();
        let can_wait = {
            let mut barrier = self.barrier.lock();
            barrier.arrive(wants, release)?;
            pace == Pace::Unhurried && !barrier.grants_extra_probe()
        };
        if !can_wait {
            self.request_probe();
        }
        released.await.unwrap_or(Err(Unproven::Stale))
    }

    /// Has the next probe sent as soon as the one in flight is answered.
    pub fn request_probe(&self) {
        self.probe_wanted.notify_one();
    }

    pub async fn probe_wanted(&self) {
        self.probe_wanted.notified().await;
    }

    pub fn begin_probe(&self) -> Probe {
        self.barrier.lock().begin_probe()
    }

    pub fn trial_probe(&self) -> Probe {
        self.barrier.lock().trial_probe()
    }

    /// Takes a probe's answer. `vouch` is told its era before anybody else can act on it.
    pub fn answer(&self, probe: Probe, answer: Answer, vouch: impl FnOnce(Era)) {
        self.is_etcd.store(answer.store.is_etcd(), Relaxed);
        if answer.skipped_revision != Revision(0) {
            *self.skipped_revision.lock() = Some((answer.identity, answer.skipped_revision));
        }
        let mut probed = self.release_after(|barrier| {
            barrier.answer(probe, answer.identity, answer.revision, answer.is_replaced)
        });
        probed.quiet_after = answer.quiet_after;
        vouch(probed.era);
        (self.probed).send_if_modified(|known| std::mem::replace(known, probed) != probed);
    }

    /// Notes what readers now see.
    pub fn hold(&self, era: Era, holding: Holding) {
        self.release_after(|barrier| barrier.hold(era, holding));
    }

    pub fn note_copy_progress(&self) {
        self.barrier.lock().note_copy_progress();
    }

    pub fn tick(&self) {
        if self.has_had_feed.load(Relaxed) && *self.prefix.borrow() != Prefix::Unchecked {
            self.barrier.lock().end_start();
        }
        let (expired, is_heartbeat_due) = self.change(|it| (it.tick(), it.is_heartbeat_due()));
        if is_heartbeat_due {
            self.request_probe();
        }
        for (read, why) in expired {
            _ = read.send(Err(why));
        }
        let in_touch = !self.is_cut_off();
        (self.in_touch).send_if_modified(|was| std::mem::replace(was, in_touch) != in_touch);
    }

    pub fn latest(&self) -> Probed {
        *self.probed.borrow()
    }

    pub fn probed(&self) -> watch::Receiver<Probed> {
        self.probed.subscribe()
    }

    pub fn store_kind(&self) -> StoreKind {
        match self.is_etcd.load(Relaxed) {
            true => StoreKind::Etcd,
            false => StoreKind::Tidemark,
        }
    }

    pub fn in_touch(&self) -> watch::Receiver<bool> {
        self.in_touch.subscribe()
    }

    pub fn holding(&self) -> Holding {
        **self.holding.load()
    }

    pub fn staleness(&self) -> Ticks {
        self.staleness.load(Relaxed)
    }

    pub fn is_stale(&self) -> bool {
        self.barrier.lock().is_stale()
    }

    pub fn is_cut_off(&self) -> bool {
        self.staleness() > CUT_OFF
    }

    pub fn waiting(&self) -> usize {
        self.barrier.lock().waiting()
    }

    fn change<T>(&self, change: impl FnOnce(&mut Barrier<Release>) -> T) -> T {
        let mut barrier = self.barrier.lock();
        let result = change(&mut barrier);
        if barrier.holding() != self.holding() {
            self.holding.store(barrier.holding().into());
        }
        self.staleness.store(barrier.staleness(), Relaxed);
        result
    }

    fn release_after<T>(&self, change: impl FnOnce(&mut Barrier<Release>) -> T) -> T {
        let (result, released) = self.change(|barrier| (change(barrier), barrier.release()));
        wake(released);
        result
    }
}

/// Lets proven reads go, without holding up the next probe or the ingest for long.
fn wake(mut reads: Vec<Release>) {
    while reads.len() > WOKEN_BY_ONE_TASK {
        let later = reads.split_off(reads.len() / 2);
        tokio::spawn(async move { wake(later) });
    }
    reads.into_iter().for_each(|read| _ = read.send(Ok(())));
}
