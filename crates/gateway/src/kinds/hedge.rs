//! Repeats a read that may have met a lost member of etcd.
//!
//! kube-apiserver deals its reads out to the members in turn, and takes 10 s and more to notice that one is gone.

use std::time::Duration;

use futures::future::select_all;
use tokio::time::sleep;

/// When each attempt begins. They get rarer, since a server that is only busy has to answer them all.
const START_SECONDS: [u64; 6] = [0, 1, 2, 4, 6, 9];

/// The outcome of whichever attempt ends first.
pub async fn hedged<F: Future>(attempt: impl Fn() -> F) -> F::Output {
    let attempt = &attempt;
    let attempts = START_SECONDS.map(|seconds| {
        Box::pin(async move {
            if seconds > 0 {
                sleep(Duration::from_secs(seconds)).await;
            }
            attempt().await
        })
    });
    select_all(attempts).await.0
}

#[tokio::test(start_paused = true)]
async fn a_read_that_hangs_is_repeated_and_one_that_answers_is_not() {
    for hanging in [0, 2] {
        let attempts = std::cell::Cell::new(0);
        let answered = hedged(|| async {
            let nth = attempts.replace(attempts.get() + 1);
            if nth < hanging {
                std::future::pending::<()>().await;
            }
            nth
        });
        assert_eq!((answered.await, attempts.get()), (hanging, hanging + 1));
    }
}
