//! What is counted, and the report that a cache gives of it.

use std::ops::AddAssign;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Stands for whatever was too small to be counted under its own name.
pub const OTHERS: &str = "(others)";

/// A cache's answer to `GET /tidemark/top`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The time that it covers, up to now.
    pub seconds: f64,
    /// They add up to everything that the cache did in that time.
    pub rows: Vec<Row>,
}

/// What one user's part in one activity has cost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    /// `None` for all the users whose parts were small.
    pub user: Option<String>,
    /// What was done.
    #[serde(flatten)]
    pub activity: Activity,
    /// What it took.
    #[serde(flatten)]
    pub usage: Usage,
}

/// Everything that describes a request, except its user. A whole fleet has only a few of these.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// A hash of the other fields.
    #[serde(skip)]
    pub(crate) key: u64,
    /// The user's groups.
    pub groups: Vec<String>,
    /// As the client gave it, cut to a bounded length.
    pub user_agent: String,
    /// Kubernetes' verb, or etcd's method.
    pub verb: String,
    /// Such as `pods`. Empty if the request names none.
    pub resource: String,
    /// Whether kube-apiserver answered.
    #[serde(default)]
    pub is_forwarded: bool,
    /// Why the request was refused.
    pub refusal: Option<String>,
    /// Why it would have been refused, if its limit did more than report.
    pub would_refuse: Option<String>,
}

impl Activity {
    /// Takes the place of the activities that there is no room for.
    pub(crate) fn others() -> Arc<Self> {
        Arc::new(Self {
            groups: vec![OTHERS.into()],
            user_agent: OTHERS.into(),
            resource: OTHERS.into(),
            ..Self::default()
        })
    }

    /// Whether its answers go on for as long as the client likes.
    pub(crate) fn is_watch(&self) -> bool {
        matches!(&*self.verb, "watch" | "Watch" | "Follow" | "Changes")
    }
}

/// Sums over some requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Those that arrived, whether or not they were answered.
    pub requests: u64,
    /// Of the answers' bodies, after compression.
    pub sent_bytes: u64,
    /// Of the requests' bodies.
    pub received_bytes: u64,
    /// Spent on making the answers. Encrypting and sending them is not part of it.
    pub cpu_nanos: u64,
    /// Spent in queues, and under limits.
    pub wait_nanos: u64,
    /// Open at the time of the report.
    pub watches: u64,
}

impl Usage {
    /// One figure to rank by, in nanoseconds of a core. It adds what the connection spends on each
    /// request and each byte, so whoever leads by any one count is near the top.
    pub fn weight(&self) -> u64 {
        const REQUEST_NANOS: u64 = 20_000;
        let bytes = self.sent_bytes + self.received_bytes;
        self.cpu_nanos + bytes + REQUEST_NANOS * (self.requests + self.watches)
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, more: Self) {
        self.requests += more.requests;
        self.sent_bytes += more.sent_bytes;
        self.received_bytes += more.received_bytes;
        self.cpu_nanos += more.cpu_nanos;
        self.wait_nanos += more.wait_nanos;
        self.watches += more.watches;
    }
}
