//! The keys that a caller may not delete by revoking their lease.

use bytes::Bytes;
use prost::Message;
use tidemark_proto::etcdserverpb::Compare;

/// It goes into the log whole, so that an old log replays alike whatever later releases protect.
#[derive(Clone, PartialEq, Message)]
pub struct Protection {
    /// It is void unless all these hold. They name the records that it was made from.
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Compare>,
    /// A key is protected if it starts with one of these.
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub prefixes: Vec<Bytes>,
    /// So it is if the part after its last slash starts with one of these.
    #[prost(bytes = "bytes", repeated, tag = "3")]
    pub names: Vec<Bytes>,
    /// But not if it starts with one of these.
    #[prost(bytes = "bytes", repeated, tag = "4")]
    pub exceptions: Vec<Bytes>,
}

impl Protection {
    /// Whether `key` is protected.
    pub fn covers(&self, key: &[u8]) -> bool {
        let starts = |text: &[u8], any: &[Bytes]| any.iter().any(|it| text.starts_with(it));
        let slash = key.iter().rposition(|&byte| byte == b'/');
        let is_named = slash.is_some_and(|at| starts(&key[at + 1..], &self.names));
        (is_named || starts(key, &self.prefixes)) && !starts(key, &self.exceptions)
    }
}
