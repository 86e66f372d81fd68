//! The slice stream, read by a holder that believes only what the protocol promises.

mod model;

use std::collections::BTreeMap;

use tidemark_history::KeyRange;
use tidemark_kube::Catalog;
use tidemark_proto::tidemark::v1::slices_client::SlicesClient;
use tidemark_proto::tidemark::v1::{SliceRequest, SliceUpdate};
use tidemark_slices::{
    Change, Filter, Join, Part, Piece, Refusal, Request, Shard, Slice, State, Update, read_update,
};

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
        spares_previous: false,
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
            // These have no notes, so only a key's first version is known to have had no owner.
            return version.version > 1 || matches!(filter.part, Part::Shard(_));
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
async fn events_that_were_freed_for_a_snapshot_make_a_join_wait() {
    let mut server = Server::at(10);
    server.backend.reached_back.cancel();
    let mut restored = empty_history(1, 10);
    for event in server.write(&[(pod_key(0), Some(pod(0, "n", 0)))]) {
        restored.change(event.record);
    }
    server.history.make_room_for_replacement(Revision(11));
    server.history.publish();
    let resume = join(0, key(&pod_key(0)), Some(10));
    let mut holder = server.follow().await;
    holder.ask(server.revision(), vec![resume.clone()], vec![]);
    loop {
        match holder.next().await.unwrap().remove(0) {
            Update::Changes { .. } => {}
            Update::Refused(_, Refusal::NotYet) => break,
            other => panic!("{other:?}"),
        }
    }

    server.history.catch_up(restored);
    let mut holder = server.follow().await;
    assert_eq!(holder.join(&server, resume).await, Ok(10));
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
