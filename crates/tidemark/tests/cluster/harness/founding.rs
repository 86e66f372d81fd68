//! The operator who founds each store once, and never for a start that only repeats an earlier one.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use tidemark_proto::tidemark::v1::OrderRequest;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tokio_util::task::AbortOnDropHandle;

use super::Node;

#[derive(Default)]
pub(super) struct Founding {
    has_started: bool,
    /// The `member` file of each restored directory so far. It names the history.
    restores: BTreeSet<Vec<u8>>,
    /// Those that the present process was given.
    pub orders: Vec<AbortOnDropHandle<()>>,
}

impl Node {
    /// The order that the coming start needs, if it is the first, or the first after a restore.
    pub(super) fn order_for_start(&self) -> Option<Order> {
        let mut founding = self.founding.lock();
        founding.orders.clear();
        let is_first = !std::mem::replace(&mut founding.has_started, true);
        let Ok(identity) = fs::read(self.data_dir.join("member")) else {
            return (is_first && self.name.starts_with("store")).then_some(Order::Found);
        };
        let has = |prefix| {
            let mut files = fs::read_dir(&self.data_dir).unwrap().flatten();
            files.any(|it| it.file_name().to_string_lossy().starts_with(prefix))
        };
        (has("snapshot-") && !has("log-") && founding.restores.insert(identity) || is_first)
            .then_some(Order::FoundFromDisk)
    }

    /// Starts the process, and leaves it to the test to found its store.
    pub fn start_without_order(&self) {
        self.order_for_start();
        self.start();
    }

    /// Starts a process that has been emptied, and founds another store on it.
    pub fn start_new_store(&self) {
        self.start();
        self.order(Order::Found);
    }

    /// Gives the running process an order, in the background.
    pub fn order(&self, order: Order) {
        let address = self.url.split_once("://").unwrap().1.to_owned();
        let (channel, order) = (self.patient_etcd().channel, order.into());
        let command = tokio::spawn(async move {
            while tokio::net::TcpStream::connect(&address).await.is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let mut member = OperatorClient::new(channel);
            // Of several founders, only the first needs it.
            drop(member.give_order(OrderRequest { order }).await);
        });
        (self.founding.lock().orders).push(AbortOnDropHandle::new(command));
    }
}
