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

    /// A weight of zero counts as one.
    pub const fn new(level: u16, weight: u32) -> Self {
        let weight = NonZeroU32::MIN.saturating_add(weight.saturating_sub(1));
        Self { level, weight }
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
        match self.priority == Priority::NORMAL {
            true => Self { priority, ..self },
            false => self,
        }
    }
}
