//! Shares the process's file descriptors, so that clients can never take those that the log, the
//! upstream connections, the other members or a refusal need.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Caller;
use crate::monitoring::COUNTERS;

/// The most that Linux grants by default, and more than one process should carry.
const MOST_DESCRIPTORS: u64 = 1 << 20;
/// Descriptors kept from clients: half for files and outgoing connections, and half for
/// connections over the limit.
const RESERVED: usize = 384;
/// The first half is no smaller under a low limit. An idle member holds about 40, and each of a port's
/// queues one more while it waits for a slot.
const LEAST_FOR_OWN_USE: usize = 64;
/// How many of the second half are for other members of the store. Each needs a few, and as many
/// again while those of its last run time out.
const FOR_MEMBERS: usize = 48;
/// Enough for a handshake across a continent.
const SLOW_HANDSHAKE: Duration = Duration::from_millis(500);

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
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), table_size() - 1);
    Ok(())
}

fn table_size() -> i32 {
    let limit = getrlimit(Resource::Nofile).current;
    limit.unwrap_or(MOST_DESCRIPTORS).min(1 << 17) as i32
}

/// Listening sockets take the descriptors from here up, above those of the connections. Once those
/// are used up, they take the next ones below.
pub(crate) fn first_port_descriptor() -> i32 {
    table_size() - (table_size() / 2).min(RESERVED as i32)
}

pub(crate) struct Capacity {
    pub limit: usize,
    served: Semaphore,
    /// For connections over the limit, until they have been refused or moved to `members`.
    overflow: Semaphore,
    members: Semaphore,
    /// How many of `overflow` may stay for a balancer's checks. Anybody can ask those, so most may not.
    checks: Semaphore,
    /// How many served connections each named caller has. No count is zero.
    held: Mutex<HashMap<Caller, usize>>,
    /// How many served connections have yet to show a certificate.
    greeting: AtomicUsize,
}

pub(crate) static CAPACITY: LazyLock<Capacity> = LazyLock::new(|| {
    let descriptors = getrlimit(Resource::Nofile)
        .current
        .unwrap_or(MOST_DESCRIPTORS) as usize;
    let reserved = RESERVED.min(descriptors / 2);
    let for_own_use = (reserved / 2).max(LEAST_FOR_OWN_USE.min(descriptors / 2));
    let limit = descriptors - for_own_use - reserved / 2;
    let for_members = FOR_MEMBERS.min(reserved / 4);
    let overflow = reserved / 2 - for_members;
    Capacity {
        limit,
        served: Semaphore::new(limit),
        overflow: Semaphore::new(overflow),
        members: Semaphore::new(for_members),
        checks: Semaphore::new(overflow / 4),
        held: Mutex::default(),
        greeting: AtomicUsize::new(0),
    }
});

/// The right to hold a descriptor, given back on drop.
pub(crate) struct Slot {
    pub is_over_limit: bool,
    /// Whom this slot is counted against in `held`. Never set on one that is over the limit.
    holder: Option<Caller>,
    permit: SemaphorePermit<'static>,
}

/// The right to hold an outgoing connection for a client, given back on drop.
pub struct Descriptor {
    _slot: Slot,
}

impl Descriptor {
    /// Counts it like another connection of that client's. `None` if that would be refused.
    pub fn for_client(caller: &Caller) -> Option<Self> {
        let mut slot = Slot {
            is_over_limit: false,
            holder: None,
            permit: CAPACITY.served.try_acquire().ok()?,
        };
        slot.assign(caller);
        (!slot.is_over_limit).then_some(Self { _slot: slot })
    }
}

impl Slot {
    /// Counts the slot against a named client, and refuses one that would leave no room for others.
    pub fn assign(&mut self, caller: &Caller) {
        assert!(self.holder.is_none(), "a slot is counted only once");
        if self.is_over_limit || caller.is_anonymous() {
            return;
        }
        let mut held = CAPACITY.held.lock();
        let count = held.get(caller).copied().unwrap_or(0);
        self.is_over_limit = count >= CAPACITY.share();
        if self.is_over_limit {
            COUNTERS.refused.inc();
            if let Ok(permit) = CAPACITY.overflow.try_acquire() {
                self.permit = permit;
            }
        } else {
            held.insert(caller.clone(), count + 1);
            self.holder = Some(caller.clone());
        }
    }

    /// Moves a slot that is over the limit among those kept for members. False if none is free.
    pub fn move_to_members(&mut self) -> bool {
        if self.is_over_limit
            && let Ok(permit) = CAPACITY.members.try_acquire()
        {
            (self.permit, self.is_over_limit) = (permit, false);
        }
        !self.is_over_limit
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

/// Counts a connection among those that have yet to show a certificate.
struct Greeting;

impl Drop for Greeting {
    fn drop(&mut self) {
        CAPACITY.greeting.fetch_sub(1, Relaxed);
    }
}

impl Capacity {
    /// How many connections one caller may have.
    fn share(&self) -> usize {
        self.limit / 4 * 3
    }

    /// Run beside a TLS handshake. Completes if that is slow while the connections with no
    /// certificate, this one among them, exceed their share. `is_delayed` says that we are the slow side.
    pub async fn crowds_out_others(&self, is_delayed: impl Fn() -> bool) {
        self.greeting.fetch_add(1, Relaxed);
        let _counted = Greeting;
        loop {
            tokio::time::sleep(SLOW_HANDSHAKE).await;
            let strangers = self.held.lock().get(&Caller::unauthenticated()).copied();
            if self.greeting.load(Relaxed) + strangers.unwrap_or(0) > self.share() && !is_delayed()
            {
                return;
            }
        }
    }

    pub fn open(&self) -> usize {
        self.limit - self.served.available_permits()
    }

    /// The right of a connection over the limit to stay for a balancer's checks.
    pub fn seat_for_checks(&'static self) -> Option<SemaphorePermit<'static>> {
        self.checks.try_acquire().ok()
    }

    pub fn is_overflow_full(&self) -> bool {
        self.overflow.available_permits() == 0
    }

    /// A slot to serve a connection, or else one over the limit. Those are given up quickly while
    /// there is none left, and later connections wait in the kernel's queue meanwhile.
    pub async fn admit(&'static self) -> Slot {
        let (permit, is_over_limit) = tokio::select! {
            biased;
            permit = self.served.acquire() => (permit, false),
            permit = self.overflow.acquire() => (permit, true),
        };
        Slot {
            is_over_limit,
            holder: None,
            permit: permit.expect("the semaphores are never closed"),
        }
    }
}
