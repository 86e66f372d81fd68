//! How Tidemark's processes listen, dial and know who is calling.
//!
//! [`SecurityArgs`] loads a [`Security`], which binds a [`Listener`] and makes a [`Dialer`].
//! [`serve`] speaks HTTP/1.1, HTTP/2 and gRPC on that one port, and hands every request a [`Peer`].
//! What an [`Identity`] may do is decided here; refusing a request is up to the service.
//! [`threads`] keeps heavy work away from the threads that serve.

mod accept;
mod capacity;
mod connection;
mod dialer;
mod identity;
mod inherited;
pub mod monitoring;
pub mod pki;
mod preface;
mod read_ahead;
mod security;
mod server;
mod socket;
pub mod threads;
mod tls;
mod upgrade;

pub use accept::Listener;
pub use capacity::raise_open_file_limit;
pub use connection::{Connection, Peer};
pub use dialer::{Dialer, endpoint, parse_url};
pub use identity::{Identity, Role};
pub use inherited::inherit_sockets;
pub use security::{Security, SecurityArgs};
pub use server::{Service, serve, serve_stream};
pub use socket::Io;
pub use upgrade::Upgrade;

type BoxError = Box<dyn std::error::Error + Send + Sync>;
