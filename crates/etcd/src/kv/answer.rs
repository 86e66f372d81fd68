//! A response, laid out and measured but with its records neither copied nor unpacked.

use std::sync::Arc;

use axum::body::Body;
use prost::Message;
use tidemark_history::Record;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::{RangeResponse, RangeStreamResponse};
use tonic::Status;

use crate::block::Entry;
use crate::budget::Claim;
use crate::call::Call;
use crate::grpc::protobuf::{field_len, key_value_field_len, put_field, put_key_value};
use crate::grpc::{self, Outlet};
use crate::query::Selection;
use crate::{Backend, bulk};

/// `RangeResponse.kvs`.
const KVS: u32 = 2;
/// `TxnResponse.responses`.
const RESPONSES: u32 = 3;
/// `RangeStreamResponse.range_response`.
const RANGE_RESPONSE: u32 = 1;
/// Ends a message of a RangeStream, well below the 4 MiB that gRPC's clients accept by default.
const STREAMED_MESSAGE_BYTES: usize = 512 << 10;

/// Protobuf bytes of a known length, which can be written in one piece or in many.
pub struct Answer<N> {
    pieces: Vec<Piece<N>>,
    length: usize,
}

enum Piece<N> {
    Encoded(Vec<u8>),
    Records(Selection<N>),
    /// The records of a field, by its tag.
    Listed(u32, Vec<Arc<Record<N>>>),
}

/// The cases of `ResponseOp`, by their tags.
pub enum Operation {
    Range = 1,
    Put = 2,
    DeleteRange = 3,
    Txn = 4,
}

impl<N: Send + Sync + 'static> Answer<N> {
    /// The fields of `message`.
    pub fn of(message: &impl Message) -> Self {
        Self::encoded(message.encode_to_vec())
    }

    fn encoded(bytes: Vec<u8>) -> Self {
        Self {
            length: bytes.len(),
            pieces: vec![Piece::Encoded(bytes)],
        }
    }

    /// A `RangeResponse`: `summary` with the selection's records.
    pub fn range(summary: &RangeResponse, selection: Selection<N>) -> Self {
        let mut answer = Self::of(summary);
        answer.length += records_len(&selection);
        answer.pieces.push(Piece::Records(selection));
        answer
    }

    /// This message with `records` in its field `tag`.
    pub fn with_records(mut self, tag: u32, records: Vec<Arc<Record<N>>>) -> Self {
        self.length += entries(&records)
            .map(|entry| key_value_field_len(&entry))
            .sum::<usize>();
        self.pieces.push(Piece::Listed(tag, records));
        self
    }

    /// This `TxnResponse` with the response to one more operation.
    pub fn with_response(self, operation: Operation, response: Self) -> Self {
        self.followed_by(response.in_field(operation as u32).in_field(RESPONSES))
    }

    /// This message as the field `tag` of another.
    fn in_field(self, tag: u32) -> Self {
        let mut head = Vec::new();
        put_field(&mut head, tag, self.length);
        Self::encoded(head).followed_by(self)
    }

    fn followed_by(mut self, next: Self) -> Self {
        self.length += next.length;
        self.pieces.extend(next.pieces);
        self
    }

    /// This message behind gRPC's prefix. Fails if no client could receive it.
    pub fn framed(self) -> Result<Self, Status> {
        let mut prefix = Vec::new();
        grpc::put_prefix(&mut prefix, self.length)?;
        Ok(Self::encoded(prefix).followed_by(self))
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.length);
        for piece in &self.pieces {
            match piece {
                Piece::Encoded(bytes) => out.extend_from_slice(bytes),
                Piece::Records(selection) => selection
                    .records()
                    .for_each(|record| put_key_value(&mut out, KVS, &selection.shown(record))),
                Piece::Listed(tag, records) => {
                    entries(records).for_each(|entry| put_key_value(&mut out, *tag, &entry))
                }
            }
        }
        out
    }

    /// Answers `call` piece by piece, and holds `claim` until the last has left.
    pub fn begin<B: Backend>(self, call: &Call<B>, claim: Claim) -> http::Response<Body> {
        let (mut outlet, response) = call.outlet(bulk::CHUNK_BYTES);
        threads::pool().spawn(async move {
            let outcome = bulk::within_lifetime(self.send(&mut outlet)).await;
            outlet.finish(outcome).await;
            drop(claim);
        });
        response
    }

    async fn send(self, outlet: &mut Outlet) -> Result<(), Status> {
        for piece in self.pieces {
            match piece {
                Piece::Encoded(bytes) => outlet.buffer.extend_from_slice(&bytes),
                Piece::Records(selection) => {
                    send_entries(
                        outlet,
                        KVS,
                        selection.records().map(|record| selection.shown(record)),
                    )
                    .await?
                }
                Piece::Listed(tag, records) => send_entries(outlet, tag, entries(&records)).await?,
            }
        }
        Ok(())
    }
}

fn records_len<N: Send + Sync>(selection: &Selection<N>) -> usize {
    selection
        .records()
        .map(|record| key_value_field_len(&selection.shown(record)))
        .sum()
}

fn entries<N>(records: &[Arc<Record<N>>]) -> impl Iterator<Item = Entry<'_>> {
    records.iter().map(|record| Entry::from(&**record))
}

async fn send_entries(
    outlet: &mut Outlet,
    tag: u32,
    entries: impl Iterator<Item = Entry<'_>>,
) -> Result<(), Status> {
    for entry in entries {
        put_key_value(&mut outlet.buffer, tag, &entry);
        outlet.flush_if_full().await?;
    }
    Ok(())
}

/// Sends a RangeStream: messages of records, and then one that holds `summary`.
pub async fn stream<N: Send + Sync>(
    outlet: &mut Outlet,
    summary: RangeResponse,
    selection: Selection<N>,
) -> Result<(), Status> {
    let mut records = selection.records();
    let mut entries = Vec::new();
    while records.len() > 0 {
        let mut length = 0;
        while length < STREAMED_MESSAGE_BYTES
            && let Some(record) = records.next()
        {
            let entry = selection.shown(record);
            length += key_value_field_len(&entry);
            entries.push(entry);
        }
        grpc::put_prefix(&mut outlet.buffer, field_len(length))?;
        put_field(&mut outlet.buffer, RANGE_RESPONSE, length);
        send_entries(outlet, KVS, entries.drain(..)).await?;
    }
    outlet
        .put(&RangeStreamResponse {
            range_response: Some(summary),
        })
        .await
}
