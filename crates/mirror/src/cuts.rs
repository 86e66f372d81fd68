//! Keeps a note in etcd of the keys at which a copy of all keys is best cut into parts.
//!
//! etcd counts the rest of a range for each page, under the lock that writes need. So a starting mirror
//! that has to find such keys stalls it for seconds. Any cuts give a right copy, so an old or damaged
//! note costs only time. See journal/kubernetes-at-full-size.md.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_kube::own_keys::{OWN_NAME, normal_prefix};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{PutRequest, RequestOp, TxnRequest};
use tokio::time::{sleep, timeout};

use crate::{Mirror, Settings, Snapshot};

/// A stream gives way to waiting clients only between parts. And etcd counts the rest of a part
/// again for every page.
pub const MAX_PART_KEYS: u64 = 2048;
/// A smaller store is surveyed in some tens of milliseconds.
const MIN_KEYS: usize = 20_000;
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

pub fn note_key(settings: &Settings) -> Bytes {
    format!("{}{OWN_NAME}cuts", normal_prefix(settings.root())).into()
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
    loop {
        sleep(REVIEW_INTERVAL).await;
        let note = better_note(&mirror.history().view().head, &key, mirror.keys());
        if let Some(value) = note.filter(|_| mirror.upstream.is_etcd_itself()) {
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
fn better_note(state: &Snapshot, key: &[u8], range: &KeyRange) -> Option<Bytes> {
    let records = Some(state.records()).filter(|it| it.len() >= MIN_KEYS)?;
    let positions = (0..records.len()).step_by(MAX_PART_KEYS as usize);
    let cuts = positions.filter_map(|at| Some(&records.get(at)?.key[..]));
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
    let present = state.get(key).map(|it| it.value.to_bytes());
    (largest_part(&present.unwrap_or_default()) > 2 * largest_part(&note)).then(|| note.into())
}

#[test]
fn a_note_is_written_until_it_fits_the_keys_and_names_no_secret() {
    use tidemark_history::{Revision, Value};

    let (key, range) = (b"/r/tidemark%cuts", KeyRange::prefix(b"/r/"));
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
        let note = better_note(&state, key, &range);
        assert_eq!(note.is_some(), is_due, "{directory}");
        if let Some(note) = note {
            assert!(!String::from_utf8_lossy(&note).contains("secrets"));
            put(&mut state, key, &note);
            assert_eq!(better_note(&state, key, &range), None);
        }
    }
    assert_eq!(
        decode(b"/r/b\n\n/x\n/r/a\n/r/\n/r/b", &range),
        ["/r/a", "/r/b"]
    );
}
