//! The writes that this server has passed on and acknowledged, and may not have applied yet.
//!
//! etcd applies a write before it answers, so a client's next read there sees it even if the read is
//! serializable. Here the answer leaves at once, and it is that read which waits.

use parking_lot::Mutex;
use prost::Message;
use tidemark_history::Revision;
use tidemark_proto::etcdserverpb::ResponseHeader;

use crate::front::HistoryKey;
use crate::grpc::PREFIX_BYTES;

/// An answer's header lies within this many bytes of its start.
pub const HEADER_BYTES: usize = 128;

/// The latest such write.
#[derive(Default)]
pub struct Acknowledged(Mutex<Option<Write>>);

#[derive(Clone, Copy, PartialEq)]
pub struct Write(HistoryKey, Revision);

impl Acknowledged {
    /// Call with the start of a framed answer, before the client can have all of it.
    pub fn note(&self, era: u64, framed: &[u8]) {
        let Some(header) = header_of(framed) else {
            return;
        };
        let (history, revision) = ((header.cluster_id, era), Revision(header.revision));
        let mut latest = self.0.lock();
        // Answers can overtake each other.
        if latest.is_none_or(|Write(of, at)| of != history || at < revision) {
            *latest = Some(Write(history, revision));
        }
    }

    /// The latest write, if a view of `history` at `revision` may lack it.
    pub fn missing_from(&self, history: HistoryKey, revision: Revision) -> Option<Write> {
        (self.0.lock()).filter(|&Write(of, at)| of != history || at > revision)
    }

    /// Call after a barrier that began after `write`. If that was made in a history which has since
    /// been replaced, no view will ever reach it.
    pub fn settle(&self, write: Write) {
        self.0.lock().take_if(|latest| *latest == write);
    }
}

/// Every answer of etcd's begins with its header, as field 1.
pub fn header_of(framed: &[u8]) -> Option<ResponseHeader> {
    let field = framed.get(PREFIX_BYTES..)?.strip_prefix(&[0x0a])?;
    ResponseHeader::decode_length_delimited(field).ok()
}
