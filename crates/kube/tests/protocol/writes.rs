//! What a write does to an object. The meaning for a custom resource is compared with kube-apiserver's
//! in compat/suite, so these are the cases that it has no counterpart for.

use serde_json::{Value, json};
use tidemark_history::Revision;
use tidemark_kube::write::{Effect, Outcome, Write};
use tidemark_kube::{Catalog, Status};

const POD: &str = "/api/v1/namespaces/shop/pods/web";
const MERGE: &str = "merge-patch+json";
const STRATEGIC: &str = "strategic-merge-patch+json";

/// The outcome of a request when `stored` is at revision 7, and its answer.
fn write(
    line: &str,
    media_type: &str,
    body: Value,
    stored: Option<&Value>,
) -> Result<(Outcome, Value), Status> {
    let tasks =
        "group = 'a.b'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'\nowner = 'spec.node'";
    let declared = format!("[[collection]]\nplural = 'secrets'\n[[collection]]\n{tasks}");
    let catalog = Catalog::new("/registry/", &declared).unwrap();
    let (method, target) = line.split_once(' ').unwrap();
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let write = Write::parse(
        &catalog,
        method,
        path,
        query,
        "",
        &format!("application/{media_type}"),
    )?;
    let change = write.clone().with_body(body.to_string().as_bytes(), 1)?;
    let stored = stored.map(Value::to_string);
    let outcome = change.apply(stored.as_ref().map(|it| (it.as_bytes(), Revision(7))), 0)?;
    let (answer, _) = write.answer(outcome.clone(), Some(Revision(8)));
    Ok((outcome, serde_json::from_slice(&answer).unwrap()))
}

fn patch_pod(media_type: &str, body: Value, stored: &Value) -> Result<Outcome, Status> {
    write(&format!("PATCH {POD}"), media_type, body, Some(stored)).map(|(outcome, _)| outcome)
}

#[test]
fn what_is_not_supported_is_refused_by_name() {
    for (line, media_type, code, words) in [
        (
            "PATCH POD?fieldManager=a&force=true",
            "apply-patch+yaml",
            415,
            "server-side apply",
        ),
        (
            "PATCH /apis/a.b/v1/namespaces/shop/tasks/a",
            STRATEGIC,
            415,
            "patch --type merge",
        ),
        ("PUT POD", "cbor", 415, "application/json"),
        ("PUT POD?resourceVersion=1", "json", 400, "resourceVersion"),
        (
            "DELETE POD?propagationPolicy=Orphan",
            "json",
            400,
            "garbage collector",
        ),
        (
            "DELETE POD?orphanDependents=true",
            "json",
            400,
            "garbage collector",
        ),
        (
            "DELETE /api/v1/namespaces/shop/pods/",
            "json",
            405,
            "deletecollection",
        ),
        (
            "DELETE /api/v1/nodes?resourceVersion=1",
            "json",
            400,
            "resourceVersion",
        ),
        ("POST POD/eviction", "json", 404, "/eviction"),
        (
            "PUT /api/v1/namespaces/a/configmaps/b/status",
            "json",
            404,
            "/status",
        ),
        ("POST /api/v1/namespaces", "json", 405, "lifecycle"),
        ("DELETE /api/v1/namespaces/shop", "json", 405, "lifecycle"),
        (
            "POST /api/v1/namespaces/a/serviceaccounts/b/token",
            "json",
            405,
            "tokens",
        ),
        (
            "POST /apis/rbac.authorization.k8s.io/v1/clusterroles",
            "json",
            405,
            "RBAC",
        ),
        (
            "POST /apis/admissionregistration.k8s.io/v1/mutatingwebhookconfigurations",
            "json",
            405,
            "webhooks",
        ),
        (
            "DELETE /apis/events.k8s.io/v1/namespaces/shop/pods/web",
            "json",
            404,
            "could not find",
        ),
    ] {
        let refusal = write(
            &line.replace("POD", POD),
            media_type,
            json!({}),
            Some(&json!({})),
        )
        .unwrap_err();
        assert!(
            refusal.code == code && refusal.message.contains(words),
            "{line}: {refusal:?}"
        );
    }
}

#[test]
fn no_built_in_object_is_stored_that_a_go_client_could_not_decode() {
    for (patch, field) in [
        (json!({"spec": {"priority": "3"}}), "spec.priority"),
        (json!({"spec": {"priority": 1u64 << 40}}), "spec.priority"),
        (
            json!({"spec": {"containers": [{"resources": {"limits": {"cpu": "2 cores"}}}]}}),
            "resources.limits",
        ),
        (
            json!({"spec": {"overhead": {"cpu": "1e999999999"}}}),
            "spec.overhead",
        ),
        (json!({"status": {"startTime": "noon"}}), "status.startTime"),
    ] {
        let refusal = patch_pod(MERGE, patch, &json!({})).unwrap_err();
        assert!(
            refusal.code == 422 && refusal.message.contains(field),
            "{refusal:?}"
        );
    }
    let fine = json!({"spec": {"priority": 3.0, "overhead": {"cpu": "0.5", "memory": "2Gi"}, "containers": [{"name": "a", "imagge": "b"}]}});
    let Outcome {
        object, warnings, ..
    } = patch_pod(MERGE, fine, &json!({})).unwrap();
    assert_eq!(object["spec"]["priority"].to_string(), "3");
    assert_eq!(object["spec"]["containers"][0].get("imagge"), None);
    assert_eq!(warnings, [r#"unknown field "spec.containers[0].imagge""#]);
}

#[test]
fn an_object_from_the_etcd_port_loses_nothing_and_stays_writable() {
    let stored = json!({
        "metadata": {"labels": {"a": "two words"}, "annotations": {}},
        "spec": {"containers": [{"name": "a", "ownField": 0.1 + 0.2}]},
        "extra": [1],
    });
    assert_eq!(
        patch_pod(MERGE, json!({}), &stored).unwrap().effect,
        Effect::Nothing
    );
    let Outcome {
        object, warnings, ..
    } = patch_pod(MERGE, json!({"metadata": {"labels": {"b": "1"}}}), &stored).unwrap();
    assert_eq!(
        object["metadata"]["labels"],
        json!({"a": "two words", "b": "1"})
    );
    assert_eq!(object["spec"]["containers"][0]["ownField"], 0.1 + 0.2);
    assert_eq!((&object["extra"], warnings.len()), (&stored["extra"], 0));
    let damaged = patch_pod(MERGE, json!({}), &json!({"kind": "Node"})).unwrap_err();
    assert!(damaged.code == 500 && damaged.message.contains("/registry/pods/shop/web"));
}

#[test]
fn an_object_is_not_stored_without_the_spec_that_its_node_would_miss() {
    let (stored, patch) = (
        json!({"spec": {"node": "n1"}}),
        json!({"spec": null, "status": {}}),
    );
    let refusal = write(
        "PATCH /apis/a.b/v1/namespaces/shop/tasks/web",
        MERGE,
        patch,
        Some(&stored),
    )
    .unwrap_err();
    assert!(
        refusal.code == 422 && refusal.message.contains("could not be served"),
        "{refusal:?}"
    );
}

#[test]
fn a_negative_index_counts_from_the_end_of_its_list() {
    let stored = json!({"spec": {"containers": [{"name": "a"}, {"name": "b"}]}});
    let operations = json!([
        {"op": "remove", "path": "/spec/containers/-2"},
        {"op": "add", "path": "/spec/containers/-1", "value": {"name": "c"}},
        {"op": "replace", "path": "/spec/containers/-1/name", "value": "d"},
        {"op": "add", "path": "/spec/nodeSelector", "value": {}},
        {"op": "copy", "from": "/spec/containers/-2/name", "path": "/spec/nodeSelector/-1"},
    ]);
    let spec = &patch_pod("json-patch+json", operations, &stored)
        .unwrap()
        .object["spec"];
    assert_eq!(
        [&spec["containers"][1]["name"], &spec["nodeSelector"]["-1"]],
        ["d", "b"]
    );
    let beyond = json!([{"op": "remove", "path": "/spec/containers/-3"}]);
    assert_eq!(
        patch_pod("json-patch+json", beyond, &stored)
            .unwrap_err()
            .code,
        422
    );
}

#[test]
fn a_deletion_is_answered_with_the_type_that_generated_clients_decode() {
    for (path, kind) in [
        (POD, "Pod"),
        ("/api/v1/nodes/a", "Status"),
        ("/api/v1/namespaces/a/services/b", "Service"),
    ] {
        let (_, answer) = write(
            &format!("DELETE {path}"),
            "json",
            json!({}),
            Some(&json!({})),
        )
        .unwrap();
        assert_eq!(answer["kind"], kind);
    }
}

#[test]
fn an_endpoint_slices_ports_get_the_pointers_that_kubectl_follows() {
    let sent = json!({"metadata": {"name": "a"}, "ports": [{"port": 80}]});
    let (_, slice) = write(
        "POST /apis/discovery.k8s.io/v1/namespaces/a/endpointslices",
        "json",
        sent,
        None,
    )
    .unwrap();
    assert_eq!(
        slice["ports"],
        json!([{"name": "", "protocol": "TCP", "port": 80}])
    );
}

#[test]
fn a_json_patch_cannot_blow_an_object_up() {
    let copy = |from: &str, path: String| json!({"op": "copy", "from": from, "path": path});
    let wider = (0..40).map(|nth| copy("/spec", format!("/spec/{nth}")));
    let deeper = (0..12).map(|nth| copy("/spec", "/spec".repeat(1 + (1 << nth))));
    let longer = std::iter::repeat_n(json!({"op": "test", "path": "/a", "value": null}), 10_001);
    let empty = json!({"op": "add", "path": "/spec", "value": {}});
    for operations in [Vec::from_iter(wider), deeper.collect(), longer.collect()] {
        let patch = [vec![empty.clone()], operations].concat().into();
        assert_eq!(
            patch_pod("json-patch+json", patch, &json!({}))
                .unwrap_err()
                .code,
            413
        );
    }
}

#[test]
fn an_event_of_either_api_is_stored_in_the_older_form() {
    let path = "/apis/events.k8s.io/v1/namespaces/shop/events";
    let sent =
        json!({"metadata": {"name": "system:a.1"}, "regarding": {"name": "web"}, "note": "hello"});
    let (Outcome { object, .. }, answer) =
        write(&format!("POST {path}"), "json", sent, None).unwrap();
    assert_eq!(
        [
            &object["apiVersion"],
            &object["involvedObject"]["name"],
            &object["message"]
        ],
        ["v1", "web", "hello"]
    );
    assert_eq!(
        [&answer["apiVersion"], &answer["note"]],
        ["events.k8s.io/v1", "hello"]
    );
    let patch = |body| {
        write(
            &format!("PATCH {path}/system:a.1"),
            STRATEGIC,
            body,
            Some(&object),
        )
    };
    assert_eq!(
        patch(json!({"note": "again"})).unwrap().0.object["message"],
        "again"
    );
    let finalized = patch(json!({"metadata": {"finalizers": ["a.b/c"]}}));
    assert_eq!(
        finalized.unwrap().0.object["metadata"]["finalizers"],
        json!(["a.b/c"])
    );
}

#[test]
fn a_secrets_string_data_becomes_its_data() {
    let sent = json!({"metadata": {"name": "a"}, "data": {"a": "MQ==", "b": "MQ=="}, "stringData": {"b": "2"}});
    let (_, secret) = write("POST /api/v1/namespaces/shop/secrets", "json", sent, None).unwrap();
    assert_eq!(
        (&secret["data"], secret.get("stringData")),
        (&json!({"a": "MQ==", "b": "Mg=="}), None)
    );
}

#[test]
fn a_lease_is_never_replaced_unseen() {
    let put = |path: &str| {
        write(
            &format!("PUT {path}/a"),
            "json",
            json!({"metadata": {"name": "a"}}),
            Some(&json!({})),
        )
    };
    assert!(put("/api/v1/namespaces/shop/configmaps").is_ok());
    assert_eq!(
        put("/apis/coordination.k8s.io/v1/namespaces/shop/leases")
            .unwrap_err()
            .code,
        422
    );
}

#[test]
fn a_strategic_patch_pays_for_each_return_to_a_long_list() {
    let env = Vec::from_iter((0..5000).map(|it| json!({"name": it.to_string()})));
    let pod = json!({"spec": {"containers": [{"name": "a", "env": env}]}});
    let patch = |times| {
        let containers = vec![json!({"name": "a", "env": [{"name": "1"}]}); times];
        patch_pod(STRATEGIC, json!({"spec": {"containers": containers}}), &pod)
    };
    assert_eq!(patch(2).unwrap().effect, Effect::Nothing);
    assert_eq!(patch(5000).unwrap_err().code, 413);
}

#[test]
fn a_strategic_patch_does_not_guess_how_an_unknown_list_is_merged() {
    let pod = json!({"spec": {"newer": [{"name": "a"}]}});
    let refusal = patch_pod(STRATEGIC, json!({"spec": {"newer": [{"name": "b"}]}}), &pod);
    assert!(refusal.unwrap_err().message.contains("how to merge newer"));
    let beside = patch_pod(STRATEGIC, json!({"spec": {"hostname": "b"}}), &pod);
    assert_eq!(
        beside.unwrap().object["spec"]["newer"],
        pod["spec"]["newer"]
    );
}

#[test]
fn a_strategic_patch_that_replaces_a_missing_member_is_refused() {
    let pod = json!({"spec": {"containers": [{"name": "a"}]}});
    let patch = |spec| patch_pod(STRATEGIC, json!({"spec": spec}), &pod);
    let whole = json!({"$patch": "replace", "runAsUser": 1});
    let containers = json!([{"name": "b", "securityContext": whole}]);
    for spec in [
        json!({"securityContext": whole}),
        json!({"initContainers": containers}),
        json!({"initContainers": containers, "$setElementOrder/initContainers": [{"name": "b"}]}),
    ] {
        assert_eq!(patch(spec).unwrap_err().code, 400);
    }
    for nothing in [json!({"$patch": "replace"}), json!({"$patch": "delete"})] {
        let outcome = patch(json!({"securityContext": nothing})).unwrap();
        assert_eq!(outcome.object["spec"].get("securityContext"), None);
    }
}

#[test]
fn yaml_that_go_reads_otherwise_is_refused() {
    let catalog = Catalog::new("/registry/", "").unwrap();
    let code = |value: &str| {
        let write = Write::parse(&catalog, "PUT", POD, "", "", "application/yaml").unwrap();
        let body = format!("é: [é]\na:\n  {value}\n");
        write.with_body(body.as_bytes(), 1).err().map(|it| it.code)
    };
    for bad in "[x:] [x:,] {x:} [x\t:] [[],?a] {?a} .7_ {0899999999999}".split(' ') {
        assert_eq!(code(bad), Some(400), "{bad}");
    }
    for good in "['x:'] [x:y] {x:\t} {'x':} {'x':[]} x: ?a ['?a'] .7 7_0 ._a {010}".split(' ') {
        assert_eq!(code(good), None, "{good}");
    }
}

#[test]
fn yaml_can_neither_multiply_a_body_nor_round_a_number() {
    let catalog = Catalog::new("/registry/", "").unwrap();
    let code = |body: &str| {
        let write = Write::parse(&catalog, "PUT", POD, "", "", "application/yaml").unwrap();
        write.with_body(body.as_bytes(), 1).err().map(|it| it.code)
    };
    let doubling = |times| {
        let line = |it| format!("a{0}: &a{0} [*a{it}, *a{it}]\n", it + 1);
        format!("a0: &a0 x\n{}", String::from_iter((0..times).map(line)))
    };
    assert_eq!(code(&doubling(4)), None);
    assert_eq!(code(&doubling(60)), Some(413));
    let deep = format!("a: {}", "[".repeat(100_000));
    for bad in [
        "a: 123456789012345678901234567890",
        "a: 1\n---\nb: 2",
        "a: !!binary YQ==",
        "a: |\n  one\u{2028}  two\n",
        &deep,
    ] {
        assert_eq!(code(bad), Some(400), "{bad:.64}");
    }
}

#[test]
fn declared_namespaces_are_deleted_only_one_at_a_time() {
    let catalog = Catalog::new("/registry/", "[[collection]]\nplural = 'namespaces'").unwrap();
    let code = |path| {
        Write::parse(&catalog, "DELETE", path, "", "", "")
            .err()
            .map(|it| it.code)
    };
    assert_eq!(code("/api/v1/namespaces"), Some(405));
    assert_eq!(code("/api/v1/namespaces/shop"), None);
}
