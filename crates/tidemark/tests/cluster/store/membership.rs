//! Members come and go while the store serves.

use super::*;

/// Adds a store to the layout, with the `--members` that `tidemark member add` would print.
pub fn lay_out_newcomer(cluster: &mut Cluster) {
    cluster.add_store(&SMALL_LOG);
    let members: Vec<_> = cluster
        .stores
        .iter()
        .map(|store| format!("{}={}", store.name, store.proxied_url))
        .collect();
    let newcomer = cluster.stores.last().unwrap();
    newcomer
        .arguments
        .lock()
        .extend(["--members".to_owned(), members.join(",")]);
}

async fn until_members_are(cluster: &Cluster, expected: &[(&Node, &str)]) {
    let mut expected: Vec<_> = expected
        .iter()
        .map(|(store, role)| format!("{} {role}", store.name))
        .collect();
    expected.sort();
    until(&format!("the members to be {expected:?}"), async || {
        let listed = cluster.cli(&["member", "list"]).await.stdout;
        let name_and_role = |line: &str| {
            line.split_whitespace()
                .skip(1)
                .take(2)
                .collect::<Vec<_>>()
                .join(" ")
        };
        let mut members: Vec<_> = listed.lines().map(name_and_role).collect();
        members.sort();
        members == expected
    })
    .await;
}

#[tokio::test]
async fn a_member_joins_and_the_leader_leaves_under_load() {
    let mut cluster = stores(3, &SMALL_LOG).await;
    lay_out_newcomer(&mut cluster);
    let (leader, newcomer) = (cluster.leader().await, &cluster.stores[3]);
    let survivors = cluster.stores_except(leader);
    loses_no_write(&cluster, &survivors, async {
        let told = cluster
            .cli(&["member", "add", &newcomer.name, &newcomer.proxied_url])
            .await
            .success();
        assert!(
            told.contains(&format!("store-4={}", newcomer.proxied_url)),
            "{told}"
        );
        newcomer.start();
        until_members_are(
            &cluster,
            &Vec::from_iter(cluster.stores.iter().map(|store| (store, "voter"))),
        )
        .await;

        cluster
            .cli(&["member", "remove", &leader.name])
            .await
            .success();
        leader.exited().await;
        assert!(leader.log().contains("removed from the cluster"));
        until_members_are(
            &cluster,
            &Vec::from_iter(survivors.iter().map(|&store| (store, "voter"))),
        )
        .await;
    })
    .await;

    // Only with the newcomer's vote is there still a majority.
    survivors[0].kill();
    newcomer.etcd().put_eventually("/after", "").await;
}

#[tokio::test]
async fn a_dead_member_is_replaced() {
    let mut cluster = stores(3, &SMALL_LOG).await;
    lay_out_newcomer(&mut cluster);
    let [dead, b, c, newcomer] = &cluster.stores[..] else {
        unreachable!()
    };
    loses_no_write(&cluster, &[b, c, newcomer], async {
        dead.kill();
        cluster.leader().await;
        cluster
            .cli(&[
                "member",
                "replace",
                &dead.name,
                &newcomer.name,
                &newcomer.proxied_url,
            ])
            .await
            .success();
        newcomer.start();
        until_members_are(&cluster, &[(b, "voter"), (c, "voter"), (newcomer, "voter")]).await;
        dead.start();
        dead.exited().await;
        b.restart().await;
    })
    .await;
}

#[tokio::test]
async fn others_restart_after_a_crash_while_a_member_is_suspended() {
    let cluster = stores(3, &SMALL_LOG).await;
    let [away, b, c] = &cluster.stores[..] else {
        unreachable!()
    };
    let suspend = ["member", "suspend", &away.name];
    let refused = cluster.cli(&suspend).await.failure();
    assert!(refused.contains("stop it first"), "{refused}");
    // It returns once with its data, and once with none.
    for loses_disk in [false, true] {
        loses_no_write(&cluster, &[away, b, c], async {
            away.stop().await;
            let advice = format!("tidemark member suspend {}", away.proxied_url);
            until("status to advise it", async || {
                cluster.cli(&["status"]).await.stdout.contains(&advice)
            })
            .await;
            until("it to be suspended", async || {
                cluster.cli(&suspend).await.stdout.contains("votes again")
            })
            .await;
            for crashing in [&[b][..], &[c], &[b, c]] {
                crashing.iter().for_each(|it| it.kill());
                crashing.iter().for_each(|it| it.start());
                b.etcd().put_eventually("/between", "").await;
            }
            if loses_disk {
                away.wipe();
            }
            away.start();
            until_members_are(&cluster, &[(away, "voter"), (b, "voter"), (c, "voter")]).await;
        })
        .await;
    }
}

#[tokio::test]
async fn a_learner_votes_only_once_promoted() {
    let mut cluster = stores(2, &[]).await;
    lay_out_newcomer(&mut cluster);
    let [first, second, learner] = &cluster.stores[..] else {
        unreachable!()
    };
    first.etcd().put("/a", "").await;
    cluster
        .cli(&[
            "member",
            "add",
            &learner.name,
            &learner.proxied_url,
            "--learner",
        ])
        .await
        .success();
    let refused = cluster
        .cli(&["member", "promote", &learner.proxied_url])
        .await
        .failure();
    assert!(refused.contains("in sync with leader"), "{refused}");

    learner.start();
    assert_eq!(agreed_keys(&cluster.stores).await, ["/a"]);
    until_members_are(
        &cluster,
        &[(first, "voter"), (second, "voter"), (learner, "learner")],
    )
    .await;
    until("the promotion", async || {
        cluster
            .cli(&["member", "promote", &learner.name])
            .await
            .succeeded
    })
    .await;
    until_members_are(
        &cluster,
        &[(first, "voter"), (second, "voter"), (learner, "voter")],
    )
    .await;
}

#[tokio::test]
async fn a_learner_is_replaced_by_a_learner() {
    let mut cluster = stores(2, &[]).await;
    lay_out_newcomer(&mut cluster);
    let [first, second, learner] = &cluster.stores[..] else {
        unreachable!()
    };
    let (name, url) = (&learner.name[..], &learner.proxied_url[..]);
    let add = ["member", "add", name, url, "--learner"];
    cluster.cli(&add).await.success();
    learner.start();
    until_members_are(
        &cluster,
        &[(first, "voter"), (second, "voter"), (learner, "learner")],
    )
    .await;
    learner.wipe();
    let replace = ["member", "replace", name, name, url];
    cluster.cli(&replace).await.success();
    // A member that is to vote is not ready before it does.
    learner.restart().await;
    until_members_are(
        &cluster,
        &[(first, "voter"), (second, "voter"), (learner, "learner")],
    )
    .await;
}

#[tokio::test]
async fn a_voter_that_an_overrule_has_left_without_its_vote_is_replaced_by_a_voter() {
    let cluster = stores(2, &[]).await;
    let [survivor, lost] = &cluster.stores[..] else {
        unreachable!()
    };
    lost.wipe();
    let at_survivor = ["--endpoints", &survivor.url];
    let overrule = [&["overrule", "--accept-data-loss"], &at_survivor[..]].concat();
    until("the overrule", async || tidemark(&overrule).await.succeeded).await;
    let replace = [
        "member",
        "replace",
        &lost.name,
        &lost.name,
        &lost.proxied_url,
    ];
    tidemark([&replace[..], &at_survivor].concat())
        .await
        .success();
    lost.restart().await;
    // A member that is to vote is not ready before it does.
    let listed = cluster.cli(&["member", "list"]).await.success();
    assert!(!listed.contains("learner"), "{listed}");
}

#[tokio::test]
async fn the_last_lost_member_is_replaced_and_never_removed() {
    let mut cluster = stores(2, &[]).await;
    lay_out_newcomer(&mut cluster);
    let [survivor, lost, new] = &cluster.stores[..] else {
        unreachable!()
    };
    lost.wipe();
    let at_survivor =
        async |words: &[&str]| tidemark([words, &["--endpoints", &survivor.url]].concat()).await;
    let overrule = ["overrule", "--accept-data-loss"];
    until("the overrule", async || {
        at_survivor(&overrule).await.succeeded
    })
    .await;
    survivor.etcd().put("/a", "").await;
    let refused = at_survivor(&["member", "remove", &lost.name]).await;
    assert!(refused.failure().contains("tidemark member replace"));
    let renaming = [
        "member",
        "replace",
        &lost.name,
        &new.name,
        &lost.proxied_url,
    ];
    assert!(
        at_survivor(&renaming)
            .await
            .failure()
            .contains("keep the name")
    );
    let replace = ["member", "replace", &lost.name, &new.name, &new.proxied_url];
    let printed = at_survivor(&replace).await.success();
    assert!(!printed.contains(&lost.proxied_url), "{printed}");
    new.start();
    assert_eq!(agreed_keys([survivor, new]).await, ["/a"]);
    until_members_are(&cluster, &[(survivor, "voter"), (new, "voter")]).await;
}

#[tokio::test]
async fn a_mistaken_change_is_refused_and_says_why() {
    let cluster = stores(1, &[]).await;
    let only = &cluster.stores[0];
    let mistakes: [(&[&str], _); 4] = [
        (&["member", "remove", "nobody"], "no member has"),
        (&["member", "remove", &only.name], "too few healthy voters"),
        (
            &["member", "promote", &only.name],
            "can only promote a learner",
        ),
        (
            &["member", "add", "other", &only.proxied_url],
            "already has",
        ),
    ];
    for (arguments, reason) in mistakes {
        let refused = cluster.cli(arguments).await.failure();
        assert!(refused.contains(reason), "{refused}");
    }
    only.etcd().put("/a", "").await;
}

#[tokio::test]
async fn a_member_that_has_moved_is_listed_at_its_new_address() {
    let cluster = stores(3, &[]).await;
    let moved = &cluster.stores[2];
    for store in &cluster.stores {
        store.stop().await;
        for argument in store.arguments.lock().iter_mut() {
            *argument = argument.replace(&moved.proxied_url, &moved.url);
        }
        store.start();
        store.ready().await;
    }
    for store in &cluster.stores {
        let mut client = pb::cluster_client::ClusterClient::new(store.etcd().channel);
        let listed = client.member_list(pb::MemberListRequest::default()).await;
        let members = listed.unwrap().into_inner().members;
        let member = members.iter().find(|it| it.name == moved.name).unwrap();
        assert_eq!(member.client_ur_ls, [&*moved.url]);
        assert_eq!(member.peer_ur_ls, [&*moved.url]);
    }
    let refused = cluster.cli(&["member", "add", "other", &moved.url]).await;
    assert!(refused.failure().contains("already has"));
    let at_old_address = ["member", "add", "other", &moved.proxied_url, "--learner"];
    cluster.cli(&at_old_address).await.success();
}

#[tokio::test]
async fn caches_follow_a_store_whose_members_have_all_been_replaced() {
    const PODS: &str = "/api/v1/pods";
    let mut cluster = Cluster::start(2, 1).await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    for replaced in 0..2 {
        lay_out_newcomer(&mut cluster);
        let [old, other, new] = &cluster.stores[replaced..] else {
            unreachable!()
        };
        let add = ["member", "add", &new.name, &new.proxied_url];
        cluster.cli(&add).await.success();
        new.start();
        until_members_are(&cluster, &[old, other, new].map(|it| (it, "voter"))).await;
        let remove = ["member", "remove", &old.name];
        cluster.cli(&remove).await.success();
        old.exited().await;
    }
    let [first, second, other, new] = &cluster.stores[..] else {
        unreachable!()
    };

    let pod = pod("a", "n1").to_string();
    new.etcd().put_eventually(&pod_key("a"), pod).await;
    let on_n1 = format!("{PODS}?fieldSelector=spec.nodeName=n1");
    for cache in &cluster.caches {
        until("a list", async || {
            cache.http().get(&on_n1).await.status == 200
        })
        .await;
        assert_eq!(cache.http().names(&on_n1).await, ["a"]);
        let status = cache.http().json("/tidemark/status").await;
        assert!(status["members"].to_string().contains(&new.proxied_url));
        let status = [
            "status",
            "--endpoints",
            &new.url,
            "--cache-urls",
            &cache.url,
        ];
        until("the warning", async || {
            let printed = tidemark(status).await.stdout;
            // It can tell only of those that it has talked to.
            let is_named = |old: &&Node| printed.contains(&old.proxied_url);
            printed.contains("could not start again") && [first, second].iter().any(is_named)
        })
        .await;
    }
    let cache = &cluster.caches[0];
    cache.etcd().put_eventually("/through", "the cache").await;

    // An address that was only learned has no vote.
    other.kill();
    new.wipe();
    *new.arguments.lock().last_mut().unwrap() = format!("{}={}", new.name, new.proxied_url);
    new.start_new_store();
    new.ready().await;
    let list = cache.http().get(PODS).await;
    assert_eq!(list.status, 429, "{}", list.text());
}
