//! Where a write must spare what kube-apiserver spares. compat/suite compares these rules with it, for
//! every built-in kind.

use serde_json::{Value, json};
use tidemark_history::Revision;
use tidemark_kube::write::{Change, Deletions, Effect, Outcome, Write};
use tidemark_kube::{Catalog, Definition, Status, decode};

use crate::{read_from, request};

const CORE: &str = "/api/v1/namespaces/shop";
const APPS: &str = "/apis/apps/v1/namespaces/shop";
const JOBS: &str = "/apis/batch/v1/namespaces/shop/jobs";

fn catalog() -> Catalog {
    let tasks = Definition::new("a.b", "v1", "Task", "tasks", true);
    let all = Definition::all_built_in().iter().cloned();
    Catalog::of("/registry/", all.chain([tasks])).unwrap()
}

fn head(line: &str) -> Result<Write, Status> {
    let (method, target) = line.split_once(' ').unwrap();
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let media_type = match method {
        "PATCH" => "application/merge-patch+json",
        _ => "",
    };
    Write::parse(&catalog(), method, path, query, "", media_type)
}

/// `stored` is at revision 7.
fn apply(write: Write, body: Value, stored: Option<&Value>) -> Result<Outcome, Status> {
    let change = write.with_body(body.to_string().as_bytes(), 1)?;
    let stored = stored.map(Value::to_string);
    change.apply(stored.as_ref().map(|it| (it.as_bytes(), Revision(7))), 0)
}

fn write(line: &str, body: Value, stored: Option<&Value>) -> Result<Outcome, Status> {
    apply(head(line)?, body, stored)
}

fn code(line: &str, body: Value, stored: Option<&Value>) -> u16 {
    write(line, body, stored).map_or_else(|it| it.code, |_| 200)
}

fn named() -> Value {
    json!({"metadata": {"name": "a"}})
}

fn create(path: &str, mut body: Value) -> Value {
    body["metadata"]["name"] = "a".into();
    write(&format!("POST {path}"), body, None).unwrap().object
}

#[test]
fn a_selector_finds_kubernetes_default_in_a_new_object() {
    let template = json!({"spec": {"template": {"metadata": {"labels": {"app": "web"}}}}});
    let pod = "fieldSelector=status.phase=Pending,spec.restartPolicy=Always,\
        spec.schedulerName=default-scheduler,spec.serviceAccountName=default";
    for (path, body, query) in [
        ("CORE/pods", json!({"status": {"phase": "Failed"}}), pod),
        (
            "CORE/pods",
            json!({"spec": {"serviceAccount": "old", "restartPolicy": "Never"}}),
            "fieldSelector=spec.serviceAccountName=old,spec.restartPolicy=Never",
        ),
        ("CORE/secrets", json!({}), "fieldSelector=type=Opaque"),
        (
            "CORE/services",
            json!({}),
            "fieldSelector=spec.type=ClusterIP",
        ),
        (
            "CORE/replicationcontrollers",
            template,
            "labelSelector=app=web",
        ),
        (
            "/api/v1/namespaces",
            json!({}),
            "fieldSelector=status.phase=Active&labelSelector=kubernetes.io/metadata.name=a",
        ),
    ] {
        let path = path.replace("CORE", CORE);
        let read = read_from(&catalog(), &format!("{path}?{query}"), "");
        let object = create(&path, body);
        let namespace = object["metadata"]["namespace"].as_str().unwrap_or_default();
        let key = read.collection().key(namespace, "a");
        let decoded = decode(read.collection(), object.to_string().as_bytes());
        assert!(read.selector.matches(&key, &decoded), "{query}: {object}");
    }
}

#[test]
fn a_default_is_added_only_to_a_part_that_the_write_changes() {
    let older = json!({"metadata": {"generation": 1}, "spec": {"hostname": "a"}});
    let patch = |part: &str, body| {
        write(&format!("PATCH {CORE}/pods/a{part}"), body, Some(&older)).unwrap()
    };
    assert_eq!(patch("", json!({})).effect, Effect::Nothing);
    let labelled = patch("", json!({"metadata": {"labels": {"a": "b"}}})).object;
    assert_eq!(labelled["metadata"]["generation"], 1);
    let addressed = patch("/status", json!({"status": {"podIPs": [{"ip": "::1"}]}})).object;
    assert_eq!(addressed["status"]["podIP"], "::1");
    for unchanged in [labelled, addressed] {
        assert_eq!(unchanged["spec"].get("restartPolicy"), None);
    }
    let placed = patch("", json!({"spec": {"nodeName": "n"}})).object;
    assert_eq!(placed["spec"]["restartPolicy"], "Always");

    let new = create(&format!("{CORE}/pods"), json!({}));
    let replaced = write(&format!("PUT {CORE}/pods/a"), named(), Some(&new));
    assert_eq!(replaced.unwrap().effect, Effect::Nothing);
}

#[test]
fn a_workload_has_the_fields_that_kubectl_follows() {
    for (plural, replicas, strategy) in [
        ("deployments", json!(1), Value::Null),
        ("replicasets", json!(1), Value::Null),
        ("statefulsets", json!(1), json!("RollingUpdate")),
        ("daemonsets", Value::Null, json!("RollingUpdate")),
    ] {
        let spec = &create(&format!("{APPS}/{plural}"), json!({}))["spec"];
        assert_eq!(spec["replicas"], replicas, "{plural}");
        assert_eq!(spec["updateStrategy"]["type"], strategy, "{plural}");
    }
    let stopped = json!({"spec": {"replicas": 0}});
    let spec = &create(&format!("{APPS}/deployments"), stopped)["spec"];
    assert_eq!(spec["replicas"], 0);
}

#[test]
fn a_rolling_update_comes_with_the_pointers_that_helm_follows() {
    let limits = json!({"maxUnavailable": 1, "maxSurge": 0});
    for (plural, sent, expected) in [
        ("daemonsets", json!({}), limits.clone()),
        ("daemonsets", json!({"type": "RollingUpdate"}), limits),
        ("daemonsets", json!({"type": "OnDelete"}), Value::Null),
        ("statefulsets", json!({}), json!({"partition": 0})),
        (
            "statefulsets",
            json!({"type": "RollingUpdate"}),
            Value::Null,
        ),
    ] {
        let body = json!({"spec": {"updateStrategy": sent}});
        let strategy = &create(&format!("{APPS}/{plural}"), body)["spec"]["updateStrategy"];
        assert_eq!(strategy["rollingUpdate"], expected, "{plural} {sent}");
    }
}

#[test]
fn a_write_leaves_a_field_out_whose_absence_the_declaration_gives_a_meaning() {
    for (setting, is_filled) in [
        ("defaults = {'spec.schedulerName' = 'mine'}", false),
        (
            "fallbacks = {'spec.schedulerName' = 'spec.nodeName'}",
            false,
        ),
        ("fallbacks = {'status.podIP' = 'spec.schedulerName'}", false),
        ("owner = 'spec.schedulerName'", false),
        (
            "defaults = {'spec.schedulerName' = 'default-scheduler'}",
            true,
        ),
    ] {
        let file = format!("[[collection]]\nplural = 'pods'\n{setting}");
        let (catalog, path) = (
            Catalog::new("/registry/", &file).unwrap(),
            format!("{CORE}/pods"),
        );
        let write = Write::parse(&catalog, "POST", &path, "", "", "").unwrap();
        let spec = &apply(write, named(), None).unwrap().object["spec"];
        assert_eq!(spec.get("schedulerName").is_some(), is_filled, "{setting}");
        assert_eq!(spec["restartPolicy"], "Always");
    }
}

#[test]
fn a_stored_quantity_keeps_the_spelling_that_its_readers_see() {
    let older = json!({"spec": {"overhead": {"cpu": "0.5"}}});
    let (path, media_type) = (format!("{CORE}/pods/a"), "application/json-patch+json");
    let patch = |operations| {
        let write = Write::parse(&catalog(), "PATCH", &path, "", "", media_type).unwrap();
        apply(write, operations, Some(&older)).unwrap()
    };
    let tested = patch(json!([{"op": "test", "path": "/spec/overhead/cpu", "value": "0.5"}]));
    assert_eq!(tested.effect, Effect::Nothing);
    let added = patch(json!([{"op": "add", "path": "/spec/overhead/memory", "value": "1024Mi"}]));
    assert_eq!(
        added.object["spec"]["overhead"],
        json!({"cpu": "0.5", "memory": "1Gi"})
    );
}

#[test]
fn a_write_that_changes_nothing_shows_the_object_as_it_was_created() {
    for path in [
        CORE.to_owned() + "/services",
        APPS.to_owned() + "/daemonsets",
    ] {
        let mut created = create(&path, json!({}));
        let patched = write(&format!("PATCH {path}/a"), json!({}), Some(&created));
        created["metadata"]["resourceVersion"] = "7".into();
        assert_eq!(patched.unwrap().object, created);
    }
}

#[test]
fn another_version_of_a_served_kind_is_not_taken_for_a_missing_object() {
    for (path, expected) in [
        ("/apis/a.b/v1beta1/namespaces/shop/tasks/a", 400),
        (
            "/apis/autoscaling/v1/namespaces/shop/horizontalpodautoscalers/a",
            400,
        ),
        ("/apis/networking.k8s.io/v1beta1/servicecidrs/a", 400),
        // Programs find out in this way that Kubernetes has removed a version.
        (
            "/apis/policy/v1beta1/namespaces/shop/poddisruptionbudgets/a",
            404,
        ),
        ("/apis/a.b/v1beta1/namespaces/shop/others/a", 404),
    ] {
        assert_eq!(request(&catalog(), path, "").unwrap_err().code, expected);
        assert_eq!(code(&format!("DELETE {path}"), json!({}), None), expected);
    }
}

#[test]
fn a_deletion_that_would_orphan_in_kubernetes_is_refused() {
    let stored = Some(&json!({}));
    for path in [JOBS.to_owned(), format!("{CORE}/replicationcontrollers")] {
        let line = format!("DELETE {path}/a");
        assert_eq!(code(&line, json!({}), stored), 400);
        assert_eq!(code(&line, json!({}), None), 404);
        let in_query = format!("{line}?propagationPolicy=Background");
        for (line, options) in [
            (&line, json!({"propagationPolicy": "Background"})),
            (&line, json!({"orphanDependents": false})),
            (&in_query, json!({})),
        ] {
            assert_eq!(write(line, options, stored).unwrap().effect, Effect::Delete);
        }
    }
    let deployment = format!("DELETE {APPS}/deployments/a");
    assert_eq!(code(&deployment, json!({}), stored), 200);

    let jobs = catalog().find("batch", "v1", "jobs").unwrap().clone();
    let by_command = Change::delete(jobs, b"/registry/jobs/shop/a").unwrap();
    let outcome = by_command.apply(Some((b"{}", Revision(7))), 0);
    assert_eq!(outcome.unwrap().effect, Effect::Delete);
}

#[test]
fn an_update_that_names_a_version_does_not_bring_a_deleted_object_back() {
    for (version, expected) in [("7", 409), ("x", 422), ("0", 200), ("", 200)] {
        let sent = json!({"metadata": {"name": "a", "resourceVersion": version}});
        let line = format!("PUT {CORE}/services/a");
        assert_eq!(code(&line, sent, None), expected, "{version}");
    }
}

#[test]
fn an_update_needs_a_version_wherever_kubernetes_demands_one() {
    let seen = json!({"metadata": {"name": "a", "resourceVersion": "7"}});
    for (path, unseen) in [
        ("node.k8s.io/v1/runtimeclasses", 422),
        ("policy/v1/namespaces/shop/poddisruptionbudgets", 422),
        ("apiextensions.k8s.io/v1/customresourcedefinitions", 422),
        ("storage.k8s.io/v1/csidrivers", 422),
        ("storage.k8s.io/v1/storageclasses", 200),
    ] {
        let (line, mut sent) = (format!("PUT /apis/{path}/a"), seen.clone());
        assert_eq!(code(&line, sent.clone(), Some(&json!({}))), 200, "{path}");
        sent["metadata"]["resourceVersion"] = "".into();
        assert_eq!(code(&line, sent, Some(&json!({}))), unseen, "{path}");
    }
}

#[test]
fn a_role_may_have_any_name_that_fits_in_a_path() {
    const ROLES: &str = "POST /apis/rbac.authorization.k8s.io/v1/clusterroles";
    for (line, name, expected) in [
        (ROLES, "shop:Reader_2", 200),
        (ROLES, "shop/reader", 422),
        (ROLES, "..", 422),
        (
            "POST /apis/networking.k8s.io/v1/ipaddresses",
            "2001:db8::1",
            200,
        ),
        ("POST /api/v1/nodes", "shop:reader", 422),
    ] {
        let sent = json!({"metadata": {"name": name}});
        assert_eq!(code(line, sent, None), expected, "{name}");
    }
}

#[test]
fn a_quantity_is_stored_as_go_spells_it_unless_that_would_round_it() {
    let respelled = "0.5=500m 1024Mi=1Gi 1.5Gi=1536Mi 1.5Ki=1536 1.953125Ki=2k 0.5Ki=512 1000=1k \
        +1500=1500 -.10=-100m -0Gi=0 1000E=1000E 12e2=1200 1E4=10e3 1.1Ki=1126400m 0.1m=100u \
        1e-10=1e-10 0.1n=0.1n 8Ei=8Ei 1000e127=1000e127";
    for (sent, stored) in respelled.split(' ').map(|it| it.split_once('=').unwrap()) {
        let with = |cpu| json!({"metadata": {"name": "a"}, "spec": {"overhead": {"cpu": cpu}}});
        let pod = create(&format!("{CORE}/pods"), with(sent));
        assert_eq!(pod["spec"]["overhead"]["cpu"], stored, "{sent}");
        for again in [sent, stored] {
            let outcome = write(&format!("PUT {CORE}/pods/a"), with(again), Some(&pod));
            assert_eq!(outcome.unwrap().effect, Effect::Nothing, "{again}");
        }
    }
}

#[test]
fn a_write_to_the_status_stores_annotations_where_kubernetes_does() {
    let stored = json!({"metadata": {"annotations": {"a": "1", "b": "1"}}});
    let after = |write, annotations| {
        let sent =
            json!({"metadata": {"name": "a", "annotations": annotations, "labels": {"a": "b"}}});
        let mut metadata = apply(write, sent, Some(&stored)).unwrap().object["metadata"].take();
        assert_eq!(metadata.get("labels"), None);
        metadata["annotations"].take()
    };
    let node = |method| head(&format!("{method} /api/v1/nodes/a/status")).unwrap();
    let (patch, kept) = (
        json!({"a": "2", "b": null}),
        &stored["metadata"]["annotations"],
    );
    assert_eq!(after(node("PATCH"), patch.clone()), json!({"a": "2"}));
    assert_eq!(
        after(node("PUT"), json!({"a": "2"})),
        json!({"a": "2", "b": "1"})
    );
    assert_eq!(after(node("PUT"), Value::Null), *kept);

    let mut limited = node("PATCH");
    limited.is_limited_to_status = true;
    let task = head("PATCH /apis/a.b/v1/namespaces/shop/tasks/a/status").unwrap();
    for write in [limited, task] {
        assert_eq!(after(write, patch.clone()), *kept);
    }
}

#[test]
fn the_pages_of_a_deletion_keep_to_the_clients_selector_and_limit() {
    let line = format!("DELETE {CORE}/pods?limit=3&labelSelector=a%3Db&continue=x%2B");
    let mut deletions = Deletions::new(head(&line).unwrap());
    let page = |names: &[&str], next| {
        let items = Vec::from_iter(names.iter().map(|it| json!({"metadata": {"name": it}})));
        json!({"metadata": {"continue": next}, "items": items}).to_string()
    };
    assert_eq!(
        deletions.page_query(),
        "labelSelector=a%3Db&limit=3&continue=x%2B"
    );
    assert!(deletions.shrink_pages() && !deletions.shrink_pages());
    deletions.add(page(&["a"], "y").as_bytes()).unwrap();
    (0..9).for_each(|_| deletions.grow_pages());
    assert!(!deletions.is_complete());
    assert_eq!(
        deletions.page_query(),
        "labelSelector=a%3Db&limit=2&continue=y"
    );
    deletions.add(page(&["b", "c"], "z").as_bytes()).unwrap();
    assert!(deletions.is_complete());
    assert_eq!(deletions.writes().count(), 3);
    let summary: Value = serde_json::from_slice(&deletions.summary()).unwrap();
    assert_eq!(summary["metadata"]["continue"], "z");
}
