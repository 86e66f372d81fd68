//! The small client, and settings from the environment and the file.

use crate::harness::*;

#[tokio::test]
async fn a_newcomer_writes_reads_watches_and_deletes() {
    let cluster = Cluster::builder()
        .counting_from_one()
        .stores(3)
        .start()
        .await;
    let (key, object) = (pod_key("web"), pod("web", "n1").to_string());
    assert_eq!(
        cluster.cli(&["put", &key, &object]).await.success(),
        "written at revision 2\n"
    );
    assert_eq!(
        cluster.caches[0].http().names("/api/v1/pods").await,
        ["web"]
    );

    // The client needs no particular member.
    cluster.stores[0].kill();
    cluster.leader().await;
    let printed = cluster.cli(&["get", &key]).await.success();
    let stored: serde_json::Value = serde_json::from_str(&printed).unwrap();
    let mut expected = pod("web", "n1");
    // Go's spelling and the defaults, as after a write over HTTP.
    expected["spec"]["containers"] = serde_json::Value::Null;
    expected["spec"]["restartPolicy"] = "Always".into();
    expected["spec"]["schedulerName"] = "default-scheduler".into();
    expected["spec"]["serviceAccountName"] = "default".into();
    expected["status"] = serde_json::json!({"phase": "Pending"});
    for added in ["uid", "creationTimestamp", "generation"] {
        expected["metadata"][added] = stored["metadata"][added].clone();
    }
    assert_eq!(printed, format!("{expected}\n"));
    assert_eq!(
        cluster.cli(&["delete", &key]).await.success(),
        "deleted 1 at revision 3\n"
    );
    assert!(
        cluster
            .cli(&["get", &key])
            .await
            .failure()
            .contains("does not exist")
    );
    assert_eq!(
        cluster
            .cli(&["get", &key, "--revision=2", "--keys-only"])
            .await
            .success(),
        format!("{key}\n")
    );

    let printed = cluster.path().join("watch.out");
    let arguments = [
        "watch",
        "--prefix",
        "/registry/",
        "--revision=2",
        "--endpoints",
        &cluster.caches[0].etcd_url,
    ];
    let _watch = Process::spawn(&mut Process::command(arguments), &printed);
    let expected = format!("2 PUT {key} {expected}\n3 DELETE {key}\n");
    let output = || std::fs::read_to_string(&printed).unwrap();
    until("a second line, or an error", async || {
        output().contains("error") || output().lines().count() > 1
    })
    .await;
    assert_eq!(output(), expected);
}

#[tokio::test]
async fn a_prefix_is_read_in_pages_and_deleted_whole() {
    let cluster = Cluster::start(1, 0).await;
    let keys: Vec<_> = (0..1200).map(|number| format!("/k/{number:04}")).collect();
    for batch in keys.chunks(100) {
        cluster.stores[0]
            .etcd()
            .put_all(batch.iter().map(|key| (key.clone(), "v".to_owned())))
            .await;
    }
    let listed = cluster
        .cli(&["get", "--prefix", "--keys-only", "/k/"])
        .await
        .success();
    assert_eq!(listed.lines().collect::<Vec<_>>(), keys);
    assert!(
        cluster
            .cli(&["delete", "--prefix", "/k/"])
            .await
            .success()
            .starts_with("deleted 1200 ")
    );
}

#[tokio::test]
async fn an_unreachable_cluster_is_named() {
    let cluster = Cluster::builder().build();
    let error = cluster.cli(&["get", "/a"]).await.failure();
    assert!(
        error.contains(&cluster.stores[0].url) && error.contains("refused"),
        "{error}"
    );
}

#[tokio::test]
async fn a_server_takes_its_settings_from_the_file_and_logs_json() {
    let cluster = Cluster::builder().caches(0).build();
    let store = &cluster.stores[0];
    let file = cluster.path().join("tidemark.toml");
    let settings = format!(
        "log-format = 'json'\n[store]\nname = 'only'\nlisten = '{}'\ndata_dir = {:?}\nmembers = {{ only = '{}' }}",
        store.url.trim_start_matches("http://"),
        store.data_dir,
        store.url
    );
    std::fs::write(&file, settings).unwrap();
    *store.arguments.lock() = vec!["store".to_owned(), format!("--config={}", file.display())];
    store.restart().await;

    let mut put = Process::command(["put", "/a", "1"]);
    put.env("TIDEMARK_ENDPOINTS", &store.url);
    Output::of(put).await.success();
    assert!(store.stop().await.success());
    let log = store.log();
    assert!(!log.is_empty());
    for line in log.lines() {
        assert!(serde_json::from_str::<serde_json::Value>(line).unwrap()["level"].is_string());
    }
}

#[tokio::test]
async fn a_misspelt_key_is_refused_by_name() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "[cache]\nupstrem = 'x'").unwrap();
    let error = tidemark(["cache", "--config", file.path().to_str().unwrap()])
        .await
        .failure();
    assert!(error.contains("unknown key `cache.upstrem`"), "{error}");
}

#[tokio::test]
async fn status_shows_the_leader_the_watchers_and_what_is_down() {
    let cluster = Cluster::start(3, 1).await;
    let cache = &cluster.caches[0];
    let mut watch = cache.http().stream("/api/v1/pods").await;
    let revision = cluster.stores[0].etcd().put_pod("web", "n1").await;
    watch.next_change().await;
    let row = |table: &str, first: &str| -> Vec<String> {
        let line = table
            .lines()
            .find(|line| line.starts_with(first))
            .expect(table);
        line.split("  ")
            .map(str::trim)
            .filter(|cell| !cell.is_empty())
            .map(Into::into)
            .collect()
    };

    // One endpoint is enough to find every member.
    let leader = cluster.leader().await;
    let arguments = [
        "status",
        "--endpoints",
        &leader.url,
        "--cache-urls",
        &cache.url,
    ];
    let table = tidemark(arguments).await.success();
    for store in &cluster.stores {
        let role = if store.name == leader.name {
            "leader"
        } else {
            "follower"
        };
        assert_eq!(row(&table, &store.name)[2], role, "{table}");
    }
    let cells = row(&table, &cache.url);
    assert_eq!(
        [&cells[1], &cells[5], &cells[6]],
        [&revision.to_string(), "1", "ready"]
    );

    let follower = cluster.stores_except(leader)[0];
    follower.kill();
    let output = tidemark(arguments).await;
    assert!(
        row(&output.stdout, &follower.name)[6].starts_with("unreachable"),
        "{output:?}"
    );
    assert!(output.stdout.contains("last line of its log"), "{output:?}");
    let help = tidemark(["store", "--help"]).await.success();
    let words = output.stdout.split_whitespace();
    for flag in words.filter(|word| word.starts_with("--")) {
        assert!(help.contains(flag), "a store has no {flag}");
    }
    assert!(output.failure().contains("not ready"));
}

#[tokio::test]
async fn status_fails_though_nobody_reads_its_output() {
    let cluster = Cluster::builder().build();
    let command = Process::command(["status", "--endpoints", &cluster.stores[0].url]);
    assert_eq!(Process::unread(command).exited().await.code(), Some(1));
}

#[tokio::test]
async fn status_finds_the_members_through_a_cache() {
    let cluster = Cluster::start(1, 1).await;
    let door = &cluster.caches[0].etcd_url;
    let table = tidemark(["status", "--endpoints", door]).await.success();
    assert!(table.contains(&cluster.stores[0].name), "{table}");
    assert!(!table.contains(door), "{table}");
}

#[tokio::test]
async fn status_fails_for_a_member_whose_url_leads_to_another_server() {
    let cluster = Cluster::start(2, 1).await;
    let store = &cluster.stores[0].url;
    let lost_streams = || cluster.stores[1].log().matches("closed the stream").count();
    let lost_before = lost_streams();
    // The member is listed under its proxy's URL, so its own is another name for it.
    for url in [store, &cluster.caches[0].etcd_url] {
        let add = ["member", "add", "absent", url, "--endpoints", store];
        tidemark(add).await.success();
        let output = tidemark(["status", "--endpoints", store]).await;
        assert!(
            output.stdout.contains("leads to another server"),
            "{output:?}"
        );
        assert!(output.failure().contains("1 of 3 nodes are not ready"));
        assert_eq!(lost_streams(), lost_before);
        let remove = ["member", "remove", url, "--endpoints", store];
        tidemark(remove).await.success();
    }
}

#[tokio::test]
async fn a_misspelt_log_level_is_refused() {
    let pki = tempfile::tempdir().unwrap();
    let run = |level| tidemark(["certs", "--dir", pki.path().to_str().unwrap(), level]);
    run("--log-level=INFO,h2=off").await.success();
    let error = run("--log-level=warning").await.failure();
    assert!(error.contains("\"warning\" is no level"), "{error}");
}

#[tokio::test]
async fn the_last_words_of_a_server_are_json_too() {
    let arguments = "store --log-format=json --log-level=off --data-dir=/no/such --ca=/no/such";
    let log = tidemark(arguments.split(' ')).await.failure();
    let line: serde_json::Value = serde_json::from_str(&log).expect(&log);
    assert_eq!(line["level"], "ERROR");
    assert!(
        line["message"].as_str().unwrap().contains("--cert"),
        "{log}"
    );
}
