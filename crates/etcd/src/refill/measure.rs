//! MeasurePast, which tells a starting cache what the past would cost before it fetches any.

use tidemark_history::{Indexes, KeyRange, Revision, Topic, View};
use tidemark_net::threads;
use tidemark_proto::tidemark::v1::measure_past_response::Mark;
use tidemark_proto::tidemark::v1::{MeasurePastRequest, MeasurePastResponse};
use tonic::Status;

use super::{authorized_keys, state_bytes, view_from};
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;

/// A mark follows the one before by at least this much, and by a 32nd of its size. So 1 GB takes 250.
const LEAST_STEP_BYTES: u64 = 32 << 10;
/// A past of this many events is read in about a second. It is worth that to spare a client its
/// relist, however few keys there are.
const EVENTS_ALWAYS_WORTH_READING: usize = 100_000;

pub async fn measure_past<B: Backend>(mut call: Call<B>) -> Reply {
    let request: MeasurePastRequest = call.request().await?;
    let keys = authorized_keys(&call, &request.key, &request.range_end)?;
    if call.front.is_cache() {
        return Err(Status::unimplemented(
            "tidemark: only a member of the store knows the size of the past",
        ));
    }
    let _slot = call.take(&call.front.scans, 1).await?;
    let through = Revision(request.through);
    let view = view_from(&call.front, through).await?;
    let header = call.front.header(view.identity, view.revision());
    let floor = view.floor.max(call.front.compacted(&view) - 1);
    let answer = threads::run_pooled(async move { measure(&view, &keys, floor, through) }).await;
    call.reply(MeasurePastResponse { header, ..answer }).await
}

/// For a whole directory it reads only the events, which lie side by side, and none of their records.
fn measure<I: Indexes>(
    view: &View<I>,
    keys: &KeyRange,
    floor: Revision,
    through: Revision,
) -> MeasurePastResponse {
    let (topic, key_count) = (Topic::of_range(keys), view.head.positions(keys).len());
    // A caller must not learn of the writes beside its keys, which share a topic unless it has a whole directory.
    let is_exact = Topic::fits(keys);
    let events = (view.events(floor, through).rev())
        .filter(|it| it.may_concern(topic) && (is_exact || keys.contains(&it.record.key)));
    let (mut marks, mut next_bytes, mut outgrows_state) = (Vec::new(), LEAST_STEP_BYTES, false);
    let mut mark = Mark::default();
    for (count, event) in events.enumerate() {
        // A mark lies between two revisions.
        if std::mem::replace(&mut mark.after, event.revision.0) > mark.after {
            outgrows_state = count > key_count.max(EVENTS_ALWAYS_WORTH_READING);
            if outgrows_state {
                break;
            } else if mark.sent_bytes >= next_bytes {
                marks.push(mark);
                next_bytes = mark.sent_bytes + LEAST_STEP_BYTES.max(mark.sent_bytes / 32);
            }
        }
        mark.bytes += event.bytes() as u64;
        mark.sent_bytes += event.bytes_apart() as u64;
    }
    if !outgrows_state {
        mark.after = floor.0;
    }
    marks.push(mark);
    MeasurePastResponse {
        header: None,
        marks,
        outgrows_state,
        state_bytes: state_bytes(view, key_count),
    }
}

#[test]
fn the_marks_count_only_the_range_and_end_where_a_list_would_be_shorter() {
    use tidemark_history::{History, HistoryId, Record, Snapshot};

    let mut history = History::new(HistoryId(1), Snapshot::from_sorted(Revision(0), []), ());
    for revision in 1..=150_000 {
        let key = if revision % 10 == 0 { b"/a" } else { b"/b" };
        history.change(std::sync::Arc::new(Record {
            version: 1,
            ..Record::tombstone(key[..].into(), Revision(revision))
        }));
    }
    let (view, through) = (history.draft(), Revision(149_000));
    let measured = |prefix| measure(view, &KeyRange::prefix(prefix), Revision(7), through);
    for (prefix, oldest, outgrows_state) in [(&b"/"[..], 48_999, true), (b"/a", 7, false)] {
        let answer = measured(prefix);
        assert_eq!(answer.marks.last().unwrap().after, oldest);
        assert_eq!(answer.outgrows_state, outgrows_state);
        for mark in answer.marks {
            let events = view.events(Revision(mark.after), through);
            let own = events.filter(|it| it.record.key.starts_with(prefix));
            assert_eq!(own.map(|it| it.bytes() as u64).sum::<u64>(), mark.bytes);
        }
    }
}
