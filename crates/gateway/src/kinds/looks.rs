//! When a kind looks at the kube-apiservers that it does not follow.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::apiservers::ApiServers;

/// Between a kind's start, or a change among the kube-apiservers, and the look. It keeps that out of the
/// way of a fleet that is coming back.
const LOOK_DELAY_SECONDS: Range<f64> = 4.0..8.0;
/// A process can also be replaced with no change in any report.
const LOOK_INTERVAL: Duration = Duration::from_secs(30);
const LOOK_TIMEOUT: Duration = Duration::from_secs(10);

/// Calls `look` with the position of each server, whenever one of them may have a new process.
pub async fn keep_looking<F: Future>(
    servers: &ApiServers,
    look: impl Fn(usize) -> F,
) -> Infallible {
    let mut reports = servers.reports.subscribe();
    loop {
        let delay = rand::random_range(LOOK_DELAY_SECONDS);
        sleep(Duration::from_secs_f64(delay)).await;
        reports.mark_unchanged();
        join_all((0..servers.all().count()).map(|it| timeout(LOOK_TIMEOUT, look(it)))).await;
        _ = timeout(LOOK_INTERVAL, reports.changed()).await;
    }
}
