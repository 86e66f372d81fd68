//! Whose request it is, and how important.

use std::num::NonZeroU32;

/// Whose request it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowId {
    /// How important it is.
    pub priority: Priority,
    /// Shared by callers that do the same job, such as all nodes. A caller must not be able to choose it.
    pub kind: u64,
    /// The caller.
    pub principal: u64,
}

/// A level of importance. No level starves another, so a flood of heartbeats does not stop all else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Priority {
    /// Tells the levels apart. It is at most [`Priority::MAX_LEVEL`], and says nothing of their order.
    pub level: u16,
    /// Its share while others wait too. A level has the weight of its latest request.
    pub weight: NonZeroU32,
}

impl Priority {
    /// Heartbeats and leader election.
    pub const URGENT: Self = Self::new(0, 32768);
    /// Watches with their initial states, gets, writes, and lists of one name or one node.
    pub const NORMAL: Self = Self::new(1, 2048);
    /// Other lists. A client that asks for the same again and again asks for one of these.
    pub const LOW: Self = Self::new(2, 64);
    /// Callers whose kind is only a claim so far. Among themselves, a false claim costs no others.
    pub const UNVERIFIED: Self = Self::new(Self::MAX_LEVEL, 2048);
    /// It leaves four bits for a user of the queue that splits each level further.
    pub const MAX_LEVEL: u16 = u16::MAX >> 4;

    /// Those of a priority level in Kubernetes that names none.
    pub const DEFAULT_SHARES: u32 = 30;
    /// Each of the operator's levels has its own urgent, normal and low, in a block of this many.
    const BLOCK: u16 = 4;

    /// A weight of zero counts as one.
    pub const fn new(level: u16, weight: u32) -> Self {
        let weight = NonZeroU32::MIN.saturating_add(weight.saturating_sub(1));
        Self { level, weight }
    }

    /// This default priority within the operator's level `number`. Its weight is in proportion, so that
    /// a level with few shares never lifts a client's lists above everybody else's.
    pub fn with_shares(self, number: u16, shares: u32) -> Self {
        let block = 1 + number.min(Self::MAX_LEVEL / Self::BLOCK - 2);
        let level = block * Self::BLOCK + self.level % Self::BLOCK;
        Self { level, ..self }.scaled(shares, Self::DEFAULT_SHARES)
    }

    fn scaled(self, times: u32, over: u32) -> Self {
        let weight = u64::from(self.weight.get()) * u64::from(times) / u64::from(over);
        Self::new(
            self.level,
            weight.min(Self::URGENT.weight.get().into()) as u32,
        )
    }
}

impl FlowId {
    /// What a server does on nobody's behalf.
    pub const SERVER: Self = Self::new(0, 0);

    /// A flow of normal priority.
    pub const fn new(kind: u64, principal: u64) -> Self {
        Self {
            priority: Priority::NORMAL,
            kind,
            principal,
        }
    }

    /// The same caller at `priority`, unless it has been given another than the normal one already.
    pub fn or_priority(self, priority: Priority) -> Self {
        let Priority { level, weight } = self.priority;
        if level % Priority::BLOCK != Priority::NORMAL.level {
            return self;
        }
        let level = level - Priority::NORMAL.level + priority.level;
        let priority =
            Priority { level, ..priority }.scaled(weight.get(), Priority::NORMAL.weight.get());
        Self { priority, ..self }
    }
}

#[test]
fn a_large_read_stays_within_the_operators_level() {
    for shares in [0, 3, 30, 300] {
        let priority = Priority::NORMAL.with_shares(7, shares);
        let flow = FlowId {
            priority,
            ..FlowId::SERVER
        };
        assert_eq!(
            flow.or_priority(Priority::LOW).priority,
            Priority::LOW.with_shares(7, shares)
        );
    }
    let highest = Priority::LOW.with_shares(u16::MAX, u32::MAX);
    assert!(highest.level < Priority::MAX_LEVEL && highest.weight == Priority::URGENT.weight);
}
