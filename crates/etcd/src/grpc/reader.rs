//! Reads a call's request messages.

use std::time::Duration;

use axum::body::Body;
use bytes::{Buf, Bytes};
use futures::FutureExt;
use http_body_util::BodyExt;
use prost::Message;
use tidemark_kv::Error;
use tidemark_net::{Charge, FlowId, Peer, Permit, Queue, threads};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use super::framing::{PREFIX_BYTES, claimed};
use super::gzip;

/// How long a call may take to send its only message, or the rest of any that it has begun.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// A message up to this size takes nothing from the shared budget while its connection has room for it,
/// so large writes never crowd out reads and ordinary writes.
const UNMETERED_BYTES: usize = 64 << 10;

/// The receiving half of a call.
pub struct RequestReader {
    body: Body,
    /// Received, and not yet part of `partial`.
    unread: Bytes,
    /// The start of the next prefix or message, if it straddles frames.
    partial: Vec<u8>,
    /// Known once the prefix is complete.
    length: Option<usize>,
    announces_gzip: bool,
    is_compressed: bool,
    /// A whole message that is yet to be inflated.
    compressed: Option<Bytes>,
    budget: Queue,
    flow: FlowId,
    peer: Peer,
    claim: Option<Permit>,
    /// The latest message's place in its connection's memory. It is empty if the budget counts that message,
    /// and `None` if nothing does, because the message arrived whole.
    room: Option<Charge>,
    /// Set while a message is incomplete.
    deadline: Option<Instant>,
}

impl RequestReader {
    /// Large messages count against `budget`, in bytes, for as long as any part of them lives.
    pub fn new(body: Body, announces_gzip: bool, budget: Queue, flow: FlowId, peer: Peer) -> Self {
        Self {
            body,
            unread: Bytes::new(),
            partial: Vec::new(),
            length: None,
            announces_gzip,
            is_compressed: false,
            compressed: None,
            budget,
            flow,
            peer,
            claim: None,
            room: None,
            deadline: None,
        }
    }

    /// The encoded request of a call that has exactly one.
    pub async fn only(&mut self, max_bytes: usize) -> Result<Bytes, Status> {
        tokio::time::timeout(REQUEST_TIMEOUT, self.next_encoded(max_bytes))
            .await
            .map_err(too_late)??
            .ok_or_else(|| Status::internal("tidemark: the call carried no request"))
    }

    /// Counts the request that [`Self::only`] has returned, until the result is dropped. It has `length` bytes.
    pub fn keep_counted(
        mut self,
        length: usize,
    ) -> Result<(Option<Charge>, Option<Permit>), Error> {
        let counted = self.room.take().filter(|_| !self.is_compressed);
        let unmetered = if length > UNMETERED_BYTES { 0 } else { length };
        match counted.or_else(|| self.peer.connection.hold_input(unmetered)) {
            Some(room) => Ok((Some(room), None)),
            // To wait for the budget would leave the request uncounted meanwhile.
            None => match self.budget.try_admit(self.flow, length) {
                Some(claim) => Ok((None, Some(claim))),
                None => Err(Error::TooManyRequests),
            },
        }
    }

    /// The next message, or `None` once the client has finished sending. Safe to cancel.
    pub async fn next<M: Message + Default>(
        &mut self,
        max_bytes: usize,
    ) -> Result<Option<M>, Status> {
        let message = self.next_encoded(max_bytes).await?;
        self.room = None;
        // Each message is a request of its own, and the stream may be older than the client's trust.
        if message.is_some() && !self.peer.confirm_trust() {
            return Err(Status::unavailable(
                "tidemark: this connection's certificate is no longer trusted",
            ));
        }
        message.map(decode).transpose()
    }

    async fn next_encoded(&mut self, max_bytes: usize) -> Result<Option<Bytes>, Status> {
        if self.compressed.is_none() {
            match self.next_as_sent(max_bytes).await? {
                Some(message) if self.is_compressed => self.compressed = Some(message),
                plain => return Ok(plain),
            }
        }
        let plain = Box::pin(self.inflate(max_bytes)).await;
        (self.compressed, self.claim) = (None, None);
        plain.map(Some)
    }

    async fn inflate(&mut self, max_bytes: usize) -> Result<Bytes, Status> {
        let message = self.compressed.clone().expect("the caller put it there");
        let length = within(gzip::stated_length(&message)?, max_bytes)?;
        if length.max(message.len()) <= UNMETERED_BYTES {
            return gzip::inflate(&message, length);
        }
        let mut claim = match self.claim.take() {
            Some(claim) => claim,
            None => take_memory(&self.budget, self.flow, length).await?,
        };
        threads::run_pooled(async move {
            let plain = gzip::inflate(&message, length)?;
            claim.resize(length.min(claim.seats()));
            Ok(claimed(plain, claim))
        })
        .await
    }

    async fn next_as_sent(&mut self, max_bytes: usize) -> Result<Option<Bytes>, Status> {
        let length = match self.length {
            Some(length) => length,
            None => match self.take(PREFIX_BYTES).await? {
                Some(mut prefix) => {
                    self.is_compressed = self.is_compression_flag(prefix.get_u8())?;
                    *self
                        .length
                        .insert(within(prefix.get_u32() as usize, max_bytes)?)
                }
                None => return Ok(None),
            },
        };
        if self.room.is_none() && length > self.unread.len().min(UNMETERED_BYTES) {
            self.room = Some(Box::pin(self.make_room(length, max_bytes)).await?);
        }
        let message = match self.take(length).now_or_never() {
            Some(whole) => whole,
            None => Box::pin(self.await_rest(length)).await,
        };
        let mut message = message?.ok_or_else(cut_short)?;
        (self.length, self.deadline) = (None, None);
        if let Some(claim) = self.claim.take_if(|_| !self.is_compressed) {
            message = claimed(message, claim);
        }
        Ok(Some(message))
    }

    /// Has the connection or else the budget count a message, before any more of it is read.
    async fn make_room(&mut self, length: usize, max_bytes: usize) -> Result<Charge, Error> {
        if length <= UNMETERED_BYTES
            && let Some(room) = self.peer.connection.hold_input(length)
        {
            return Ok(room);
        }
        // It takes all that it may need at once. Messages that each held a part and waited for
        // the rest would wait for each other.
        let bytes = length + if self.is_compressed { max_bytes } else { 0 };
        self.claim = Some(take_memory(&self.budget, self.flow, bytes).await?);
        Ok(Charge::default())
    }

    async fn await_rest(&mut self, length: usize) -> Result<Option<Bytes>, Status> {
        let deadline = *self
            .deadline
            .get_or_insert_with(|| Instant::now() + REQUEST_TIMEOUT);
        (timeout_at(deadline, self.take(length)).await).map_err(too_late)?
    }

    fn is_compression_flag(&self, flag: u8) -> Result<bool, Status> {
        match flag {
            0 => Ok(false),
            1 if self.announces_gzip => Ok(true),
            1 => Err(Status::internal(
                "tidemark: a message is compressed, but the call has no grpc-encoding",
            )),
            _ => Err(Status::internal(format!(
                "tidemark: a message begins with the unknown flag {flag}"
            ))),
        }
    }

    /// Exactly `length` bytes, or `None` if the body ends before the first of them.
    async fn take(&mut self, length: usize) -> Result<Option<Bytes>, Status> {
        loop {
            if self.partial.is_empty() && self.unread.len() >= length {
                return Ok(Some(self.unread.split_to(length)));
            }
            let missing = length - self.partial.len();
            if !self.unread.is_empty() {
                self.partial.reserve_exact(missing);
                self.partial
                    .extend_from_slice(&self.unread.split_to(missing.min(self.unread.len())));
            }
            if self.partial.len() == length {
                return Ok(Some(std::mem::take(&mut self.partial).into()));
            }
            match self.body.frame().await {
                Some(Ok(frame)) => self.unread = frame.into_data().unwrap_or_default(),
                Some(Err(error)) => return Err(Status::cancelled(error.to_string())),
                None if self.partial.is_empty() => return Ok(None),
                None => return Err(cut_short()),
            }
        }
    }
}

/// Decodes a request.
pub fn decode<M: Message + Default>(encoded: Bytes) -> Result<M, Status> {
    const TOO_DEEP: &str = "recursion limit reached";
    // A request that nests too deeply is well formed, and only over a limit. prost has no type for that.
    M::decode(encoded).map_err(|error| match error.to_string() {
        error if error.ends_with(TOO_DEEP) => {
            Status::invalid_argument(format!("tidemark: {TOO_DEEP}"))
        }
        error => Status::internal(format!("tidemark: {error}")),
    })
}

fn within(length: usize, max_bytes: usize) -> Result<usize, Status> {
    if length > max_bytes {
        Err(Error::RequestTooLarge.into())
    } else {
        Ok(length)
    }
}

fn too_late(_: Elapsed) -> Status {
    Status::deadline_exceeded("tidemark: the request did not arrive in time")
}

fn cut_short() -> Status {
    Status::internal("tidemark: the request ends inside a message")
}

async fn take_memory(budget: &Queue, flow: FlowId, bytes: usize) -> Result<Permit, Error> {
    budget
        .admit(flow, bytes, 0)
        .await
        .or(Err(Error::TooManyRequests))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::executor::block_on;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Everything that a reader yields when `bytes` arrive `step` at a time.
    fn read(bytes: &[u8], step: usize) -> Result<Vec<Bytes>, tonic::Code> {
        let frames: Vec<_> = bytes
            .chunks(step)
            .map(|frame| Ok::<_, Infallible>(frame.to_vec()))
            .collect();
        let body = Body::from_stream(futures::stream::iter(frames));
        let mut reader = RequestReader::new(
            body,
            true,
            crate::front::budget(0),
            FlowId::SERVER,
            Peer::detached(tidemark_net::Caller::anonymous()),
        );
        std::iter::from_fn(|| block_on(reader.next(1000)).transpose())
            .map(|message| message.map_err(|status| status.code()))
            .collect()
    }

    fn gzipped(plain: &[u8]) -> Vec<u8> {
        let mut message = Vec::new();
        let mut encoder = flate2::read::GzEncoder::new(plain, flate2::Compression::fast());
        std::io::copy(&mut encoder, &mut message).unwrap();
        [&[1], &(message.len() as u32).to_be_bytes()[..], &message].concat()
    }

    #[test]
    fn a_gzipped_message_is_inflated_up_to_the_limit_and_no_further() {
        let value = Bytes::from(vec![7; 997]);
        let mut stream = gzipped(&value.encode_to_vec());
        crate::grpc::framing::put_message(&mut stream, &value).unwrap();
        assert_eq!(read(&stream, 7).unwrap(), [value.clone(), value]);

        let mut bomb = gzipped(&[0; 50_000]);
        assert_eq!(read(&bomb, 7), Err(tonic::Code::InvalidArgument));
        let end = bomb.len();
        bomb[end - 4..].copy_from_slice(&10_u32.to_le_bytes());
        assert_eq!(read(&bomb, 7), Err(tonic::Code::Internal));
        assert_eq!(read(&[1, 0, 0, 0, 1, 0], 7), Err(tonic::Code::Internal));
    }

    #[tokio::test]
    async fn gzipped_messages_that_fill_their_clients_share_do_not_wait_for_each_other() {
        let noise = (0..25_000_u64).map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_be_bytes()));
        let value = Bytes::from_iter(noise.flat_map(u64::to_be_bytes));
        let sent = Bytes::from(gzipped(&value.encode_to_vec()));
        let budget = crate::front::budget(4 << 20);
        let peer = Peer::detached(tidemark_net::Caller::anonymous());
        let reads = (0..8).map(|_| {
            // Every reader has begun its message before any has all of it.
            let pieces = futures::stream::iter([sent.slice(..100), sent.slice(100..)]);
            let pieces = futures::StreamExt::then(pieces, async |piece| {
                tokio::task::yield_now().await;
                Ok::<_, Infallible>(piece)
            });
            let body = Body::from_stream(pieces);
            let mut reader =
                RequestReader::new(body, true, budget.clone(), peer.flow(), peer.clone());
            async move { reader.only(300_000).await.map(drop).map_err(|it| it.code()) }
        });
        assert_eq!(futures::future::join_all(reads).await, [Ok(()); 8]);
    }

    #[tokio::test(start_paused = true)]
    async fn incomplete_messages_count_against_their_connection_and_have_a_deadline() {
        let peer = Peer::detached(tidemark_net::Caller::anonymous());
        let begun = Bytes::from([&[0][..], &(UNMETERED_BYTES as u32).to_be_bytes(), &[7]].concat());
        let reads = (0..1100).map(|_| {
            let start = futures::stream::iter([Ok::<_, Infallible>(begun.clone())]);
            let body =
                Body::from_stream(futures::StreamExt::chain(start, futures::stream::pending()));
            let budget = crate::front::budget(0);
            let mut reader = RequestReader::new(body, false, budget, peer.flow(), peer.clone());
            async move { reader.next::<Bytes>(1 << 20).await.unwrap_err().code() }
        });
        let reads = tokio::time::timeout(2 * REQUEST_TIMEOUT, futures::future::join_all(reads));
        let codes = reads.await.expect("they wait for ever");
        let count = |code| codes.iter().filter(|it| **it == code).count();
        assert_eq!(count(tonic::Code::DeadlineExceeded), 1024);
        assert_eq!(count(tonic::Code::ResourceExhausted), 76);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_overfills_its_connection_takes_turns_in_the_budget() {
        let mut sent = Vec::new();
        crate::grpc::framing::put_message(&mut sent, &Bytes::from(vec![7; 60_000])).unwrap();
        let (sent, budget) = (Bytes::from(sent), crate::front::budget(64 << 20));
        let peer = Peer::detached(tidemark_net::Caller::anonymous());
        let reads = (0..2000).map(|_| {
            // Every reader has begun its message before any has all of it.
            let pieces = futures::stream::iter([sent.slice(..100), sent.slice(100..)]);
            let pieces = futures::StreamExt::then(pieces, async |piece| {
                tokio::time::sleep(Duration::from_millis(1)).await;
                Ok::<_, Infallible>(piece)
            });
            let body = Body::from_stream(pieces);
            let mut reader =
                RequestReader::new(body, false, budget.clone(), peer.flow(), peer.clone());
            async move {
                let request = reader.only(1 << 20).await.unwrap();
                let _counted = reader.keep_counted(request.len()).unwrap();
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
        futures::future::join_all(reads).await;
    }

    proptest! {
        #[test]
        fn messages_survive_any_framing(messages in vec(vec(any::<u8>(), 0..40), 0..6), step in 1..100_usize) {
            let mut bytes = Vec::new();
            for message in &messages {
                crate::grpc::framing::put_message(&mut bytes, message).unwrap();
            }
            prop_assert_eq!(read(&bytes, step).unwrap(), messages);
            if let [cut @ .., _] = &bytes[..] {
                prop_assert_eq!(read(cut, step), Err(tonic::Code::Internal));
            }
        }

        #[test]
        fn garbage_reads_the_same_however_it_is_framed(bytes in vec(prop_oneof![4 => Just(0), 1 => 0..12_u8], 0..60), step in 1..9_usize) {
            prop_assert_eq!(read(&bytes, step), read(&bytes, 100));
        }
    }
}
