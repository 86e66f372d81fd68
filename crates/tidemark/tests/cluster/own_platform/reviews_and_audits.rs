//! What a cache says about permissions is what it does.

use serde_json::{Value, json};
use tidemark_net::Role;
use tidemark_net::pki::Subject;

use crate::harness::*;

async fn can_i(http: &Http, spec: Value) -> bool {
    let path = "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews";
    let review = http.write("POST", path, &json!({"spec": spec})).await;
    review.json()["status"]["allowed"].as_bool().unwrap()
}

fn of_events(verb: &str, group: &str) -> Value {
    json!({"resourceAttributes": {"verb": verb, "group": group, "resource": "events"}})
}

#[tokio::test]
async fn a_review_knows_the_events_api_and_the_caches_own_paths() {
    let cluster = Cluster::builder().tls().start().await;
    let get = |path| json!({"nonResourceAttributes": {"verb": "get", "path": path}});
    for role in [Role::Reader, Role::Admin] {
        let credentials = cluster.credentials(&Subject::client("ann", &[role]));
        let (http, is_admin) = (
            Http::new(&credentials, &cluster.caches[0].url),
            role == Role::Admin,
        );
        assert_eq!(
            can_i(&http, of_events("create", "events.k8s.io")).await,
            is_admin
        );
        assert!(!can_i(&http, of_events("list", "events.k8s.io")).await);
        for path in ["/metrics", "/version", "/apis", "/tidemark/top", "/logs"] {
            let works = http.get(path).await.status == 200;
            assert_eq!(can_i(&http, get(path)).await, works, "{path}");
        }
    }
}

#[tokio::test]
async fn a_review_says_no_on_a_port_that_takes_no_writes() {
    let mut cluster = Cluster::start(1, 0).await;
    let url = cluster.stores[0].url.clone();
    cluster
        .add_cache(&url, &["--anonymous-writes=never"])
        .start();
    cluster.ready().await;
    let http = cluster.caches[0].http();
    assert!(can_i(&http, of_events("list", "")).await);
    assert!(!can_i(&http, of_events("create", "")).await);
    assert!(!can_i(&http, of_events("*", "")).await);
}

#[tokio::test]
async fn no_path_that_needs_no_certificate_is_audited() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let flags = [&*format!("--audit-log-path={}", log.path().display())];
    let cluster = Cluster::builder().tls().cache_args(&flags).start().await;
    let cache = &cluster.caches[0];
    for path in tidemark_net::monitoring::HEALTH_PATHS {
        cache.http().get(&format!("{path}?stranger")).await;
    }
    cache.http().get("/version").await;
    cache.stop().await;
    let log = std::fs::read_to_string(log.path()).unwrap();
    assert!(
        log.contains("/version") && !log.contains("stranger"),
        "{log}"
    );
}

#[tokio::test]
async fn the_audit_log_has_the_caches_own_paths_and_the_object_of_every_spelling() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let flags = [&*format!("--audit-log-path={}", log.path().display())];
    let cluster = Cluster::builder().tls().cache_args(&flags).start().await;
    let pod = json!({"resource": "pods", "namespace": "a", "name": "b", "apiVersion": "v1"});
    let expected = [
        ("/api/v1/namespaces/a/pods/b/", &pod),
        ("/api/v1/namespaces/a/pod%73/%62", &pod),
        ("/api/v1/watch/namespaces/a/pods/b?timeoutSeconds=1", &pod),
        ("/tidemark/top", &Value::Null),
        ("/metrics", &Value::Null),
    ];
    for (path, _) in expected {
        cluster.caches[0].http().get(path).await;
    }
    cluster.caches[0].stop().await;
    let log = std::fs::read_to_string(log.path()).unwrap();
    let events = Vec::<Value>::from_iter(log.lines().map(|it| it.parse().unwrap()));
    let logged = expected.map(|(path, _)| {
        let event = events.iter().find(|it| it["requestURI"] == path)?;
        Some((path, &event["objectRef"]))
    });
    assert_eq!(logged, expected.map(Some));
}
