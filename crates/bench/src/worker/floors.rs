//! How a reader learns what the writers have had acknowledged, without any clock.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::{mpsc, oneshot};

use crate::clock::{self, Micros, OffsetEstimator};
use crate::link::{AskFloor, Outbox};
use crate::objects::Revision;

/// With nobody waiting, the coordinator is still asked this often, to keep the clock offset true.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

pub struct Floors(mpsc::UnboundedSender<oneshot::Sender<Revision>>);

pub struct FloorFetcher(mpsc::UnboundedReceiver<oneshot::Sender<Revision>>);

impl Floors {
    pub fn new() -> (Self, FloorFetcher) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), FloorFetcher(receiver))
    }

    /// The newest revision acknowledged at some moment after this call began.
    pub async fn fetch(&self) -> Revision {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send(sender);
        match receiver.await {
            Ok(revision) => revision,
            // The link is gone, so the worker is about to exit.
            Err(_) => std::future::pending().await,
        }
    }
}

impl FloorFetcher {
    /// Readers that wait together share one question. None joins a question already sent, because
    /// its answer could predate a write that the reader is entitled to see.
    pub async fn run(
        mut self,
        mut outbox: Outbox,
        mut answers: mpsc::UnboundedReceiver<(Revision, Micros)>,
    ) -> Result<()> {
        let mut offset = OffsetEstimator::default();
        let mut waiting = Vec::<oneshot::Sender<Revision>>::new();
        loop {
            let asked = clock::local();
            outbox.send(&AskFloor).await?;
            let (acknowledged, reading) = answers.recv().await.context("the link was closed")?;
            offset.observe(asked, reading);
            waiting
                .drain(..)
                .for_each(|reader| _ = reader.send(acknowledged));
            _ = tokio::time::timeout(IDLE_INTERVAL, self.0.recv_many(&mut waiting, usize::MAX))
                .await;
        }
    }
}
