//! Decides how far a full cache may get ahead of an edge's client. It reads no clock.
//!
//! A window doubles when the full cache and the client have both waited for it, and halves for each
//! second in which that did not happen. So it follows the path's speed and length without measuring
//! either, and a client that never reads stays at the first size. All growth comes from one budget.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use slab::Slab;
use tidemark_net::Connection;
use tokio::time::Instant;

/// Every answer has this much, outside the budget.
pub const FIRST_WINDOW_BYTES: u64 = 192 << 10;
/// Enough for 160 MB/s at 100 ms, which is more than Linux lets one connection have by default.
const MAX_WINDOW_BYTES: u64 = 16 << 20;
pub(super) const BUDGET_BYTES: u64 = 256 << 20;
const HALF_LIFE: Duration = Duration::from_secs(1);
/// While the budget is short, a client that holds some of it may take nothing for this long.
const STALL_LIMIT: Duration = Duration::from_secs(3);

/// The memory that all windows of an edge share.
#[derive(Clone, Default)]
pub struct Budget(Arc<Mutex<Loans>>);

#[derive(Default)]
struct Loans {
    all: Slab<Loan>,
    total_bytes: u64,
}

struct Loan {
    bytes: u64,
    renewed: Instant,
    /// Taken when the answer is ended for holding the loan.
    client: Option<Connection>,
}

/// The window of one answer.
pub struct Window {
    bytes: u64,
    resized: Instant,
    /// What the client has taken so far.
    taken: u64,
    /// What the full cache was last told.
    limit: u64,
    /// The highest limit that it may have used. A lower one frees nothing that has been sent.
    promised: u64,
    budget: Budget,
    loan: Option<usize>,
    client: Connection,
    dropped: Counter,
}

impl Window {
    /// `dropped` counts the stalled answers that are ended to make room for this one.
    pub fn new(budget: Budget, client: Connection, dropped: Counter, now: Instant) -> Self {
        Self {
            bytes: FIRST_WINDOW_BYTES,
            resized: now,
            taken: 0,
            limit: FIRST_WINDOW_BYTES,
            promised: FIRST_WINDOW_BYTES,
            budget,
            loan: None,
            client,
            dropped,
        }
    }

    /// The client takes a chunk. Returns a new limit, if one is worth sending.
    pub(super) fn take(&mut self, bytes: u64, is_too_small: bool, now: Instant) -> Option<u64> {
        self.taken += bytes;
        if is_too_small {
            self.grow(now);
        } else if self.shrinks_at().is_some_and(|then| then <= now) {
            self.shrink(now);
        } else if self.limit.saturating_sub(self.taken) > self.bytes * 3 / 4 {
            return None;
        }
        Some(self.renew(now))
    }

    /// `None` while it holds nothing of the budget.
    pub(super) fn shrinks_at(&self) -> Option<Instant> {
        self.loan.map(|_| self.resized + HALF_LIFE)
    }

    /// The time to shrink has come while the client waits for a chunk. Returns the new limit.
    pub(super) fn note_idle(&mut self, now: Instant) -> u64 {
        self.shrink(now);
        self.promised = 0;
        self.renew(now)
    }

    fn grow(&mut self, now: Instant) {
        let mut loans = self.budget.0.lock();
        let free = BUDGET_BYTES.saturating_sub(loans.total_bytes);
        // The buffers of a client that never reads take the first bytes too, and must earn little.
        let wanted = MAX_WINDOW_BYTES.min(2 * self.bytes).min(self.taken / 2);
        let added = wanted.saturating_sub(self.bytes);
        // The first few controllers leave some for the next.
        let allowed = free / 8;
        if added > allowed {
            let stalled = (loans.all.iter_mut()).filter(|(_, it)| now >= it.renewed + STALL_LIMIT);
            for client in stalled.filter_map(|(_, loan)| loan.client.take()) {
                self.dropped.inc();
                client.abort_answer();
            }
        }
        (self.bytes, self.resized) = (self.bytes + added.min(allowed), now);
    }

    fn shrink(&mut self, now: Instant) {
        (self.bytes, self.resized) = (FIRST_WINDOW_BYTES.max(self.bytes / 2), now);
    }

    /// Sets a new limit, and borrows what may now be on its way.
    fn renew(&mut self, now: Instant) -> u64 {
        self.limit = self.taken + self.bytes;
        self.promised = self.promised.max(self.limit);
        let bytes = self.promised - self.taken - FIRST_WINDOW_BYTES;
        if bytes > 0 || self.loan.is_some() {
            let mut loans = self.budget.0.lock();
            loans.repay(self.loan);
            loans.total_bytes += bytes;
            self.loan = (bytes > 0).then(|| {
                loans.all.insert(Loan {
                    bytes,
                    renewed: now,
                    client: Some(self.client.clone()),
                })
            });
        }
        self.limit
    }
}

impl Loans {
    fn repay(&mut self, loan: Option<usize>) {
        self.total_bytes -= loan.map_or(0, |it| self.all.remove(it).bytes);
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        self.budget.0.lock().repay(self.loan);
    }
}

#[cfg(test)]
impl Budget {
    pub(super) fn lent_bytes(&self) -> u64 {
        self.0.lock().total_bytes
    }
}
