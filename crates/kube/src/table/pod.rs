//! Cells for pods, which sum up their containers.

use std::collections::{HashMap, HashSet};

use serde_json::Value;

use super::{age, condition, holds, items, text};

pub(super) fn ready(pod: &Value) -> String {
    let (finished, blocking) = init_progress(pod);
    let is_sidecar = sidecar_test(pod);
    let sidecars = finished
        .iter()
        .filter(|status| is_sidecar(status) && status["ready"] == true);
    let running = main_containers(pod, blocking)
        .iter()
        .filter(|status| is_serving(status));
    let declared_sidecars = items(&pod["spec"]["initContainers"])
        .iter()
        .filter(|spec| restarts_always(spec));
    let total = items(&pod["spec"]["containers"]).len() + declared_sidecars.count();
    format!("{}/{total}", sidecars.count() + running.count())
}

pub(super) fn restarts(pod: &Value, now: i64) -> String {
    let (finished, blocking) = init_progress(pod);
    // Once the pod is initialized, the restarts of init containers that have ended no longer count.
    let initializing = is_initializing(pod, blocking);
    let is_sidecar = sidecar_test(pod);
    let counted = (finished.iter().chain(blocking))
        .filter(|status| initializing || is_sidecar(status))
        .chain(main_containers(pod, blocking));
    let count = counted
        .clone()
        .filter_map(|status| status["restartCount"].as_i64())
        .fold(0, i64::saturating_add);
    let last = counted
        .filter_map(|status| age::timestamp(&status["lastState"]["terminated"]["finishedAt"]))
        .max();
    match last {
        Some(_) if count > 0 => format!("{count} ({} ago)", age::since(last, now)),
        _ => count.to_string(),
    }
}

pub(super) fn status(pod: &Value) -> String {
    let (phase, reason) = (
        text(&pod["status"]["phase"]),
        text(&pod["status"]["reason"]),
    );
    if !pod["metadata"]["deletionTimestamp"].is_null() {
        if reason == Some("NodeLost") {
            return "Unknown".into();
        } else if !matches!(phase, Some("Succeeded" | "Failed")) {
            return "Terminating".into();
        }
    }

    let (finished, blocking) = init_progress(pod);
    let containers = main_containers(pod, blocking);
    let gated = condition(pod, "PodScheduled")
        .is_some_and(|scheduled| scheduled["reason"] == "SchedulingGated");
    let status = if let Some(trouble) = containers.iter().find_map(why_not_running) {
        trouble
    } else if let Some(blocking) = blocking {
        match why_not_running(blocking).filter(|why| why != "PodInitializing") {
            Some(why) => format!("Init:{why}"),
            None => format!(
                "Init:{}/{}",
                finished.len(),
                items(&pod["spec"]["initContainers"]).len()
            ),
        }
    } else if gated {
        "SchedulingGated".into()
    } else {
        reason.or(phase).unwrap_or("Unknown").into()
    };
    if status != "Completed" {
        return status;
    }
    let has_failed = |it: &&Value| {
        let code = it["state"]["terminated"]["exitCode"].as_i64();
        code.is_some_and(|code| code != 0)
    };
    let failure = containers
        .iter()
        .filter(has_failed)
        .find_map(why_not_running);
    match (containers.iter().any(is_serving), failure) {
        (true, _) if holds(pod, "Ready") => "Running".into(),
        (_, Some(failure)) => failure,
        (true, None) => "NotReady".into(),
        (false, None) => status,
    }
}

pub(super) fn readiness_gates(pod: &Value) -> String {
    let gates = items(&pod["spec"]["readinessGates"]);
    // Of several conditions of one type, the first counts.
    let conditions = items(&pod["status"]["conditions"]).iter().rev();
    let holding: HashMap<_, _> = conditions
        .filter_map(|it| Some((text(&it["type"])?, it["status"] == "True")))
        .collect();
    let open = gates.iter().filter(|gate| {
        text(&gate["conditionType"]).is_some_and(|kind| holding.get(kind) == Some(&true))
    });
    if gates.is_empty() {
        String::new()
    } else {
        format!("{}/{}", open.count(), gates.len())
    }
}

/// The statuses of the init containers that no longer hold the pod up, and of the first that does.
fn init_progress(pod: &Value) -> (&[Value], Option<&Value>) {
    let statuses = items(&pod["status"]["initContainerStatuses"]);
    let is_sidecar = sidecar_test(pod);
    let passed = |status: &&Value| {
        status["state"]["terminated"]["exitCode"] == 0
            || (is_sidecar(status) && status["started"] == true)
    };
    let (finished, rest) = statuses.split_at(statuses.iter().take_while(passed).count());
    (finished, rest.first())
}

fn is_initializing(pod: &Value, blocking: Option<&Value>) -> bool {
    blocking.is_some() && !holds(pod, "Initialized")
}

/// The statuses of the ordinary containers, which say nothing while the pod initializes.
fn main_containers<'a>(pod: &'a Value, blocking: Option<&Value>) -> &'a [Value] {
    if is_initializing(pod, blocking) {
        &[]
    } else {
        items(&pod["status"]["containerStatuses"])
    }
}

/// Tells whether a status is that of a sidecar. A pod may have so many that no search must be made for each.
fn sidecar_test(pod: &Value) -> impl Fn(&Value) -> bool {
    let sidecars = items(&pod["spec"]["initContainers"])
        .iter()
        .filter(|spec| restarts_always(spec));
    let names: HashSet<_> = sidecars.map(|spec| spec["name"].as_str()).collect();
    move |status| names.contains(&status["name"].as_str())
}

fn restarts_always(spec: &Value) -> bool {
    spec["restartPolicy"] == "Always"
}

fn is_serving(status: &Value) -> bool {
    status["ready"] == true && status["state"]["running"].is_object()
}

fn why_not_running(status: &Value) -> Option<String> {
    let (waiting, ended) = (&status["state"]["waiting"], &status["state"]["terminated"]);
    if let Some(reason) = text(&waiting["reason"]).or(text(&ended["reason"])) {
        return Some(reason.into());
    }
    ended.is_object().then(|| match ended["signal"].as_i64() {
        Some(signal @ 1..) => format!("Signal:{signal}"),
        _ => format!("ExitCode:{}", ended["exitCode"].as_i64().unwrap_or(0)),
    })
}
