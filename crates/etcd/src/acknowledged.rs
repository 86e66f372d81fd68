//! The writes that this server has passed on and acknowledged, and may not have applied yet.
//!
//! etcd applies a write before it answers, so a client's next read there sees it even if the read is
//! serializable. Here the answer leaves at once, and it is that read which waits.

use futures::{StreamExt, stream};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use parking_lot::Mutex;
use prost::Message;
use tidemark_history::Revision;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::ResponseHeader;
use tonic::Status;
use tonic::body::Body;

use crate::front::HistoryKey;
use crate::grpc::PREFIX_BYTES;

/// An answer's header lies within this many bytes of its start.
pub const HEADER_BYTES: usize = 128;
const LAGS: &str = "tidemark: the upstream server lacks an acknowledged write";

/// The writes that a server's serializable reads must include.
#[derive(Default)]
pub struct Acknowledged {
    /// The latest such write, until it is settled.
    unsettled: Mutex<Option<Write>>,
    /// The same for good, since an upstream server may lag behind this one.
    latest: Mutex<Option<Write>>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Write(HistoryKey, Revision);

impl Write {
    /// Whether an answer with this `header` may lack it. Another history owes it nothing.
    pub fn may_be_missing_from(self, header: Option<ResponseHeader>) -> bool {
        let Write((identity, _), at) = self;
        header.is_none_or(|it| it.cluster_id == identity && Revision(it.revision) < at)
    }
}

impl Acknowledged {
    /// Call with the start of a framed answer, before the client can have all of it.
    pub fn note(&self, era: u64, framed: &[u8]) {
        if let Some(header) = header_of(framed) {
            self.note_header(era, header);
        }
    }

    /// The same for an answer that has been decoded.
    pub fn note_header(&self, era: u64, header: ResponseHeader) {
        let (history, revision) = ((header.cluster_id, era), Revision(header.revision));
        for record in [&self.unsettled, &self.latest] {
            let mut record = record.lock();
            // Answers can overtake each other.
            if record.is_none_or(|Write(of, at)| of != history || at < revision) {
                *record = Some(Write(history, revision));
            }
        }
    }

    /// The latest write, unless it is from before `era`. A restored etcd owes that one nothing.
    pub fn latest(&self, era: u64) -> Option<Write> {
        self.latest.lock().filter(|Write((_, of), _)| *of >= era)
    }

    /// The latest write, if a view of `history` at `revision` may lack it.
    pub fn missing_from(&self, history: HistoryKey, revision: Revision) -> Option<Write> {
        (self.unsettled.lock()).filter(|&Write(of, at)| of != history || at > revision)
    }

    /// Call after a barrier that began after `write`. If that was made in a history which has since
    /// been replaced, no view will ever reach it.
    pub fn settle(&self, write: Write) {
        self.unsettled.lock().take_if(|latest| *latest == write);
    }
}

/// Every answer of etcd's begins with its header, as field 1.
pub fn header_of(framed: &[u8]) -> Option<ResponseHeader> {
    let field = framed.get(PREFIX_BYTES..)?.strip_prefix(&[0x0a])?;
    ResponseHeader::decode_length_delimited(field).ok()
}

/// The header of an `answer`, if its first frame has it, and the answer whole.
pub async fn peek(answer: http::Response<Body>) -> (Option<ResponseHeader>, http::Response<Body>) {
    let (head, mut body) = answer.into_parts();
    let first = body.frame().await;
    let header = (first.as_ref()).and_then(|it| header_of(it.as_ref().ok()?.data_ref()?));
    let whole = StreamBody::new(stream::iter(first).chain(BodyStream::new(body)));
    (header, http::Response::from_parts(head, Body::new(whole)))
}

/// Returns upstream's `answer` to a read, unless it may lack `write`.
pub async fn require(
    write: Write,
    answer: http::Response<Body>,
) -> Result<http::Response<Body>, Status> {
    match peek(answer).await {
        (header, _) if write.may_be_missing_from(header) => Err(Status::unavailable(LAGS)),
        (_, answer) => Ok(answer),
    }
}

/// Whether a serializable read may have failed only because the server that got it lags.
pub fn is_due_to_lag(failure: &Status) -> bool {
    failure.message() == LAGS || Error::FutureRevision.is(failure)
}

#[test]
fn a_restored_etcd_owes_nothing_to_a_write_of_the_lost_history() {
    let header = ResponseHeader {
        cluster_id: 7,
        revision: 50,
        ..ResponseHeader::default()
    };
    let acknowledged = Acknowledged::default();
    let field = header.encode_length_delimited_to_vec();
    acknowledged.note(1, &[&[0; PREFIX_BYTES][..], &[0x0a], &field].concat());
    assert!(acknowledged.latest(1).is_some());
    assert!(acknowledged.latest(2).is_none());
}
