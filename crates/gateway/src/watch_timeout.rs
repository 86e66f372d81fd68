//! Measures how long kube-apiserver lets a watch last if its client names no `timeoutSeconds`.
//!
//! A watch is authorized once, so that time bounds how long a revoked right goes on working. It comes
//! from `--min-request-timeout`, which a kube-apiserver may not show. So the cache holds one such
//! watch itself, for as long as it answers any from memory. A measurement that fails bounds nothing,
//! so each open watch is then authorized again. See journal/bugs/watch_outlives_apiservers_timeout.md.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::BoxFuture;
use http::request::Parts;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::apiservers::{ApiServers, JSON, Query};
use crate::attributes::option;
use crate::kinds::Wire;

/// No namespace can have this name, so the watch stays silent.
const SILENT_WATCH: &str = "/api/v1/namespaces?watch=true&resourceVersion=0&fieldSelector=metadata.name%3Dtidemark.timeout";
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The least time between two rounds of reviews.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
/// A starting kube-apiserver denies what it will soon allow, so reviews wait this long for a ready one.
const START_PATIENCE: Duration = Duration::from_secs(10);

/// Whether a watch would be allowed if it began now.
pub type Authorization = Arc<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

/// In the extensions of a watch that memory answers, if kube-apiserver would choose its timeout.
#[derive(Clone)]
pub struct ServerTimeout {
    measured: watch::Receiver<Option<Duration>>,
    is_allowed: Authorization,
}

impl ServerTimeout {
    /// How long the watch may last in all. It returns by the time that this has passed.
    pub async fn length(mut self) -> Duration {
        while self.measured.changed().await.is_ok() {
            if let Some(length) = *self.measured.borrow_and_update() {
                return length;
            }
            // On a task, so that a watch whose client has stalled holds no turn at reviews.
            if !tokio::spawn((self.is_allowed)()).await.unwrap_or(false) {
                break;
            }
        }
        Duration::ZERO
    }
}

#[derive(Default)]
pub struct WatchTimeouts {
    /// The outcome of the latest measurement, unless that failed.
    latest: watch::Sender<Option<Duration>>,
    wanted: Notify,
}

impl WatchTimeouts {
    /// kube-apiserver ignores the option `timeout` of a watch, and takes zero for none.
    pub fn of(
        &self,
        watch: &Parts,
        authorization: impl FnOnce() -> Authorization,
    ) -> Option<ServerTimeout> {
        let named = option(watch, "timeoutSeconds").and_then(|it| it.parse::<i64>().ok());
        named.is_none_or(|seconds| seconds <= 0).then(|| {
            let timeout = ServerTimeout {
                measured: self.latest.subscribe(),
                is_allowed: authorization(),
            };
            self.wanted.notify_one();
            timeout
        })
    }

    pub async fn keep_measuring(self: Arc<Self>, servers: Arc<ApiServers>) {
        let mut reports = servers.reports.subscribe();
        loop {
            while self.latest.is_closed() {
                self.wanted.notified().await;
            }
            let began = Instant::now();
            let outcome = measure(&servers).await;
            if let Err(why) = &outcome {
                tracing::debug!(%why, "cannot measure kube-apiserver's timeout for watches");
                tokio::join!(sleep(RETRY_PAUSE), sleep_until(began + REVIEW_INTERVAL));
                _ = timeout(
                    START_PATIENCE,
                    reports.wait_for(|_| !servers.is_none_ready()),
                )
                .await;
            }
            self.latest.send_replace(outcome.ok());
        }
    }
}

async fn measure(servers: &ApiServers) -> anyhow::Result<Duration> {
    let server = servers.in_turn().next().context("there is no server")?;
    let (response, connection) = server
        .open_stream_alone(Query::get(SILENT_WATCH, JSON))
        .await?;
    ensure!(response.status().is_success(), response.status());
    let began = Instant::now();
    let event = Wire::new(response).event().await?;
    let length = began.elapsed();
    ensure!(event.is_none(), "the watch got {event:?}");
    // A kube-apiserver that is stopping ends its watches cleanly too.
    let readiness = server.ask_on(&connection, Query::get("/readyz", "*/*"));
    ensure!(readiness.await?.status.is_success(), "it is not ready");
    Ok(length)
}
