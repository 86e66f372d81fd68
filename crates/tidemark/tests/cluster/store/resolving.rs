//! `tidemark resolve`, and what the operator sees before it.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::{CopyHistoryRequest, DescribeHistoryRequest, ResolveRequest};

use tidemark_proto::tidemark::v1::order_request::Order;

use super::new_history::run_restore;
use super::*;

const PAUSED: &str = "tidemark_raft_paused";

/// In hexadecimal, whether or not the member serves.
pub async fn history_of(store: &Node) -> String {
    let status = store
        .etcd()
        .maintenance()
        .status(pb::StatusRequest {})
        .await;
    format!(
        "{:x}",
        status.unwrap().into_inner().header.unwrap().cluster_id
    )
}

pub async fn resolve(store: &Node, keep: &str, discard: &str) -> Output {
    let url = &store.url;
    tidemark([
        "resolve",
        "--endpoints",
        url,
        "--keep",
        keep,
        "--discard",
        discard,
    ])
    .await
}

pub async fn until_paused(store: &Node) {
    store.listening().await;
    until("a pause", async || store.metric(PAUSED).await == 1.0).await;
}

fn has_set_data_aside(store: &Node) -> bool {
    let mut files = fs::read_dir(&store.data_dir).unwrap();
    files.any(|file| (file.unwrap().file_name().to_string_lossy()).starts_with("aside-"))
}

/// The first member is cut off and overruled, and confirms `/new`. The others confirm `/old`.
async fn write_on_both_sides(cluster: &Cluster) {
    let (founder, other) = (&cluster.stores[0], &cluster.stores[1]);
    founder.etcd().put("/both", "").await;
    found_history(cluster, founder, "/new").await;
    other.etcd().put_eventually("/old", "").await;
}

#[tokio::test]
async fn the_operator_sees_and_copies_both_histories_and_keeps_either() {
    for (kept, keys) in [(0, ["/both", "/new"]), (1, ["/both", "/old"])] {
        let cluster = stores(3, &[]).await;
        write_on_both_sides(&cluster).await;
        cluster.heal();
        let (founder, other) = (&cluster.stores[0], &cluster.stores[1]);
        until_paused(other).await;
        let ids = [history_of(founder).await, history_of(other).await];
        let [new, old] = &ids;

        let command = format!("--keep {old} --discard {new}`");
        let status = cluster.cli(&["status"]).await;
        assert!(
            !status.succeeded && status.stdout.contains(&command),
            "{}",
            status.stdout
        );
        assert!(other.log().contains(&command));
        let refusal = other.etcd().try_get("/old").await.unwrap_err();
        assert!(refusal.message().contains(&command), "{refusal}");

        let shown = tidemark(["resolve", "--endpoints", &other.url])
            .await
            .success();
        let section = |id: &str| {
            let mut sections = shown.split("\nHistory ");
            sections.find(|it| it.starts_with(id)).expect(&shown)
        };
        assert!(
            section(new).contains("/new") && !section(new).contains("/old"),
            "{shown}"
        );
        assert!(
            section(old).contains("/old") && !section(old).contains("/new"),
            "{shown}"
        );
        let file = cluster.path().join("old.backup");
        let backup = ["backup", "--history", old, file.to_str().unwrap()];
        cluster.cli(&backup).await.success();
        assert!(!cluster.stores.iter().any(has_set_data_aside));

        resolve(other, &ids[kept], &ids[1 - kept]).await.success();
        assert_eq!(agreed_keys(&cluster.stores).await, keys);
        for (at, store) in cluster.stores.iter().enumerate() {
            assert_eq!(has_set_data_aside(store), at.min(1) != kept);
            assert_eq!(store.metric(PAUSED).await, 0.0);
        }
        let copy = Cluster::builder().caches(0).build();
        run_restore(&copy, &file, &[]).await.success();
        copy.stores[0].start();
        assert_eq!(agreed_keys(&copy.stores).await, ["/both", "/old"]);
    }
}

#[tokio::test]
async fn a_mistaken_choice_is_refused_or_leaves_the_pause_and_loses_nothing() {
    let (cluster, unrelated) = tokio::join!(stores(3, &[]), stores(1, &[]));
    write_on_both_sides(&cluster).await;
    cluster.heal();
    let (founder, other, stranger) = (&cluster.stores[0], &cluster.stores[1], &unrelated.stores[0]);
    until_paused(other).await;
    let (new, old) = (history_of(founder).await, history_of(other).await);
    for (keep, discard, cause) in [
        ("abc", &*old, "holds data of history abc"),
        (&old, &old, "both kept and discarded"),
        (&old, "xyz", "hexadecimal"),
        (&old, "abc", "is still paused"),
    ] {
        let failure = resolve(other, keep, discard).await.failure();
        assert!(failure.contains(cause), "{failure}");
    }
    let (urls, foreign) = (
        format!("{},{}", other.url, stranger.url),
        history_of(stranger).await,
    );
    let across = [
        "resolve",
        "--endpoints",
        &urls,
        "--keep",
        &new,
        "--discard",
        &foreign,
    ];
    let failure = tidemark(across).await.failure();
    assert!(failure.contains("another first boot"), "{failure}");
    stranger.etcd().put("/goes-on", "").await;
    assert!(!cluster.stores.iter().any(has_set_data_aside));
    resolve(other, &old, &new).await.success();
    assert_eq!(agreed_keys(&cluster.stores).await, ["/both", "/old"]);
}

#[tokio::test]
async fn no_lease_ends_because_of_a_pause() {
    const TTL_SECONDS: u64 = 6;
    let cluster = stores(3, &[]).await;
    write_on_both_sides(&cluster).await;
    let (founder, other) = (&cluster.stores[0], &cluster.stores[1]);
    // Until the two sides have met, the lease is renewed.
    let lease = other.etcd().grant(TTL_SECONDS as i64).await;
    put_on_lease(&other.etcd(), "/leased", lease).await;
    cluster.heal();
    until("a pause", async || {
        let renewal = futures::stream::iter([pb::LeaseKeepAliveRequest { id: lease }]);
        if let Ok(answers) = other.etcd().lease().lease_keep_alive(renewal).await {
            drop(answers.into_inner().message().await);
        }
        other.metric(PAUSED).await == 1.0
    })
    .await;
    tokio::time::sleep(Duration::from_secs(TTL_SECONDS + 1)).await;
    let (new, old) = (history_of(founder).await, history_of(other).await);
    founder.kill();
    resolve(other, &old, &new).await.success();
    assert_eq!(time_to_live(&other.etcd(), lease).await.keys, ["/leased"]);
}

#[tokio::test]
async fn only_an_administrator_sees_copies_or_chooses_a_history() {
    let cluster = Cluster::builder().stores(1).caches(0).tls().start().await;
    let writer = cluster.credentials(&Subject::client("writer", &[Role::Writer]));
    let mut client = OperatorClient::new(Etcd::new(&writer, &cluster.stores[0].url).channel);
    let refusals = [
        (client
            .describe_history(DescribeHistoryRequest::default())
            .await)
            .err(),
        client
            .copy_history(CopyHistoryRequest::default())
            .await
            .err(),
        client.resolve(ResolveRequest::default()).await.err(),
    ];
    let codes = refusals.map(|it| it.map(|it| it.code()));
    assert_eq!(codes, [Some(tonic::Code::PermissionDenied); 3]);
}

/// 0.5.0 wrote the three directories, with the times of writes in their logs. All hold `/on-all`.
/// The first and the third confirmed `/on-two`, and the third then logged `/unconfirmed` alone as leader.
/// The first was overruled while the others were down, and confirmed `/since`.
#[tokio::test]
async fn an_overrule_by_the_last_release_takes_in_a_shorter_log_and_pauses_a_longer() {
    let cluster = Cluster::builder().stores(3).caches(0).build();
    for store in &cluster.stores {
        let root = env!("CARGO_MANIFEST_DIR");
        let fixture = PathBuf::from_iter([root, "tests/fixtures/overrule-0.5.0", &store.name]);
        fs::create_dir(&store.data_dir).unwrap();
        for file in fs::read_dir(fixture).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), store.data_dir.join(file.file_name())).unwrap();
        }
        store.start();
    }
    let [founder, shorter, longer] = &cluster.stores[..] else {
        unreachable!()
    };
    until("it joins", async || has_set_data_aside(shorter)).await;
    until_paused(longer).await;
    assert!(!has_set_data_aside(longer));
    let (new, old) = (history_of(founder).await, history_of(longer).await);
    resolve(longer, &new, &old).await.success();
    let keys = agreed_keys(&cluster.stores).await;
    assert_eq!(keys, ["/on-all", "/on-two", "/since"]);
}

#[tokio::test]
async fn no_client_of_a_discarded_history_resumes_in_the_kept_one() {
    for is_founder_off in [false, true] {
        let cluster = Cluster::start(3, 1).await;
        let (founder, other, cache) = (&cluster.stores[0], &cluster.stores[1], &cluster.caches[0]);
        let shared = founder.etcd().put("/registry/both", "").await;
        cluster.separate(founder, &cluster.stores, Link::Cut);
        // So low that both sides issue the same revisions.
        let revision = format!("--revision={}", shared + 5);
        let overrule = [
            "overrule",
            "--accept-data-loss",
            "--endpoints",
            &founder.url,
            &revision,
        ];
        until("the overrule", async || tidemark(overrule).await.succeeded).await;
        let discarded = founder.etcd().put("/registry/new", "").await;
        while other.etcd().put_eventually("/registry/old", "").await <= discarded {}
        let is_followed =
            async || matches!(cache.etcd().try_get("/registry/new").await, Ok(Some(_)));
        until("the cache to follow the overrule", is_followed).await;
        cluster.heal();
        until_paused(other).await;
        let (new, old) = (history_of(founder).await, history_of(other).await);
        if is_founder_off {
            founder.kill();
        }
        resolve(other, &old, &new).await.success();
        assert!(too_old(&other.etcd(), discarded + 1).await > discarded + 1);
        let is_back = async || matches!(cache.etcd().try_get("/registry/old").await, Ok(Some(_)));
        until("the cache to return", is_back).await;
        assert_eq!(cache.etcd().get("/registry/new").await, None);
        // The same choice once more costs no client its watch.
        let revision = other.etcd().revision().await;
        resolve(other, &old, &new).await.success();
        if !is_founder_off {
            // This one starts from a snapshot.
            founder.restart().await;
        }
        assert_eq!(other.etcd().revision().await, revision);
    }
}

/// The old history is kept, skips, and confirms writes. Then the members that know of those are lost, and
/// the operator keeps the overrule after all.
async fn swap_the_choice_without_its_members(has_founder_heard: bool, is_laggard_up: bool) {
    let cluster = stores(5, &[]).await;
    write_on_both_sides(&cluster).await;
    let [founder, other, .., laggard] = &cluster.stores[..] else {
        unreachable!()
    };
    laggard.etcd().put_eventually("/laggard", "").await;
    cluster.heal();
    until_paused(other).await;
    let (new, old) = (history_of(founder).await, history_of(other).await);
    founder.kill();
    laggard.kill();
    resolve(other, &old, &new).await.success();
    let discarded = other.etcd().put_eventually("/kept-at-first", "").await;
    if has_founder_heard {
        founder.start();
        until_paused(founder).await;
    }
    cluster.stores[1..4].iter().for_each(Node::kill);
    if !has_founder_heard {
        founder.start();
        founder.listening().await;
    }
    if is_laggard_up {
        laggard.start();
        let survey = ["resolve", "--endpoints", &laggard.url];
        let section = format!("History {old} began");
        let is_seen = async || tidemark(survey).await.stdout.contains(&section);
        until("the laggard's data", is_seen).await;
    }
    // The command is refused until the founder has read its disk.
    let is_kept = async || resolve(founder, &new, &old).await.succeeded;
    until("the second choice", is_kept).await;
    // A founder that has restarted waits for the members that it lists.
    for lost in &cluster.stores[1..if is_laggard_up { 4 } else { 5 }] {
        fs::remove_dir_all(&lost.data_dir).unwrap();
        lost.start();
    }
    founder.order(Order::FoundFromDisk);
    let next = founder.etcd().put_eventually("/kept-at-last", "").await;
    assert!(next > discarded + 1, "{next} is issued after {discarded}");
    assert!(too_old(&founder.etcd(), discarded + 1).await > discarded + 1);
}

#[tokio::test]
async fn a_swapped_choice_goes_past_the_skip_of_the_first_although_only_a_laggard_answers() {
    swap_the_choice_without_its_members(true, true).await;
}

#[tokio::test]
async fn a_swapped_choice_goes_past_the_skip_of_a_first_that_nobody_remembers() {
    swap_the_choice_without_its_members(false, false).await;
}

/// Cuts `founder` off from the other members, overrules it, and has it confirm `key`.
async fn found_history(cluster: &Cluster, founder: &Node, key: &str) -> String {
    cluster.separate(founder, &cluster.stores, Link::Cut);
    let overrule = [
        "overrule",
        "--accept-data-loss",
        "--endpoints",
        &founder.url,
    ];
    until("the overrule", async || tidemark(overrule).await.succeeded).await;
    founder.etcd().put(key, "").await;
    history_of(founder).await
}

async fn until_served(cache: &Node, key: &str) {
    until(key, async || {
        matches!(cache.etcd().try_get(key).await, Ok(Some(_)))
    })
    .await;
}

#[tokio::test]
async fn caches_that_miss_a_choice_and_its_reversal_follow_the_last() {
    const KEYS: [&str; 2] = ["/registry/new", "/registry/old"];
    for (first, last) in [(0, 1), (1, 0)] {
        let cluster = Cluster::start(3, 2).await;
        let sides = [&cluster.stores[..1], &cluster.stores[1..]];
        cluster.separate(&cluster.caches[1], sides[0], Link::Cut);
        let new = found_history(&cluster, &sides[0][0], KEYS[0]).await;
        sides[1][0].etcd().put_eventually(KEYS[1], "").await;
        let ids = [new, history_of(&sides[1][0]).await];
        for (cache, key) in cluster.caches.iter().zip(KEYS) {
            until_served(cache, key).await;
            cache.pause();
        }
        // They get no order to join, and so keep their data.
        sides[last].iter().for_each(Node::pause);
        resolve(&sides[first][0], &ids[first], &ids[last])
            .await
            .success();
        sides[last].iter().for_each(Node::resume);
        cluster.heal();
        resolve(&sides[last][0], &ids[last], &ids[first])
            .await
            .success();
        for cache in &cluster.caches {
            cache.resume();
            let lost = cache.etcd().try_get(KEYS[first]).await;
            assert!(!matches!(lost, Ok(Some(_))), "{lost:?}");
            until_served(cache, KEYS[last]).await;
            assert_eq!(cache.etcd().get(KEYS[first]).await, None);
        }
    }
}

#[tokio::test]
async fn a_cache_that_misses_two_choices_among_three_histories_follows_or_names_the_command() {
    for has_last_heard_first_choice in [true, false] {
        let cluster = Cluster::start(3, 1).await;
        let ([a, b, c], cache) = (&cluster.stores[..], &cluster.caches[0]) else {
            unreachable!()
        };
        let held = found_history(&cluster, a, "/registry/a").await;
        until_served(cache, "/registry/a").await;
        cache.pause();
        let between = found_history(&cluster, b, "/registry/b").await;
        let last = found_history(&cluster, c, "/registry/c").await;
        a.kill();
        c.pause();
        resolve(b, &between, &held).await.success();
        c.resume();
        match has_last_heard_first_choice {
            true => cluster.heal(),
            false => b.kill(),
        }
        resolve(c, &last, &between).await.success();
        cache.resume();
        if !has_last_heard_first_choice {
            let command = format!("--keep {last} --discard {held}");
            until("the advice", async || cache.log().contains(&command)).await;
            cache.etcd().try_get("/registry/a").await.unwrap_err();
            resolve(c, &last, &held).await.success();
        }
        until_served(cache, "/registry/c").await;
        assert_eq!(cache.etcd().get("/registry/a").await, None);
    }
}

#[tokio::test]
async fn the_copy_of_a_history_that_has_crashed_holds_its_last_write() {
    let cluster = stores(3, &[]).await;
    let survivor = cluster.leader().await;
    let history = history_of(survivor).await;
    survivor.etcd().put("/last", "").await;
    survivor.kill();
    cluster.stores.iter().for_each(Node::kill);
    survivor.start();
    let file = cluster.path().join("copy.backup");
    let backup = ["backup", "--history", &history, file.to_str().unwrap()];
    until("the copy", async || cluster.cli(&backup).await.succeeded).await;

    let copy = Cluster::builder().caches(0).build();
    run_restore(&copy, &file, &[]).await.success();
    copy.stores[0].start();
    assert_eq!(agreed_keys(&copy.stores).await, ["/last"]);
}
