//! A line of addresses in which the peers take turns, so that a peer gains nothing by naming many clients.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use super::Origin;

#[derive(Default)]
pub(super) struct Rotation {
    /// Each key of `clients`, once.
    peers: VecDeque<IpAddr>,
    /// None is empty.
    clients: HashMap<IpAddr, VecDeque<Origin>>,
}

impl Rotation {
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    pub fn push_back(&mut self, origin: Origin) {
        let clients = self.clients.entry(origin.peer).or_default();
        if clients.is_empty() {
            self.peers.push_back(origin.peer);
        }
        clients.push_back(origin);
    }

    pub fn pop_front(&mut self) -> Option<Origin> {
        let peer = self.peers.pop_front()?;
        let clients = self.clients.get_mut(&peer).expect("each peer has some");
        let origin = clients.pop_front();
        match clients.is_empty() {
            true => drop(self.clients.remove(&peer)),
            false => self.peers.push_back(peer),
        }
        origin
    }
}
