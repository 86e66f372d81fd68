//! Weighted fair queuing at each level of a tree: priorities, kinds of caller, and principals.
//!
//! Each child has a *tag*: the cost that it has been charged, divided by its weight. The waiting
//! child with the lowest tag goes next. A parent's *virtual time* is the tag that a child with an
//! exactly fair share would have. A child that was idle starts from there, so it saves up nothing.

use std::collections::{BTreeMap, BTreeSet};

/// Cost for each unit of weight, with 16 bits for the fraction.
type Tag = i128;

/// The keys from the root to a principal, each with its weight.
pub type Path = [(u64, u32); 3];

/// What a node and all below it have asked for and hold.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Load {
    pub waiting: usize,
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
    },
    Withdraw {
        serial: u64,
    },
    Start {
        serial: u64,
        cost: u64,
        held: Load,
    },
    /// It has cost this much more than it was charged, or less.
    Charge(i128),
    Finish {
        held: Load,
    },
}

#[derive(Default)]
pub struct Node {
    pub load: Load,
    weight: u32,
    tag: Tag,
    /// Its key in the parent's `line`.
    place: Option<(Tag, u64)>,
    /// A principal's waiting requests: their costs, by serial number.
    requests: BTreeMap<u64, u64>,
    children: BTreeMap<u64, Node>,
    /// The children that wait, in the order of service. Equal tags go by the order of arrival.
    line: BTreeMap<(Tag, u64), u64>,
    arrivals: u64,
    /// Idle children whose tags are ahead of the virtual time. Forgetting them at once would let a
    /// client that sends one costly request after another pay for none.
    debtors: BTreeSet<(Tag, u64)>,
    virtual_time: Tag,
    /// Of the children that are not idle.
    active_weight: u64,
}

fn tag_of(cost: i128, weight: u64) -> Tag {
    (cost << 16) / Tag::from(weight)
}

impl Node {
    pub fn child(&self, key: u64) -> Option<&Self> {
        self.children.get(&key)
    }

    /// The children that wait, the next one first.
    pub fn line(&self) -> impl ExactSizeIterator<Item = &Self> {
        self.line.values().map(|key| &self.children[key])
    }

    /// The serial number of a principal's oldest waiting request.
    pub fn first_request(&self) -> Option<u64> {
        self.requests.keys().next().copied()
    }

    /// How many nodes there are below this one.
    pub fn descendants(&self) -> usize {
        let below = self.children.values().map(Self::descendants);
        self.children.len() + below.sum::<usize>()
    }

    pub fn apply(&mut self, path: &[(u64, u32)], change: Change) {
        self.load.apply(change);
        match (path, change) {
            ([(key, weight), rest @ ..], _) => self.apply_to_child(*key, *weight, rest, change),
            ([], Change::Arrive { serial, cost }) => _ = self.requests.insert(serial, cost),
            ([], Change::Withdraw { serial } | Change::Start { serial, .. }) => {
                self.requests.remove(&serial);
            }
            ([], Change::Charge(_) | Change::Finish { .. }) => {}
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
        if let Change::Arrive { .. } = change {
            child.weight = weight;
            if child.load.waiting == 0 {
                child.tag = child.tag.max(self.virtual_time);
            }
        }
        let cost = match change {
            Change::Start { cost, .. } => {
                self.virtual_time = self.virtual_time.max(child.tag);
                cost.into()
            }
            Change::Charge(cost) => cost,
            _ => 0,
        };
        // Without this, a stream of new principals would hold the virtual time still, and starve
        // everybody who had been served once.
        self.virtual_time += tag_of(cost, self.active_weight + u64::from(child.weight));
        child.tag += tag_of(cost, child.weight.into());
        child.apply(rest, change);

        // A principal queues by where its next request would end, so a cheap one passes a burst of costly ones.
        let next_cost = child.requests.values().next().copied().unwrap_or(0);
        let due = child.tag + tag_of(next_cost.into(), child.weight.into());
        let due = (child.load.waiting > 0).then_some(due);
        if child.place.map(|(tag, _)| tag) != due {
            child.place.inspect(|place| _ = self.line.remove(place));
            self.arrivals += 1;
            child.place = due.map(|tag| (tag, self.arrivals));
            self.line.extend(child.place.map(|place| (place, key)));
        }
        if child.is_idle() {
            self.debtors.insert((child.tag, key));
        } else {
            self.active_weight += u64::from(child.weight);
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
            Change::Arrive { .. } => self.waiting += 1,
            Change::Withdraw { .. } => self.waiting -= 1,
            Change::Start { held, .. } => {
                self.waiting -= 1;
                self.seats += held.seats;
                self.spare_seats += held.spare_seats;
            }
            Change::Charge(_) => {}
            Change::Finish { held } => {
                self.seats -= held.seats;
                self.spare_seats -= held.spare_seats;
            }
        }
    }
}
