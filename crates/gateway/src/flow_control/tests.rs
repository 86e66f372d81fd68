use futures::FutureExt;
use serde_json::{Value, json};
use tidemark_clients::{Clients, Description, RATE_ANNOTATION};
use tidemark_net::Account;

use super::*;
use crate::attributes::tests::of;

const PODS: &str = "/api/v1/pods";

fn object<Spec: DeserializeOwned>(name: &str, spec: Value) -> Object<Spec> {
    let is_default = name.starts_with("default").to_string();
    let annotations = json!({"apf.kubernetes.io/autoupdate-spec": is_default});
    let object = json!({"metadata": {"name": name, "annotations": annotations}, "spec": spec});
    serde_json::from_value(object).unwrap()
}

fn any_read() -> Value {
    json!({"verbs": ["*"], "apiGroups": ["*"], "resources": ["*"], "namespaces": ["*"], "clusterScope": true})
}

fn everybody() -> Value {
    json!({"kind": "Group", "group": {"name": "*"}})
}

fn schema(name: &str, precedence: i32, level: &str, rule: (Value, Value)) -> Object<FlowSchema> {
    let spec = json!({
        "matchingPrecedence": precedence, "priorityLevelConfiguration": {"name": level},
        "rules": [{"subjects": [rule.0], "resourceRules": [rule.1]}],
    });
    object(name, spec)
}

fn level(name: &str, shares: u32, borrows: Option<u32>, queues: bool) -> Object<PriorityLevel> {
    let queuing = queues.then(|| json!({"queues": 2, "handSize": 1, "queueLengthLimit": 3}));
    let limited = json!({
        "nominalConcurrencyShares": shares, "lendablePercent": 10,
        "borrowingLimitPercent": borrows, "limitResponse": {"queuing": queuing},
    });
    object(name, json!({"type": "Limited", "limited": limited}))
}

fn user(name: &str) -> User {
    User {
        name: name.into(),
        groups: vec!["staff".into()],
        ..User::default()
    }
}

#[test]
fn subjects_and_resources_match_as_in_kube_apiserver() {
    let matches = |rule, name, uri| {
        let schema = schema("a", 1, "a", rule).spec;
        schema.matches(&user(name), &of(uri).unwrap())
    };
    let named = |kind: &str, name| json!({"kind": kind, kind.to_lowercase(): {"name": name}});
    let account = |name| json!({"kind": "ServiceAccount", "serviceAccount": {"namespace": "n", "name": name}});
    for (subject, name, expected) in [
        (named("User", "ann"), "ann", true),
        (named("User", "an*"), "ann", false),
        (named("User", "*"), "ann", true),
        (named("Group", "staff"), "ann", true),
        (named("Group", "ann"), "ann", false),
        (named("Robot", "ann"), "ann", false),
        (account("a"), "system:serviceaccount:n:a", true),
        (account("a"), "system:serviceaccount:n:ab", false),
        (account("*"), "system:serviceaccount:n:b", true),
        (account("*"), "system:serviceaccount:nn:b", false),
    ] {
        let found = matches((subject.clone(), any_read()), name, PODS);
        assert_eq!(found, expected, "{subject} {name}");
    }
    let in_a = "/api/v1/namespaces/a/pods";
    for (field, value, uri, expected) in [
        ("clusterScope", json!(false), PODS, false),
        ("clusterScope", json!(false), in_a, true),
        ("namespaces", json!(["b"]), in_a, false),
        ("namespaces", json!(["a"]), "/api/v1/namespaces/a", true),
        ("namespaces", json!(null), "/api/v1/namespaces/a", false),
        ("verbs", json!(["get", "list"]), PODS, true),
        ("verbs", json!(["list"]), "/api/v1/pods?watch=1", false),
        ("apiGroups", json!([""]), PODS, true),
        ("apiGroups", json!([""]), "/apis/batch/v1/jobs", false),
        ("resources", json!(["pods/status"]), PODS, false),
    ] {
        let mut rule = any_read();
        rule[field] = value;
        let found = matches((everybody(), rule.clone()), "ann", uri);
        assert_eq!(found, expected, "{rule} {uri}");
    }
}

#[test]
fn the_first_schema_whose_level_exists_decides_and_defaults_decide_nothing() {
    let level_under = |schemas: &[(&str, i32, &str)]| {
        let schemas = (schemas.iter())
            .map(|&(name, precedence, to)| schema(name, precedence, to, (everybody(), any_read())));
        let levels = ["x", "y", "default"].map(|name| level(name, 5, None, false));
        let control = FlowControl::default();
        control.configure(schemas.collect(), &levels, 600);
        let found = control.classify(&user("ann"), &of(PODS).unwrap());
        found.map(|it| it.0.name.clone()).unwrap_or_default()
    };
    assert_eq!(level_under(&[("a", 2, "x"), ("b", 1, "y")]), "y");
    assert_eq!(level_under(&[("b", 1, "y"), ("a", 1, "x")]), "x");
    assert_eq!(level_under(&[("a", 1, "gone"), ("b", 2, "y")]), "y");
    assert_eq!(level_under(&[("default", 1, "default"), ("b", 2, "y")]), "");
    assert_eq!(level_under(&[("default", 1, "x")]), "x");
    assert_eq!(level_under(&[("a", 1, "default")]), "default");
}

#[test]
fn a_cap_is_a_levels_own_seats_and_what_it_may_borrow() {
    for (shares, borrows, queues, expected) in [
        (0, Some(0), false, Some((1, 0))),
        (10, Some(0), true, Some((60, 6))),
        (10, Some(50), true, Some((90, 6))),
        (10, Some(500), true, Some((114, 6))),
        (10, None, false, Some((114, 0))),
        (10, None, true, None),
    ] {
        let own = level("own", shares, borrows, queues);
        let all = [own, level("other", 90, None, true)];
        let cap = all[0].spec.cap(&all, 600);
        assert_eq!(cap.map(|it| (it.seats, it.waiting)), expected);
    }
}

async fn seated((admitted, seat): (Admitted, Option<Seat>)) -> Result<Admitted, Refusal> {
    seat.unwrap().take().await.map(|()| admitted)
}

#[tokio::test]
async fn a_full_level_refuses_or_queues_until_a_watch_has_sent_its_objects() {
    for queues in [false, true] {
        let (control, clients) = (FlowControl::default(), Clients::new(None).unwrap());
        let configure = || {
            let schemas = vec![schema("a", 1, "held", (everybody(), any_read()))];
            control.configure(schemas, &[level("held", 0, Some(0), queues)], 600);
        };
        let (ann, read) = (user("ann"), of("/api/v1/pods?watch=1").unwrap());
        let admit =
            || seated(control.admit(&ann, &read, clients.meter(&Description::default()).into()));
        configure();
        let first = admit().await.unwrap();
        configure();
        let mut second = admit().boxed();
        let refusal = Refusal::LevelIsFull("held".into());
        let outcome = (&mut second).now_or_never().map(Result::err);
        assert_eq!(outcome, (!queues).then_some(Some(refusal)));
        first.meter.follows();
        let next = if queues { second } else { admit().boxed() };
        assert!(next.await.is_ok());
    }
}

#[tokio::test]
async fn a_levels_rate_outlives_a_new_reading_and_a_bad_one_is_named() {
    let (control, clients) = (FlowControl::default(), Clients::new(None).unwrap());
    let configure = |rate: &str| {
        let metadata = json!({"name": "slow", "annotations": {RATE_ANNOTATION: rate}});
        let mut level = level("slow", 30, None, true);
        level.metadata = serde_json::from_value(metadata).unwrap();
        let schemas = vec![schema("a", 1, "slow", (everybody(), any_read()))];
        control.configure(schemas, &[level], 600)
    };
    let (ann, read) = (user("ann"), of(PODS).unwrap());
    let admit =
        || seated(control.admit(&ann, &read, clients.meter(&Description::default()).into()));
    for is_first in [true, false] {
        assert_eq!(configure("0.001"), None);
        assert_eq!(admit().await.is_ok(), is_first);
    }
    assert!(configure("few").unwrap().contains("priority level slow"));
    assert!(admit().await.is_ok());
}
