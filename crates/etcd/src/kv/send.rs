//! Sends a large answer piece by piece, straight from the snapshot that holds its records.

use std::future::poll_fn;
use std::pin::pin;

use axum::body::Body;
use tidemark_kv::answer::{Answer, KVS, Piece, entries};
use tidemark_kv::block::Entry;
use tidemark_kv::protobuf::put_key_value;
use tidemark_net::{Permit, threads};
use tonic::Status;

use crate::backend::Backend;
use crate::bulk;
use crate::call::Call;
use crate::grpc::{self, ResponseWriter};

/// `answer` behind gRPC's prefix. Fails if no client could receive it.
pub fn framed<N: Send + Sync + 'static>(answer: Answer<N>) -> Result<Answer<N>, Status> {
    let mut prefix = Vec::new();
    grpc::put_prefix(&mut prefix, answer.length())?;
    Ok(Answer::encoded(prefix).followed_by(answer))
}

/// Answers `call` piece by piece, and holds `claim` until the last piece has left.
pub fn begin<B: Backend, N: Send + Sync + 'static>(
    answer: Answer<N>,
    call: &Call<B>,
    claim: Permit,
) -> http::Response<Body> {
    let (mut writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let tally = call.tally.clone();
    threads::pool().spawn(async move {
        let outcome = {
            let mut sending = pin!(bulk::within_lifetime(send_pieces(answer, &mut writer)));
            poll_fn(|cx| tally.meter().timed(|| sending.as_mut().poll(cx))).await
        };
        writer.finish(outcome).await;
        drop(claim);
    });
    response
}

async fn send_pieces<N: Send + Sync + 'static>(
    answer: Answer<N>,
    writer: &mut ResponseWriter,
) -> Result<(), Status> {
    for piece in answer.into_pieces() {
        match piece {
            Piece::Encoded(bytes) => writer.buffer.extend_from_slice(&bytes),
            Piece::Records(selection) => {
                let shown = selection.records().map(|record| selection.shown(record));
                send_entries(writer, KVS, shown).await?
            }
            Piece::Listed(tag, records) => send_entries(writer, tag, entries(&records)).await?,
        }
    }
    Ok(())
}

async fn send_entries(
    writer: &mut ResponseWriter,
    tag: u32,
    entries: impl Iterator<Item = Entry<'_>>,
) -> Result<(), Status> {
    for entry in entries {
        put_key_value(&mut writer.buffer, tag, &entry);
        writer.flush_if_full().await?;
    }
    Ok(())
}
