//! Puts conditions into a caller's transaction, and takes their traces out of the answer.

use bytes::{Buf, BufMut, Bytes};
use futures::{StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use prost::encoding::decode_varint;
use tidemark_kv::{Error, StepResult, TxnOutcome};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, RequestOp, TxnRequest};
use tonic::Status;
use tonic::body::Body;

use crate::access::Footprint;
use crate::delivery::Answer;
use crate::grpc::PREFIX_BYTES;
use crate::write_error::unreachable;

/// No member could decode a command that nests 50 deep, and the store may add a level too.
const MAX_DEPTH: usize = 39;
/// More than all that comes before the caller's own part of an answer.
const ENVELOPE_BYTES: usize = 256;
/// The tag of every answer's header.
const HEADER: u8 = 1 << 3 | 2;
/// `TxnResponse.succeeded`, if it is true.
const SUCCEEDED: [u8; 2] = [2 << 3, 1];

/// What a right to write rests on.
pub struct Conditions(pub(super) Vec<Compare>);

/// How conditions have been added to the caller's transaction.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// There were none.
    Unchanged,
    /// It had no compares, so it fails only for the conditions. It may then have as many operations as etcd
    /// allows, which one with a nested transaction may not.
    Merged,
    /// Its failure branch has also become a nested transaction, with only the conditions.
    Nested,
    /// Its failure branch only reads, and now begins with an empty transaction that has the conditions. etcd
    /// gives a nested transaction only the room that the outer one leaves, which may be too little for the reads.
    Prefaced,
}

impl Conditions {
    /// A transaction that runs `request` if they hold, and otherwise does nothing.
    ///
    /// It would be simpler to nest all of `request`, but older etcds count no nested put against their quota.
    pub fn impose_on(
        self,
        mut request: TxnRequest,
        footprint: &Footprint,
    ) -> Result<(TxnRequest, Form), Error> {
        let form = if request.compare.is_empty() {
            request.failure.clear();
            Form::Merged
        } else if self.0.is_empty() {
            Form::Unchanged
        } else if footprint.depth > MAX_DEPTH {
            return Err(Error::TooManyOperations);
        } else {
            let is_read = |it: &RequestOp| matches!(it.request, Some(Request::RequestRange(_)));
            let (success, form) = match request.failure.iter().all(is_read) {
                true => (Vec::new(), Form::Prefaced),
                false => (std::mem::take(&mut request.failure), Form::Nested),
            };
            let nested = Some(Request::RequestTxn(TxnRequest {
                compare: self.0.clone(),
                success,
                failure: Vec::new(),
            }));
            request.failure.insert(0, RequestOp { request: nested });
            form
        };
        request.compare.extend(self.0);
        Ok((request, form))
    }
}

impl Form {
    /// The outcome of the caller's transaction. `None` if the conditions did not hold.
    pub fn own_outcome(self, mut outcome: TxnOutcome) -> Option<TxnOutcome> {
        if outcome.succeeded || self == Self::Unchanged {
            return Some(outcome);
        }
        let mut results = std::mem::take(&mut outcome.results).into_iter();
        let StepResult::Txn(nested) = results.next()? else {
            unreachable!("the failure branch begins with the nested transaction");
        };
        outcome.results = nested.results.into_iter().chain(results).collect();
        nested.succeeded.then_some(outcome)
    }

    /// The same for etcd's `answer`, which may be too large to hold. With `is_alone`, the caller has sent
    /// only the transaction's one operation.
    pub async fn own_answer(
        self,
        answer: Answer,
        is_alone: bool,
    ) -> Result<Option<Answer>, Status> {
        if self == Self::Unchanged {
            return Ok(Some(answer));
        }
        let (head, mut body) = answer.into_parts();
        let (mut start, mut trailers) = (Vec::new(), None);
        while start.len() < ENVELOPE_BYTES
            && trailers.is_none()
            && let Some(frame) = body.frame().await
        {
            match frame.map_err(unreachable)?.into_data() {
                Ok(data) => start.extend_from_slice(&data),
                Err(last) => trailers = Some(last),
            }
        }
        // With no message, the trailers have the refusal.
        let data = match &start[..] {
            [] => None,
            start => match own_start(start, is_alone) {
                Some(Start::Own(own)) => Some(Frame::data(own)),
                Some(Start::Void) => return Ok(None),
                None => return Err(unreachable("its answer is incomplete")),
            },
        };
        let frames = stream::iter(data.into_iter().chain(trailers).map(Ok));
        let whole = StreamBody::new(frames.chain(BodyStream::new(body)));
        Ok(Some(Answer::from_parts(head, Body::new(whole))))
    }
}

enum Start {
    /// The conditions did not hold.
    Void,
    /// The start of the caller's answer.
    Own(Bytes),
}

/// Reads the start of a `framed` answer to a conditional transaction. The caller's own part is the rest of
/// the message, and gets the outer header.
fn own_start(framed: &[u8], is_alone: bool) -> Option<Start> {
    let ([0, length @ ..], message) = framed.split_first_chunk::<PREFIX_BYTES>()? else {
        return None;
    };
    let length = u32::from_be_bytes(*length) as usize;
    let (header, rest) = split_header(message)?;
    let own = match rest.strip_prefix(&SUCCEEDED) {
        Some(responses) if is_alone => first_response(responses)?,
        Some(_) => rest,
        None => {
            // A prefaced branch's own responses follow the nested answer, just where those inside it would be.
            let nested = match rest {
                [] if message.len() == length => rest,
                _ => first_response(rest)?,
            };
            match nested.strip_prefix(&SUCCEEDED) {
                Some(responses) => responses,
                None if nested.len() < SUCCEEDED.len() && message.len() < length => return None,
                None => return Some(Start::Void),
            }
        }
    };
    let removed = message.len() - header.len() - own.len();
    let mut start = vec![0];
    start.put_u32(length.checked_sub(removed)? as u32);
    start.put(header.chain(own));
    Some(Start::Own(start.into()))
}

/// What follows the header of the first answer among `responses`.
fn first_response(mut responses: &[u8]) -> Option<&[u8]> {
    // The tags and lengths of `TxnResponse.responses`, and of the one field of that `ResponseOp`.
    for _ in 0..4 {
        decode_varint(&mut responses).ok()?;
    }
    Some(split_header(responses)?.1)
}

/// The field of a message's header, which may be absent, and what follows it.
fn split_header(message: &[u8]) -> Option<(&[u8], &[u8])> {
    let Some(mut rest) = message.strip_prefix(&[HEADER]) else {
        return Some((&[], message));
    };
    let length = decode_varint(&mut rest).ok()?;
    let following = rest.get(usize::try_from(length).ok()?..)?;
    Some(message.split_at(message.len() - following.len()))
}
