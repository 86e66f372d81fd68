//! RangeStream, which sends a Range's answer as a run of small messages.
//!
//! Its client reads at its own pace, and may pause between messages for minutes. So a stream holds
//! little memory, keeps no slot among the large reads, and is not taken for a stalled reader.

mod pieces;

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, maybe_done};
use prost::Message;
use tidemark_history::{Record, Revision, ValueRef, View};
use tidemark_kv::answer::KVS;
use tidemark_kv::protobuf::{field_len, key_value_field_len, put_field, put_key_value_head};
use tidemark_kv::query::{self, Selection};
use tidemark_kv::{Cost, Error};
use tidemark_net::{Permit, threads};
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse, RangeStreamResponse};
use tokio::time::sleep;
use tonic::Status;

use self::pieces::RangePieces;
use super::read::{
    SMALL_KEYS, fresh_view, in_turn, may_seem_future, range_request, select, upstream_after_turn,
    upstream_for_read,
};
use crate::backend::Backend;
use crate::bulk;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::{self, Reply, ResponseWriter};
use crate::old_revisions::Origin;
use crate::pass_on::ended_by;
use crate::upstream::{Guard, Lane, Upstream};
use crate::write_error::unreachable;

/// `RangeStreamResponse.range_response`.
const RANGE_RESPONSE: u32 = 1;
/// A message ends with the key that takes it past this size.
const MESSAGE_BYTES: usize = 128 << 10;
/// What a paused stream holds: three messages in flight and the one that waits for room.
const STREAM_BYTES: usize = 4 * MESSAGE_BYTES;
/// A stream that a cache passes on also holds a connection, and that connection's receive window.
const PASSED_ON_BYTES: usize = 10 << 20;
/// How much a paused stream may keep alive of the values that the history has freed.
const UNCOUNTED_BYTES: usize = 16 << 20;
/// A stream counts as paused once one message has waited this long.
const PAUSE: Duration = Duration::from_secs(10);
const HISTORY_POLL: Duration = Duration::from_secs(1);

pub async fn range_stream<B: Backend>(mut call: Call<B>) -> Reply {
    let (mut request, keys) = range_request(&mut call).await?;
    let origin = Origin::of(&call);
    if let Some(upstream) = call.front.upstream_for(&keys) {
        origin
            .check_passed_on(&*call.front.backend, &[request.revision])
            .await?;
        // Only the last message would show that upstream lacks an acknowledged write.
        request.serializable &= call
            .front
            .acknowledged
            .latest(call.front.backend.era())
            .is_none();
        let reply = pass_on(&call, &*upstream, request).await?;
        call.recheck_secrets(&[keys]).await?;
        return Ok(reply);
    }
    let memory = call.take(&call.front.range_streams, STREAM_BYTES).await?;
    let view = fresh_view(&call.front, request.serializable, request.revision).await?;
    let keys = [keys];
    call.recheck_held_secrets(&keys).await?;
    (origin.wait_for_verdict(&*call.front.backend, request.revision)).await;
    if let Some(upstream) = upstream_for_read(&call.front, &view, request.revision) {
        drop((view, memory));
        return pass_on(&call, &*upstream, request).await;
    }
    let is_ordered_by_hand = query::sorts(&request) || query::filters(&request);
    let revision = match request.revision {
        ..=0 => view.revision(),
        past => Revision(past),
    };
    let is_large = Cost::of_range(&view, &request).visits() > SMALL_KEYS;
    let past = (request.revision > 0).then(|| request.clone());
    let choose = move |front: &Front<B>, view: &View<B::Indexes>| {
        let selection = select(front, origin, view, &request)?;
        let summary = selection.summary(front.header(view.identity, view.revision()));
        Ok((selection, summary))
    };
    let ((selection, summary), slot) = if is_large {
        let outcome = in_turn(&call, &keys, view, choose).await;
        if let Some(request) = past
            && let Some(upstream) = upstream_after_turn(&call.front, &outcome, request.revision)
        {
            drop(memory);
            return pass_on(&call, &*upstream, request).await;
        }
        let (chosen, slot) = outcome?;
        // A sorted or filtered selection lists its keys, which may be many, so it keeps the slot.
        (chosen, is_ordered_by_hand.then_some(slot))
    } else {
        (choose(&call.front, &view)?, None)
    };
    let (writer, response) = call.begin_response(MESSAGE_BYTES);
    let mut writer = writer.allowing_pauses();
    let front = call.front.clone();
    threads::pool().spawn(async move {
        let outgrown = outgrows_history(&front, revision);
        let outcome = send(&mut writer, summary, (selection, slot), outgrown).await;
        writer.finish(outcome).await;
        drop(memory);
    });
    Ok(response)
}

/// A snapshot at `revision` keeps alive every value that was replaced since. The history counts those
/// while it has their events. This returns once it has freed more than [`UNCOUNTED_BYTES`] of them.
async fn outgrows_history<B: Backend>(front: &Front<B>, revision: Revision) {
    // The size of the events after `revision` and up to `through`.
    let (mut through, mut bytes) = (revision, 0);
    loop {
        let view = front.view();
        // Events that came and went between two looks were freed for their size.
        if view.floor > through || (view.floor == through && bytes > UNCOUNTED_BYTES) {
            return;
        }
        for event in view.events(through, view.revision()) {
            if bytes > UNCOUNTED_BYTES {
                break;
            }
            (through, bytes) = (event.revision, bytes + event.bytes());
        }
        if bytes <= UNCOUNTED_BYTES {
            through = view.revision();
        }
        drop(view);
        sleep(HISTORY_POLL).await;
    }
}

async fn pass_on<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    mut request: RangeRequest,
) -> Reply {
    request.serializable &= !may_seem_future(call, request.revision);
    let memory = call
        .take(&call.front.range_streams, PASSED_ON_BYTES)
        .await?;
    let (writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let held = (memory, call.descriptor()?);
    let (answer, target) = call
        .deliver(upstream, Lane::Dedicated, call.method.path, request)
        .await?;
    let pieces = RangePieces::new(answer.into_body(), upstream.store_kind());
    let mut writer = writer.allowing_pauses();
    threads::pool().spawn(async move {
        let outcome = relay(pieces, &*target.guard, &mut writer).await;
        writer.finish(outcome).await;
        drop((target, held));
    });
    Ok(response)
}

/// The header comes with the last keys, and `guard` must have judged it before the client has it.
async fn relay(
    mut pieces: RangePieces,
    guard: &dyn Guard,
    writer: &mut ResponseWriter,
) -> Result<(), Status> {
    while (writer.unless_abandoned(pieces.begin_message()).await?).map_err(ended_by)? {
        let (mut rest, mut has_more) = (RangeResponse::default(), true);
        while has_more {
            let reading = writer.unless_abandoned(pieces.read_into(&mut rest));
            has_more = reading.await?.map_err(ended_by)?;
            let checked = guard.check_message(rest.header).await;
            checked.map_err(|why| unreachable(why.message()))?;
            let range_response = Some(match has_more {
                true => RangeResponse {
                    kvs: std::mem::take(&mut rest.kvs),
                    ..RangeResponse::default()
                },
                false => std::mem::take(&mut rest),
            });
            writer.put(&RangeStreamResponse { range_response }).await?;
            writer.flush().await?;
        }
    }
    Ok(())
}

/// Ends early at the stream's lifetime, or if it is paused once `outgrown` has completed. It then
/// lets go of the selection at once, but finishes its message, or the client would see no status.
async fn send<N: Send + Sync>(
    writer: &mut ResponseWriter,
    summary: RangeResponse,
    (selection, slot): (Selection<N>, Option<Permit>),
    outgrown: impl Future<Output = ()>,
) -> Result<(), Status> {
    let mut outgrown = pin!(maybe_done(outgrown));
    let mut lifetime = pin!(bulk::within_lifetime(pending()));
    let mut records = selection.records();
    let (ending, delivery) = loop {
        let parts = next_message(&selection, &mut records, &summary)?;
        let mut delivery = Box::pin(deliver(writer, parts));
        tokio::select! {
            biased;
            delivered = &mut delivery => delivered?,
            late = &mut lifetime => break (late, delivery),
            _ = join(sleep(PAUSE), &mut outgrown) => break (Err(Error::Compacted.into()), delivery),
        }
        if records.len() == 0 {
            return Ok(());
        }
        tokio::task::yield_now().await;
    };
    let is_complete = records.len() == 0;
    drop(records);
    drop((selection, slot));
    delivery.await?;
    if is_complete { Ok(()) } else { ending }
}

async fn deliver(writer: &mut ResponseWriter, parts: Vec<Bytes>) -> Result<(), Status> {
    for part in parts {
        writer.send(part).await?;
    }
    Ok(())
}

/// As in etcd, `summary` travels in the message that holds the last keys. kube-apiserver stops
/// reading once its page is full, and would never see a message after that one.
///
/// A large value is a part of its own, or every paused stream would keep a copy of it.
fn next_message<'a, N: 'a>(
    selection: &Selection<N>,
    records: &mut impl ExactSizeIterator<Item = &'a Record<N>>,
    summary: &RangeResponse,
) -> Result<Vec<Bytes>, Status> {
    let (mut entries, mut length) = (Vec::new(), 0);
    while length < MESSAGE_BYTES
        && let Some(record) = records.next()
    {
        let entry = selection.shown(record);
        length += key_value_field_len(&entry);
        entries.push(entry);
    }
    let summary = (records.len() == 0).then_some(summary);
    length += summary.map_or(0, Message::encoded_len);
    let capacity = grpc::PREFIX_BYTES + field_len(length).min(2 * MESSAGE_BYTES);
    let (mut parts, mut buffer) = (Vec::new(), Vec::with_capacity(capacity));
    grpc::put_prefix(&mut buffer, field_len(length))?;
    put_field(&mut buffer, RANGE_RESPONSE, length);
    for entry in entries {
        put_key_value_head(&mut buffer, KVS, &entry);
        match entry.value {
            ValueRef::Value(value) if value.len() >= MESSAGE_BYTES => {
                parts.extend([std::mem::take(&mut buffer).into(), value.to_bytes()])
            }
            small => small.append_to(&mut buffer),
        }
    }
    if let Some(summary) = summary {
        summary.encode_raw(&mut buffer);
    }
    parts.push(buffer.into());
    Ok(parts)
}
