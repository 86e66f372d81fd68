//! Connections that carry one call at a time, for answers that may be huge.
//!
//! A closed connection keeps its local port for a minute, so one for each call would use them all up.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tonic::transport::Channel;

use crate::WaitingConnection;

/// How long a connection takes further calls. It then closes with its last one, so none stays idle, and
/// a balancer soon chooses anew. Each call that is under way at all times takes 30 ports.
const REUSE_PERIOD: Duration = Duration::from_secs(2);

/// The connections to one server.
#[derive(Default)]
pub struct DedicatedPool(Vec<Weak<WaitingConnection>>);

impl DedicatedPool {
    /// A connection that no other call gets while this reference is held.
    pub fn take(&mut self, dial: impl FnOnce() -> Channel) -> Arc<WaitingConnection> {
        (self.0).retain(|it| it.upgrade().is_some_and(|it| it.takes_calls()));
        // Only the task below holds an idle one.
        let mut idle = self.0.iter().filter(|it| it.strong_count() == 1);
        if let Some(connection) = idle.find_map(|it| it.upgrade().filter(|it| it.takes_calls())) {
            return connection;
        }
        let connection = WaitingConnection::new(dial(), None);
        self.0.push(Arc::downgrade(&connection));
        let kept = connection.clone();
        tokio::spawn(async move {
            tokio::time::sleep(REUSE_PERIOD).await;
            kept.retire();
        });
        connection
    }
}
