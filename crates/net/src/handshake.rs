//! The server's side of a TLS handshake, and who the client turns out to be.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::TlsAcceptor;

use crate::Caller;
use crate::monitoring::COUNTERS;
use crate::read_ahead::ReadAhead;
use crate::socket::{Io, Socket};
use crate::tls::Tls;
use crate::verifier::{Verifier, explain};

/// The first byte that a TLS client sends. No HTTP request starts with it.
const TLS_HANDSHAKE_RECORD: u8 = 22;
/// The most that is encrypted for one write. With rustls's 64 KiB, a bulk reader is woken four
/// times as often. Only a connection that is behind holds any of it.
const ENCRYPTED_BYTES: usize = 256 << 10;
/// How long a refused client gets to read the alert that says why.
const ALERT_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time between two log lines, so that a fleet with bad certificates cannot fill the disk.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

/// What a client showed in its handshake.
#[derive(Clone, Debug)]
pub enum Certificate {
    /// It showed none, or the port has no TLS.
    Absent,
    /// One of our authorities vouches for this chain. It starts with the client's own certificate.
    Trusted(Arc<[CertificateDer<'static>]>),
    /// It showed one that is not trusted, for this reason. Only an open port lets that through.
    Untrusted(Arc<str>),
}

/// Why a client of a TLS port gets only health checks.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Lack {
    /// It speaks plain text. HAProxy's check does, since it gives a handshake too little time.
    Tls,
    Certificate,
}

/// Who is at the other end of a new connection.
pub(crate) struct Client {
    /// On a TLS port, it has rights only if `certificate` is trusted.
    pub caller: Caller,
    pub certificate: Certificate,
    /// `None` if all its requests go to the service.
    pub lack: Option<Lack>,
}

impl Client {
    pub fn on_plain_port() -> Self {
        Self {
            caller: Caller::anonymous(),
            certificate: Certificate::Absent,
            lack: None,
        }
    }
}

pub(crate) async fn accept(
    tls: &Tls,
    is_open: bool,
    socket: Socket,
    address: SocketAddr,
) -> anyhow::Result<(Box<dyn Io>, Client)> {
    if socket.peek().await? != Some(TLS_HANDSHAKE_RECORD) {
        let client = Client {
            caller: Caller::unauthenticated(),
            certificate: Certificate::Absent,
            lack: Some(Lack::Tls),
        };
        return Ok((Box::new(socket), client));
    }
    let serving = tls.serving().expect("binding needs a certificate");
    let config = if is_open {
        &serving.lenient
    } else {
        &serving.strict
    };
    let accepting = TlsAcceptor::from(config.clone()).accept(ReadAhead::new(socket));
    let mut stream = match accepting.into_fallible().await {
        Ok(stream) => stream,
        Err((error, mut socket)) => {
            complain(&error, address);
            // Closing with bytes unread is a reset, which would destroy the alert that rustls sent.
            let mut sink = tokio::io::sink();
            let draining = tokio::io::copy(&mut socket, &mut sink);
            _ = tokio::time::timeout(ALERT_TIMEOUT, draining).await;
            return Err(error.into());
        }
    };
    stream.get_mut().1.set_buffer_limit(Some(ENCRYPTED_BYTES));
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let certificate = judge(chain, is_open.then_some(&serving.verifier));
    let caller = match &certificate {
        Certificate::Trusted(chain) => Caller::from_certificate(&chain[0])?,
        Certificate::Absent | Certificate::Untrusted(_) => Caller::unauthenticated(),
    };
    let is_trusted = matches!(certificate, Certificate::Trusted(_));
    let lack = (!is_trusted && !is_open).then_some(Lack::Certificate);
    Ok((
        Box::new(stream),
        Client {
            caller,
            certificate,
            lack,
        },
    ))
}

/// `unchecked_by` is the verifier that has yet to see the chain, if the handshake did not check it.
fn judge(chain: &[CertificateDer<'static>], unchecked_by: Option<&Verifier>) -> Certificate {
    let [leaf, intermediates @ ..] = chain else {
        return Certificate::Absent;
    };
    match unchecked_by.map(|verifier| verifier.check(leaf, intermediates, UnixTime::now())) {
        Some(Err(error)) => Certificate::Untrusted(explain(&error).into()),
        Some(Ok(())) | None => Certificate::Trusted(chain.into()),
    }
}

fn complain(error: &io::Error, address: SocketAddr) {
    static LAST_COMPLAINT: Mutex<Option<Instant>> = Mutex::new(None);
    let failures = COUNTERS.failed_handshakes.inc() + 1;
    // Any other failure is a client that hung up.
    let Some(error) = error.get_ref().and_then(|inner| inner.downcast_ref()) else {
        return;
    };
    let mut last = LAST_COMPLAINT.lock();
    if last.is_none_or(|last| last.elapsed() >= COMPLAINT_INTERVAL) {
        *last = Some(Instant::now());
        tracing::warn!(%address, error = explain(error), failures, "a TLS handshake failed");
    }
}
