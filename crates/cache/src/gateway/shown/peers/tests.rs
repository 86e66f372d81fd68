//! What one history gives, through the wire, into another.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use tidemark_history::{KnownBases, Revision, Snapshot};
use tidemark_mirror::Record;
use tidemark_replica::{Validity, Verdict};

use super::super::matcher::Matcher;
use super::super::past::Past;
use super::super::tests::Cluster;
use super::wire::{self, Change, Part};
use super::{SharedFrames, give, past_of, state_of};

fn sent(cluster: &Cluster, changes: &[Change]) -> anyhow::Result<Vec<Change>> {
    let frames = wire::cut(changes).into_iter();
    let frames = frames.map(|run| wire::encode(&changes[run], KnownBases::ALL));
    let decode =
        |frame: bytes::Bytes| wire::decode_frame(cluster.admitter.collection(), &frame[4..]);
    Ok(frames.map(decode).collect::<Result<Vec<_>, _>>()?.concat())
}

/// A history that has followed a creation, two changes and a deletion after revision 10.
fn running() -> (Cluster, Matcher) {
    let mut cluster = Cluster::new();
    let mut giver = cluster.follow_with_state();
    cluster.put("y");
    cluster.put("x");
    cluster.put("y");
    cluster.delete("x");
    (11..=14).for_each(|it| giver.take_event(cluster.event(Revision(it)).unwrap()));
    cluster.fetch_all(&mut giver);
    (cluster, giver)
}

#[test]
fn a_past_from_a_peer_is_exact_and_needs_no_fetch() {
    let deleted = running().1.draft().head.records().get(0).unwrap().bytes();
    for (max_bytes, expected_floor) in [(usize::MAX, 10), (2 * deleted + 100, 13)] {
        let (mut cluster, giver) = running();
        let (mut taker, through) = (cluster.follow(), cluster.head());
        let (floor, changes) = give::past(giver.draft(), Revision(3), through, max_bytes).unwrap();
        let (changes, stored) = (
            sent(&cluster, &changes).unwrap(),
            &cluster.store.draft().head,
        );
        let past = past_of(&cluster.admitter, floor, through, changes, stored);
        let Ok(Past::Named { events, shown, .. }) = past else {
            panic!("it is refused");
        };
        taker.name_past(floor, events);
        taker.take_replayed(shown);
        assert_eq!(cluster.fetch_all(&mut taker), [""; 0]);
        assert_eq!(taker.draft().floor, Revision(expected_floor));
        cluster.check(&taker);
    }
}

#[test]
fn a_past_is_fetched_only_from_a_revision_at_which_a_client_could_resume() {
    let fetched_from = |wanted, through, verdict, defined_at| {
        let part = Part::Past {
            margin: wanted,
            wanted,
            through,
            max_bytes: usize::MAX,
        };
        let validity = Validity {
            verdict,
            ..Validity::default()
        };
        match part.checked(&validity, Revision(defined_at)) {
            Ok(Part::Past { wanted, .. }) => Some(wanted),
            _ => None,
        }
    };
    assert_eq!(fetched_from(1, 20, Verdict::Trusted, 0), Some(1));
    assert_eq!(fetched_from(1, 20, Verdict::Trusted, 10), Some(9));
    assert_eq!(fetched_from(1, 20, Verdict::Reused, 0), None);
    for wanted in [i64::MIN, -1, 0, 20, i64::MAX] {
        assert_eq!(fetched_from(wanted, 20, Verdict::Trusted, 0), None);
    }
}

#[test]
fn a_replaced_version_is_sent_only_if_a_selector_could_tell_it_from_the_new_one() {
    let mut cluster = Cluster::new();
    for label in ["a", "a", "b"] {
        cluster.put_labelled("y", label);
    }
    let past = give::past(
        cluster.store.draft(),
        Revision(10),
        cluster.head(),
        usize::MAX,
    );
    let changes = sent(&cluster, &past.unwrap().1).unwrap();
    let replaced = changes
        .iter()
        .map(|(_, old)| Some(old.as_ref()?.mod_revision.0));
    assert_eq!(Vec::from_iter(replaced), [None, Some(12), Some(12)]);
    assert!(Arc::ptr_eq(&changes[1].0, changes[1].1.as_ref().unwrap()));
}

#[test]
fn a_past_that_does_not_fit_the_store_or_the_question_is_refused() {
    let (cluster, giver) = running();
    let (floor, through) = (Revision(10), cluster.head());
    let (_, right) = give::past(giver.draft(), floor, through, usize::MAX).unwrap();
    let refusal = |spoil: fn(&mut Vec<Change>)| {
        let mut changes = right.clone();
        spoil(&mut changes);
        let stored = &cluster.store.draft().head;
        let past = |it| past_of(&cluster.admitter, floor, through, it, stored);
        let outcome = sent(&cluster, &changes).and_then(past);
        outcome.err().map(|why| why.to_string()).unwrap_or_default()
    };
    fn alter(change: &mut Change, alter: fn(&mut Record)) {
        alter(Arc::make_mut(&mut change.0));
    }
    assert_eq!(refusal(|_| {}), "");
    assert_eq!(refusal(|it| it.swap(0, 1)), "its changes are out of order");
    assert_eq!(
        refusal(|it| alter(&mut it[3], |it| it.mod_revision = Revision(15))),
        "its changes are out of order"
    );
    assert_eq!(
        refusal(|it| drop(it.remove(2))),
        "it lacks a change that the store has"
    );
    assert_eq!(
        refusal(|it| alter(&mut it[0], |it| it.key =
            b"/registry/secrets/a/y"[..].into())),
        "a key is of another kind"
    );
    assert_eq!(
        refusal(|it| it[3].1 = None),
        "a change does not fit what it replaced"
    );
    let frame = wire::encode(&right, KnownBases::ALL);
    for length in 4..frame.len() {
        assert!(wire::decode_frame(cluster.admitter.collection(), &frame[4..length]).is_err());
    }
}

#[test]
fn a_peer_sends_only_the_objects_that_are_shown_otherwise_than_they_are_stored() {
    let mut cluster = Cluster::new();
    // Metadata with a name and a namespace.
    let value = cluster
        .admitter
        .collection()
        .as_stored(b"\x0a\x06\x0a\x01p\x1a\x01a");
    cluster.put_decoded("p", &value);
    let (admitter, stored) = (cluster.admitter.clone(), cluster.store.draft().head.clone());
    let [plain, encrypted] = [0, 1].map(|it| stored.records().get(it).unwrap().clone());
    let decrypted = admitter.unshared(&cluster.event(encrypted.mod_revision).unwrap());
    let shown = Snapshot::from_sorted(stored.revision, [plain.clone(), decrypted.clone()]);

    let unlike = sent(&cluster, &give::unlike(&admitter, &shown, &stored)).unwrap();
    assert_eq!(unlike.len(), 1);
    let digest = wire::digest(shown.records().iter());
    let state = state_of(&admitter, &stored, digest, unlike.clone())
        .unwrap()
        .state;
    assert!(Arc::ptr_eq(state.get(&plain.key).unwrap(), &plain));
    assert_eq!(state.get(&encrypted.key).unwrap().value, decrypted.value);

    // Stored bytes are never served on a peer's word alone if the mirror cannot read them.
    assert!(state_of(&admitter, &stored, digest, Vec::new()).is_err());
    // Nor does that word cover a version that the peer does not have.
    cluster.put_decoded("p", &plain.value.to_bytes());
    assert!(state_of(&admitter, &cluster.store.draft().head, digest, unlike).is_err());
}

#[tokio::test]
async fn takers_of_overlapping_pasts_share_frames_and_each_gets_just_its_own_range() {
    let mut cluster = Cluster::new();
    cluster.put("x");
    let template = cluster.store.draft().head.records().get(0).unwrap().clone();
    let version = |revision| {
        Arc::new(Record {
            value: vec![7; 5000][..].into(),
            version: 1,
            create_revision: Revision(revision),
            ..Record::tombstone(template.key.clone(), Revision(revision))
        })
    };
    let all = Vec::from_iter((0..4000).map(|it| (version(100 + it / 2), None)));
    let shared = SharedFrames::default();
    let ranges = [0..3900, 20..4000];
    let streams =
        (ranges.clone()).map(|it| shared.of_past(all[it].to_vec(), KnownBases::ALL.into()));
    let given = join_all(streams.map(StreamExt::collect::<Vec<_>>)).await;
    for (frames, range) in given.iter().zip(ranges) {
        let decode = |frame: &bytes::Bytes| {
            wire::decode_frame(cluster.admitter.collection(), &frame[4..]).unwrap()
        };
        let taken = frames.iter().flat_map(decode).map(|it| it.0.mod_revision);
        assert!(taken.eq(all[range].iter().map(|it| it.0.mod_revision)));
    }
    let is_shared = |it: &&bytes::Bytes| given[1].iter().any(|other| other.as_ptr() == it.as_ptr());
    assert!(given[0].iter().filter(is_shared).count() > given[0].len() / 2);
}
