//! Measures how long kube-apiserver lets a watch last if its client names no `timeoutSeconds`.
//!
//! A watch is authorized once, so that time bounds how long a revoked right goes on working. It comes
//! from `--min-request-timeout`, which a kube-apiserver may not show. So the cache holds one such
//! watch itself, for as long as it answers any from memory. See journal/bugs/watch_outlives_apiservers_timeout.md.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use http::request::Parts;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use crate::apiservers::{ApiServers, JSON, Query};
use crate::attributes::option;
use crate::kinds::Wire;

/// No namespace can have this name, so the watch stays silent.
const SILENT_WATCH: &str = "/api/v1/namespaces?watch=true&resourceVersion=0&fieldSelector=metadata.name%3Dtidemark.timeout";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// In the extensions of a watch that memory answers, if kube-apiserver would choose its timeout.
#[derive(Clone)]
pub struct ServerTimeout(watch::Receiver<Duration>);

impl ServerTimeout {
    /// How long the watch may last in all. It returns by the time that this has passed.
    pub async fn length(mut self) -> Duration {
        _ = self.0.changed().await;
        *self.0.borrow()
    }
}

#[derive(Default)]
pub struct WatchTimeouts {
    /// Zero until one has been measured.
    latest: watch::Sender<Duration>,
    wanted: Notify,
}

impl WatchTimeouts {
    /// kube-apiserver ignores the option `timeout` of a watch, and takes zero for none.
    pub fn of(&self, watch: &Parts) -> Option<ServerTimeout> {
        let named = option(watch, "timeoutSeconds").and_then(|it| it.parse::<i64>().ok());
        named.is_none_or(|seconds| seconds <= 0).then(|| {
            let timeout = ServerTimeout(self.latest.subscribe());
            self.wanted.notify_one();
            timeout
        })
    }

    pub async fn keep_measuring(self: Arc<Self>, servers: Arc<ApiServers>) {
        loop {
            while self.latest.is_closed() {
                self.wanted.notified().await;
            }
            match measure(&servers).await {
                Ok(length) => _ = self.latest.send_replace(length),
                Err(why) => {
                    tracing::debug!(%why, "cannot measure kube-apiserver's timeout for watches");
                    // Those who have waited for this measurement go by the one before.
                    self.latest.send_if_modified(|length| !length.is_zero());
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}

async fn measure(servers: &ApiServers) -> anyhow::Result<Duration> {
    let server = servers.in_turn().next().context("there is no server")?;
    let (response, connection) = server.open_stream(Query::get(SILENT_WATCH, JSON)).await?;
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
