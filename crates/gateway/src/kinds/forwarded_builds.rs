//! Lets an informer have a forwarded answer only if the record of defaults has the build that gave it.
//!
//! Otherwise the end of that build would be no removal, and nothing would make the informer list again.
//! See journal/bugs/unnamed_build_answers_forwarded_list.md.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Shared;
use super::location::shares_prefix;
use crate::Recording;
use crate::apiservers::Pinned;
use crate::floor::{defaults_in, fresh_state};
use crate::refusal::Refusal;

/// The read may have been forwarded because the cache is late, so it must not wait long for the cache.
const PROOF_PATIENCE: Duration = Duration::from_millis(100);
const RECORD_PATIENCE: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Stands for the defaults of a process that has ended without naming them.
const UNNAMED: &str = "unnamed";

pub struct ForwardedBuilds {
    shared: Arc<Shared>,
    holds: Mutex<Vec<Arc<Hold>>>,
    holders: Mutex<JoinSet<()>>,
}

/// Keeps the defaults of one process in the record, until it has left and they are seen there.
struct Hold {
    process: Pinned,
    has_left: CancellationToken,
    /// Whether the store refuses the write, or has another cluster under our prefix.
    is_impossible: AtomicBool,
}

impl ForwardedBuilds {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            holds: Mutex::default(),
            holders: Mutex::default(),
        }
    }

    /// Returns once the answer that `process` has just begun may go to its client.
    pub async fn admit(&self, process: Pinned) -> Result<(), Refusal> {
        let why = match timeout(RECORD_PATIENCE, self.record(process)).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(why)) => format!("{why:#}"),
            Err(_) => "that takes too long".into(),
        };
        Err(Refusal::unrecorded_build(&why))
    }

    async fn record(&self, process: Pinned) -> anyhow::Result<()> {
        let (memory, defaults) = (&*self.shared.memory, &self.shared.defaults);
        // Only a record from after the answer will do: informers list at the very moment of a removal.
        let is_proven = !memory.has_lost_touch()
            && matches!(
                timeout(PROOF_PATIENCE, memory.prove_fresh()).await,
                Ok(Ok(()))
            );
        // Without etcd, kube-apiserver can take 20 s to name its gates.
        let is_in_touch = memory.state().is_some();
        let name = match is_in_touch {
            true => {
                // A balancer may be draining the process, so that only callers' connections reach it.
                let redial = |_: &_| process.server().retire_callers_connections();
                Some(defaults.of(&process).await.inspect_err(redial)?)
            }
            false => defaults.known_of(&process),
        };
        let is_recorded = || Some(defaults_in(&*memory.last_state()?).contains(name.as_ref()?));
        if is_proven && is_recorded() == Some(true) {
            return Ok(());
        }
        // While the store cannot be asked or written, the answer goes first and the hold catches up. Nobody
        // could mend a full etcd without lists.
        let hold = self.hold(process);
        while is_recorded() == Some(false) && !hold.is_impossible.load(Relaxed) {
            sleep(LOOK_INTERVAL).await;
        }
        Ok(())
    }

    fn hold(&self, process: Pinned) -> Arc<Hold> {
        let mut holds = self.holds.lock();
        holds.retain(|it| !it.has_left.is_cancelled());
        if let Some(hold) = holds.iter().find(|it| it.process.is_same_process(&process)) {
            return hold.clone();
        }
        let hold = Arc::new(Hold {
            process,
            has_left: CancellationToken::new(),
            is_impossible: false.into(),
        });
        holds.push(hold.clone());
        let (shared, kept) = (self.shared.clone(), hold.clone());
        let mut holders = self.holders.lock();
        while holders.try_join_next().is_some() {}
        holders.spawn(async move {
            let leaving = async {
                tokio::select! {
                    () = kept.process.has_left_its_address() => {}
                    () = kept.process.is_gone() => {}
                }
                kept.has_left.cancel();
            };
            tokio::join!(leaving, kept.keep(&shared));
        });
        hold
    }
}

impl Hold {
    async fn keep(&self, shared: &Shared) {
        let name = loop {
            match shared.defaults.of(&self.process).await {
                Ok(name) => break name,
                Err(_) if self.has_left.is_cancelled() => break UNNAMED.into(),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        };
        // Under another cluster's prefix, they would end that cluster's watches.
        loop {
            match shares_prefix(shared).await {
                Ok(true) => break,
                Ok(false) if self.has_left.is_cancelled() => return,
                Ok(false) => self.is_impossible.store(true, Relaxed),
                Err(_) => {}
            }
            sleep(RETRY_PAUSE).await;
        }
        let mut recording = shared.memory.hold_defaults(&name);
        let noting_refusals = async {
            loop {
                let is_refused = matches!(*recording.borrow_and_update(), Recording::Refused(_));
                self.is_impossible.store(is_refused, Relaxed);
                if recording.changed().await.is_err() {
                    return pending::<Infallible>().await;
                }
            }
        };
        let settling = async {
            self.has_left.cancelled().await;
            while !defaults_in(&*fresh_state(&*shared.memory).await).contains(&name) {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            () = settling => {}
            never = noting_refusals => match never {},
        }
    }
}
