//! Tells from its metrics which authorizers a kube-apiserver has, if it does not show its flags.
//!
//! An authorizer appears there only once it has been used, so each is first given cause.

use anyhow::ensure;
use http::{Method, StatusCode};
use serde_json::json;

use super::authorizers::{Flags, LocalRules};
use crate::apiservers::{Connection, FORBIDDEN_PATH, Query, Server};

/// The first appears once a webhook has been asked, and the second with `--authorization-config`.
const SIGNS_OF_A_WEBHOOK: [&str; 2] = [
    "apiserver_authorization_webhook_",
    "apiserver_authorization_config_controller_",
];
const DECISIONS: &str = "apiserver_authorization_decisions_total{";
const REVIEWS: &str = "/apis/authorization.k8s.io/v1/subjectaccessreviews";

/// What the process on `connection` shows. None if our rights are too few or too many to tell.
pub(super) async fn infer(
    server: &Server,
    connection: &Connection,
) -> anyhow::Result<Option<Flags>> {
    let get = |path| server.ask_on(connection, Query::get(path, "text/plain"));
    // A request that is refused has been put to every authorizer, or was denied by a webhook.
    if get(FORBIDDEN_PATH).await?.status != StatusCode::FORBIDDEN {
        return Ok(None);
    }
    // The Node authorizer allows this. RBAC has allowed our own requests.
    let review = json!({
        "apiVersion": "authorization.k8s.io/v1", "kind": "SubjectAccessReview",
        "spec": {
            "user": "system:node:tidemark-check", "groups": ["system:nodes"],
            "resourceAttributes": {"verb": "get", "resource": "nodes", "name": "tidemark-check"},
        },
    });
    let reviewing = server.ask_on(connection, Query::write(Method::POST, REVIEWS, &review));
    if !reviewing.await?.status.is_success() {
        return Ok(None);
    }
    let metrics = get("/metrics").await?;
    if matches!(metrics.status.as_u16(), 403 | 404) {
        return Ok(None);
    }
    ensure!(metrics.status.is_success(), metrics.complaint());
    Ok(Some(read(&String::from_utf8_lossy(&metrics.body))))
}

fn read(metrics: &str) -> Flags {
    let is_sign = |line: &str| SIGNS_OF_A_WEBHOOK.iter().any(|it| line.starts_with(it));
    if metrics.lines().any(is_sign) {
        return Flags {
            proven: LocalRules::default(),
            deciding: "a webhook or --authorization-config, as its /metrics shows".into(),
        };
    }
    let decisions = metrics.lines().filter(|line| line.starts_with(DECISIONS));
    let types = decisions.filter_map(|line| line.split_once("type=\"")?.1.split('"').next());
    let types = Vec::from_iter(types);
    let has = |name| types.contains(&name) || types.contains(&"AlwaysAllow");
    Flags {
        proven: LocalRules {
            node: has("Node"),
            rbac: has("RBAC"),
        },
        deciding: format!("the authorizers {types:?}, as its /metrics shows"),
    }
}
