//! Declaring collections, finding them by key, and discovering them.

use serde_json::{Value, json};
use tidemark_kube::{Catalog, Definition, Request, TermKind, decode};

use crate::tables::row_from;
use crate::{CATALOG, pods, read_from, request};

fn declare(group: &str, plural: &str, more: &str) -> String {
    format!(
        "[[collection]]\ngroup = {group:?}\nversion = 'v1'\nkind = 'Thing'\nplural = {plural:?}\n{more}\n"
    )
}

fn catalog(declared: &str) -> Catalog {
    Catalog::new("/registry", declared).unwrap()
}

fn plural_of<'a>(catalog: &'a Catalog, key: &str) -> Option<&'a str> {
    catalog
        .collection_of(key.as_bytes())
        .map(|collection| collection.plural.as_str())
}

#[test]
fn a_key_belongs_to_the_collection_whose_prefix_it_has() {
    let many: String = (0..300)
        .map(|number| declare("example.com", &format!("things{number}"), ""))
        .collect();
    let catalog = catalog(&(many + &declare("apps", "deployments", "")));
    for number in 0..300 {
        let plural = format!("things{number}");
        assert_eq!(
            plural_of(&catalog, &format!("/registry/example.com/{plural}/a/b")),
            Some(&*plural)
        );
    }
    assert_eq!(
        plural_of(&catalog, "/registry/deployments/a/b"),
        Some("deployments")
    );
    assert_eq!(plural_of(&catalog, "/registry/minions/n1"), Some("nodes"));
    for key in [
        "",
        "/registry/pods",
        "/registry/podsx/a",
        "/registry/services/endpoints/a/b",
        "/registry/secrets/a/b",
        "~",
    ] {
        assert_eq!(plural_of(&catalog, key), None, "{key}");
    }
}

#[test]
fn a_declared_collection_has_its_own_fields_and_columns() {
    let catalog = catalog(&declare(
        "example.com",
        "tasks",
        "owner = 'spec.placement.host'\nselectable = ['spec.replicas']\ncolumns = [{ name = 'Host', path = 'spec.placement.host' }]",
    ));
    let task = json!({"spec": {"replicas": 3, "placement": {"host": "n1"}}});
    let list = read_from(
        &catalog,
        "/apis/example.com/v1/tasks?fieldSelector=spec.placement.host=n1,spec.replicas=3",
        "",
    );
    let decoded = decode(list.collection(), task.to_string().as_bytes());
    assert!(
        list.selector
            .matches(b"/registry/example.com/tasks/a/b", &decoded)
            && list.selector.pins_owner("n1")
    );
    assert!(
        list.selector.terms().eq(decoded
            .terms(list.collection(), b"")
            .filter(|term| term.kind == TermKind::IndexedField))
    );
    assert_eq!(
        row_from(
            &catalog,
            "/apis/example.com/v1/namespaces/a/tasks/b",
            task,
            5
        ),
        ["Name=b", "Host=n1", "Age=5s"]
    );
}

#[test]
fn a_declaration_replaces_the_built_in_of_its_name() {
    let catalog = catalog(&declare("", "nodes", "prefix = 'nodes'"));
    assert_eq!(plural_of(&catalog, "/registry/nodes/n1"), Some("nodes"));
    assert_eq!(plural_of(&catalog, "/registry/minions/n1"), None);
    assert_eq!(catalog.find("", "v1", "nodes").unwrap().owner_field(), None);
}

#[test]
fn the_default_prefix_is_where_kube_apiserver_keeps_the_keys() {
    for (group, plural, prefix) in [
        ("", "nodes", "minions"),
        ("", "endpoints", "services/endpoints"),
        ("", "replicationcontrollers", "controllers"),
        ("networking.k8s.io", "ingresses", "ingress"),
        (
            "apiextensions.k8s.io",
            "customresourcedefinitions",
            "apiextensions.k8s.io/customresourcedefinitions",
        ),
        (
            "apiregistration.k8s.io",
            "apiservices",
            "apiregistration.k8s.io/apiservices",
        ),
        (
            "gateway.networking.k8s.io",
            "gateways",
            "gateway.networking.k8s.io/gateways",
        ),
    ] {
        let catalog = catalog(&declare(group, plural, ""));
        let collection = catalog.find(group, "v1", plural).unwrap();
        assert_eq!(collection.prefix, format!("/registry/{prefix}/"));
    }
}

#[test]
fn a_built_in_kind_has_the_fields_of_kube_apiserver_without_declaring_them() {
    let catalog = catalog(
        "[[collection]]\nplural = 'events'\n[[collection]]\ngroup = 'batch'\nplural = 'jobs'",
    );
    for (list, selector, value) in [
        (
            "/api/v1/pods",
            "spec.host=n1",
            json!({"spec": {"nodeName": "n1"}}),
        ),
        (
            "/api/v1/events",
            "source=a",
            json!({"source": {"component": "a"}, "reportingComponent": "b"}),
        ),
        (
            "/api/v1/events",
            "source=b",
            json!({"reportingComponent": "b"}),
        ),
        (
            "/apis/batch/v1/jobs",
            "status.successful=2",
            json!({"status": {"succeeded": 2}}),
        ),
        ("/apis/batch/v1/jobs", "status.successful=0", json!({})),
    ] {
        let list = read_from(&catalog, &format!("{list}?fieldSelector={selector}"), "");
        let decoded = decode(list.collection(), value.to_string().as_bytes());
        assert!(list.selector.matches(b"", &decoded), "{selector}");
    }
}

#[test]
fn an_id_lasts_across_catalogs_as_long_as_values_are_decoded_alike() {
    let all = Catalog::of("/registry/", Definition::all_built_in().to_vec()).unwrap();
    assert_eq!(all.get(pods().id).unwrap().plural, "pods");
    let changed = catalog("[[collection]]\nplural = 'pods'\nindexed = ['spec.priority']");
    assert!(changed.get(pods().id).is_none());
}

#[test]
fn secrets_need_the_grant_under_any_name() {
    assert!(
        CATALOG
            .collections()
            .iter()
            .all(|collection| !collection.secret)
    );
    for declared in [
        declare("", "secrets", ""),
        declare("example.com", "innocents", "prefix = 'secrets/shop'"),
    ] {
        assert!(
            catalog(&declared)
                .collection_of(b"/registry/secrets/shop/key")
                .unwrap()
                .secret
        );
    }
}

#[test]
fn a_prefix_may_begin_with_the_last_part_of_a_root_of_the_users_own() {
    let things = declare("example.com", "things", "prefix = 'services/things'");
    let catalog = Catalog::new("/prod/services/", &things).unwrap();
    for (directory, plural) in [("specs", "services"), ("things", "things")] {
        let key = format!("/prod/services/services/{directory}/a/b");
        assert_eq!(plural_of(&catalog, &key), Some(plural));
    }
}

#[test]
fn secrets_need_the_grant_under_any_root() {
    let innocents = |prefix| declare("example.com", "innocents", &format!("prefix = {prefix:?}"));
    for (root, declared) in [
        ("/", innocents("registry/secrets")),
        ("/", innocents("registry")),
        ("/registry/secrets/", innocents("shop")),
    ] {
        let catalog = Catalog::new(root, &declared).unwrap();
        let collection = catalog.collection_of(b"/registry/secrets/shop/key");
        assert!(collection.unwrap().secret, "{root} {declared}");
    }
}

#[test]
fn secrets_cannot_be_declared_where_the_etcd_side_gives_them_to_any_reader() {
    for (root, declared) in [
        ("/registry/", declare("", "tokens", "secret = true")),
        ("/registry/", declare("", "secrets", "prefix = 'vault'")),
        ("/other/", declare("", "secrets", "")),
        ("/other/", declare("", "tokens", "prefix = 'secrets/shop'")),
        ("/", declare("", "secrets", "prefix = 'registry'")),
    ] {
        let error = Catalog::new(root, &declared).expect_err(&declared);
        assert!(error.to_string().contains("secret"), "{error}");
    }
}

#[test]
fn a_bad_declaration_is_refused_with_its_cause() {
    let things = |more| declare("example.com", "things", more);
    for (declared, cause) in [
        ("collections = []".into(), "collections"),
        (things("indexes = []"), "indexes"),
        (
            things("columns = [{ name = 'A', jsonPath = 'a' }]"),
            "jsonPath",
        ),
        (things("columns = [{ name = 'A' }]"), "exactly one of"),
        (things("prefix = 'pods/shop'"), "overlaps"),
        (things("prefix = 'services'"), "overlaps"),
        (things("prefix = '/registry/things'"), "relative"),
        (things("prefix = 'registry/things'"), "relative"),
        (things("prefix = 'things '"), "stray space"),
        (things("indexed = ['.spec.a']"), ".spec.a"),
        (
            things("indexed = ['metadata.resourceVersion']"),
            "cannot be a field",
        ),
        (things("defaults = { 'spec.a' = '1' }"), "spec.a"),
        (things("") + &things("prefix = 'other'"), "twice"),
        (declare("", "a/b", ""), "letters"),
        (declare("", "secrets", "shared = true"), "cannot be shared"),
    ] {
        let error = Catalog::new("/registry/", &declared)
            .expect_err(&declared)
            .to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn discovery_leads_a_client_to_every_collection() {
    let catalog = catalog(&declare("example.com", "things", "short-names = ['th']"));
    let document = |path: &str| -> Value {
        // Older clients ask for this form of aggregated discovery, and get the plain one.
        let accept = "application/json;g=apidiscovery.k8s.io;v=v2beta1;as=APIGroupDiscoveryList,application/json";
        let Ok(Request::Document(body, _)) =
            request(&catalog, &format!("{path}?timeout=32s"), accept)
        else {
            panic!("no document at {path}");
        };
        serde_json::from_slice(&body).unwrap()
    };
    assert_eq!(document("/version/")["major"], "1");
    assert_eq!(document("/api")["versions"], json!(["v1"]));
    let mut paths = vec!["/api/v1".to_string()];
    for group in document("/apis")["groups"].as_array().unwrap() {
        assert_eq!(
            document(&format!("/apis/{}", group["name"].as_str().unwrap())),
            *group
        );
        paths.push(format!(
            "/apis/{}",
            group["preferredVersion"]["groupVersion"].as_str().unwrap()
        ));
    }
    let mut found = Vec::new();
    for path in paths {
        for resource in document(&path)["resources"].as_array().unwrap() {
            if let Some(plural) = resource["name"].as_str().unwrap().strip_suffix("/status") {
                assert!(["pods", "nodes", "services", "things"].contains(&plural));
                continue;
            }
            let list = read_from(
                &catalog,
                &format!("{path}/{}", resource["name"].as_str().unwrap()),
                "",
            );
            found.push(list.collection().id);
        }
    }
    found.sort_unstable();
    found.dedup();
    assert_eq!(found.len(), 9);
    assert_eq!(
        document("/apis/example.com/v1")["resources"][0]["shortNames"],
        json!(["th"])
    );
}

#[test]
fn an_owner_that_is_read_from_elsewhere_has_another_definition() {
    let definition = |more: &str| {
        let catalog = catalog(&format!(
            "[[collection]]\nplural = 'pods'\nowner = 'spec.nodeName'\n{more}"
        ));
        catalog.find("", "v1", "pods").unwrap().owner_definition()
    };
    assert_eq!(definition(""), pods().owner_definition());
    for more in [
        "paths = { 'spec.nodeName' = 'spec.hostname' }",
        "fallbacks = { 'spec.nodeName' = 'status.nominatedNodeName' }",
    ] {
        assert_ne!(definition(more), pods().owner_definition(), "{more}");
    }
}
