//! RangeStream, which sends a Range's answer as a run of small messages.
//!
//! Its client reads at its own pace, and may pause between messages for minutes. So a stream holds
//! little memory, keeps no slot among the large reads, and is not taken for a stalled reader.

use std::time::Duration;

use prost::Message;
use tidemark_history::{Revision, View};
use tidemark_kv::answer::KVS;
use tidemark_kv::protobuf::{field_len, key_value_field_len, put_field, put_key_value_head};
use tidemark_kv::query::{self, Selection};
use tidemark_kv::{Cost, Error};
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tokio::time::sleep;
use tonic::Status;

use super::read::{SMALL_KEYS, fresh_view, in_turn, range_request, select, upstream_for_read};
use crate::backend::{Backend, Upstream};
use crate::bulk;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::{self, Reply, ResponseWriter};
use crate::reissued::Origin;

/// `RangeStreamResponse.range_response`.
const RANGE_RESPONSE: u32 = 1;
/// A message ends with the key that takes it past this size.
const MESSAGE_BYTES: usize = 128 << 10;
/// What a paused stream holds: three messages in flight and the one that waits for room.
const STREAM_BYTES: usize = 4 * MESSAGE_BYTES;
/// A stream that a cache passes on also holds a connection, and that connection's receive window.
const PASSED_ON_BYTES: usize = 10 << 20;
/// How long a stream may go on once its revision has left the history.
const TIME_PAST_HISTORY: Duration = Duration::from_secs(10);
const HISTORY_POLL: Duration = Duration::from_secs(1);

pub async fn range_stream<B: Backend>(mut call: Call<B>) -> Reply {
    let (request, keys) = range_request(&mut call).await?;
    let origin = Origin::of(&call);
    if let Some(upstream) = call.front.upstream_for(&keys) {
        origin.pass_on(&call.front, &keys, request.revision).await?;
        return pass_on(&call, &*upstream, request).await;
    }
    let memory = call
        .front
        .range_streams
        .take(&call.peer, STREAM_BYTES)
        .await?;
    let view = fresh_view(&call.front, request.serializable, request.revision).await?;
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
    let choose = move |front: &Front<B>, view: &View<B::Indexes>| {
        origin.answer(front, &keys, request.revision, view.revision())?;
        let selection = select(front, view, &request)?;
        let summary = selection.summary(front.header(view.identity, view.revision()));
        Ok((selection, summary))
    };
    let ((selection, summary), slot) = if is_large {
        let (chosen, slot) = in_turn(&call, view, choose).await?;
        // A sorted or filtered selection lists its keys, which may be many, so it keeps the slot.
        (chosen, is_ordered_by_hand.then_some(slot))
    } else {
        (choose(&call.front, &view)?, None)
    };
    let (writer, response) = call.begin_response(MESSAGE_BYTES);
    let mut writer = writer.allowing_pauses();
    let front = call.front.clone();
    threads::pool().spawn(async move {
        let outcome = tokio::select! {
            biased;
            outcome = bulk::within_lifetime(send(&mut writer, summary, selection)) => outcome,
            () = left_behind(&front, revision) => Err(Error::Compacted.into()),
        };
        drop(slot);
        writer.finish(outcome).await;
        drop(memory);
    });
    Ok(response)
}

/// While the history reaches back to a stream's revision, it holds and counts every value that the
/// stream keeps alive. After that nothing does, so the stream must end.
async fn left_behind<B: Backend>(front: &Front<B>, revision: Revision) {
    while front.view().floor <= revision {
        sleep(HISTORY_POLL).await;
    }
    sleep(TIME_PAST_HISTORY).await;
}

async fn pass_on<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    request: RangeRequest,
) -> Reply {
    let memory = call
        .front
        .range_streams
        .take(&call.peer, PASSED_ON_BYTES)
        .await?;
    let (writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let held = (memory, call.descriptor()?);
    call.pipe_into(writer.allowing_pauses(), held, upstream, request)
        .await?;
    Ok(response)
}

/// As in etcd, `summary` travels in the message that holds the last keys. kube-apiserver stops
/// reading once its page is full, and would never see a message after that one.
async fn send<N: Send + Sync>(
    writer: &mut ResponseWriter,
    summary: RangeResponse,
    selection: Selection<N>,
) -> Result<(), Status> {
    let mut records = selection.records();
    let mut entries = Vec::new();
    loop {
        let mut length = 0;
        while length < MESSAGE_BYTES
            && let Some(record) = records.next()
        {
            let entry = selection.shown(record);
            length += key_value_field_len(&entry);
            entries.push(entry);
        }
        let summary = (records.len() == 0).then_some(&summary);
        length += summary.map_or(0, Message::encoded_len);
        writer
            .buffer
            .reserve(grpc::PREFIX_BYTES + field_len(length).min(2 * MESSAGE_BYTES));
        grpc::put_prefix(&mut writer.buffer, field_len(length))?;
        put_field(&mut writer.buffer, RANGE_RESPONSE, length);
        for entry in entries.drain(..) {
            put_key_value_head(&mut writer.buffer, KVS, &entry);
            writer.put_value(entry.value).await?;
        }
        if let Some(summary) = summary {
            summary.encode_raw(&mut writer.buffer);
            return Ok(());
        }
        writer.flush().await?;
        tokio::task::yield_now().await;
    }
}
