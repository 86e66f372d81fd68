//! How much a port takes from its clients, and how long it waits for them.

use std::time::Duration;

/// The most headers of different names in a request. `HeaderMap::insert` panics when the map cannot
/// grow, which names that collide can bring about from 6,554 on. The rest is room for our own.
pub(crate) const MAX_HEADER_NAMES: usize = 6_000;

/// The limits of one port.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For the handshake and the first bytes.
    pub(crate) greeting: Duration,
    /// From the end of one HTTP/1.1 request to the end of the next one's head.
    pub(crate) next_head: Duration,
    pub(crate) head_bytes: usize,
    /// On HTTP/1.1. `None` is hyper's 100, which it parses with no allocation.
    pub(crate) header_count: Option<usize>,
    /// Whether a peer that is alive may go on reading nothing, not even pings, for any time.
    pub(crate) allows_pauses: bool,
    /// Whether HTTP/1.1 headers are written as Go writes them, which scripts may search for.
    pub(crate) capitalizes_headers: bool,
    /// The most HTTP/2 streams on a connection.
    pub(crate) streams: usize,
    /// Whether clients are told of one more, so that they meet a refusal and do not wait for a free one.
    pub(crate) refuses_excess_streams: bool,
    /// How long a client may leave unread an answer that is whole or forwarded. Services time their own streams.
    pub stall: Duration,
}

impl Limits {
    /// The default.
    pub const OWN: Self = Self {
        greeting: Duration::from_secs(10),
        next_head: Duration::from_secs(10),
        head_bytes: 128 << 10,
        header_count: None,
        allows_pauses: false,
        capitalizes_headers: false,
        streams: 10_000,
        refuses_excess_streams: false,
        stall: Duration::from_secs(60),
    };

    /// For a port that takes etcd's place. A gRPC client opens no second connection when the first is
    /// full, and some open a stream for each watch.
    pub const ETCD: Self = Self {
        streams: 100_000,
        refuses_excess_streams: true,
        ..Self::OWN
    };

    /// No stricter than kube-apiserver, for a port that takes its place.
    pub const KUBE_APISERVER: Self = Self {
        greeting: Duration::from_secs(32),
        // Its idle time, and then its time for a head.
        next_head: Duration::from_secs(90 + 32),
        // Go allows 4 KiB beyond the limit that it is given.
        head_bytes: (1 << 20) + (4 << 10),
        header_count: Some(MAX_HEADER_NAMES),
        allows_pauses: true,
        capitalizes_headers: true,
        ..Self::OWN
    };
}
