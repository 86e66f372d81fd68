//! Shares the process's file descriptors, so that clients can never take those that the log, the
//! upstream connections or a refusal need.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Caller;
use crate::monitoring::COUNTERS;

/// The most that Linux grants by default, and more than one process should carry.
const MOST_DESCRIPTORS: u64 = 1 << 20;
/// Descriptors kept from clients: half for files and outgoing connections, half for refusals.
const RESERVED: usize = 384;
/// How long a connection over the limit waits for its turn to be told why.
const REFUSAL_QUEUE_WAIT: Duration = Duration::from_millis(2);

/// Raises the soft limit on open files to the hard one, and grows the descriptor table to match.
///
/// Call it before starting threads. After that, Linux waits out an RCU grace period each time the
/// table doubles, which would happen just as the whole fleet connects.
pub fn raise_open_file_limit() -> std::io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum.unwrap_or(MOST_DESCRIPTORS).min(MOST_DESCRIPTORS);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: Some(current),
            maximum,
        },
    )?;
    // This fails only if that descriptor is taken, and then the table is large enough.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), current.min(1 << 17) as i32 - 1);
    Ok(())
}

pub(crate) struct Capacity {
    pub limit: usize,
    served: Semaphore,
    refused: Semaphore,
    /// How many served connections each named caller has. No count is zero.
    held: Mutex<HashMap<Caller, usize>>,
}

pub(crate) static CAPACITY: LazyLock<Capacity> = LazyLock::new(|| {
    let descriptors = getrlimit(Resource::Nofile)
        .current
        .unwrap_or(MOST_DESCRIPTORS) as usize;
    let reserved = RESERVED.min(descriptors / 2);
    let limit = descriptors - reserved;
    Capacity {
        limit,
        served: Semaphore::new(limit),
        refused: Semaphore::new(reserved / 2),
        held: Mutex::default(),
    }
});

/// The right to hold a descriptor, given back on drop.
pub(crate) struct Slot {
    pub refused: bool,
    /// Whom this slot is counted against in `held`. Never set on a refused slot.
    holder: Option<Caller>,
    _permit: SemaphorePermit<'static>,
}

impl Slot {
    /// Counts the slot against a named client, and refuses one that would leave no room for others.
    pub fn assign(&mut self, caller: &Caller) {
        assert!(self.holder.is_none(), "a slot is counted only once");
        if self.refused || caller.is_anonymous() {
            return;
        }
        let mut held = CAPACITY.held.lock();
        let count = held.get(caller).copied().unwrap_or(0);
        self.refused = count >= CAPACITY.limit / 4 * 3;
        if self.refused {
            COUNTERS.refused.inc();
        } else {
            held.insert(caller.clone(), count + 1);
            self.holder = Some(caller.clone());
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let Some(holder) = &self.holder else { return };
        let mut held = CAPACITY.held.lock();
        let count = held.get_mut(holder).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            held.remove(holder);
        }
    }
}

impl Capacity {
    pub fn open(&self) -> usize {
        self.limit - self.served.available_permits()
    }

    /// A slot to serve a connection, or else one to refuse it. `None` if there is neither.
    pub async fn admit(&'static self) -> Option<Slot> {
        if let Ok(permit) = self.served.try_acquire() {
            return Some(Slot {
                refused: false,
                holder: None,
                _permit: permit,
            });
        }
        let permit = tokio::time::timeout(REFUSAL_QUEUE_WAIT, self.refused.acquire()).await;
        Some(Slot {
            refused: true,
            holder: None,
            _permit: permit.ok()?.ok()?,
        })
    }
}
