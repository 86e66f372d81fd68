//! The operator's orders to this member. Each is in force only while its call is open.

use tidemark_consensus::{self as consensus, Order, Phase};
use tidemark_etcd::Error;
use tidemark_proto::tidemark::v1::OrderResponse;
use tonic::Status;

use crate::member::Member;

impl Member {
    /// Holds `order` until this member needs it no more.
    pub async fn obey(&self, order: Order, operator: String) -> Result<OrderResponse, Status> {
        let loaded = self.status_once(|it| it.phase != Phase::Loading).await?;
        check(order, &loaded).map_err(refusal)?;
        let _order = self.node.order(order);
        tracing::info!(operator, ?order, "taking an order");
        let is_spent = |status: &consensus::Status| match status.phase {
            // It has taken its place, so ending the call would no longer take the order back.
            _ if order == Order::DiskLost => !status.members.is_empty(),
            // A restored cluster has a leader while it waits for copies.
            Phase::Waiting(_) => status.leader.is_some(),
            _ => status.phase == Phase::Serving,
        };
        let status = self.status_once(is_spent).await?;
        Ok(OrderResponse {
            history: status.history,
            phase: status.phase.to_string(),
        })
    }

    /// Fails if this member stops first.
    async fn status_once(
        &self,
        holds: impl Fn(&consensus::Status) -> bool,
    ) -> Result<consensus::Status, Status> {
        let mut status = self.status.clone();
        let status = status.wait_for(|it| holds(it) || it.phase == Phase::Stopped);
        let status = status.await.expect("the member holds the sender").clone();
        match status.phase {
            Phase::Stopped => Err(Error::Stopped.into()),
            _ => Ok(status),
        }
    }
}

fn refusal(reason: String) -> Status {
    Status::failed_precondition(format!("tidemark: {reason}"))
}

/// Refuses an order that shows its operator to be wrong about this member's disk. One that is needless
/// fails too, so that nobody gets used to giving it at every start.
fn check(order: Order, status: &consensus::Status) -> Result<(), String> {
    let history = status.history;
    let voters = Vec::from_iter(status.members.iter().filter(|it| !it.is_learner));
    match (order, &voters[..]) {
        _ if history != 0 && status.leader.is_some() => Err(format!(
            "the store runs already, with history {history:x}, and needs no order"
        )),
        (_, [voter]) if voter.id != status.id => Err(format!(
            "this member copies its data from {}, at {}, and needs no order itself",
            voter.name, voter.url
        )),
        (Order::Found | Order::DiskLost, _) if history != 0 => Err(format!(
            "this member belongs to history {history:x} already; it says: {}",
            status.phase
        )),
        (Order::FoundFromDisk, _) if history == 0 => Err(
            "this member has no data; mount its volume, or name the member that has the data"
                .to_owned(),
        ),
        _ => Ok(()),
    }
}
