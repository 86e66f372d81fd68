//! A response, laid out and measured but with its records neither copied nor unpacked.

use std::sync::Arc;

use prost::Message;
use tidemark_history::Record;
use tidemark_proto::etcdserverpb::RangeResponse;

use crate::block::Entry;
use crate::protobuf::{key_value_field_len, put_field, put_key_value};
use crate::query::Selection;

/// `RangeResponse.kvs`.
pub const KVS: u32 = 2;
/// `TxnResponse.responses`.
const RESPONSES: u32 = 3;

/// Protobuf bytes of a known length, which can be written in one piece or in many.
pub struct Answer<N> {
    pieces: Vec<Piece<N>>,
    length: usize,
}

/// A consecutive part of an [`Answer`].
pub enum Piece<N> {
    /// Bytes that are ready to send.
    Encoded(Vec<u8>),
    /// The records of the field [`KVS`].
    Records(Selection<N>),
    /// The records of a field, by its tag.
    Listed(u32, Vec<Arc<Record<N>>>),
}

/// The cases of `ResponseOp`, by their tags.
#[allow(missing_docs)] // Each is the etcd operation of that name.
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

    /// Bytes that are already encoded.
    pub fn encoded(bytes: Vec<u8>) -> Self {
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

    /// These bytes, and then those of `next`.
    pub fn followed_by(mut self, next: Self) -> Self {
        self.length += next.length;
        self.pieces.extend(next.pieces);
        self
    }

    /// The length in bytes.
    pub fn length(&self) -> usize {
        self.length
    }

    /// The parts, in the order in which they are sent.
    pub fn into_pieces(self) -> Vec<Piece<N>> {
        self.pieces
    }

    /// Encodes all of it at once.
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
        assert_eq!(out.len(), self.length, "an answer was measured wrongly");
        out
    }
}

fn records_len<N: Send + Sync>(selection: &Selection<N>) -> usize {
    selection
        .records()
        .map(|record| key_value_field_len(&selection.shown(record)))
        .sum()
}

/// The entries of a [`Piece::Listed`].
pub fn entries<N>(records: &[Arc<Record<N>>]) -> impl Iterator<Item = Entry<'_>> {
    records.iter().map(|record| Entry::from(&**record))
}
