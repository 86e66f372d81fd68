//! How Tidemark's processes listen, dial and know who is calling.
//!
//! [`SecurityArgs`] loads a [`Security`], which binds a [`Listener`] and makes a [`Dialer`].
//! [`serve`] speaks HTTP/1.1, HTTP/2 and gRPC on that one port, and hands every request a [`Peer`].
//! What a [`Caller`] may do is decided here; refusing a request is up to the service.
//! [`threads`] keeps heavy work away from the threads that serve.

mod accept;
mod address;
mod arrivals;
mod beat;
mod body_source;
mod caller;
mod capacity;
mod chunked;
mod coarse;
mod connection;
mod dedicated_pool;
mod denied;
mod dialer;
mod dials;
mod duration;
mod fair;
mod first_to_answer;
mod greeting;
mod handshake;
mod held_open;
mod http1_client;
mod http2;
mod inherited;
mod limits;
mod link_delay;
mod liveness;
pub mod monitoring;
mod not_serving;
mod opening;
mod outbox;
mod over_limit;
mod own_address;
mod p521;
mod pem_file;
pub mod pki;
mod preface;
mod proxy_protocol;
mod raw_target;
mod read_ahead;
mod recheck;
mod refusal;
mod scheduler;
mod security;
mod server;
mod socket;
mod steering;
mod tally;
mod task;
pub mod threads;
mod tls;
mod upgrade;
mod verifier;
mod waiting_pool;
mod web_pages;
mod window;
mod wire;

pub use accept::Listener;
pub use address::{is_loopback_url, parse_endpoint, parse_url, resolve_address};
pub use arrivals::Arrivals;
pub use beat::next_beat;
pub use body_source::ForwardedBody;
pub use caller::{Caller, Role};
pub use capacity::{Descriptor, raise_open_file_limit};
pub use coarse::CoarseClock;
pub use connection::{Connection, Peer, State};
pub use dedicated_pool::DedicatedPool;
pub use dialer::{CACHE_AGENT, ConnectRule, Dialer, endpoint};
pub use duration::parse_duration;
pub use fair::{
    Account, Identity, Meter, Permit, Policy, Queue, RequestInfo, Usage, Verdict, write_flow,
};
pub use held_open::held_open;
pub use inherited::inherit_sockets;
pub use limits::Limits;
pub use not_serving::{
    HOPS, NOT_SERVING, is_referral, not_serving, not_taken, referral, was_not_taken,
};
pub use own_address::address_towards;
pub use pem_file::PemFile;
pub use proxy_protocol::{Network, proxy_header_length};
pub use scheduler::{Class, Crowd, Joining, Scheduler, Urgent};
pub use security::{DeniedArgs, Security, SecurityArgs};
pub use server::{Responding, Service, serve, serve_stream};
pub use socket::Io;
pub use steering::Steering;
pub use tally::Charge;
pub use tidemark_load::{FlowId, Limits as QueueLimits, Priority, RetryAfter};
pub use upgrade::Upgrade;
pub use verifier::{Authorities, Chain, Subject};
pub use waiting_pool::{WaitingConnection, WaitingPool};

type BoxError = Box<dyn std::error::Error + Send + Sync>;
