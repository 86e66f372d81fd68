//! Keeps a note in etcd of the keys at which a copy of all keys is best cut into parts.
//!
//! etcd counts the rest of a range for each page, under the lock that writes need. So a starting mirror
//! that has to find such keys stalls it for seconds. Any cuts give a right copy, so an old or damaged
//! note costs only time. See journal/kubernetes-at-full-size.md.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_kube::own_keys::{CUTS, OWN_NAME, name_of_range, normal_prefix};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{PutRequest, RangeRequest, RequestOp, TxnRequest};
use tokio::time::{sleep, timeout};

use crate::{Mirror, Settings, Snapshot};

/// A stream gives way to waiting clients only between parts. And etcd counts the rest of a part
/// again for every page.
pub const MAX_PART_KEYS: u64 = 2048;
/// A smaller store is surveyed in some tens of milliseconds.
const MIN_KEYS: usize = 20_000;
/// A smaller store is copied about as soon as another cache is found.
pub const LARGE_STORE_BYTES: usize = 32 << 20;
/// A part of large objects has fewer keys, so that several streams and caches can share them.
const PART_BYTES: usize = 8 << 20;
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

pub fn note_key(settings: &Settings) -> Bytes {
    match settings.is_copy_awaited {
        true => format!("{}{OWN_NAME}cuts", normal_prefix(settings.root())).into(),
        // etcd's own clients may read all that lies under the prefix.
        false => format!("{CUTS}{}", name_of_range(&settings.keys().start)).into(),
    }
}

/// The keys at which `state` is best cut.
pub fn of_state(state: &Snapshot) -> impl Iterator<Item = &[u8]> {
    let records = state.records();
    let part_keys =
        (records.len() / (state.bytes() / PART_BYTES).max(1)).clamp(1, MAX_PART_KEYS as usize);
    let positions = (part_keys..records.len()).step_by(part_keys);
    positions.filter_map(|at| Some(&records.get(at)?.key[..]))
}

/// The cuts within `range` that a note names, in order. It has one on each line.
pub fn decode(note: &[u8], range: &KeyRange) -> Vec<Bytes> {
    let lines = note.split(|byte| *byte == b'\n');
    let inside = lines.filter(|cut| range.contains(cut) && **cut != range.start[..]);
    let mut cuts = Vec::from_iter(inside.map(Bytes::copy_from_slice));
    cuts.sort();
    cuts.dedup();
    cuts
}

pub async fn keep_noted(mirror: Arc<Mirror>) -> anyhow::Error {
    let key = note_key(&mirror.upstream.settings);
    // The note of a cache on its own is not among its keys.
    let mut outside = None;
    loop {
        sleep(REVIEW_INTERVAL).await;
        if !mirror.upstream.keeps_cuts() || !mirror.upstream.is_etcd_itself() {
            continue;
        }
        let state = mirror.history().view().head.clone();
        let mut present = (state.get(&key).map(|it| it.value.to_bytes())).or(outside.clone());
        let note = better_note(&state, present.as_deref(), mirror.keys());
        if note.is_some() && !mirror.keys().contains(&key) {
            let Ok(stored) = mirror
                .range(RangeRequest {
                    key: key.clone(),
                    ..RangeRequest::default()
                })
                .await
            else {
                continue;
            };
            outside = stored.kvs.first().map(|it| it.value.to_vec().into());
            present = outside.clone();
        }
        if let Some(value) =
            note.and_then(|_| better_note(&state, present.as_deref(), mirror.keys()))
        {
            let request = Some(RequestPut(PutRequest {
                key: key.clone(),
                value,
                ..PutRequest::default()
            }));
            let write = TxnRequest {
                success: vec![RequestOp { request }],
                ..TxnRequest::default()
            };
            _ = timeout(REVIEW_INTERVAL, mirror.txn(write)).await;
        }
    }
}

/// A new note, if that would at least halve the largest part.
fn better_note(state: &Snapshot, present: Option<&[u8]>, range: &KeyRange) -> Option<Bytes> {
    let is_large = state.records().len() >= MIN_KEYS || state.bytes() >= LARGE_STORE_BYTES;
    let (records, cuts) = (is_large.then(|| state.records())?, of_state(state));
    // The note may be read by those who may not know the names of secrets.
    let is_public = |cut: &&[u8]| !cut.windows(9).any(|it| it == b"/secrets/");
    let note = Vec::from_iter(cuts.filter(is_public)).join(&b'\n');
    let largest_part = |note: &[u8]| {
        let cuts = decode(note, range);
        let ends = cuts
            .iter()
            .map(|cut| records.partition_point(|it| it.key[..] < cut[..]));
        let sizes = (ends.chain([records.len()]))
            .scan(0, |start, end| Some(end - std::mem::replace(start, end)));
        sizes.max().unwrap_or(0)
    };
    (largest_part(present.unwrap_or_default()) > 2 * largest_part(&note)).then(|| note.into())
}

#[test]
fn a_note_is_written_until_it_fits_the_keys_and_names_no_secret() {
    use tidemark_history::{Revision, Value};

    let (mut present, range) = (None::<Bytes>, KeyRange::prefix(b"/r/"));
    let put = |state: &mut Snapshot, key: &[u8], value: &[u8]| {
        let tombstone = crate::Record::tombstone(key.into(), Revision(1));
        state.set(
            key,
            Some(Arc::new(crate::Record {
                value: Value::from(value),
                version: 1,
                ..tombstone
            })),
        );
    };
    let mut state = Snapshot::from_sorted(Revision(1), []);
    for (directory, count, is_due) in [
        ("a", 15_000, false),
        ("secrets", 5000, true),
        ("b", 500, false),
        ("pods", 20_000, true),
    ] {
        (0..count).for_each(|nth| put(&mut state, format!("/r/{directory}/{nth}").as_bytes(), b""));
        let note = better_note(&state, present.as_deref(), &range);
        assert_eq!(note.is_some(), is_due, "{directory}");
        if let Some(note) = note {
            assert!(!String::from_utf8_lossy(&note).contains("secrets"));
            assert_eq!(better_note(&state, Some(&note), &range), None);
            present = Some(note);
        }
    }
    assert_eq!(
        decode(b"/r/b\n\n/x\n/r/a\n/r/\n/r/b", &range),
        ["/r/a", "/r/b"]
    );
}
