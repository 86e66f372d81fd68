//! One engine beside members of 0.4.0, whose reports the tests make up.

use bytes::Bytes;
use tidemark_net::Dialer;
use tonic::transport::Endpoint;

use super::*;
use crate::applier::Applier;
use crate::membership::founder_id;
use crate::storage::{self, Held};
use crate::wire::{Ending, Report, Role};
use crate::{Chunks, Config, Coverage, Digester, MemoryDisk, Node, StateMachine};

const OLD_HISTORY: u64 = 1;
const NEW_HISTORY: u64 = 2;
const OVERRULED_AT: u64 = 1_000;

struct Stateless;

impl StateMachine for Stateless {
    type Reply = ();

    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(())) {
        commands.iter().for_each(|_| reply(()));
    }

    fn publish(&mut self) {}

    fn set_history(&mut self, _: u64) {}

    fn freeze(&mut self) -> Chunks {
        Box::new(std::iter::empty())
    }

    fn digest(&mut self, _: Coverage) -> Digester {
        Box::new(std::iter::empty())
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        chunks.collect::<io::Result<Vec<_>>>().map(drop)
    }
}

fn urls() -> BTreeMap<String, String> {
    BTreeMap::from(["a", "b", "c"].map(|name| (name.into(), format!("http://{name}"))))
}

fn old_membership() -> Membership {
    Membership {
        index: 2,
        history: OLD_HISTORY,
        ..Membership::founding(&urls())
    }
}

/// Member a was overruled, and b has joined it.
fn new_membership() -> Membership {
    let mut membership = old_membership();
    membership.endings.push(Ending {
        history: OLD_HISTORY,
        founder: founder_id("a"),
        last: Some(Position { term: 1, index: 10 }),
        membership_index: membership.index,
        at: OVERRULED_AT,
    });
    let mut membership = membership.refounded(founder_id("a"), 11, NEW_HISTORY);
    let joined = membership.members.iter_mut().find(|it| it.name == "b");
    joined.unwrap().set_role(Role::Voter);
    membership.succeed(15, 3);
    membership
}

/// What is left of a membership that a member of 0.4.0 has passed on.
fn as_released(membership: Membership) -> Membership {
    Membership {
        index: membership.index,
        history: membership.history,
        superseded: membership.superseded,
        members: membership.members,
        ..Membership::default()
    }
}

fn report_of(name: &str, membership: Membership) -> Report {
    Report {
        id: founder_id(name),
        incarnation: 1,
        name: name.into(),
        membership: Some(membership),
        last: Some(Position { term: 2, index: 30 }),
        trusted: true,
        has_leader: true,
        ..Report::default()
    }
}

/// The engine of member `name`, whose log ends at index 20. It can reach nobody.
async fn engine_of(name: &str, membership: Membership) -> Engine<()> {
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
    let header = SnapshotHeader {
        position: Some(Position { term: 2, index: 20 }),
        membership: Some(membership.clone()),
        copied_from: 0,
    };
    let written = storage::snapshot::write(&*disk, &header, std::iter::empty(), 1).await;
    written.unwrap();
    engine_on(disk, name, membership).await
}

async fn engine_on(disk: Arc<dyn Disk>, name: &str, membership: Membership) -> Engine<()> {
    let dialer = Dialer::from_fn(|_| {
        let never = tower::service_fn(|_| {
            std::future::pending::<io::Result<hyper_util::rt::TokioIo<tokio::io::DuplexStream>>>()
        });
        Endpoint::from_static("http://nobody").connect_with_connector_lazy(never)
    });
    let config = Config::new(name, urls(), 1);
    let (node, mut runner) = Node::new(config, Stateless, disk.clone(), dialer);
    let loaded = storage::load(&*disk, membership, &mut runner.machine, Held::default()).await;
    let identity = Identity {
        id: founder_id(name),
        ..Identity::default()
    };
    let (jobs, _) = Dispatcher::new(Applier::new(runner.machine, node.shared.clone()));
    Engine::new(node.shared, disk, &identity, loaded.unwrap(), jobs, 1)
}

#[tokio::test]
async fn the_record_of_an_overrule_outlasts_a_leader_that_drops_it() {
    let mut engine = engine_of("a", new_membership()).await;
    let mut changed = as_released(new_membership());
    changed.index = 25;
    engine.commit_membership(changed);
    let reported = engine.report().membership.unwrap();
    assert_eq!(reported.index, 25);
    assert_eq!(reported.endings, new_membership().endings);
}

#[tokio::test]
async fn later_writes_are_not_given_up_on_a_report_that_dropped_the_record() {
    let mut engine = engine_of("c", old_membership()).await;
    engine.writes.logged_at = OVERRULED_AT + 1;
    let released = report_of("b", as_released(new_membership()));
    let founders = report_of("a", new_membership());
    for report in [released.clone(), founders, released] {
        engine.handle_report(report);
        assert!(!engine.replacement.is_fetching);
        assert!(engine.objection().is_some());
    }
}

#[tokio::test]
async fn no_write_is_given_up_for_an_overrule_of_which_no_voter_has_a_record() {
    for is_serving in [true, false] {
        let mut engine = engine_of("c", old_membership()).await;
        for name in ["a", "b"] {
            engine.handle_report(Report {
                trusted: is_serving,
                has_leader: is_serving,
                ..report_of(name, as_released(new_membership()))
            });
        }
        assert!(!engine.replacement.is_fetching);
        assert!(engine.objection().unwrap().contains("an earlier release"));
    }
}

#[tokio::test]
async fn a_member_with_an_empty_log_joins_an_overrule_of_which_no_voter_has_a_record() {
    let mut engine = engine_on(Arc::new(MemoryDisk::default()), "c", old_membership()).await;
    for name in ["a", "b"] {
        engine.handle_report(report_of(name, as_released(new_membership())));
    }
    assert!(engine.replacement.is_fetching);
}

#[tokio::test]
async fn writes_that_were_logged_without_their_time_are_not_given_up() {
    let mut engine = engine_of("c", old_membership()).await;
    engine.handle_report(report_of("a", new_membership()));
    assert!(!engine.replacement.is_fetching);
    assert!(engine.objection().is_some());
}
