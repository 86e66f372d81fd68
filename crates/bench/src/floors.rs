//! How a reader learns what the writers have had acknowledged, without any clock. A worker asks
//! the coordinator for its readers, and the coordinator asks remote writers for its workers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::objects::Revision;

/// With nobody waiting, a question is still asked this often, to keep the clock offset true.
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
    /// Those who wait for the question in flight.
    sharing: Vec<oneshot::Sender<Revision>>,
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
                sharing: Vec::new(),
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
            // The link is gone, so the process is about to exit.
            Err(_) => std::future::pending().await,
        }
    }
}

impl FloorFetcher {
    /// To be called before each question is sent. Those who wait by now share it. None joins it
    /// later, because its answer could predate a write that they are entitled to see.
    pub fn begin_question(&mut self) {
        self.questions.lock().asked += 1;
    }

    /// Hands out the answer, and returns when it is time for the next question.
    pub async fn answer_and_wait(&mut self, acknowledged: Revision) {
        {
            let mut questions = self.questions.lock();
            questions.answered += 1;
            questions.last_answer = acknowledged;
        }
        for reader in self.sharing.drain(..) {
            _ = reader.send(acknowledged);
        }
        let next = self.waiters.recv_many(&mut self.sharing, usize::MAX);
        _ = tokio::time::timeout(IDLE_INTERVAL, next).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_reader_uses_only_a_question_asked_after_it_was_due() {
        let (floors, mut fetcher) = Floors::new();
        let early = floors.due();
        fetcher.begin_question();

        let mut late = Box::pin(floors.since(floors.due()));
        assert_eq!((&mut late).now_or_never(), None);
        fetcher.answer_and_wait(10).await;
        fetcher.begin_question();
        assert_eq!(floors.since(early).now_or_never(), Some(10));
        assert_eq!((&mut late).now_or_never(), None);
        _ = fetcher.answer_and_wait(11).now_or_never();
        assert_eq!(late.await, 11);
    }
}
