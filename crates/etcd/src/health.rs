//! The health checks that tools made for etcd use: `grpc.health.v1`, `/health`, `/readyz` and `/version`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use http::header::CONTENT_TYPE;
use http::{StatusCode, Uri};
use serde_json::json;
use tidemark_proto::health::health_check_response::ServingStatus;
use tidemark_proto::health::{HealthCheckRequest, HealthCheckResponse};
use tokio::time::timeout;
use tonic::Status;

use crate::backend::Backend;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::{self, Reply, ResponseWriter};

/// The etcd release whose API this is. kube-apiserver reads it to learn that progress
/// notifications can be trusted.
pub const ETCD_VERSION: &str = "3.7.0";

/// Under the one second that a Kubernetes probe waits by default, so that it sees the reason.
const CHECK_TIMEOUT: Duration = Duration::from_millis(900);
/// How soon a health watch hears of a change.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Far above any request or answer. Callers need no role, so they get no share of the budgets that
/// other calls use.
const MESSAGE_BYTES: usize = 1 << 10;

async fn read_request<B: Backend>(call: &mut Call<B>) -> Result<HealthCheckRequest, Status> {
    grpc::decode(call.requests().only(MESSAGE_BYTES).await?)
}

pub async fn check<B: Backend>(mut call: Call<B>) -> Reply {
    let request = read_request(&mut call).await?;
    match status_of(&call.front, &request.service) {
        ServingStatus::ServiceUnknown => Err(Status::not_found("unknown service")),
        status => {
            call.reply(HealthCheckResponse {
                status: status.into(),
            })
            .await
        }
    }
}

pub async fn watch<B: Backend>(mut call: Call<B>) -> Reply {
    let request = read_request(&mut call).await?;
    let slot = call.take(&call.front.health_watches, 1).await?;
    let (mut writer, response) = call.begin_response(MESSAGE_BYTES);
    tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            status = call.closing() => Err(status),
            outcome = send_changes(&call.front, &request.service, &mut writer) => outcome,
        };
        writer.finish(outcome).await;
        drop(slot);
    });
    Ok(response)
}

async fn send_changes<B: Backend>(
    front: &Front<B>,
    service: &str,
    writer: &mut ResponseWriter,
) -> Result<(), Status> {
    let mut sent = None;
    loop {
        let status = status_of(front, service);
        if sent.replace(status) != Some(status) {
            writer
                .put(&HealthCheckResponse {
                    status: status.into(),
                })
                .await?;
            writer.flush().await?;
        }
        if let Ok(gone) = timeout(WATCH_INTERVAL, writer.abandoned()).await {
            return Err(gone);
        }
    }
}

/// As in etcd, the only service is the whole server, whose name is empty.
fn status_of<B: Backend>(front: &Front<B>, service: &str) -> ServingStatus {
    if !service.is_empty() {
        ServingStatus::ServiceUnknown
    } else if front.backend.is_serving() && *front.backend.has_leader().borrow() {
        ServingStatus::Serving
    } else {
        ServingStatus::NotServing
    }
}

/// Healthy means able to serve a linearizable read, or with `serializable=true` any read.
pub async fn over_http<B: Backend>(
    State(front): State<Arc<Front<B>>>,
    uri: Uri,
) -> impl IntoResponse {
    let mut options = uri.query().unwrap_or_default().split('&');
    let may_be_stale = options.any(|option| option == "serializable=true");
    let (code, body) = match trouble(&front, may_be_stale).await {
        None => (StatusCode::OK, json!({"health": "true", "reason": ""})),
        Some(reason) => (
            StatusCode::SERVICE_UNAVAILABLE,
            json!({"health": "false", "reason": reason}),
        ),
    };
    (code, [(CONTENT_TYPE, "application/json")], body.to_string())
}

/// The same check as etcd's `/readyz` answers it.
pub async fn readiness<B: Backend>(State(front): State<Arc<Front<B>>>) -> impl IntoResponse {
    match trouble(&front, false).await {
        None => (StatusCode::OK, "ok\n".to_owned()),
        Some(reason) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("not ready: {reason}\n"),
        ),
    }
}

async fn trouble<B: Backend>(front: &Front<B>, may_be_stale: bool) -> Option<String> {
    if !front.backend.is_serving() {
        Some("NOT SERVING".to_owned())
    } else if may_be_stale {
        None
    } else {
        match timeout(CHECK_TIMEOUT, front.backend.barrier()).await {
            Ok(passed) => passed
                .err()
                .map(|status| format!("RANGE ERROR:{}", status.message())),
            Err(_) => Some("RAFT NO LEADER".to_owned()),
        }
    }
}

pub async fn version() -> impl IntoResponse {
    let body =
        json!({"etcdserver": ETCD_VERSION, "etcdcluster": ETCD_VERSION, "storage": ETCD_VERSION});
    ([(CONTENT_TYPE, "application/json")], body.to_string())
}
