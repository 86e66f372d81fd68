//! Lets equal questions share an answer, provided that it was asked for after each of them came.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

/// For each question, one round of asking is under way at a time, and all who come during it share
/// the next. Nothing is kept about a question that nobody waits for.
pub struct Rounds<K, T>(Mutex<HashMap<K, Arc<Line<T>>>>);

/// What those who have the same question share.
struct Line<T> {
    rounds_begun: AtomicU64,
    /// The latest answer and the number of its round. Whoever asks holds the lock meanwhile.
    latest: tokio::sync::Mutex<Option<(u64, T)>>,
}

/// Removes the line when the last one leaves it, even if by giving up.
struct Place<'a, K: Hash + Eq, T> {
    rounds: &'a Rounds<K, T>,
    question: K,
    line: Option<Arc<Line<T>>>,
}

impl<K: Hash + Eq, T> Drop for Place<'_, K, T> {
    fn drop(&mut self) {
        let mut lines = self.rounds.0.lock();
        // Under the lock, so that two who leave together cannot each count the other.
        self.line = None;
        if Arc::strong_count(&lines[&self.question]) == 1 {
            lines.remove(&self.question);
        }
    }
}

impl<K, T> Default for Rounds<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + Hash + Eq, T: Clone> Rounds<K, T> {
    /// The answer of a round that begins after this call. If no other caller's does, `ask` makes
    /// one with the outcome of `turn`. All who come during the wait for that still share the round.
    pub async fn share<U, F: Future<Output = T>>(
        &self,
        question: K,
        turn: impl Future<Output = U>,
        ask: impl FnOnce(U) -> F,
    ) -> T {
        let new_line = || {
            Arc::new(Line {
                rounds_begun: AtomicU64::new(0),
                latest: tokio::sync::Mutex::new(None),
            })
        };
        let line = (self.0.lock().entry(question.clone()))
            .or_insert_with(new_line)
            .clone();
        let place = Place {
            rounds: self,
            question,
            line: Some(line),
        };
        let line = place.line.as_deref().expect("it has not left yet");
        let too_early = line.rounds_begun.load(SeqCst);
        let mut latest = line.latest.lock().await;
        if let Some((_, answer)) = latest.as_ref().filter(|(round, _)| *round > too_early) {
            return answer.clone();
        }
        let turn = turn.await;
        let round = line.rounds_begun.fetch_add(1, SeqCst) + 1;
        latest.insert((round, ask(turn).await)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::channel::oneshot;
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn those_who_come_during_a_round_share_the_next() {
        let rounds = Rounds::default();
        let (answer, answered) = oneshot::channel();
        let mut first = Box::pin(rounds.share("q", ready(()), |()| answered.map(Result::unwrap)));
        let mut second = Box::pin(rounds.share("q", ready(()), |()| ready("second")));
        let mut third = Box::pin(rounds.share("q", ready(()), |()| ready("third")));
        assert!(poll!(&mut first).is_pending());
        assert!(poll!(&mut second).is_pending());
        assert!(poll!(&mut third).is_pending());
        assert_eq!(
            rounds.share("other", ready(()), |()| ready("own")).await,
            "own"
        );

        answer.send("first").unwrap();
        let answers = [first.await, second.await, third.await];
        assert_eq!(answers, ["first", "second", "second"]);
        assert!(rounds.0.lock().is_empty());
    }

    #[tokio::test]
    async fn one_who_gives_up_strands_nobody_and_leaves_nothing() {
        let rounds = Rounds::default();
        let mut first = Box::pin(rounds.share("q", ready(()), |()| pending()));
        let mut second = Box::pin(rounds.share("q", ready(()), |()| ready("second")));
        assert!(poll!(&mut first).is_pending());
        assert!(poll!(&mut second).is_pending());
        drop(first);
        assert_eq!(second.await, "second");
        assert!(rounds.0.lock().is_empty());
    }
}
