//! Cuts the messages of a forwarded RangeStream into small ones as they arrive.
//!
//! etcd sizes a message by its number of keys, so one can have any size.

use bytes::{Buf, BytesMut};
use http_body_util::BodyExt;
use prost::Message;
use prost::encoding::{WireType, decode_key, decode_varint};
use tidemark_kv::StoreKind;
use tidemark_kv::answer::KVS;
use tidemark_proto::etcdserverpb::RangeResponse;
use tonic::Status;
use tonic::body::Body;

use super::{MESSAGE_BYTES, RANGE_RESPONSE};
use crate::delivery::ending_in;
use crate::grpc::PREFIX_BYTES;
use crate::pass_on::ended;
use crate::write_error::unreachable;

/// The most that a field's tag and the number after it take.
const FIELD_HEAD_BYTES: usize = 15;

pub struct RangePieces {
    body: Body,
    store: StoreKind,
    received: BytesMut,
    /// What is left of upstream's present message.
    remaining: usize,
    /// The tag and length of its one field are yet to be read.
    is_at_start: bool,
}

impl RangePieces {
    pub fn new(body: Body, store: StoreKind) -> Self {
        Self {
            body,
            store,
            received: BytesMut::new(),
            remaining: 0,
            is_at_start: false,
        }
    }

    /// Begins upstream's next message. False if the stream has ended well.
    pub async fn begin_message(&mut self) -> Result<bool, Status> {
        if !self.receive(1).await? {
            return Ok(false);
        }
        self.require(PREFIX_BYTES).await?;
        if self.received.get_u8() != 0 {
            return Err(malformed("it is compressed"));
        }
        self.remaining = self.received.get_u32() as usize;
        self.is_at_start = true;
        Ok(true)
    }

    /// Adds the message's next fields to `response`. True if it has stopped before a further key.
    pub async fn read_into(&mut self, response: &mut RangeResponse) -> Result<bool, Status> {
        let before = self.remaining;
        while self.remaining > 0 {
            let limit = self.remaining.min(FIELD_HEAD_BYTES);
            self.require(limit).await?;
            let mut head = &self.received[..limit];
            let (tag, kind) = decode_key(&mut head).map_err(malformed)?;
            let number = decode_varint(&mut head).map_err(malformed)?;
            let head_bytes = limit - head.len();
            let length = match kind {
                WireType::Varint => head_bytes,
                WireType::LengthDelimited if number <= (self.remaining - head_bytes) as u64 => {
                    head_bytes + number as usize
                }
                _ => return Err(malformed("a field has an unknown type or a wrong length")),
            };
            if std::mem::take(&mut self.is_at_start) {
                if (tag, length) != (RANGE_RESPONSE, self.remaining) {
                    return Err(malformed("a message is not one range response"));
                }
                self.received.advance(head_bytes);
                self.remaining -= head_bytes;
            } else if tag == KVS && before - self.remaining >= MESSAGE_BYTES {
                return Ok(true);
            } else {
                self.require(length).await?;
                let field = self.received.split_to(length).freeze();
                response.merge(field).map_err(malformed)?;
                self.remaining -= length;
            }
        }
        Ok(false)
    }

    async fn require(&mut self, bytes: usize) -> Result<(), Status> {
        self.receive(bytes).await?.then_some(()).ok_or_else(ended)
    }

    /// False if the stream ends well before so many `bytes` are at hand.
    async fn receive(&mut self, bytes: usize) -> Result<bool, Status> {
        while self.received.len() < bytes {
            let frame = self.body.frame().await.ok_or_else(ended)?;
            match frame.map_err(unreachable)?.into_data() {
                Ok(data) => self.received.extend_from_slice(&data),
                Err(last) => {
                    ending_in(last.trailers_ref(), self.store)?;
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

fn malformed(why: impl std::fmt::Display) -> Status {
    Status::internal(format!("tidemark: upstream's answer is malformed: {why}"))
}
