//! The server's side of a TLS handshake, and who the client turns out to be.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::UnixTime;
use rustls::server::Acceptor;
use tokio_rustls::LazyConfigAcceptor;

use crate::Caller;
use crate::monitoring::COUNTERS;
use crate::read_ahead::ReadAhead;
use crate::socket::{Io, Socket};
use crate::tls::{HTTP2, Tls};
use crate::verifier::{Chain, explain};

/// The most that is encrypted for one write. With rustls's 64 KiB, a bulk reader is woken four
/// times as often. Only a connection that is behind holds any of it.
const ENCRYPTED_BYTES: usize = 256 << 10;
/// How long a refused client gets to read the alert that says why.
const ALERT_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time between two log lines, so that a fleet with bad certificates cannot fill the disk.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

/// Why a client of a TLS port gets only health checks.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Lack {
    /// It speaks plain text. HAProxy's check does, since it gives a handshake too little time.
    Tls,
    Certificate,
    /// Its name is in the file of `--denied`.
    Admission,
}

/// Who is at the other end of a new connection.
pub(crate) struct Client {
    /// On a TLS port, it has rights only if `certificate` is trusted.
    pub caller: Caller,
    pub certificate: Option<Arc<Chain>>,
    /// `None` if all its requests go to the service.
    pub lack: Option<Lack>,
    /// Whether its handshake agreed on HTTP/2, so that it may speak nothing else.
    pub chose_http2: bool,
    /// See [`crate::Peer::proxied_from`].
    pub proxied_from: Option<std::net::IpAddr>,
}

impl Client {
    pub fn on_plain_port() -> Self {
        Self {
            caller: Caller::anonymous(),
            certificate: None,
            lack: None,
            chose_http2: false,
            proxied_from: None,
        }
    }

    pub fn without_tls() -> Self {
        Self {
            caller: Caller::unauthenticated(),
            lack: Some(Lack::Tls),
            ..Self::on_plain_port()
        }
    }
}

/// Calls `answered` once most of the work is done, and before it waits for the client.
pub(crate) async fn accept(
    tls: &Tls,
    is_open: bool,
    socket: Socket,
    address: SocketAddr,
    answered: impl FnOnce(),
) -> anyhow::Result<(Box<dyn Io>, Client)> {
    let serving = tls.serving().expect("binding needs a certificate");
    let began = UnixTime::now();
    let accepting = async {
        let mut reading = LazyConfigAcceptor::new(Acceptor::default(), ReadAhead::new(socket));
        let start = (&mut reading).await;
        let start =
            start.map_err(|error| (error, reading.take_io().expect("it has not been taken")))?;
        let config = serving.config_for(&start.client_hello(), is_open);
        start.into_stream(config).into_fallible().await
    };
    // The first poll answers the hello, which is most of the work.
    let mut accepting = pin!(accepting);
    let begun = futures::poll!(&mut accepting);
    answered();
    let accepted = match begun {
        Poll::Ready(accepted) => accepted,
        Poll::Pending => accepting.await,
    };
    let mut stream = match accepted {
        Ok(stream) => stream,
        Err((error, mut socket)) => {
            COUNTERS.failed_handshakes.inc();
            // Any other failure is a client that hung up.
            if let Some(error) = error.get_ref().and_then(|inner| inner.downcast_ref()) {
                complain(error, address);
            }
            // Closing with bytes unread is a reset, which would destroy the alert that rustls sent.
            let mut sink = tokio::io::sink();
            let draining = tokio::io::copy(&mut socket, &mut sink);
            _ = tokio::time::timeout(ALERT_TIMEOUT, draining).await;
            return Err(error.into());
        }
    };
    stream.get_mut().1.set_buffer_limit(Some(ENCRYPTED_BYTES));
    let certificate = Chain::new(stream.get_ref().1.peer_certificates().unwrap_or_default());
    let trusted = certificate.as_ref().filter(|chain| {
        if !is_open {
            // The handshake's verdict is from no earlier than this.
            serving.authorities.remember(chain, began, Ok(()));
            return true;
        }
        let verdict = serving.authorities.vouch_for(chain, UnixTime::now());
        verdict
            .map_err(|why| complain(&why.into(), address))
            .is_ok()
    });
    let is_trusted = trusted.is_some();
    let caller = match trusted {
        Some(chain) => Caller::from_certificate(chain)?,
        None => Caller::unauthenticated(),
    };
    let (caller, lack) = match is_trusted && tls.denied.contains(caller.name()) {
        true => (Caller::unauthenticated(), Some(Lack::Admission)),
        false => (
            caller,
            (!is_trusted && !is_open).then_some(Lack::Certificate),
        ),
    };
    let chose_http2 = stream.get_ref().1.alpn_protocol() == Some(HTTP2);
    Ok((
        Box::new(stream),
        Client {
            caller,
            certificate,
            lack,
            chose_http2,
            proxied_from: None,
        },
    ))
}

fn complain(error: &rustls::Error, address: SocketAddr) {
    static LAST_COMPLAINT: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST_COMPLAINT.lock();
    if last.is_none_or(|last| last.elapsed() >= COMPLAINT_INTERVAL) {
        *last = Some(Instant::now());
        let failures = COUNTERS.failed_handshakes.get();
        tracing::warn!(%address, error = explain(error), failures, "a TLS handshake failed, or its certificate is not trusted");
    }
}
