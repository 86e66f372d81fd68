//! Certificates on every port, and what each identity may do over HTTP.

use std::fs;

use serde_json::json;
use tidemark_net::pki::{Authority, Subject};
use tidemark_net::{Role, Security, SecurityArgs};
use tidemark_proto::etcdserverpb::LeaseTimeToLiveRequest;

use crate::harness::*;

const OWN_PODS: &str = "/api/v1/pods?fieldSelector=spec.nodeName%3Dn1";
const SECRETS: &str = "[[collection]]\nversion = 'v1'\nkind = 'Secret'\nplural = 'secrets'\n";

fn client(cluster: &Cluster, subject: Subject) -> Http {
    Http::new(&cluster.credentials(&subject), &cluster.caches[0].url)
}

/// Pods `mine-1` and `mine-2` on n1, `theirs` on n2 and `unassigned` on no node.
async fn fleet() -> Cluster {
    let cluster = Cluster::builder().counting_from_one().tls().start().await;
    for (name, node) in [
        ("mine-1", "n1"),
        ("mine-2", "n1"),
        ("theirs", "n2"),
        ("unassigned", ""),
    ] {
        cluster.stores[0].etcd().put_pod(name, node).await;
    }
    cluster
}

#[tokio::test]
async fn no_server_leaves_loopback_without_tls_or_the_explicit_flag() {
    let cluster = Cluster::builder().build();
    let (data, own) = (
        cluster.stores[0].data_dir.to_str().unwrap(),
        format!("{}:0", cluster.caches[0].ip),
    );
    let upstream = &cluster.stores[0].url;
    for arguments in [
        &["store", "--data-dir", data, "--listen", "0.0.0.0:0"][..],
        &["cache", "--upstream", upstream, "--listen", "[::]:0"],
        &[
            "cache",
            "--upstream",
            upstream,
            "--listen",
            &own,
            "--etcd-listen",
            "0.0.0.0:0",
        ],
    ] {
        let error = tidemark(arguments).await.failure();
        assert!(
            error.contains("without TLS") && error.contains("--insecure"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn every_port_refuses_plain_text_and_certificates_of_another_authority() {
    let cluster = Cluster::builder().stores(3).tls().start().await;
    let other = Authority::open_or_create(&cluster.path().join("other")).unwrap();
    let stranger = other
        .issue(&Subject::client("admin", &[Role::Admin]))
        .unwrap();
    let stranger = SecurityArgs {
        ca: cluster.administrator.ca.clone(),
        ..stranger
    }
    .load()
    .unwrap();
    let administrator = cluster.administrator.load().unwrap();
    for url in cluster.nodes().flat_map(|node| [&node.url, &node.etcd_url]) {
        let reaches = async |security: &Security, url: &str| {
            Http::new(security, url).try_get("/metrics").await.is_ok()
        };
        assert!(reaches(&administrator, url).await, "{url}");
        assert!(!reaches(&stranger, url).await, "{url}");
        let plain = Http::new(&Security::default(), &url.replace("https", "http"));
        let refusal = plain.get("/metrics").await;
        assert_eq!(refusal.status, 401, "{url}");
        assert_eq!(refusal.json()["message"], "this port speaks TLS: use https");
    }
}

#[tokio::test]
async fn the_authority_is_replaced_with_no_restart() {
    let cluster = Cluster::builder().stores(3).tls().start().await;
    let cache = &cluster.caches[0];
    let (old_directory, new_directory) = (cluster.path().join("pki"), cluster.path().join("new"));
    let old_client = Authority::open_or_create(&old_directory)
        .unwrap()
        .issue(&Subject::client("old", &[Role::Admin]))
        .unwrap();
    let mut watch = cache.http().stream("/api/v1/pods").await;
    watch.initial_state().await;
    // A follower asks the leader about a lease, on a connection that it keeps.
    let id = cluster.stores[0].etcd().grant(3600).await;
    let ask_about_lease = async || {
        let administrator = cluster.administrator.load().unwrap();
        for store in &cluster.stores {
            let request = LeaseTimeToLiveRequest { id, keys: false };
            let mut client = Etcd::new(&administrator, &store.url).lease();
            let answer = client.lease_time_to_live(request).await;
            assert!(answer.unwrap().into_inner().ttl > 0);
        }
    };
    ask_about_lease().await;
    // The cache keeps the connection that it has passed this on.
    cache.etcd().put("/before", "").await;
    let kept = Etcd::new(&old_client.load().unwrap(), &cluster.stores[0].url);
    kept.put("/before", "").await;

    let mut arguments = vec![
        "certs".to_owned(),
        format!("--dir={}", new_directory.display()),
        "--admin=admin".to_owned(),
    ];
    arguments.extend(
        cluster
            .stores
            .iter()
            .map(|store| format!("--store={}={}", store.name, store.ip)),
    );
    arguments.push(format!("--cache={}={}", cache.name, cache.ip));
    tidemark(arguments).await.success();

    // A certificate without its key is ignored until the key follows.
    let install =
        |file: &str| fs::copy(new_directory.join(file), old_directory.join(file)).unwrap();
    install("cache-1.crt");
    until("a complaint", async || {
        cache.log().contains("keeping the previous certificates")
    })
    .await;
    assert!(cache.is_ready().await);
    let listed = kept.put_pod("earlier", "n1").await;
    assert_eq!(name_of(&watch.next_change().await["object"]), "earlier");

    for file in fs::read_dir(&new_directory).unwrap() {
        install(file.unwrap().file_name().to_str().unwrap());
    }
    let new_client = cluster.administrator.load().unwrap();
    for node in cluster.nodes() {
        until("it has the new certificates", async || {
            let http = Http::new(&new_client, &node.url);
            http.try_get("/livez").await.is_ok()
        })
        .await;
    }
    cluster.ready().await;
    let old_client = old_client.load().unwrap();
    for node in cluster.nodes() {
        assert!(
            Http::new(&old_client, &node.url)
                .try_get("/livez")
                .await
                .is_err()
        );
    }
    ask_about_lease().await;
    // A member refuses the next call on an old connection, in a way that lets a cache repeat it.
    let mut passed_on = tonic::Request::new(LeaseTimeToLiveRequest { id, keys: false });
    (passed_on.metadata_mut()).insert(tidemark_net::HOPS, 1.into());
    let refusal = kept
        .lease()
        .lease_time_to_live(passed_on)
        .await
        .unwrap_err();
    assert!(tidemark_net::was_not_taken(&refusal), "{refusal:?}");
    Etcd::new(&new_client, &cache.etcd_url)
        .put("/after", "")
        .await;
    // Members dial with the new certificates too.
    cluster.stores[2].restart().await;
    cluster.stores[2]
        .etcd()
        .put_eventually(&pod_key("web"), pod("web", "n1").to_string())
        .await;
    // The watch ends with the old authority, and loses nothing.
    while let Ok(Some(_)) = watch.try_next().await {}
    let resume = format!("/api/v1/pods?watch=1&resourceVersion={listed}");
    let mut watch = Http::new(&new_client, &cache.url).watch(&resume).await;
    assert_eq!(name_of(&watch.next_change().await["object"]), "web");
}

#[tokio::test]
async fn a_node_reads_its_own_objects_and_the_shared_collections() {
    let cluster = fleet().await;
    let store = cluster.stores[0].etcd();
    let named = |name| json!({"metadata": {"name": name, "namespace": "default"}}).to_string();
    store
        .put("/registry/services/specs/default/dns", named("dns"))
        .await;
    store
        .put("/registry/configmaps/default/n1", named("n1"))
        .await;
    for name in ["n1", "n2"] {
        store
            .put(
                &format!("/registry/minions/{name}"),
                json!({"metadata": {"name": name}}).to_string(),
            )
            .await;
    }

    let node = client(&cluster, Subject::node("n1"));
    assert_eq!(node.names(OWN_PODS).await, ["mine-1", "mine-2"]);
    assert_eq!(node.stream(OWN_PODS).await.initial_state().await.0.len(), 2);
    assert_eq!(node.names("/api/v1/services").await, ["dns"]);
    for (path, status) in [
        ("/api/v1", 200),
        ("/api/v1/namespaces/default/pods/mine-1", 200),
        ("/api/v1/namespaces/default/pods/theirs", 403),
        ("/api/v1/namespaces/default/pods/unassigned", 403),
        ("/api/v1/nodes/n1", 200),
        ("/api/v1/nodes/n2", 403),
        ("/api/v1/nodes", 403),
        ("/api/v1/configmaps", 403),
        ("/api/v1/namespaces/default/configmaps/n1", 403),
    ] {
        assert_eq!(node.get(path).await.status, status, "{path}");
    }
}

#[tokio::test]
async fn no_selector_widens_what_a_node_sees() {
    let cluster = fleet().await;
    let node = client(&cluster, Subject::node("n1"));
    let queries = [
        "",
        "fieldSelector=",
        "fieldSelector=spec.nodeName=n2",
        "fieldSelector=spec.nodeName=",
        "fieldSelector=spec.nodeName!=n1",
        "fieldSelector=spec.nodeName!=n3",
        "fieldSelector=spec.nodeName=n1,spec.nodeName=n2",
        "fieldSelector=spec.nodeName=n2,spec.nodeName=n1",
        "fieldSelector=spec.nodeName=n1&fieldSelector=spec.nodeName=n2",
        "fieldSelector=spec.nodeName=n2&fieldSelector=spec.nodeName=n1",
        "fieldSelector=spec.nodeName=n1&fieldSelector=",
        "fieldSelector=spec.nodeName=n1,metadata.name=theirs",
        "fieldSelector=metadata.name=theirs",
        "fieldSelector=metadata.name!=x%5C,spec.nodeName%5C=n1",
        "fieldSelector=spec.nodeName=n1%00",
        "labelSelector=spec.nodeName!=n1",
        "labelSelector=spec.nodeName=n1",
    ];
    let paths = [
        "/api/v1/pods",
        "/api/v1/namespaces/default/pods",
        "/api/v1/watch/pods",
        "/api/v1/namespaces/default/pods/theirs",
    ];
    let forms = [
        "",
        "&limit=1",
        "&resourceVersion=0",
        "&watch=true&timeoutSeconds=1",
        "&watch=true&timeoutSeconds=1&resourceVersion=1",
    ];
    for path in paths {
        let urls = queries
            .iter()
            .flat_map(|query| forms.map(|form| format!("{path}?{query}{form}")));
        let urls: Vec<_> = urls
            .map(|url| {
                if url.contains("/watch/") && !url.contains("timeout") {
                    url + "&timeoutSeconds=1"
                } else {
                    url
                }
            })
            .collect();
        let replies = futures::future::join_all(urls.iter().map(|url| node.get(url))).await;
        for (url, reply) in urls.iter().zip(replies) {
            let leaks = reply.status == 200
                && ["theirs", "unassigned"]
                    .iter()
                    .any(|name| reply.text().contains(name));
            assert!(!leaks && reply.status < 500, "{url}: {reply:?}");
        }
    }
}

#[tokio::test]
async fn a_borrowed_page_token_shows_a_node_nothing_more() {
    let cluster = fleet().await;
    let node = client(&cluster, Subject::node("n1"));
    let first = node.json(&format!("{OWN_PODS}&limit=1")).await;
    assert!(first["metadata"].get("remainingItemCount").is_none());
    let borrowed = cluster.caches[0].http().json("/api/v1/pods?limit=1").await;
    for page in [first, borrowed] {
        let token = page["metadata"]["continue"].as_str().unwrap();
        assert_eq!(
            node.names(&format!("{OWN_PODS}&continue={token}")).await,
            ["mine-2"]
        );
        assert_eq!(
            node.get(&format!("/api/v1/pods?continue={token}"))
                .await
                .status,
            403
        );
    }
}

#[tokio::test]
async fn a_resumed_node_sees_an_object_only_as_it_was_while_it_owned_it() {
    let cluster = fleet().await;
    let store = cluster.stores[0].etcd();
    let before = store.revision().await;
    store.put_pod("mine-1", "n2").await;
    store.delete(&pod_key("theirs")).await;
    store.put_pod("unassigned", "n1").await;

    let node = client(&cluster, Subject::node("n1"));
    let mut watch = node
        .watch(&format!("{OWN_PODS}&watch=true&resourceVersion={before}"))
        .await;
    for (kind, name) in [("DELETED", "mine-1"), ("ADDED", "unassigned")] {
        let event = watch.next_change().await;
        assert_eq!(
            (&event["type"], name_of(&event["object"]).as_str()),
            (&json!(kind), name)
        );
        assert_eq!(event["object"]["spec"]["nodeName"], "n1");
    }
    assert_eq!(
        node.get(&format!(
            "/api/v1/namespaces/default/pods/mine-1?resourceVersion={before}"
        ))
        .await
        .status,
        403
    );
}

#[tokio::test]
async fn a_node_is_not_told_the_key_of_a_bad_value_that_is_not_its_own() {
    let cluster = fleet().await;
    cluster.stores[0]
        .etcd()
        .put(&pod_key("theirs"), unreadable_pod("default", "theirs"))
        .await;
    let reply = client(&cluster, Subject::node("n1")).get(OWN_PODS).await;
    assert_eq!(reply.status, 200);
    assert!(!format!("{reply:?}").contains("theirs"), "{reply:?}");
}

#[tokio::test]
async fn a_node_is_told_the_encoding_of_a_foreign_value_and_not_its_key() {
    let cluster = fleet().await;
    let node = client(&cluster, Subject::node("n1"));
    let mut watch = node.stream(OWN_PODS).await;
    watch.initial_state().await;
    let store = cluster.stores[0].etcd();
    let written = store
        .put(&pod_key("theirs"), "k8s:enc:aescbc:v1:key:")
        .await;
    let mut errors = vec![watch.next_change().await["object"].take()];
    let resume = |after: i64| format!("{OWN_PODS}&watch=true&resourceVersion={after}");
    for path in [
        OWN_PODS,
        "/api/v1/namespaces/default/pods/mine-1",
        &resume(0),
        &resume(written),
    ] {
        errors.push(node.get(path).await.json());
    }
    let reader = client(&cluster, Subject::client("controller", &[Role::Reader]));
    assert!(reader.get(OWN_PODS).await.text().contains("theirs"));
    // The value is gone, but a watch that resumes from before it meets it.
    store.delete(&pod_key("theirs")).await;
    assert_eq!(node.names(OWN_PODS).await.len(), 2);
    errors.push(node.watch(&resume(written - 1)).await.next().await["object"].take());
    assert_eq!(errors.len(), 6);
    for (error, code) in errors.iter().zip([500, 500, 500, 500, 500, 410]) {
        assert_eq!(error["code"], code, "{error}");
        let text = error.to_string();
        assert!(
            text.contains("encrypted") && !text.contains("theirs"),
            "{text}"
        );
    }
}

#[tokio::test]
async fn a_declared_collection_has_its_own_owner_field_and_secrets_need_their_grant() {
    let collections = tempfile::NamedTempFile::new().unwrap();
    let volumes = "[[collection]]\ngroup = 'example.com'\nversion = 'v1'\nkind = 'Volume'\nplural = 'volumes'\nowner = 'status.host'\n";
    fs::write(&collections, [SECRETS, volumes].concat()).unwrap();
    let cluster = Cluster::builder()
        .tls()
        .cache_args(&["--collections", collections.path().to_str().unwrap()])
        .start()
        .await;
    let object = |name, host| {
        json!({"metadata": {"name": name, "namespace": "default"}, "status": {"host": host}})
            .to_string()
    };
    let store = cluster.stores[0].etcd();
    store
        .put("/registry/secrets/default/token", object("token", "n1"))
        .await;
    store
        .put("/registry/example.com/volumes/default/a", object("a", "n1"))
        .await;
    store
        .put("/registry/example.com/volumes/default/b", object("b", "n2"))
        .await;

    let node = client(&cluster, Subject::node("n1"));
    assert_eq!(
        node.names("/apis/example.com/v1/volumes?fieldSelector=status.host=n1")
            .await,
        ["a"]
    );
    assert_eq!(node.get("/apis/example.com/v1/volumes").await.status, 403);

    for (subject, volumes, secrets) in [
        (Subject::client("nobody", &[]), 403, 403),
        (
            Subject::client("only-the-grant", &[Role::Secrets]),
            403,
            403,
        ),
        (
            Subject::client("system:node:n1", &[Role::Admin, Role::Secrets]),
            403,
            403,
        ),
        (Subject::client("reader", &[Role::Reader]), 200, 403),
        (Subject::client("writer", &[Role::Writer]), 200, 403),
        (
            Subject::client("vault", &[Role::Reader, Role::Secrets]),
            200,
            200,
        ),
    ] {
        let http = client(&cluster, subject.clone());
        assert_eq!(
            http.get("/apis/example.com/v1/volumes").await.status,
            volumes,
            "{subject:?}"
        );
        for path in [
            "/api/v1/secrets",
            "/api/v1/namespaces/default/secrets/token",
            "/api/v1/secrets?watch=true&timeoutSeconds=1",
        ] {
            assert_eq!(http.get(path).await.status, secrets, "{subject:?} {path}");
        }
    }
}

#[tokio::test]
async fn no_path_reaches_a_secret_through_another_collection() {
    let cluster = fleet().await;
    cluster.stores[0]
        .etcd()
        .put("/registry/secrets/default/token", r#"{"data":"hunter2"}"#)
        .await;
    let reader = client(&cluster, Subject::client("reader", &[Role::Reader]));
    for path in [
        "/api/v1/secrets",
        "/api/v1/namespaces/default/pods/..%2F..%2Fsecrets%2Fdefault%2Ftoken",
        "/api/v1/namespaces/..%2Fsecrets/pods",
        "/api/v1/namespaces/../pods/../secrets",
        "/api/v1/pods?fieldSelector=metadata.namespace=../secrets",
    ] {
        assert!(!reader.get(path).await.text().contains("hunter2"), "{path}");
    }
    let writer = client(&cluster, Subject::client("writer", &[Role::Writer]));
    let before = cluster.stores[0].etcd().revision().await;
    let body = json!({"metadata": {"name": "../../secrets/default/token"}});
    for method in ["POST", "PUT", "PATCH", "DELETE"] {
        let pods = "/api/v1/namespaces/default/pods";
        for (http, name) in [
            (&reader, "/theirs"),
            (&writer, "/..%2F..%2Fsecrets%2Fdefault%2Ftoken"),
            (&writer, ""),
        ] {
            let reply = http.write(method, &format!("{pods}{name}"), &body).await;
            assert!(
                matches!(reply.status, 400 | 403 | 405 | 422),
                "{}",
                reply.text()
            );
        }
    }
    assert_eq!(cluster.stores[0].etcd().revision().await, before);
}

#[tokio::test]
async fn one_identity_cannot_take_every_watch() {
    let cluster = Cluster::builder()
        .tls()
        .cache_args(&["--max-watches=100"])
        .start()
        .await;
    let greedy = client(&cluster, Subject::client("greedy", &[Role::Reader]));
    let mut held = Vec::new();
    for _ in 0..100 {
        held.push(
            greedy
                .try_send("GET", "/api/v1/pods?watch=true")
                .await
                .unwrap(),
        );
    }
    assert_eq!(
        held.iter()
            .filter(|response| response.status() == 429)
            .count(),
        90
    );
    client(&cluster, Subject::node("n1"))
        .stream(OWN_PODS)
        .await
        .initial_state()
        .await;
}
