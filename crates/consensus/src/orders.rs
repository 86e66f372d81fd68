//! What the operator vouches for, because flags and disks cannot: both can be replayed.
//!
//! An order is given to one process, and is never saved. `journal/orders.md` has the argument.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// The operator's word to one running member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// The store is new. So this member may found it with the other empty ones.
    Found,
    /// The store has not gone on from this member's disk. So it may lead as the only voter.
    FoundFromDisk,
    /// This empty member's earlier disk is gone for good. So the others may recover without it.
    DiskLost,
}

/// Keeps an order in force until it is dropped.
#[must_use = "dropping it withdraws the order"]
pub struct OrderGuard {
    _order: Arc<Order>,
}

#[derive(Default)]
pub(crate) struct OrdersInForce(Mutex<Vec<Weak<Order>>>);

impl OrdersInForce {
    pub fn give(&self, order: Order) -> OrderGuard {
        let (mut given, _order) = (self.0.lock(), Arc::new(order));
        given.retain(|it| it.strong_count() > 0);
        given.push(Arc::downgrade(&_order));
        OrderGuard { _order }
    }

    pub fn has(&self, order: Order) -> bool {
        let given = self.0.lock();
        given
            .iter()
            .filter_map(Weak::upgrade)
            .any(|it| *it == order)
    }
}
