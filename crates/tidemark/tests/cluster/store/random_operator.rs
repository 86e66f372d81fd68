//! Restores and overrules at random moments, on real processes under load.
//! `OPERATOR_SEED=7` chooses other moments.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::new_history::{back_up, restore};
use super::resolving::{history_of, resolve};
use super::*;

const ROUNDS: usize = 6;

/// A confirmed write. Each has a key of its own.
struct Written {
    key: String,
    revision: i64,
}

/// Kills all members, and lets the one with the longest log go on. It must hold every write.
async fn overrule(cluster: &Cluster, random: &mut SmallRng) {
    cluster.stores.iter().for_each(Node::kill);
    let absent = &cluster.stores[random.random_range(0..3)];
    // Any two of three hold all that was confirmed, and the one that lacks some is refused.
    let present = cluster.stores_except(absent);
    present.iter().for_each(|member| member.start());
    for member in &present {
        until("a member to wait for the third", async || {
            let reply = member.http().try_get("/readyz").await;
            reply.is_ok_and(|reply| reply.text().contains(&absent.name))
        })
        .await;
    }
    until("an overrule to be accepted", async || {
        for member in &present {
            let command = ["overrule", "--accept-data-loss", "--endpoints", &member.url];
            if tidemark(command).await.succeeded {
                return true;
            }
        }
        false
    })
    .await;
    absent.start();
    // Its log may be the longest, by writes that were never confirmed.
    absent.listening().await;
    until("it to join", async || {
        if absent.metric("tidemark_raft_paused").await == 1.0 {
            let founder = if present[0].is_ready().await { 0 } else { 1 };
            let (keep, discard) = (history_of(present[founder]).await, history_of(absent).await);
            resolve(absent, &keep, &discard).await;
        }
        absent.is_ready().await
    })
    .await;
}

#[tokio::test]
async fn no_revision_is_issued_twice_and_only_writes_after_a_backup_are_lost() {
    let seed = std::env::var("OPERATOR_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut random = SmallRng::seed_from_u64(seed);
    let builder = Cluster::builder().stores(3).caches(1);
    let cluster = builder.store_args(&SMALL_LOG).start().await;
    let (written, done) = (RefCell::new(Vec::<Written>::new()), Cell::new(false));
    let confirmed = || written.borrow().len();
    let writer = async |(number, node): (usize, &Node)| {
        let etcd = node.etcd();
        for attempt in (0..).take_while(|_| !done.get()) {
            let key = format!("/registry/writes/{number}-{attempt}");
            let newest = written.borrow().iter().map(|it| it.revision).max();
            if let Ok(revision) = etcd.try_put(&key, "").await {
                assert!(Some(revision) > newest, "{revision} follows {newest:?}");
                written.borrow_mut().push(Written { key, revision });
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    // For each restore: how many writes were confirmed before its backup, and its first revision.
    let mut restores = Vec::new();
    let operator = async {
        for round in 0..ROUNDS {
            let before = confirmed();
            until("a write", async || confirmed() > before).await;
            sleep(Duration::from_millis(random.random_range(0..500))).await;
            if round == 0 || (round > 1 && random.random_bool(0.5)) {
                let kept = confirmed();
                let file = back_up(&cluster).await;
                sleep(Duration::from_millis(random.random_range(0..200))).await;
                restore(&cluster, &file).await;
                std::fs::remove_file(file).unwrap();
                let start = too_old(&cluster.stores[0].etcd(), 1).await;
                restores.push((kept, start));
            } else {
                overrule(&cluster, &mut random).await;
                cluster.ready().await;
            }
        }
        done.set(true);
    };
    tokio::join!(join_all(cluster.nodes().enumerate().map(writer)), operator);

    let (contents, _) = agreed_contents(cluster.nodes()).await;
    let held = BTreeSet::from_iter(contents.iter().map(|kv| (&kv.key[..], kv.mod_revision)));
    let mut revisions = BTreeSet::new();
    for (position, Written { key, revision }) in written.into_inner().into_iter().enumerate() {
        assert!(revisions.insert(revision), "{revision} was issued twice");
        let is_excused = |&(kept, start): &(usize, i64)| position >= kept && revision < start;
        assert!(
            held.contains(&(key.as_bytes(), revision)) || restores.iter().any(is_excused),
            "{key} was confirmed at {revision}, and is lost"
        );
    }
}
