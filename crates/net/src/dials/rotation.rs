//! A line of addresses in which the balancers take turns, so that a peer gains nothing by naming many clients.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use super::Origin;

/// Those that are not ahead get one turn in so many, so that nobody can shut them out.
const TURNS_PER_NEWCOMER: u32 = 8;

/// The peer that has named a client. All peers that name none share one place.
type Balancer = Option<IpAddr>;

#[derive(Default)]
pub(super) struct Rotation {
    /// Each key of `lanes`, once.
    balancers: VecDeque<Balancer>,
    /// Each has an address.
    lanes: HashMap<Balancer, Lanes>,
}

#[derive(Default)]
struct Lanes {
    ahead: VecDeque<Origin>,
    rest: VecDeque<Origin>,
    turns: u32,
}

impl Rotation {
    pub fn is_empty(&self) -> bool {
        self.balancers.is_empty()
    }

    pub fn push(&mut self, origin: Origin, is_ahead: bool) {
        let balancer = origin.client.map(|_| origin.peer);
        let lanes = self.lanes.entry(balancer).or_insert_with(|| {
            self.balancers.push_back(balancer);
            Lanes::default()
        });
        match is_ahead {
            true => lanes.ahead.push_back(origin),
            false => lanes.rest.push_back(origin),
        }
    }

    /// Also returns whether the address was ahead.
    pub fn pop(&mut self) -> Option<(Origin, bool)> {
        let balancer = self.balancers.pop_front()?;
        let Lanes { ahead, rest, turns } = self.lanes.get_mut(&balancer).expect("it has lanes");
        *turns = (*turns + 1) % TURNS_PER_NEWCOMER;
        let is_ahead = rest.is_empty() || (*turns > 0 && !ahead.is_empty());
        let origin = match is_ahead {
            true => ahead.pop_front(),
            false => rest.pop_front(),
        };
        match ahead.is_empty() && rest.is_empty() {
            true => drop(self.lanes.remove(&balancer)),
            false => self.balancers.push_back(balancer),
        }
        origin.map(|it| (it, is_ahead))
    }
}
