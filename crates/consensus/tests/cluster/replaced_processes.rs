//! A process that hangs, is replaced under its name, and wakes up.

use tidemark_consensus::Phase;
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

#[tokio::test(start_paused = true)]
async fn a_member_that_moves_does_not_vote_on_both_sides_of_a_split() {
    for seed in 0..5 {
        let mut cluster = Cluster::start(5, seed).await;
        let (old, new) = (4, cluster.prepare_member(5));
        cluster.set_frozen(old, true);
        cluster.pass_name(old, new);
        cluster.boot(new);
        // Member 3 is not restarted, and so goes on dialling the old machine.
        for member in 0..3 {
            cluster.terminate(member).await.unwrap();
            cluster.boot(member);
            cluster.until_serving(member).await;
        }
        sleep(seconds(3)).await;
        cluster.lead(0, &[0, 1, 2, 3]).await;
        cluster.until_serving(new).await;
        cluster.lead(3, &[0, 1, 2, 3, new]).await;
        cluster.set_frozen(old, false);
        sleep(seconds(4)).await;
        cluster.split(&[0, 3, old]);
        sleep(seconds(5)).await;

        cluster.write(1, 1).await;
        assert!(cluster.node(3).propose(command(9, 8)).await.is_err());
        cluster.network.heal();
        cluster.assert_waits(old).await;
        // The old process, waiting in vain, disturbs nobody.
        cluster.lead(0, &[0, 1, 2, 3, new]).await;
        let term = cluster.status(0).term;
        sleep(seconds(10)).await;
        assert_eq!(cluster.status(0).term, term);
        assert_eq!(cluster.client(new).read().await.unwrap(), [0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_process_that_gets_its_url_back_is_only_an_old_disk() {
    for seed in 0..5 {
        let mut cluster = Cluster::start(3, seed).await;
        let (leader, lagging, old) = cluster.roles().await;
        cluster.set_frozen(old, true);
        let new = cluster.prepare_double(old);
        cluster.boot(new);
        cluster.until_serving(new).await;
        cluster.isolate(lagging);
        sleep(seconds(4)).await;
        cluster.write(leader, 1).await;
        cluster.kill(leader).await;
        cluster.kill(new).await;
        cluster.network.redirect(0..3, old, old);
        cluster.network.heal();
        cluster.set_frozen(old, false);

        cluster.assert_waits(old).await;
        assert!(cluster.client(lagging).read().await.is_err());
        cluster.boot(leader);
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_member_under_an_old_name_is_reached_at_its_own_url() {
    let mut cluster = Cluster::start(3, 1).await;
    let id = cluster.status(2).id;
    cluster.kill(2).await;
    cluster.settle().await;
    let new = cluster.prepare_member(3);
    cluster.pass_name(2, new);
    cluster.node(0).remove_member(id).await.unwrap();
    let node = cluster.node(0);
    node.add_member(String::new(), url(new), false)
        .await
        .unwrap();
    cluster.boot(new);
    sleep(seconds(5)).await;
    // Nor does a restart with the former command line lead back to the dead machine.
    cluster.list_only(0, 0..3);
    cluster.terminate(0).await.unwrap();
    cluster.boot(0);
    cluster.settle().await;
    cluster.kill(1).await;
    cluster.write(0, 1).await;
    assert_eq!(cluster.status(new).phase, Phase::Serving);
    let members = cluster.status(0).members;
    assert!(
        members
            .iter()
            .any(|it| it.name == name(2) && it.url == url(new))
    );
}

#[tokio::test(start_paused = true)]
async fn members_that_restart_remember_which_process_is_the_later() {
    let mut cluster = Cluster::start(3, 1).await;
    let (first, second) = (2, 3);
    cluster.set_frozen(first, true);
    cluster.isolate(first);
    sleep(seconds(4)).await;
    cluster.prepare_double(first);
    cluster.network.heal();
    cluster.isolate(first);
    cluster.boot(second);
    cluster.until_serving(second).await;
    sleep(seconds(1)).await;
    cluster.set_frozen(second, true);
    cluster.cut_power(0).await;
    cluster.cut_power(1).await;
    cluster.network.redirect(0..3, first, first);
    cluster.network.heal();
    cluster.isolate(second);
    cluster.set_frozen(first, false);
    cluster.start_all();
    cluster.until_serving(0).await;
    cluster.until_serving(1).await;
    cluster.isolate(1);
    sleep(seconds(4)).await;
    cluster.write(0, 1).await;

    cluster.kill(0).await;
    cluster.kill(first).await;
    cluster.network.redirect(0..3, first, second);
    cluster.network.heal();
    cluster.set_frozen(second, false);
    cluster.assert_waits(second).await;
    cluster.boot(0);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_can_move_to_the_url_of_its_removed_namesake() {
    let mut cluster = Cluster::start(3, 1).await;
    let id = cluster.status(2).id;
    cluster.kill(2).await;
    cluster.settle().await;
    let new = cluster.prepare_member(3);
    cluster.pass_name(2, new);
    let node = cluster.node(0);
    node.remove_member(id).await.unwrap();
    node.add_member(name(2), url(new), false).await.unwrap();
    cluster.boot(new);
    cluster.settle().await;
    cluster.write(0, 1).await;
    for member in cluster.running() {
        cluster.kill(member).await;
    }
    cluster.wipe(2);
    for member in 0..3 {
        cluster.list_only(member, 0..3);
        cluster.boot(member);
    }
    cluster.assert_holds_all_writes().await;

    // The others follow it back to the membership's URL too.
    cluster.kill(2).await;
    cluster.boot(new);
    cluster.assert_holds_all_writes().await;
}
