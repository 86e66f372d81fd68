//! Flags and settings in the forms that people bring from etcd and Kubernetes.

use tidemark_net::{Security, SecurityArgs};

use crate::harness::*;

#[tokio::test]
async fn spaces_in_the_list_of_members_are_not_part_of_the_names() {
    let cluster = Cluster::builder().stores(3).caches(0).build();
    for store in &cluster.stores {
        for argument in store.arguments.lock().iter_mut() {
            if argument.contains("store-1=") {
                *argument = argument.replace(',', ", ").replace("=http", " = http");
            }
        }
        assert!(store.arguments.lock().concat().contains(", store-2 = "));
        store.start();
    }
    cluster.ready().await;
}

#[tokio::test]
async fn a_client_command_takes_what_etcdctl_takes() {
    let cluster = Cluster::builder().tls().start().await;
    let store = &cluster.stores[0];
    store.etcd().put("/a", "1").await;
    store.etcd().put("b", "2").await;
    let bare = |url: &str| url.replace("https://", "");
    let flags = cluster
        .administrator
        .flags()
        .join(" ")
        .replace("--ca ", "--cacert ");
    let run = async |line: &str| {
        let line = format!("{line} --endpoints={} {flags}", bare(&store.url));
        tidemark(line.split(' ')).await
    };
    // The two spaces give an empty key.
    assert_eq!(
        run("get  --prefix --keys-only=true").await.success(),
        "/a\nb\n"
    );
    assert!(run("get ").await.failure().contains("--prefix"));
    assert!(run("del  --prefix").await.failure().contains("KEY"));
    assert!(
        run("del / --prefix=false")
            .await
            .success()
            .starts_with("deleted 0 ")
    );
    let status = format!("status --cache-urls={}", bare(&cluster.caches[0].url));
    let version = format!("version {}: store-1, ", env!("CARGO_PKG_VERSION"));
    let table = run(&status).await.success();
    assert!(table.contains(&version), "{table}");
}

#[tokio::test]
async fn a_cache_takes_an_upstream_without_a_scheme_and_a_url_to_listen_on() {
    let cluster = Cluster::builder().tls().build();
    for argument in cluster.caches[0].arguments.lock().iter_mut() {
        *argument = argument.replace("https://", "");
        if let Some(address) = argument.strip_prefix("--listen=") {
            *argument = format!("--listen=https://{address}");
        }
    }
    cluster.nodes().for_each(Node::start);
    cluster.ready().await;

    let data = format!("--data-dir={}", cluster.path().join("unused").display());
    let error = tidemark(["store", &data, "--listen=https://127.0.0.1:0"])
        .await
        .failure();
    assert!(error.contains("needs --ca"), "{error}");
}

#[tokio::test]
async fn a_restore_finds_the_member_in_the_stores_settings() {
    let cluster = Cluster::start(1, 0).await;
    let [backup, settings, data] =
        ["backup", "settings", "data"].map(|name| cluster.path().join(name).display().to_string());
    cluster.cli(&["backup", &backup]).await.success();
    let table = format!(
        "[store]\nname = 'a'\ndata-dir = '{data}'\nmembers = {{ a = 'http://127.0.0.1:1' }}"
    );
    std::fs::write(&settings, table).unwrap();
    tidemark(["restore", &backup, "--config", &settings])
        .await
        .success();
    assert!(std::fs::read_dir(data).unwrap().count() > 0);
}

#[tokio::test]
async fn probes_need_no_certificate_and_a_monitors_reads_no_object() {
    let cluster = Cluster::builder().tls().start().await;
    let pki = cluster.path().join("pki");
    tidemark([
        "certs",
        "--dir",
        pki.to_str().unwrap(),
        "--monitor",
        "other, prometheus",
    ])
    .await
    .success();
    let authority_alone = SecurityArgs {
        ca: Some(pki.join("ca.crt")),
        ..Default::default()
    };
    let monitor = SecurityArgs {
        cert: Some(pki.join("prometheus.crt")),
        key: Some(pki.join("prometheus.key")),
        ..authority_alone.clone()
    };
    let (prober, monitor) = (
        authority_alone.load_for_dialing().unwrap(),
        monitor.load().unwrap(),
    );
    for node in cluster.nodes() {
        let plain = Http::new(&Security::default(), &node.url.replace("https", "http"));
        let prober = Http::new(&prober, &node.url);
        for path in ["/livez", "/readyz", "/healthz"] {
            for client in [&plain, &prober] {
                until(path, async || client.get(path).await.status == 200).await;
            }
        }
        assert_eq!(prober.get("/metrics").await.status, 401);
        assert_eq!(
            Http::new(&monitor, &node.url).get("/metrics").await.status,
            200
        );
        for (client, code) in [
            (&monitor, tonic::Code::PermissionDenied),
            (
                &authority_alone.load_for_dialing().unwrap(),
                tonic::Code::Unauthenticated,
            ),
        ] {
            let refusal = Etcd::new(client, &node.etcd_url)
                .try_get("/a")
                .await
                .unwrap_err();
            assert_eq!(refusal.code(), code);
        }
    }
    let pods = Http::new(&monitor, &cluster.caches[0].url)
        .get("/api/v1/pods")
        .await;
    assert_eq!(pods.status, 403);
}

#[tokio::test]
async fn a_zero_that_means_no_limit_to_etcd_is_refused_by_name() {
    let data = tempfile::tempdir().unwrap();
    for flag in ["--quota-bytes", "--history-age", "--history-bytes"] {
        let arguments = [
            "store",
            "--listen=127.0.0.1:0",
            "--data-dir",
            data.path().to_str().unwrap(),
            flag,
            "0",
        ];
        let error = tidemark(arguments).await.failure();
        assert!(error.contains(flag), "{error}");
    }
    for flag in [
        "--max-watches",
        "--max-waiting-reads",
        "--stall-timeout",
        "--rebalance-period",
    ] {
        let arguments = [
            "cache",
            "--listen=127.0.0.1:0",
            "--upstream=127.0.0.1:1",
            flag,
            "0",
        ];
        let error = tidemark(arguments).await.failure();
        assert!(error.contains(flag), "{error}");
    }
}
