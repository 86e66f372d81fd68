//! Each row is what is known of a resume from revision 10, and what it must do next.

use std::time::Duration;

use tidemark_history::Revision;
use tidemark_replica::InvalidRevision::{Distrusted, Redefined};
use tidemark_replica::{CheckedRevision, Validity, Verdict};

use super::super::follower::Start::{Resumable, Unverified};
use super::plan::Cause::{Forgotten, Unreached};
use super::plan::Plan::{self, AwaitBarrier, Fetch, Refuse, SendOn, Serve, TooOld};
use super::plan::{Facts, Found, plan};
use crate::handoff::Resume;

const FROM: Revision = Revision(10);
const FORGOTTEN: Plan = TooOld(Forgotten(Revision(20)));

fn checked(revision: i64) -> CheckedRevision {
    Validity::default().check(Revision(revision)).unwrap()
}

fn serve() -> Plan {
    Serve(checked(FROM.0), Unverified)
}

fn window(head: i64) -> Found {
    let head = Revision(head);
    Found::Window { head }
}

fn gap(quiet_until: Option<i64>, may_learn_more: bool) -> Found {
    Found::Gap {
        floor: Revision(20),
        quiet_until: quiet_until.map(Revision),
        may_learn_more: may_learn_more.then(|| checked(FROM.0)),
    }
}

fn store(revision: i64, is_replaced: bool) -> Found {
    Found::Store {
        revision: Revision(revision),
        is_replaced,
    }
}

/// Checks `rows` on an untroubled cache, with the facts that `change` makes.
#[track_caller]
fn check(change: impl Fn(&mut Facts), rows: &[(Found, Plan)]) {
    for &(found, expected) in rows {
        let mut facts = Facts {
            from: FROM,
            hand_off: Resume::Serve,
            checked: Ok(checked(FROM.0)),
            found,
            has_heard_of_restores: true,
            has_passed_barrier: matches!(found, Found::Store { .. }),
        };
        change(&mut facts);
        assert_eq!(plan(&facts), expected, "{facts:?}");
    }
}

#[test]
fn a_resume_is_served_only_from_a_window_that_leads_on_from_its_revision() {
    let rows = [
        (Found::Nothing, Fetch(checked(9))),
        (window(10), serve()),
        (window(11), serve()),
        (gap(Some(25), true), Serve(checked(25), Resumable)),
        (gap(None, true), Fetch(checked(FROM.0))),
        (gap(None, false), FORGOTTEN),
    ];
    check(|_| {}, &rows);
}

#[test]
fn the_barrier_tells_a_cache_that_lags_from_a_revision_of_another_history() {
    let rows = [
        (window(9), AwaitBarrier),
        (store(9, false), TooOld(Unreached)),
        (store(9, true), TooOld(Unreached)),
        (store(10, false), Fetch(checked(9))),
        (store(10, true), serve()),
    ];
    check(|_| {}, &rows);
    check(|it| it.has_passed_barrier = true, &[(window(9), serve())]);
}

#[test]
fn the_first_revision_has_no_events_to_count() {
    let first = checked(1);
    let rows = [
        (Found::Nothing, Fetch(first)),
        (window(1), Serve(first, Resumable)),
    ];
    let change = |it: &mut Facts| (it.from, it.checked) = (first.get(), Ok(first));
    check(change, &rows);
}

#[test]
fn a_client_is_handed_off_before_a_fetch_and_rather_than_told_to_list_again() {
    let send_on = Resume::SendOn(Duration::from_secs(1));
    for (hand_off, handed_off) in [
        (send_on, SendOn),
        (Resume::Wait(Duration::MAX), Plan::Wait(Duration::MAX)),
    ] {
        let rows = [
            (Found::Nothing, handed_off),
            (store(10, false), handed_off),
            (gap(None, false), handed_off),
            (window(10), serve()),
        ];
        check(|it| it.hand_off = hand_off, &rows);
        let change = |it: &mut Facts| {
            (it.hand_off, it.checked) = (hand_off, Err(Distrusted(Verdict::Reused)))
        };
        check(change, &[(Found::Nothing, handed_off)]);
    }
}

#[test]
fn nothing_is_served_or_first_fetched_while_a_restore_leaves_revisions_in_doubt() {
    for verdict in [Verdict::Reused, Verdict::Unexplained, Verdict::Unchecked] {
        let why = Distrusted(verdict);
        let rows = [
            (Found::Nothing, Refuse(why)),
            (window(10), Refuse(why)),
            (gap(Some(25), false), Refuse(why)),
            (store(10, false), Refuse(why)),
            (store(10, true), Refuse(why)),
        ];
        check(|it| it.checked = Err(why), &rows);
    }
}

#[test]
fn a_cache_hears_of_restores_before_it_fetches_but_not_before_it_hands_off() {
    let rows = [(Found::Nothing, Plan::HearOfRestores)];
    check(|it| it.has_heard_of_restores = false, &rows);
    let change = |it: &mut Facts| {
        (it.has_heard_of_restores, it.hand_off) = (false, Resume::Wait(Duration::MAX))
    };
    check(change, &[(Found::Nothing, Plan::Wait(Duration::MAX))]);
}

#[test]
fn a_revision_from_before_the_definition_is_too_old() {
    let rows = [(Found::Nothing, Refuse(Redefined))];
    check(|it| it.checked = Err(Redefined), &rows);
}
