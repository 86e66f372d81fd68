//! Two histories that meet, and the operator's choice between them.

use std::time::Duration;

use tidemark_consensus::{Error, Fatal, Order, Phase, Resolution};
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};
use crate::overrules::{cut_one_off, leave_one_behind, lose_one_in_a_power_cut};

async fn assert_pauses_with_its_data(cluster: &Cluster, member: usize) {
    let reason = cluster.assert_pauses(member).await;
    let status = cluster.status(member);
    let command = format!(
        "tidemark resolve --endpoints {} --keep {:x} --discard {:x}",
        url(member),
        status.history,
        status.rivals[0]
    );
    assert!(reason.contains(&command), "{reason}");
    assert!(cluster.files(member, "aside-").is_empty());
}

/// Member 0 was cut off and overruled, and holds `[0, 9, 10]`. The others hold `[0, 1]`. They have not met.
async fn write_on_both_sides() -> Cluster {
    let mut cluster = cut_one_off().await;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.node(0).propose(command(10, 8)).await.unwrap();
    cluster.write(1, 1).await;
    cluster
}

/// Member 0 has given up its overrule by being emptied. Returns a copy of its disk from before that.
async fn empty_the_founder(cluster: &mut Cluster) -> tidemark_consensus::MemoryDisk {
    cluster.kill(0).await;
    let old_copy = cluster.members[0].disk.copy();
    cluster.wipe(0);
    cluster.network.heal();
    cluster.boot(0);
    cluster.until_serving(0).await;
    old_copy
}

#[tokio::test(start_paused = true)]
async fn two_members_that_were_overruled_apart_pause_until_one_is_chosen() {
    let cluster = lose_one_in_a_power_cut().await;
    cluster.isolate(0);
    sleep(seconds(5)).await;
    for member in [0, 1] {
        cluster.node(member).overrule(command(9, 8)).await.unwrap();
    }
    cluster.network.heal();
    for member in [0, 1] {
        assert_pauses_with_its_data(&cluster, member).await;
    }
    cluster.resolve(1).await;
    cluster.assert_holds(&[0, 9]).await;
}

#[tokio::test(start_paused = true)]
async fn overruled_members_that_restart_before_they_meet_name_each_other() {
    let mut cluster = lose_one_in_a_power_cut().await;
    cluster.isolate(0);
    sleep(seconds(5)).await;
    for member in [0, 1] {
        cluster.node(member).overrule(command(9, 8)).await.unwrap();
        sleep(seconds(1)).await;
        cluster.kill(member).await;
        cluster.boot(member);
    }
    cluster.network.heal();
    for (member, rival) in [(0, 1), (1, 0)] {
        assert_pauses_with_its_data(&cluster, member).await;
        assert_eq!(
            cluster.status(member).rivals,
            [cluster.status(rival).history]
        );
    }
    let refusal = cluster.node(0).overrule(command(9, 8)).await.unwrap_err();
    assert!(
        refusal.to_string().contains("tidemark resolve"),
        "{refusal}"
    );
    // The operator does as they say.
    cluster.resolve(0).await;
    let reason = cluster.assert_waits(0).await;
    assert!(reason.starts_with("waiting for m2:"), "{reason}");
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.write(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn members_that_wrote_after_an_overrule_pause_and_keep_their_writes() {
    for is_restarted in [false, true] {
        let mut cluster = cut_one_off().await;
        cluster.node(0).overrule(command(9, 8)).await.unwrap();
        cluster.write(1, 1).await;
        sleep(seconds(1)).await;
        if is_restarted {
            cluster.cut_power(1).await;
            cluster.cut_power(2).await;
            cluster.start_all();
        }
        cluster.network.heal();
        for member in [1, 2] {
            assert_pauses_with_its_data(&cluster, member).await;
        }
        // The operator decides for them.
        cluster.resolve(1).await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn members_that_wrote_after_an_overrule_also_pause_for_a_founder_that_has_restarted() {
    for (kept, values) in [(0, &[0, 9, 10][..]), (1, &[0, 11])] {
        let mut cluster = cut_one_off().await;
        cluster.node(0).overrule(command(9, 8)).await.unwrap();
        cluster.node(0).propose(command(10, 8)).await.unwrap();
        cluster.node(1).propose(command(11, 8)).await.unwrap();
        cluster.kill(0).await;
        cluster.boot(0);
        cluster.order(0, Order::FoundFromDisk);
        cluster.network.heal();
        for member in [1, 2] {
            assert_pauses_with_its_data(&cluster, member).await;
        }
        let reason = cluster.assert_waits(0).await;
        assert!(reason.starts_with("waiting for m1, m2:"), "{reason}");
        // The operator may choose either side.
        cluster.resolve(kept).await;
        cluster.assert_holds(values).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_old_disk_of_a_discarded_history_stops_nobody_whoever_has_restarted() {
    let mut cluster = write_on_both_sides().await;
    let old_copy = cluster.members[0].disk.copy();
    cluster.network.heal();
    cluster.resolve(1).await;
    cluster.assert_holds_all_writes().await;
    for member in 0..3 {
        cluster.cut_power(member).await;
    }
    cluster.start_all();
    cluster.settle().await;
    cluster.kill(0).await;
    cluster.members[0].disk = old_copy;
    cluster.boot(0);
    let reason = cluster.assert_pauses(0).await;
    let [discarded, kept] = [0, 1].map(|it| cluster.status(it).history);
    let command = format!("--keep {kept:x} --discard {discarded:x}");
    assert!(reason.contains(&command), "{reason}");
    assert!(cluster.files(0, "aside-").is_empty());
    for member in [1, 2] {
        cluster.write(member, 1).await;
    }
    cluster.resolve(1).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn the_old_disk_of_an_emptied_founder_replaces_no_idle_members_data() {
    for (overrules, do_others_restart) in [(1, false), (1, true), (2, false)] {
        let mut cluster = cut_one_off().await;
        cluster.write(1, 1).await;
        for _ in 0..overrules {
            sleep(seconds(5)).await;
            cluster.node(0).overrule(command(9, 8)).await.unwrap();
            cluster.kill(0).await;
            cluster.boot(0);
        }
        let old_copy = empty_the_founder(&mut cluster).await;
        for member in (1..3).filter(|_| do_others_restart) {
            cluster.kill(member).await;
            cluster.boot(member);
            cluster.settle().await;
        }
        cluster.kill(0).await;
        cluster.members[0].disk = old_copy;
        cluster.boot(0);
        for member in [1, 2] {
            assert_pauses_with_its_data(&cluster, member).await;
        }
        // They have stayed in Raft, so they need not hear from that member again.
        cluster.kill(0).await;
        cluster.resolve(1).await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_empty_disk_of_the_first_founder_does_not_give_up_a_second_overrule() {
    let mut cluster = Cluster::start(5, 1).await;
    cluster.write(0, 1).await;
    cluster.assert_holds_all_writes().await;
    cluster.split(&[0, 1]);
    sleep(seconds(5)).await;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    sleep(seconds(10)).await;
    cluster.kill(0).await;
    cluster.wipe(0);
    sleep(seconds(5)).await;
    cluster.node(1).overrule(command(8, 8)).await.unwrap();
    cluster.node(1).propose(command(10, 8)).await.unwrap();
    cluster.node(2).propose(command(11, 8)).await.unwrap();
    cluster.kill(1).await;
    cluster.network.heal();
    cluster.boot(0);
    sleep(seconds(5)).await;
    cluster.boot(1);
    for member in 2..5 {
        assert_pauses_with_its_data(&cluster, member).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_went_back_does_not_make_a_founder_seem_to_have_rejoined() {
    for lead_of_others in [0, 600] {
        let mut cluster = Cluster::stopped(3, 1);
        let leads = [600, lead_of_others, lead_of_others];
        for (member, lead) in cluster.members.iter_mut().zip(leads) {
            member.clock_lead = seconds(lead);
        }
        cluster.start_all();
        cluster.settle().await;
        cluster.kill(0).await;
        cluster.wipe(0);
        cluster.boot(0);
        cluster.until_serving(0).await;
        sleep(seconds(1)).await;
        cluster.isolate(0);
        cluster.kill(0).await;
        cluster.members[0].clock_lead = Duration::ZERO;
        cluster.boot(0);
        sleep(seconds(5)).await;
        cluster.node(0).overrule(command(9, 8)).await.unwrap();
        cluster.write(1, 1).await;
        cluster.kill(0).await;
        cluster.boot(0);
        cluster.network.heal();
        assert_pauses_with_its_data(&cluster, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_ends_no_history() {
    let mut cluster = cut_one_off().await;
    let id = cluster.status(0).id;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.kill(0).await;
    cluster.network.heal();
    cluster.node(1).remove_member(id).await.unwrap();
    cluster.write(1, 3).await;
    cluster.boot(0);
    cluster.assert_waits(0).await;
    cluster.write(1, 1).await;
    cluster.resolve(1).await;
    assert!(matches!(cluster.exit_of(0).await, Err(Fatal::Removed)));
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_was_overruled_too_keeps_later_writes_whatever_its_term() {
    let mut cluster = cut_one_off().await;
    for member in [1, 2, 1, 2] {
        cluster.lead(member, &[1, 2]).await;
        cluster.write(member, 1).await;
    }
    cluster.kill(1).await;
    cluster.wipe(1);
    let history = cluster.node(0).overrule(command(9, 8)).await.unwrap();
    // The empty member hears of that history, but gets none of its data.
    let disk = cluster.members[1].disk.clone();
    disk.set_sync_delay(seconds(1));
    cluster.network.heal();
    cluster.isolate(2);
    cluster.boot(1);
    let knows = || cluster.status(1).history == history;
    cluster.until("it knows", knows).await;
    cluster.network.heal();
    cluster.isolate(0);
    disk.set_sync_delay(Duration::from_millis(2));
    sleep(seconds(10)).await;
    cluster.node(2).overrule(command(8, 8)).await.unwrap();
    cluster.until_serving(1).await;

    cluster.node(0).propose(command(7, 8)).await.unwrap();
    cluster.network.heal();
    assert_pauses_with_its_data(&cluster, 0).await;
}

/// Of five members, 0 and 1 are split off and go on after an overrule. The rest confirm a write.
async fn overrule_in_a_minority(clock_lead: Duration) -> Cluster {
    let mut cluster = Cluster::stopped(5, 1);
    cluster.members[0].clock_lead = clock_lead;
    cluster.start_all();
    cluster.settle().await;
    sleep(seconds(1)).await;
    cluster.split(&[0, 1]);
    sleep(seconds(5)).await;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    sleep(seconds(3)).await;
    assert_eq!(cluster.client(1).read().await.unwrap(), [9]);
    cluster.write(2, 1).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_that_serves_an_overrule_pauses_the_others_until_it_is_discarded() {
    let mut cluster = overrule_in_a_minority(Duration::ZERO).await;
    let id = cluster.status(0).id;
    cluster.node(2).remove_member(id).await.unwrap();
    cluster.network.heal();
    assert_pauses_with_its_data(&cluster, 2).await;
    cluster.resolve(2).await;
    assert!(matches!(cluster.exit_of(0).await, Err(Fatal::Removed)));
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_that_had_joined_an_overrule_stops_nobody() {
    let mut cluster = overrule_in_a_minority(Duration::ZERO).await;
    let id = cluster.status(1).id;
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.network.heal();
    cluster.node(2).remove_member(id).await.unwrap();
    cluster.boot(1);
    cluster.assert_waits(1).await;
    for member in 2..5 {
        assert_eq!(cluster.status(member).phase, Phase::Serving);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_ahead_hides_no_write_since_an_overrule() {
    let cluster = overrule_in_a_minority(seconds(60)).await;
    cluster.network.heal();
    for member in 2..5 {
        assert_pauses_with_its_data(&cluster, member).await;
    }
}

#[tokio::test(start_paused = true)]
async fn longer_logs_join_a_founder_that_has_restarted_once_they_are_told_to() {
    let mut cluster = leave_one_behind().await;
    sleep(seconds(5)).await;
    for member in cluster.running() {
        cluster.kill(member).await;
    }
    cluster.boot(0);
    sleep(seconds(2)).await;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.terminate(0).await.unwrap();
    cluster.start_all();
    cluster.order(0, Order::FoundFromDisk);
    for member in [1, 2] {
        assert_pauses_with_its_data(&cluster, member).await;
    }
    cluster.resolve(0).await;
    cluster.assert_holds(&[9]).await;
}

#[tokio::test(start_paused = true)]
async fn later_writes_are_served_again_once_the_new_historys_members_are_gone() {
    let mut cluster = cut_one_off().await;
    let added = cluster.prepare_member(4);
    cluster.split(&[0, added]);
    let node = cluster.node(0);
    node.overrule(command(9, 8)).await.unwrap();
    node.add_member(name(added), url(added), false)
        .await
        .unwrap();
    cluster.network.heal();
    cluster.split(&[0, added]);
    cluster.list_only(added, [0, added]);
    cluster.boot(added);
    cluster.until_serving(added).await;
    cluster.write(1, 1).await;
    cluster.network.heal();
    assert_pauses_with_its_data(&cluster, 1).await;
    cluster.kill(added).await;
    cluster.kill(0).await;
    cluster.wipe(0);
    cluster.boot(0);
    // An empty directory may only be a volume that is not mounted.
    assert_pauses_with_its_data(&cluster, 1).await;
    cluster.resolve(1).await;
    cluster.assert_holds_all_writes().await;
}

/// The leader loses its last follower just after an overrule has begun, and then logs a write.
async fn log_alone_during_an_overrule(cluster: &Cluster, leader: usize, founder: usize) {
    cluster.isolate(founder);
    sleep(seconds(5)).await;
    let (overruled, leading) = (cluster.node(founder), cluster.node(leader));
    let writing = async {
        sleep(Duration::from_millis(100)).await;
        cluster.isolate(leader);
        leading.propose(command(7, 8)).await
    };
    let (history, unconfirmed) = tokio::join!(overruled.overrule(command(9, 8)), writing);
    history.unwrap();
    assert_eq!(unconfirmed, Err(Error::Unknown));
}

#[tokio::test(start_paused = true)]
async fn what_a_leader_logs_alone_is_given_up_only_on_the_operators_order() {
    for restarts in 0..3 {
        let mut cluster = Cluster::start(3, 1).await;
        let (leader, dead, survivor) = cluster.roles().await;
        cluster.write(leader, 1).await;
        sleep(seconds(1)).await;
        log_alone_during_an_overrule(&cluster, leader, survivor).await;
        cluster.kill(dead).await;
        for _ in 0..restarts {
            cluster.cut_power(leader).await;
            cluster.boot(leader);
            sleep(seconds(1)).await;
        }
        cluster.network.heal();
        assert_pauses_with_its_data(&cluster, leader).await;
        cluster.boot(dead);
        sleep(seconds(1)).await;
        cluster.resolve(survivor).await;
        cluster.assert_holds(&[0, 9]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_leader_logged_alone_counts_once_it_has_been_committed() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, outcast) = cluster.roles().await;
    sleep(seconds(1)).await;
    log_alone_during_an_overrule(&cluster, leader, outcast).await;
    cluster.network.heal();
    cluster.isolate(outcast);
    sleep(seconds(5)).await;
    assert_eq!(cluster.client(follower).read().await.unwrap(), [7]);
    cluster.cut_power(leader).await;
    cluster.boot(leader);
    cluster.network.heal();
    assert_pauses_with_its_data(&cluster, leader).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_wakes_and_dies_at_any_moment_confirms_nothing_and_can_join_an_overrule() {
    let rounds = [20, 700, 5_000].map(|awake_millis| [(awake_millis, true), (awake_millis, false)]);
    for (awake_millis, dies) in rounds.concat() {
        let mut cluster = Cluster::start(3, 1).await;
        let (leader, dead, survivor) = cluster.roles().await;
        cluster.write(leader, 1).await;
        sleep(seconds(1)).await;
        cluster.set_frozen(leader, true);
        cluster.isolate(leader);
        cluster.kill(dead).await;
        sleep(seconds(5)).await;
        let node = cluster.node(survivor);
        node.overrule(command(9, 8)).await.unwrap();
        let node = cluster.node(leader);
        let writing = tokio::spawn(async move { node.propose(command(7, 8)).await });
        cluster.set_frozen(leader, false);
        sleep(Duration::from_millis(awake_millis)).await;
        if dies {
            cluster.cut_power(leader).await;
        }
        cluster.network.heal();
        cluster.start_all();
        let outcome = writing.await.unwrap();
        assert!(outcome.is_err(), "{outcome:?} after {awake_millis} ms");
        sleep(seconds(1)).await;
        cluster.resolve(survivor).await;
        cluster.assert_holds(&[0, 9]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_wakes_to_a_majority_keeps_what_it_confirms_after_an_overrule() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, outcast) = cluster.roles().await;
    sleep(seconds(1)).await;
    (0..3).for_each(|member| cluster.set_frozen(member, member != outcast));
    cluster.isolate(outcast);
    sleep(seconds(5)).await;
    cluster.node(outcast).overrule(command(9, 8)).await.unwrap();
    (0..3).for_each(|member| cluster.set_frozen(member, false));
    cluster.write(leader, 1).await;
    cluster.cut_power(leader).await;
    cluster.kill(follower).await;
    cluster.boot(leader);
    cluster.network.heal();
    assert_pauses_with_its_data(&cluster, leader).await;
}

#[tokio::test(start_paused = true)]
async fn no_clock_that_is_corrected_makes_a_member_give_up_a_write() {
    for (leads, restarted) in [
        ([60, 0, 0], [0, 0]),
        ([60, 0, 0], [1, 2]),
        ([0, 60, 60], [1, 2]),
    ] {
        let mut cluster = Cluster::stopped(3, 1);
        for (member, lead) in cluster.members.iter_mut().zip(leads) {
            member.clock_lead = seconds(lead);
        }
        cluster.start_all();
        cluster.settle().await;
        sleep(seconds(1)).await;
        cluster.isolate(0);
        sleep(seconds(5)).await;
        cluster.node(0).overrule(command(9, 8)).await.unwrap();
        cluster.write(1, 1).await;
        sleep(seconds(1)).await;
        for member in restarted {
            cluster.kill(member).await;
            cluster.members[member].clock_lead = seconds(60 - leads[member]);
            cluster.boot(member);
        }
        cluster.network.heal();
        for member in [1, 2] {
            assert_pauses_with_its_data(&cluster, member).await;
        }
        cluster.resolve(1).await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_writes_of_a_founder_that_started_once_without_its_disk_can_be_kept() {
    let mut cluster = lose_one_in_a_power_cut().await;
    cluster.kill(1).await;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.write(0, 1).await;
    cluster.kill(0).await;
    let volume = cluster.members[0].disk.clone();
    cluster.wipe(0);
    cluster.start_all();
    cluster.assert_holds(&[0]).await;
    cluster.kill(0).await;
    cluster.members[0].disk = volume;
    cluster.boot(0);
    cluster.order(0, Order::FoundFromDisk);
    for member in [1, 2] {
        assert_pauses_with_its_data(&cluster, member).await;
    }
    cluster.resolve(0).await;
    cluster.assert_holds(&[0, 9, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_reaches_every_member_and_outlasts_restarts_and_an_emptied_disk() {
    let mut cluster = write_on_both_sides().await;
    cluster.network.heal();
    cluster.network.cut(0, 2);
    cluster.network.cut(2, 0);
    assert_pauses_with_its_data(&cluster, 2).await;
    for member in 0..3 {
        cluster.cut_power(member).await;
    }
    cluster.network.heal();
    cluster.wipe(0);
    cluster.start_all();
    for member in 0..3 {
        assert_pauses_with_its_data(&cluster, member).await;
    }
    cluster.resolve_among(1, &[1]).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn an_order_to_give_up_data_is_neither_passed_on_nor_saved() {
    let mut cluster = write_on_both_sides().await;
    cluster.resolve_among(0, &[0, 1]).await;
    cluster.cut_power(1).await;
    cluster.boot(1);
    cluster.network.heal();
    for member in [1, 2] {
        let reason = cluster.assert_pauses(member).await;
        assert!(reason.contains("has discarded"), "{reason}");
        assert!(cluster.files(member, "aside-").is_empty());
    }
    cluster.resolve(0).await;
    cluster.assert_holds(&[0, 9, 10]).await;
}

#[tokio::test(start_paused = true)]
async fn an_operator_who_changes_their_mind_withdraws_the_order() {
    let cluster = write_on_both_sides().await;
    cluster.resolve(0).await;
    cluster.assert_pauses(1).await;
    cluster.resolve_among(1, &[0, 1]).await;
    sleep(seconds(1)).await;
    cluster.network.heal();
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_choice_that_is_reversed_during_the_fetch_costs_nothing() {
    let cluster = write_on_both_sides().await;
    cluster.network.heal();
    cluster.assert_pauses(1).await;
    let disk = &cluster.members[1].disk;
    cluster.resolve_among(0, &[0, 2]).await;
    cluster.until_serving(2).await;
    disk.set_sync_delay(seconds(1));
    let (node, order) = (
        cluster.node(1),
        cluster.resolution(cluster.status(0).history, &[1]),
    );
    let reversal = async {
        let is_fetching = || !cluster.files(1, "tmp-snapshot").is_empty();
        cluster.until("it fetches", is_fetching).await;
        cluster.resolve_among(1, &[1]).await;
    };
    drop(tokio::join!(node.resolve(order), reversal));
    sleep(seconds(10)).await;
    assert_eq!(cluster.client(1).published.lock().values, [0, 1]);
    assert!(cluster.files(1, "aside-").is_empty() && cluster.files(1, "tmp-").is_empty());
}

#[tokio::test(start_paused = true)]
async fn two_operators_who_choose_differently_pause_both_sides() {
    let cluster = write_on_both_sides().await;
    let [new, old] = [0, 1].map(|it| cluster.status(it).history);
    let keeping = |keep, discard| Resolution {
        keep,
        discard: vec![discard],
        round: 1,
        issued: 0,
    };
    cluster.node(0).resolve(keeping(new, old)).await.unwrap();
    cluster.node(1).resolve(keeping(old, new)).await.unwrap();
    cluster
        .node(1)
        .resolve(keeping(new, old))
        .await
        .unwrap_err();
    cluster
        .node(1)
        .resolve(keeping(old, old))
        .await
        .unwrap_err();
    cluster.network.heal();
    for member in 0..3 {
        cluster.assert_pauses(member).await;
        assert!(cluster.files(member, "aside-").is_empty());
    }
    cluster.resolve(1).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_history_that_most_voters_have_left_goes_on_only_after_an_overrule() {
    let mut cluster = write_on_both_sides().await;
    cluster.kill(2).await;
    cluster.wipe(2);
    cluster.network.heal();
    cluster.isolate(1);
    cluster.boot(2);
    cluster.until_serving(2).await;
    cluster.network.heal();
    cluster.resolve(1).await;
    let reason = cluster.assert_waits(0).await;
    assert!(reason.contains("a majority has lost its disks"), "{reason}");
    cluster.node(1).overrule(command(8, 8)).await.unwrap();
    cluster.assert_holds(&[0, 1, 8]).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_of_a_kept_history_does_not_join_an_heir_of_the_discarded_one() {
    let mut cluster = lose_one_in_a_power_cut().await;
    cluster.isolate(0);
    sleep(seconds(5)).await;
    let discarded = cluster.node(0).overrule(command(9, 8)).await.unwrap();
    let resolution = Resolution {
        keep: cluster.status(1).history,
        discard: vec![discarded],
        round: 1,
        issued: 0,
    };
    cluster.node(1).resolve(resolution).await.unwrap();
    cluster.kill(0).await;
    cluster.boot(0);
    sleep(seconds(2)).await;
    cluster.node(0).overrule(command(8, 8)).await.unwrap();
    cluster.network.heal();
    assert_pauses_with_its_data(&cluster, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_joins_the_kept_history_although_it_has_removed_all_its_members() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.isolate(0);
    sleep(seconds(5)).await;
    cluster.write(1, 1).await;
    let lost = [1, 2].map(|member| cluster.status(member).id);
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.network.heal();
    let node = cluster.node(0);
    node.overrule(command(9, 8)).await.unwrap();
    let newcomer = crate::harness::network::url(3);
    node.add_member("m3".into(), newcomer, false).await.unwrap();
    for id in lost {
        node.remove_member(id).await.unwrap();
    }
    cluster.start_all();
    cluster.assert_pauses(1).await;
    cluster.resolve(1).await;
    cluster.assert_holds_all_writes().await;
}
