//! The calls that fill a cache. With Split and Scan it copies a key range over many streams at once.

mod changes;
mod frames;
mod measure;
mod replaced;

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_history::{Indexes, KeyRange, KnownBases, Revision, Snapshot, View};
use tidemark_kv::Error;
use tidemark_kv::block::Entry;
use tidemark_kv::protobuf::{field_len, put_field};
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::ResponseHeader;
use tidemark_proto::tidemark::v1::{Block, ScanRequest, SplitRequest, SplitResponse};
use tonic::Status;

use crate::backend::Backend;
use crate::bulk;
use crate::call::Call;
use crate::front::{Front, HistoryKey};
use crate::grpc::{self, Reply, ResponseWriter};
use crate::slices::JoinStorm;
pub use changes::changes;
use frames::Run;
pub use frames::{Contents, Frames, SharedFrames, ends_block};
pub use measure::measure_past;
pub use replaced::replaced;
pub use tidemark_kv::packed::Frame;

const MAX_PARTS: u32 = 4096;
/// `Block.payload`.
const PAYLOAD: u32 = 5;

fn authorized_keys<B: Backend>(
    call: &Call<B>,
    key: &[u8],
    range_end: &[u8],
) -> Result<KeyRange, Error> {
    tidemark_kv::validate::key(key)?;
    let keys = KeyRange::from_etcd(key, range_end);
    call.check_secrets(&keys)?;
    Ok(keys)
}

pub async fn split<B: Backend>(mut call: Call<B>, frames: Arc<SharedFrames>) -> Reply {
    let request: SplitRequest = call.request().await?;
    let keys = authorized_keys(&call, &request.key, &request.range_end)?;
    if !(1..=MAX_PARTS).contains(&request.parts) {
        return Err(Status::invalid_argument(format!(
            "tidemark: parts must be from 1 to {MAX_PARTS}"
        )));
    }
    if let Some(upstream) = call.front.upstream_for(&keys) {
        return call.pipe(&*upstream, request).await;
    }
    call.front.backend.ready().await?;
    // Cuts hold no values, so all callers share them.
    let frames = frames.join(KnownBases::ALL);
    let answer = {
        let view = call.front.view();
        call.recheck_held_secrets(std::slice::from_ref(&keys))
            .await?;
        let all = view.head.positions(&keys);
        let parts = all.len().min(request.parts as usize);
        let firsts = (1..parts).filter_map(|part| {
            view.head
                .records()
                .get(all.start + all.len() * part / parts)
        });
        let history_key = (view.identity.0, call.front.backend.era());
        let cut = || Vec::from_iter(firsts.map(|record| Bytes::copy_from_slice(&record.key)));
        SplitResponse {
            header: call.front.header(view.identity, view.revision()),
            keys: frames.cuts(history_key, keys, parts, all.len(), cut),
            count: all.len() as u64,
            bytes: state_bytes(&view, all.len()),
        }
    };
    tokio::spawn(frames.linger());
    call.reply(answer).await
}

/// Roughly the size of this many of the live keys.
fn state_bytes<I: Indexes>(view: &View<I>, keys: usize) -> u64 {
    (view.head.bytes() / view.head.records().len().max(1) * keys) as u64
}

pub async fn scan<B: Backend>(mut call: Call<B>, frames: Arc<SharedFrames>) -> Reply {
    let request: ScanRequest = call.request().await?;
    let keys = authorized_keys(&call, &request.key, &request.range_end)?;
    if let Some(upstream) = call.front.upstream_for(&keys) {
        return call.pipe(&*upstream, request).await;
    }
    let slot = call.take(&call.front.scans, 1).await?;
    call.front.backend.ready().await?;
    let view = view_from(&call.front, Revision(request.min_revision)).await?;
    call.recheck_held_secrets(std::slice::from_ref(&keys))
        .await?;
    let scan = Scan {
        rest: keys,
        snapshot: view.head.clone(),
        header: call.front.header(view.identity, view.revision()),
        history_key: (view.identity.0, call.front.backend.era()),
        // What a compaction has removed is sent to nobody.
        oldest_shared: (request.mixes_revisions)
            .then(|| Revision(request.min_revision).max(call.front.compacted(&view))),
    };
    call.leave_write_path(threads::pool);
    let (mut writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let (front, frames) = (call.front.clone(), frames.join(request.known_bases.into()));
    threads::pool().spawn(async move {
        let sending = scan.send(&mut writer, &frames, &front.join_storm);
        let outcome = bulk::within_lifetime(sending).await;
        writer.finish(outcome).await;
        drop(slot);
        frames.linger().await;
    });
    Ok(response)
}

/// A view at `revision` or later, with or without a state. It needs no leader if replication brings the revision anyway.
async fn view_from<B: Backend>(
    front: &Front<B>,
    revision: Revision,
) -> Result<Arc<View<B::Indexes>>, Status> {
    front.backend.ready_to_watch().await?;
    let is_there = |view: &View<_>| view.revision() >= revision && !view.awaits_replacement;
    tokio::select! {
        biased;
        view = front.backend.history().wait_until(is_there) => Ok(view),
        passed = front.backend.barrier_for_watches() => {
            passed?;
            Some(front.view()).filter(|view| view.revision() >= revision).ok_or(Error::FutureRevision.into())
        }
    }
}

struct Scan<N> {
    rest: KeyRange,
    snapshot: Snapshot<N>,
    header: Option<ResponseHeader>,
    history_key: HistoryKey,
    /// Another scan's block will do if it is of this revision or a later one.
    oldest_shared: Option<Revision>,
}

impl<N> Scan<N> {
    async fn send(
        mut self,
        writer: &mut ResponseWriter,
        frames: &Frames,
        storm: &JoinStorm,
    ) -> Result<(), Status> {
        loop {
            storm.give_way().await;
            let (run, frame) = self.next_block(frames).await;
            send_block(writer, run.header, run.revision, run.count, frame).await?;
            match run.next_key {
                Some(next) => self.rest.start = next,
                None => return Ok(()),
            }
            tokio::task::yield_now().await;
        }
    }

    async fn next_block(&self, frames: &Frames) -> (Run, Frame) {
        let shared = |oldest| frames.find_run(self.history_key, &self.rest, oldest);
        if let Some(found) = self.oldest_shared.and_then(shared) {
            return found;
        }
        let mut records = self.snapshot.range(&self.rest);
        let (mut entries, mut length) = (Vec::new(), 0);
        for entry in records.by_ref().map(|record| Entry::from(&**record)) {
            length += entry.encoded_len();
            entries.push(entry);
            if frames::ends_block(&entry, length) {
                break;
            }
        }
        let last = entries.last().filter(|_| records.len() > 0);
        let run = Run {
            revision: self.snapshot.revision,
            header: self.header,
            count: entries.len(),
            next_key: last.map(|entry| KeyRange::successor(entry.key)),
        };
        let frame = frames
            .add_run(self.history_key, &self.rest, &run, &entries)
            .await;
        (run, frame)
    }
}

/// Sends a block whose payload leaves from where it lies.
async fn send_block(
    writer: &mut ResponseWriter,
    header: Option<ResponseHeader>,
    revision: Revision,
    count: usize,
    frame: Frame,
) -> Result<(), Status> {
    let block = Block {
        header,
        revision: revision.0,
        count: count as u32,
        raw_length: frame.raw_length as u32,
        ..Block::default()
    };
    let length = block.encoded_len() + field_len(frame.payload.len());
    grpc::put_prefix(&mut writer.buffer, length)?;
    block.encode_raw(&mut writer.buffer);
    put_field(&mut writer.buffer, PAYLOAD, frame.payload.len());
    writer.send(frame.payload).await
}
