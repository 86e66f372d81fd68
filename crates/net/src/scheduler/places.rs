//! Bounds the memory of one class's answers: each holds places while it is under way.
//!
//! Waiting clients take turns, and none gets the last quarter, so one client cannot close a class.

use std::collections::{BTreeMap, VecDeque};

use super::class::Rules;

/// A full queue still takes this many of each client, up to twice its size.
const ALWAYS_QUEUED: usize = 32;

/// `W` is how a waiting answer is told that it may start.
pub struct Places<W> {
    rules: Rules,
    taken: usize,
    waiting: usize,
    /// No entry is idle.
    clients: BTreeMap<u64, Client<W>>,
    /// Clients with waiting answers, the next one first. Some may have given up since.
    turns: VecDeque<u64>,
    next_serial: u64,
}

struct Client<W> {
    taken: usize,
    /// By serial number, with the places that each needs.
    waiting: BTreeMap<u64, (usize, W)>,
    has_turn: bool,
}

/// One answer, from its arrival until [`Places::leave`].
pub struct Ticket {
    client: u64,
    serial: u64,
    pub places: usize,
}

impl<W> Places<W> {
    pub fn new(rules: Rules) -> Self {
        Self {
            rules,
            taken: 0,
            waiting: 0,
            clients: BTreeMap::new(),
            turns: VecDeque::new(),
            next_serial: 0,
        }
    }

    pub fn is_full(&self) -> bool {
        self.taken >= self.rules.places
    }

    /// Whether more wait than could ever be under way together.
    pub fn is_flooded(&self) -> bool {
        self.waiting > self.rules.places
    }

    /// Queues an answer, unless the queue is full.
    pub fn arrive(&mut self, client: u64, places: usize, waiter: W) -> Option<Ticket> {
        let queued = self.clients.get(&client).map_or(0, |it| it.waiting.len());
        if self.waiting >= self.rules.waiting * if queued < ALWAYS_QUEUED { 2 } else { 1 } {
            return None;
        }
        self.next_serial += 1;
        self.waiting += 1;
        let entry = self.clients.entry(client).or_insert_with(|| Client {
            taken: 0,
            waiting: BTreeMap::new(),
            has_turn: false,
        });
        entry.waiting.insert(self.next_serial, (places, waiter));
        self.settle(client);
        let serial = self.next_serial;
        Some(Ticket {
            client,
            serial,
            places,
        })
    }

    /// The next answer that may start now.
    pub fn start_next(&mut self) -> Option<W> {
        while !self.is_full() {
            let name = self.turns.pop_front()?;
            let client = self.clients.get_mut(&name).expect("it has a turn");
            client.has_turn = false;
            let next = client.waiting.pop_first().map(|(_, next)| next);
            if let Some((places, _)) = next {
                client.taken += places;
                (self.taken, self.waiting) = (self.taken + places, self.waiting - 1);
            }
            self.settle(name);
            if let Some((_, waiter)) = next {
                return Some(waiter);
            }
        }
        None
    }

    /// An answer that has started turns out to need `places`.
    pub fn grow(&mut self, ticket: &mut Ticket, places: usize) {
        let added = places - std::mem::replace(&mut ticket.places, places);
        self.clients
            .get_mut(&ticket.client)
            .expect("it has a ticket")
            .taken += added;
        self.taken += added;
    }

    /// An answer has ended, or has given up waiting.
    pub fn leave(&mut self, ticket: &Ticket) {
        let client = self
            .clients
            .get_mut(&ticket.client)
            .expect("it has a ticket");
        if client.waiting.remove(&ticket.serial).is_some() {
            self.waiting -= 1;
        } else {
            client.taken -= ticket.places;
            self.taken -= ticket.places;
        }
        self.settle(ticket.client);
    }

    /// Gives a client a turn if it can use one, and forgets it if it is idle.
    fn settle(&mut self, name: u64) {
        let client = self.clients.get_mut(&name).expect("it was just used");
        if client.has_turn {
            return;
        }
        if !client.waiting.is_empty() && client.taken < self.rules.places / 4 * 3 {
            client.has_turn = true;
            self.turns.push_back(name);
        } else if client.waiting.is_empty() && client.taken == 0 {
            self.clients.remove(&name);
        }
    }
}

impl Ticket {
    /// Differs for answers that arrive together.
    pub fn serial(&self) -> u64 {
        self.serial
    }
}
