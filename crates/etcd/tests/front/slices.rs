//! The slice stream, read by a holder that believes only what the protocol promises.

use std::collections::BTreeMap;

use proptest::prelude::*;
use tidemark_history::KeyRange;
use tidemark_kube::Catalog;
use tidemark_kv::slices::{
    Change, Filter, Join, Part, Piece, Refusal, Request, Shard, Slice, State, Update, read_update,
};
use tidemark_proto::tidemark::v1::slices_client::SlicesClient;
use tidemark_proto::tidemark::v1::{SliceRequest, SliceUpdate};

use super::*;

const PODS: &str = "/registry/pods/";

type Version = Arc<Record>;
type Objects = BTreeMap<Arc<[u8]>, Version>;

fn pod_key(number: usize) -> String {
    format!("{PODS}space-{}/pod-{number:04}", number % 3)
}

fn pod(number: usize, node: &str, padding: usize) -> String {
    let padding = "x".repeat(padding);
    format!(
        r#"{{"metadata":{{"uid":"{number}u"}},"spec":{{"nodeName":"{node}"}},"x":"{padding}"}}"#
    )
}

fn range(prefix: &str) -> Slice {
    Slice {
        keys: KeyRange::prefix(prefix.as_bytes()),
        filter: None,
    }
}

fn key(key: &str) -> Slice {
    Slice {
        keys: KeyRange::key(key.as_bytes()),
        filter: None,
    }
}

fn pods_in(part: Part) -> Slice {
    let catalog = Catalog::new("/registry/", "").unwrap();
    let definition = catalog.find("", "v1", "pods").unwrap().owner_definition();
    Slice {
        filter: Some(Filter { definition, part }),
        ..range(PODS)
    }
}

fn owner(node: &str) -> Slice {
    pods_in(Part::Owner(Bytes::copy_from_slice(node.as_bytes())))
}

fn join(id: u64, slice: Slice, after: Option<i64>) -> Join {
    Join {
        id,
        slice,
        state: State::Wanted,
        after: after.map(Revision),
        max_bytes: usize::MAX,
    }
}

/// Decides from the JSON alone, with none of the server's code.
fn is_in(slice: &Slice, version: &Record) -> bool {
    let passes = |filter: &Filter| {
        let Ok(object) = serde_json::from_slice::<serde_json::Value>(&version.value.read()) else {
            return true;
        };
        let fnv = |text: &[u8]| {
            let step =
                |hash: u64, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3_u64);
            text.iter().fold(0xcbf2_9ce4_8422_2325_u64, step)
        };
        match &filter.part {
            Part::Owner(name) => object["spec"]["nodeName"].as_str().unwrap() == name,
            Part::Shard(shard) if shard.by_namespace => {
                shard.contains(fnv(version.key.split(|&it| it == b'/').nth(3).unwrap()))
            }
            Part::Shard(shard) => {
                shard.contains(fnv(object["metadata"]["uid"].as_str().unwrap().as_bytes()))
            }
        }
    };
    !version.is_tombstone() && slice.keys.contains(&version.key) && slice.filter.iter().all(passes)
}

fn concerns(slice: &Slice, event: &Change<Version>) -> bool {
    (event.previous.iter().chain([&event.record])).any(|version| is_in(slice, version))
}

impl Server {
    /// Writes one revision, in which no value is a deletion, and returns its events.
    fn write(&mut self, changes: &[(String, Option<String>)]) -> Vec<Change<Version>> {
        let revision = self.history.draft().revision() + 1;
        let mut events = Vec::new();
        for (key, value) in changes {
            let old = self.history.draft().head.get(key.as_bytes()).cloned();
            let tombstone = Record::tombstone(key.as_bytes().into(), revision);
            let record = Arc::new(match (value, &old) {
                (None, None) => continue,
                (None, _) => tombstone,
                (Some(value), _) => Record {
                    value: value.as_bytes().into(),
                    create_revision: old.as_ref().map_or(revision, |old| old.create_revision),
                    version: old.as_ref().map_or(1, |old| old.version + 1),
                    ..tombstone
                },
            });
            let previous = self.history.change(record.clone());
            events.push(Change { record, previous });
        }
        self.history.publish();
        events
    }

    fn put_pod(&mut self, number: usize, node: &str, padding: usize) {
        self.write(&[(pod_key(number), Some(pod(number, node, padding)))]);
    }

    fn revision(&self) -> Revision {
        self.history.draft().revision()
    }

    fn trim(&mut self, through: Revision) {
        self.history.trim(through);
        self.history.publish();
    }

    async fn follow(&self) -> Holder {
        Holder::over(self.connect("cache")).await
    }
}

struct Holder {
    requests: UnboundedSender<SliceRequest>,
    updates: Streaming<SliceUpdate>,
}

impl Holder {
    async fn over(connection: Connection) -> Self {
        let (requests, sent) = unbounded();
        let mut client = SlicesClient::new(connection).max_decoding_message_size(usize::MAX);
        let updates = client.follow(sent).await.unwrap().into_inner();
        Self { requests, updates }
    }

    fn ask(&self, reach: Revision, joins: Vec<Join>, leaves: Vec<u64>) {
        let request = Request {
            reach,
            joins,
            leaves,
        };
        self.requests.unbounded_send(request.into()).unwrap();
    }

    async fn next(&mut self) -> Result<Vec<Update<Version>>, Status> {
        let message = self.updates.message().await?.unwrap();
        let admit =
            |entry: tidemark_kv::block::Entry, value| entry.to_record_with(value, ()).into();
        Ok(read_update(&message, admit).unwrap())
    }

    /// Joins one small slice, however long the index takes, and gives its `quiet_from`.
    async fn join(&mut self, server: &Server, join: Join) -> Result<i64, Refusal> {
        self.ask(server.revision(), vec![join.clone()], vec![]);
        loop {
            match self.next().await.unwrap().remove(0) {
                Update::Joined { quiet_from, .. } => return Ok(quiet_from.0),
                Update::Refused(_, Refusal::NotYet) => {
                    sleep(Duration::from_millis(100)).await;
                    self.ask(Revision(0), vec![join.clone()], vec![]);
                }
                Update::Refused(_, why) => return Err(why),
                _ => {}
            }
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    /// Pods by number, each given a node, broken or deleted, and the size of their padding.
    Write(Vec<(usize, u8)>, usize),
    /// On one of two streams: which slice, what of its state, and how far back its past goes.
    Join(usize, usize, State, Option<i64>),
    Leave(usize, usize),
    Trim(i64),
    Read(usize),
}

fn slice_number(number: usize) -> Slice {
    let half = |by_namespace, hashes| {
        pods_in(Part::Shard(Shard {
            by_namespace,
            hashes: vec![hashes],
        }))
    };
    match number {
        0..3 => owner(&format!("n{number}")),
        3 => Slice {
            keys: range("/registry/pods/space-1/").keys,
            ..owner("n1")
        },
        4 => half(false, 0..=0x07f8_0000_0000_0000),
        5 => half(true, 0..=0x8000_0000_0000_0000),
        6 => range(PODS),
        7 => range("/registry/pods/space-2/"),
        _ => key(&pod_key(number)),
    }
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let state = prop::sample::select(vec![State::Wanted, State::Wanted, State::Unneeded]);
    let pods = prop::collection::btree_map(0..16usize, 0..12u8, 1..6).prop_map(Vec::from_iter);
    let padding = prop::sample::select(vec![0, 0, 0, 20_000, 300_000]);
    let step = prop_oneof![
        6 => (pods, padding).prop_map(|(pods, padding)| Step::Write(pods, padding)),
        3 => (0..2usize, 0..11usize, state, prop::option::of(-1..12i64))
            .prop_map(|(stream, slice, state, age)| Step::Join(stream, slice, state, age)),
        1 => (0..2usize, 0..8usize).prop_map(|(stream, nth)| Step::Leave(stream, nth)),
        1 => (0..6i64).prop_map(Step::Trim),
        3 => (0..2usize).prop_map(Step::Read),
    ];
    prop::collection::vec(step, 1..70)
}

/// What a holder has been told of one join.
struct Told {
    join: Join,
    cut: Option<(Revision, Revision)>,
    state: Vec<Version>,
    past: Vec<Change<Version>>,
    is_complete: bool,
    /// Its events since the cut, each with whether the slice was complete when it came.
    later: Vec<(Change<Version>, bool)>,
}

/// Checks every update of one stream against all that was ever written.
struct Checker {
    holder: Holder,
    through: Revision,
    told: BTreeMap<u64, Told>,
    last_event: Option<usize>,
}

impl Checker {
    async fn read(&mut self, written: &[Change<Version>], floor: Revision) {
        for update in self.holder.next().await.unwrap() {
            match update {
                Update::Changes { events, through } => {
                    assert!(through >= self.through);
                    for event in events {
                        assert!(event.record.mod_revision > self.through);
                        let place = written.iter().position(|it| it.record == event.record);
                        assert!(place > std::mem::replace(&mut self.last_event, place));
                        let truth = &written[place.unwrap()];
                        assert!(event.previous.is_none() || event.previous == truth.previous);
                        for told in self.told.values_mut().filter(|told| told.cut.is_some()) {
                            if concerns(&told.join.slice, truth) {
                                told.later.push((event.clone(), told.is_complete));
                            }
                        }
                    }
                    self.through = through;
                }
                Update::Joined {
                    at,
                    quiet_from,
                    piece,
                } => {
                    assert_eq!(at, self.through);
                    if let Some(told) = self.told.get_mut(&piece.id) {
                        assert!(told.cut.replace((at, quiet_from)).is_none());
                    }
                    self.add(piece);
                }
                Update::More(piece) => self.add(piece),
                Update::Refused(id, why) => match (self.told.remove(&id), why) {
                    (Some(told), Refusal::TooOld(from)) => {
                        assert!(told.join.after.unwrap() < from && from <= floor);
                    }
                    (_, Refusal::NotYet) | (None, _) => {}
                    (_, why) => panic!("refused with {why:?}"),
                },
            }
        }
    }

    fn add(&mut self, piece: Piece<Version>) {
        if let Some(told) = self.told.get_mut(&piece.id) {
            assert!(told.cut.is_some() && !told.is_complete);
            told.state.extend(piece.state);
            told.past.extend(piece.past);
            told.is_complete = piece.is_last;
        }
    }

    fn check(&self, told: &Told, written: &[Change<Version>]) {
        let (Some((at, quiet_from)), slice) = (told.cut, &told.join.slice) else {
            return;
        };
        let between = |after, through| {
            let is_between = move |it: &&Change<Version>| {
                after < it.record.mod_revision && it.record.mod_revision <= through
            };
            Vec::from_iter(
                written
                    .iter()
                    .filter(is_between)
                    .filter(|it| concerns(slice, it)),
            )
        };
        let later = between(at, self.through);
        assert!(later.len() <= told.later.len(), "an event was lost");
        for (truth, (sent, was_complete)) in later.iter().zip(&told.later) {
            assert_eq!(sent.record, truth.record);
            let is_held = told.join.state == State::Wanted
                && *was_complete
                && truth.previous.as_ref().is_some_and(|old| is_in(slice, old));
            assert!(is_held || sent.previous == truth.previous);
        }
        if told.is_complete {
            assert!(quiet_from <= told.join.after.unwrap_or(at).min(at));
            assert!(told.past.iter().eq(between(quiet_from, at)), "the past");
            let earlier = written.iter().filter(|it| it.record.mod_revision <= at);
            let state =
                Objects::from_iter(earlier.map(|it| (it.record.key.clone(), it.record.clone())));
            let is_sent = |it: &&Version| told.join.state == State::Wanted && is_in(slice, it);
            assert!(
                told.state.iter().eq(state.values().filter(is_sent)),
                "the state"
            );
        }
    }
}

async fn play(steps: Vec<Step>) {
    let (mut server, mut written, mut checkers) = (Server::at(20), Vec::new(), Vec::new());
    server.backend.reached_back.cancel();
    for _ in 0..2 {
        checkers.push(Checker {
            holder: server.follow().await,
            through: Revision(0),
            told: BTreeMap::new(),
            last_event: None,
        });
    }
    for (id, step) in (0..).zip(steps) {
        let floor = server.history.draft().floor;
        match step {
            Step::Write(pods, padding) => {
                let change = |(number, fate): (usize, u8)| {
                    let value = match fate {
                        0..8 => Some(pod(number, &format!("n{}", fate % 3), padding)),
                        8 => Some(pod(number, "", padding)),
                        9 => Some("broken".into()),
                        _ => None,
                    };
                    (pod_key(number), value)
                };
                written.extend(server.write(&Vec::from_iter(pods.into_iter().map(change))));
            }
            Step::Join(stream, slice, state, age) => {
                let after = age.map(|age| server.revision().0 - age);
                let join = Join {
                    state,
                    ..join(id, slice_number(slice), after)
                };
                let checker = &mut checkers[stream];
                checker.holder.ask(Revision(0), vec![join.clone()], vec![]);
                let told = Told {
                    join,
                    cut: None,
                    state: Vec::new(),
                    past: Vec::new(),
                    is_complete: false,
                    later: Vec::new(),
                };
                checker.told.insert(id, told);
            }
            Step::Leave(stream, nth) => {
                let checker = &mut checkers[stream];
                if let Some(&id) = checker.told.keys().nth(nth) {
                    checker.check(&checker.told[&id], &written);
                    checker.told.remove(&id);
                    checker.holder.ask(Revision(0), vec![], vec![id]);
                }
            }
            Step::Trim(age) => {
                // A source that falls behind the window starts over, which is tested apart.
                sleep(Duration::from_millis(200)).await;
                server.trim(server.revision() - age);
            }
            Step::Read(stream) => checkers[stream].read(&written, floor).await,
        }
    }
    for mut checker in checkers {
        checker.holder.ask(server.revision(), vec![], vec![]);
        while checker.through < server.revision() || checker.told.values().any(|it| !it.is_complete)
        {
            checker.read(&written, server.history.draft().floor).await;
        }
        (checker.told.values()).for_each(|told| checker.check(told, &written));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_slice_is_a_complete_history(steps in steps()) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(play(steps));
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_slice_resumes_from_any_age_and_a_changed_one_says_from_where() {
    let mut server = Server::at(10);
    server.backend.reached_back.cancel();
    let mut holder = server.follow().await;
    holder
        .join(&server, join(0, owner("n"), None))
        .await
        .unwrap();
    server.put_pod(0, "quiet", 0);
    server.put_pod(1, "emptied", 0);
    server.put_pod(4, "busy", 0);
    server.write(&[(pod_key(1), None)]);
    server.put_pod(4, "busy", 0);
    sleep(Duration::from_secs(1)).await;
    server.trim(Revision(15));
    server.put_pod(0, "quiet", 0);

    let too_old = |from| Err(Refusal::TooOld(Revision(from)));
    let cases = [
        (owner("quiet"), Ok(11)),
        (key(&pod_key(0)), Ok(11)),
        (range("/registry/pods/space-0/"), Ok(11)),
        (range("/registry/services/"), Ok(10)),
        (owner("nobody"), Ok(10)),
        (owner("emptied"), too_old(14)),
        (key(&pod_key(1)), too_old(14)),
        (owner("busy"), too_old(15)),
        (key(&pod_key(4)), too_old(15)),
        (range(PODS), too_old(15)),
    ];
    for (id, (slice, expected)) in (1..).zip(cases) {
        let outcome = holder
            .join(&server, join(id, slice.clone(), Some(12)))
            .await;
        assert_eq!(outcome, expected, "{slice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_refusal_has_its_reason_and_spares_the_stream() {
    let mut server = Server::at(1);
    (0..3000).for_each(|number| server.put_pod(number, "n", 100));
    let peer = Peer::detached(Caller::new("reader", [Role::Reader]));
    let mut holder = Holder::over(server.connect_as(peer)).await;
    let small = |id, slice| Join {
        max_bytes: 10_000,
        ..join(id, slice, None)
    };
    let mut undefined = owner("n");
    undefined.filter.as_mut().unwrap().definition = "another".into();
    let cases = [
        (range("/registry/"), Err(Refusal::Forbidden)),
        (key("/registry/secrets/a/b"), Err(Refusal::Forbidden)),
        (range(PODS), Err(Refusal::TooLarge)),
        (owner("n"), Err(Refusal::TooLarge)),
        (owner(""), Err(Refusal::NotHere)),
        (undefined, Err(Refusal::NotHere)),
        (key(&pod_key(7)), Ok(9)),
    ];
    for (id, (slice, expected)) in (0..).zip(cases) {
        assert_eq!(holder.join(&server, small(id, slice)).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_indexes_by_an_owner_that_only_the_holder_has_declared() {
    let mut server = Server::at(1);
    let padding = |length| "x".repeat(length);
    (0..4).for_each(|number| server.put_pod(number, "n", number % 2 + 1));
    let declared = "[[collection]]\nplural = 'pods'\nowner = 'x'";
    let catalog = Catalog::new("/registry/", declared).unwrap();
    let mut by_padding = owner(&padding(1));
    by_padding.filter.as_mut().unwrap().definition =
        catalog.find("", "v1", "pods").unwrap().owner_definition();

    let reader = Peer::detached(Caller::new("reader", [Role::Reader]));
    let mut reader = Holder::over(server.connect_as(reader)).await;
    let refused = reader
        .join(&server, join(0, by_padding.clone(), None))
        .await;
    assert_eq!(refused, Err(Refusal::NotHere));

    // Both indexes cover the same keys.
    let mut holder = server.follow().await;
    holder
        .join(&server, join(0, owner("other"), None))
        .await
        .unwrap();
    let quiet_from = holder.join(&server, join(1, by_padding, None)).await;
    assert_eq!(quiet_from, Ok(4));
    for (number, node, length) in [(1, "n", 3), (0, "n", 2), (3, "other", 2), (1, "n", 1)] {
        server.put_pod(number, node, length);
    }
    let mut revisions = Vec::new();
    while revisions.last() != Some(&9) {
        if let Update::Changes { events, .. } = holder.next().await.unwrap().remove(0) {
            revisions.extend(events.iter().map(|event| event.record.mod_revision.0));
        }
    }
    assert_eq!(revisions, [7, 8, 9]);
}

#[tokio::test(start_paused = true)]
async fn a_cache_fetches_a_past_from_before_its_window_while_other_slices_go_on() {
    let mut earlier = Server::at(10);
    let past = earlier.write(&[(pod_key(0), Some(pod(0, "n", 0)))]);
    let mut server = Server::at(0);
    let state = earlier.history.draft().head.clone();
    server
        .history
        .restart(History::new(HistoryId(1), state, ()));
    let mut holder = server.follow().await;
    holder
        .join(&server, join(0, owner("other"), None))
        .await
        .unwrap();
    let resumes = [owner("n"), key(&pod_key(0)), range(PODS)];
    let joins = (1..).zip(resumes).map(|(id, it)| join(id, it, Some(10)));
    holder.ask(Revision(0), joins.collect(), vec![]);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(holder.join(&server, join(4, key("/a"), None)).await, Ok(11));

    let changes = past.iter().map(|it| (it.record.clone(), None));
    server.history.prepend(Revision(10), changes);
    server.history.publish();
    server.backend.reached_back.cancel();
    let mut answered = 0;
    while answered < 3 {
        for update in holder.next().await.unwrap() {
            match update {
                Update::Joined { piece, .. } => assert_eq!(piece.past, past),
                Update::Changes { .. } => continue,
                other => panic!("{other:?}"),
            }
            answered += 1;
        }
    }
    let too_old = holder.join(&server, join(5, owner("n"), Some(9))).await;
    assert_eq!(too_old, Err(Refusal::TooOld(Revision(10))));
}

#[tokio::test(start_paused = true)]
async fn an_event_overtakes_a_large_slice_and_a_storm_of_joins() {
    let mut server = Server::at(1);
    (0..2000).for_each(|number| server.put_pod(number, "n", 0));
    // Values that do not compress, so that the connection's window fills.
    let noise = |seed: u64| {
        let words =
            (0..2000).map(|nth| xxhash_rust::xxh3::xxh3_64(&(seed << 32 | nth).to_le_bytes()));
        words.map(|word| format!("{word:016x}")).collect::<String>()
    };
    for number in 0..1000 {
        server.write(&[(format!("/large/{number}"), Some(noise(number)))]);
    }
    let mut holder = server.follow().await;
    holder
        .join(&server, join(0, key("/urgent"), None))
        .await
        .unwrap();
    let keys = (0..1000).map(|number| key(&format!("/large/{number}")));
    let joins = (1..).zip([range("/large/")].into_iter().chain(keys));
    let joins = joins.map(|(id, slice)| join(id, slice, None));
    holder.ask(Revision(0), joins.collect(), vec![]);
    sleep(Duration::from_secs(1)).await;
    server.put("/urgent", 1);
    sleep(Duration::from_secs(1)).await;

    let mut records_before = 0;
    loop {
        for update in holder.next().await.unwrap() {
            match update {
                Update::Joined { piece, .. } | Update::More(piece) => {
                    records_before += piece.state.len();
                }
                Update::Changes { events, .. } if !events.is_empty() => {
                    return assert!(records_before < 300, "{records_before} of 2,000 came first");
                }
                _ => {}
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mass_delete_comes_in_several_messages_without_the_versions_that_are_held() {
    let mut server = Server::at(1);
    (0..6000).for_each(|number| server.put_pod(number, "n", 0));
    let mut holder = server.follow().await;
    let held = Join {
        state: State::Held,
        ..join(0, owner("n"), Some(6001))
    };
    holder.join(&server, held).await.unwrap();
    server.write(&Vec::from_iter(
        (0..6000).map(|number| (pod_key(number), None)),
    ));

    let mut deleted = 0;
    for messages in 1.. {
        let Update::Changes { events, through } = holder.next().await.unwrap().remove(0) else {
            panic!("nothing more was joined");
        };
        assert!(events.iter().all(|event| event.previous.is_none()));
        deleted += events.len();
        assert_eq!(through == server.revision(), deleted == 6000);
        if deleted == 6000 {
            return assert!(messages > 1);
        }
    }
}

/// Asks for 256 shards with these hashes at once. Gives how many answers came in each message, and
/// how many of them were refusals as too large.
async fn join_shards(
    server: &Server,
    hashes: std::ops::RangeInclusive<u64>,
    (state, after): (State, Option<i64>),
) -> (Vec<usize>, usize) {
    let mut holder = server.follow().await;
    let indexed = holder.join(server, join(1000, owner("nobody"), after));
    indexed.await.unwrap();
    let shard = pods_in(Part::Shard(Shard {
        by_namespace: false,
        hashes: vec![hashes],
    }));
    let joins = (0..256).map(|id| Join {
        state,
        ..join(id, shard.clone(), after)
    });
    holder.ask(server.revision(), joins.collect(), vec![]);
    let (mut counts, mut refused) = (Vec::new(), 0);
    while counts.iter().sum::<usize>() < 256 {
        let mut answers = holder.next().await.unwrap();
        answers.retain(|it| matches!(it, Update::Joined { .. } | Update::Refused(..)));
        let is_refusal = |it: &&_| matches!(it, Update::Refused(_, Refusal::TooLarge));
        refused += answers.iter().filter(is_refusal).count();
        counts.push(answers.len());
    }
    (counts, refused)
}

#[tokio::test]
async fn overlapping_shards_neither_hold_up_a_source_nor_fill_its_memory() {
    let mut server = Server::at(1);
    let first = server.revision().0;
    (0..10_000).for_each(|number| server.put_pod(number, "a", 0));
    // Each of these is empty, and takes a search of the whole collection or its whole past.
    for want in [(State::Wanted, None), (State::Unneeded, Some(first))] {
        let (counts, refused) = join_shards(&server, 0..=0, want).await;
        assert_eq!((counts.into_iter().max(), refused), (Some(1), 0));
    }
    let everything = (State::Wanted, Some(first));
    let (_, refused) = join_shards(&server, 0..=u64::MAX, everything).await;
    assert!((1..256).contains(&refused), "{refused}");
}

async fn ending(mut holder: Holder) -> Code {
    loop {
        if let Err(status) = holder.next().await {
            return status.code();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_falls_behind_the_window_ends_and_frees_its_events() {
    let mut server = Server::at(1);
    let mut holder = server.follow().await;
    holder
        .join(&server, join(0, range("/"), None))
        .await
        .unwrap();
    let mut state = 1u64;
    let mut noise = || {
        state = xxhash_rust::xxh3::xxh3_64(&state.to_le_bytes());
        format!("{state:016x}")
    };
    let mut versions = Vec::new();
    for _ in 0..60 {
        let value = (0..1 << 16).map(|_| noise()).collect();
        let events = server.write(&[("/key".into(), Some(value))]);
        versions.push(Arc::downgrade(&events[0].record));
        sleep(Duration::from_millis(10)).await;
    }
    server.trim(server.revision());
    sleep(Duration::from_secs(1)).await;
    assert!(versions[30].upgrade().is_none());
    assert_eq!(ending(holder).await, Code::ResourceExhausted);
}

#[tokio::test(start_paused = true)]
async fn a_stream_ends_when_its_history_is_replaced_or_skips_events() {
    let mut server = Server::at(1);
    let mut holder = server.follow().await;
    holder
        .join(&server, join(0, range("/"), None))
        .await
        .unwrap();
    server.history.restart(empty_history(1, 50));
    assert_eq!(ending(holder).await, Code::Unavailable);

    let mut holder = server.follow().await;
    holder
        .join(&server, join(0, range("/"), None))
        .await
        .unwrap();
    server.put("/key", 1);
    server.trim(server.revision());
    assert_eq!(ending(holder).await, Code::Unavailable);
}
