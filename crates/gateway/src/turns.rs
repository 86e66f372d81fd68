//! Limits how much is asked of kube-apiserver at once, so that no caller can take it all.
//!
//! kube-apiserver's flow control may hold one caller's requests for many seconds, and usually those
//! of all callers like it. So a caller has a limit, and so have all who are in the same groups:
//! the nodes, the administrators, or the service accounts of one namespace.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::caller::Credential;

/// How many turns may be held at once.
#[derive(Clone, Copy)]
pub struct Limits {
    pub caller: usize,
    pub same_groups: usize,
    pub all: usize,
}

/// A caller and its groups, by their hashes.
#[derive(Clone, Copy)]
pub struct Taker {
    name: u64,
    groups: u64,
}

impl Taker {
    /// A token goes by the namespace that it claims. A false claim
    /// holds no turn for long, because kube-apiserver refuses a bad token before it queues anything.
    pub fn of(caller: &Credential) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let (name, groups) = match caller {
            Credential::Certified(user) => {
                (HASHER.hash_one(&user.name), HASHER.hash_one(&user.groups))
            }
            _ => (
                HASHER.hash_one(caller),
                HASHER.hash_one(caller.claimed_namespace()),
            ),
        };
        Self { name, groups }
    }
}

/// Who shares a limit.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Holder {
    Caller(u64),
    SameGroups(u64),
    All,
}

/// Only those that somebody holds or waits for.
type Shares = Arc<Mutex<HashMap<Holder, Share>>>;

struct Share {
    permits: Arc<Semaphore>,
    /// How many turns are held or awaited.
    users: usize,
    last_progress: Instant,
}

#[derive(Clone)]
pub struct Turns {
    limits: Limits,
    shares: Shares,
}

/// It is given back when it is dropped.
pub struct Turn {
    shares: Shares,
    holders: Vec<Holder>,
    permits: Vec<OwnedSemaphorePermit>,
}

impl Turns {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            shares: Shares::default(),
        }
    }

    /// Waits for a turn, unless those who are ahead report no progress for as long as `patience`.
    pub async fn take(&self, taker: Taker, patience: Duration) -> Option<Turn> {
        let mut turn = Turn {
            shares: self.shares.clone(),
            holders: Vec::new(),
            permits: Vec::new(),
        };
        // The narrowest first, so that a caller's backlog does not stand in anybody else's queue.
        for (holder, limit) in [
            (Holder::Caller(taker.name), self.limits.caller),
            (Holder::SameGroups(taker.groups), self.limits.same_groups),
            (Holder::All, self.limits.all),
        ] {
            turn.acquire(holder, limit, patience).await?;
        }
        Some(turn)
    }
}

impl Turn {
    /// Tells those who wait that kube-apiserver is answering in time.
    pub fn note_progress(&self) {
        let (now, mut shares) = (Instant::now(), self.shares.lock());
        for holder in &self.holders {
            shares.get_mut(holder).expect("we use it").last_progress = now;
        }
    }

    async fn acquire(&mut self, holder: Holder, limit: usize, patience: Duration) -> Option<()> {
        let mut since = Instant::now();
        let permits = {
            let mut shares = self.shares.lock();
            let share = shares.entry(holder).or_insert_with(|| Share {
                permits: Semaphore::new(limit).into(),
                users: 0,
                last_progress: since,
            });
            share.users += 1;
            share.permits.clone()
        };
        self.holders.push(holder);
        let mut acquiring = std::pin::pin!(permits.acquire_owned());
        loop {
            if let Ok(permit) = timeout_at(since + patience, &mut acquiring).await {
                self.permits.push(permit.expect("it is never closed"));
                return Some(());
            }
            since = Some(self.shares.lock()[&holder].last_progress).filter(|last| *last > since)?;
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.permits.clear();
        let mut shares = self.shares.lock();
        for holder in &self.holders {
            let share = shares.get_mut(holder).expect("we use it");
            share.users -= 1;
            if share.users == 0 {
                shares.remove(holder);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::time::sleep;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(1);
    const LIMITS: Limits = Limits {
        caller: 1,
        same_groups: 2,
        all: 3,
    };

    #[tokio::test(start_paused = true)]
    async fn neither_a_caller_nor_those_like_it_can_take_all_turns() {
        let turns = Turns::new(LIMITS);
        let mut held = Vec::new();
        for (name, groups, gets_one) in [
            (1, 1, true),
            (1, 1, false),
            (2, 1, true),
            (3, 1, false),
            (4, 2, true),
            (5, 3, false),
        ] {
            let turn = turns.take(Taker { name, groups }, PATIENCE).await;
            assert_eq!(turn.is_some(), gets_one, "{name}");
            held.push(turn);
        }
        drop(held);
        assert!(turns.shares.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_waits_for_as_long_as_those_ahead_make_progress() {
        let (turns, taker) = (Turns::new(LIMITS), Taker { name: 1, groups: 1 });
        let ahead = turns.take(taker, PATIENCE).await.unwrap();
        let mut waiting = Box::pin(turns.take(taker, PATIENCE));
        for _ in 0..10 {
            assert!(poll!(&mut waiting).is_pending());
            sleep(PATIENCE / 2).await;
            ahead.note_progress();
        }
        assert!(waiting.await.is_none());
    }
}
