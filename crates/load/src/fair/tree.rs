//! Weighted fair queuing at each level of a tree: priorities, kinds of caller, and principals.
//!
//! Each child has a *tag*: the cost that it has been charged, divided by its weight. The waiting
//! child with the lowest tag goes next. A parent's *virtual time* is the tag that a child with an
//! exactly fair share would have. A child that was idle starts from there, so it saves up nothing.

use std::collections::{BTreeMap, BTreeSet};

/// Cost for each unit of weight, with 32 bits for the fraction.
type Tag = i128;

/// The keys from the root to a principal, each with its weight.
pub type Path = [(u64, u32); 3];

/// What a node and all below it have asked for and hold.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Load {
    pub waiting: usize,
    /// The seats that those requests ask for.
    pub awaited_seats: usize,
    pub seats: usize,
    /// Those of `seats` that were taken when only spare ones were left.
    pub spare_seats: usize,
}

/// What happens to one request.
#[derive(Clone, Copy)]
pub enum Change {
    Arrive {
        serial: u64,
        cost: u64,
        seats: usize,
    },
    Withdraw {
        serial: u64,
        seats: usize,
    },
    /// One that has not waited has no serial number.
    Start {
        serial: Option<u64>,
        cost: u64,
        held: Load,
    },
    /// It holds other seats, or none any more, and has cost more than it was charged, or less.
    Update {
        before: Load,
        after: Load,
        more_cost: i128,
    },
}

#[derive(Default)]
pub struct Node {
    pub load: Load,
    /// How many requests have started.
    pub starts: u64,
    weight: u32,
    tag: Tag,
    /// Its key in the parent's `line`.
    place: Option<(Tag, u64)>,
    /// A principal's waiting requests: their costs and seats, by serial number.
    requests: BTreeMap<u64, (u64, usize)>,
    children: BTreeMap<u64, Box<Node>>,
    /// The children that wait, in the order of service. Equal tags go by the order of arrival.
    line: BTreeMap<(Tag, u64), u64>,
    arrivals: u64,
    /// Idle children whose tags are ahead of the virtual time. Forgetting them at once would let a
    /// client that sends one costly request after another pay for none.
    debtors: BTreeSet<(Tag, u64)>,
    virtual_time: Tag,
    /// The highest tag at which a child has started.
    front: Tag,
    /// The tag of the last child that passed others, which had no seat. They do not make up for that later.
    passed_at: Tag,
    /// Of the children that are not idle.
    active_weight: u64,
}

fn tag_of(cost: i128, weight: u64) -> Tag {
    (cost << 32) / Tag::from(weight)
}

impl Node {
    pub fn child(&self, key: u64) -> Option<&Self> {
        self.children.get(&key).map(Box::as_ref)
    }

    /// The children that wait and their keys, the next one first.
    pub fn line(&self) -> impl ExactSizeIterator<Item = (u64, &Self)> {
        self.line.values().map(|key| (*key, &*self.children[key]))
    }

    /// The serial number and the seats of a principal's oldest waiting request.
    pub fn first_request(&self) -> Option<(u64, usize)> {
        (self.requests.first_key_value()).map(|(serial, (_, seats))| (*serial, *seats))
    }

    /// How many nodes there are below this one.
    pub fn descendants(&self) -> usize {
        let below = self.children.values().map(|child| child.descendants());
        self.children.len() + below.sum::<usize>()
    }

    pub fn apply(&mut self, path: &[(u64, u32)], change: Change) {
        self.load.apply(change);
        self.starts += u64::from(matches!(change, Change::Start { .. }));
        match (path, change) {
            ([(key, weight), rest @ ..], _) => self.apply_to_child(*key, *weight, rest, change),
            (
                [],
                Change::Arrive {
                    serial,
                    cost,
                    seats,
                },
            ) => _ = self.requests.insert(serial, (cost, seats)),
            (
                [],
                Change::Withdraw { serial, .. }
                | Change::Start {
                    serial: Some(serial),
                    ..
                },
            ) => {
                self.requests.remove(&serial);
            }
            ([], Change::Start { .. } | Change::Update { .. }) => {}
        }
        self.forget_paid_debts();
    }

    fn is_idle(&self) -> bool {
        self.load == Load::default()
    }

    fn apply_to_child(&mut self, key: u64, weight: u32, rest: &[(u64, u32)], change: Change) {
        let child = self.children.entry(key).or_default();
        if child.is_idle() {
            self.debtors.remove(&(child.tag, key));
        } else {
            self.active_weight -= u64::from(child.weight);
        }
        if let Change::Arrive { .. } | Change::Start { serial: None, .. } = change {
            child.weight = weight;
            if child.is_idle() {
                child.tag = child.tag.max(self.virtual_time);
            } else if child.load.waiting == 0 {
                // One that asks for its next turn during the last keeps its place, but saves up nothing.
                child.tag = child.tag.max(self.front);
            }
        }
        let cost = match change {
            Change::Start { cost, .. } => {
                child.tag = child.tag.max(self.passed_at);
                if child.place.is_some() && self.line.keys().next() != child.place.as_ref() {
                    self.passed_at = child.tag;
                }
                self.front = self.front.max(child.tag);
                self.virtual_time = self.virtual_time.max(child.tag);
                cost.into()
            }
            Change::Update { more_cost, .. } => more_cost,
            _ => 0,
        };
        // Without this, a stream of new principals would hold the virtual time still, and starve
        // everybody who had been served once.
        self.virtual_time += tag_of(cost, self.active_weight + u64::from(child.weight));
        child.tag += tag_of(cost, child.weight.into());
        child.apply(rest, change);

        // A principal queues by where its next request would end, so a cheap one passes a burst of costly ones.
        let next_cost = child.requests.values().next().map_or(0, |(cost, _)| *cost);
        let due = child.tag + tag_of(next_cost.into(), child.weight.into());
        let due = (child.load.waiting > 0).then_some(due);
        if child.place.map(|(tag, _)| tag) != due {
            child.place.inspect(|place| _ = self.line.remove(place));
            self.arrivals += 1;
            child.place = due.map(|tag| (tag, self.arrivals));
            self.line.extend(child.place.map(|place| (place, key)));
        }
        if !child.is_idle() {
            self.active_weight += u64::from(child.weight);
        } else if child.tag > self.virtual_time {
            self.debtors.insert((child.tag, key));
        } else {
            self.children.remove(&key);
        }
    }

    /// An idle node forgives all, since nobody is left whom its children could have harmed.
    fn forget_paid_debts(&mut self) {
        while let Some(&(tag, key)) = self.debtors.first()
            && (tag <= self.virtual_time || self.is_idle())
        {
            self.debtors.pop_first();
            self.children.remove(&key);
        }
    }
}

impl Load {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Arrive { seats, .. } => {
                self.waiting += 1;
                self.awaited_seats += seats;
            }
            Change::Withdraw { seats, .. } => {
                self.waiting -= 1;
                self.awaited_seats -= seats;
            }
            Change::Start { serial, held, .. } => {
                if let Some(serial) = serial {
                    self.apply(Change::Withdraw {
                        serial,
                        seats: held.seats,
                    });
                }
                self.seats += held.seats;
                self.spare_seats += held.spare_seats;
            }
            Change::Update { before, after, .. } => {
                self.seats = self.seats - before.seats + after.seats;
                self.spare_seats = self.spare_seats - before.spare_seats + after.spare_seats;
            }
        }
    }
}
