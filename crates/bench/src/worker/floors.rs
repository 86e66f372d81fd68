//! How a reader learns what the writers have had acknowledged, without any clock.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::clock::{self, Micros, OffsetEstimator};
use crate::link::{AskFloor, Outbox};
use crate::objects::Revision;

/// With nobody waiting, the coordinator is still asked this often, to keep the clock offset true.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Questions {
    asked: u64,
    answered: u64,
    last_answer: Revision,
}

/// Marks the moment at which an attempt was due, by how many questions had been asked.
#[derive(Clone, Copy)]
pub struct Due(u64);

pub struct Floors {
    waiters: mpsc::UnboundedSender<oneshot::Sender<Revision>>,
    questions: Arc<Mutex<Questions>>,
}

pub struct FloorFetcher {
    waiters: mpsc::UnboundedReceiver<oneshot::Sender<Revision>>,
    questions: Arc<Mutex<Questions>>,
}

impl Floors {
    pub fn new() -> (Self, FloorFetcher) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let questions = Arc::<Mutex<Questions>>::default();
        (
            Self {
                waiters: sender,
                questions: questions.clone(),
            },
            FloorFetcher {
                waiters: receiver,
                questions,
            },
        )
    }

    pub fn due(&self) -> Due {
        Due(self.questions.lock().asked)
    }

    /// The newest revision acknowledged at some moment after `due`. In a storm, some question has
    /// usually been asked and answered while the reader was connecting, and it need not wait.
    pub async fn since(&self, due: Due) -> Revision {
        if let Questions {
            answered,
            last_answer,
            ..
        } = *self.questions.lock()
            && answered > due.0
        {
            return last_answer;
        }
        let (sender, receiver) = oneshot::channel();
        _ = self.waiters.send(sender);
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
            self.questions.lock().asked += 1;
            outbox.send(&AskFloor).await?;
            let (acknowledged, reading) = answers.recv().await.context("the link was closed")?;
            offset.observe(asked, reading);
            self.note_answer(acknowledged);
            waiting
                .drain(..)
                .for_each(|reader| _ = reader.send(acknowledged));
            let next = self.waiters.recv_many(&mut waiting, usize::MAX);
            _ = tokio::time::timeout(IDLE_INTERVAL, next).await;
        }
    }

    fn note_answer(&self, acknowledged: Revision) {
        let mut questions = self.questions.lock();
        questions.answered += 1;
        questions.last_answer = acknowledged;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::link;

    #[tokio::test]
    async fn a_reader_uses_only_a_question_asked_after_it_was_due() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let worker = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (mut coordinator, _open) = link::open(listener.accept().await.unwrap().0).unwrap();
        let (floors, fetcher) = Floors::new();
        let (answer, answers) = mpsc::unbounded_channel();
        let early = floors.due();
        tokio::spawn(fetcher.run(link::open(worker).unwrap().1, answers));
        coordinator.receive::<AskFloor>().await.unwrap();

        let mut late = Box::pin(floors.since(floors.due()));
        assert_eq!((&mut late).now_or_never(), None);
        answer.send((10, 0)).unwrap();
        coordinator.receive::<AskFloor>().await.unwrap();
        assert_eq!(floors.since(early).now_or_never(), Some(10));
        assert_eq!((&mut late).now_or_never(), None);
        answer.send((11, 0)).unwrap();
        assert_eq!(late.await, 11);
    }
}
