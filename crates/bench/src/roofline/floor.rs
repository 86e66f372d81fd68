//! A server that does only what no server can avoid: handshakes, records and one write for each event.
//!
//! It never looks into a request. Every stream is a watch, and a connection's first one belongs to the
//! crowd. It has no rights, selectors, gzip, flow control or timeouts, so it is of no other use.

use std::io::{BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use mio::net::{TcpListener, TcpStream};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig, ServerConnection};

use crate::reader::http2::frame::{self, Header};

const LISTENER: Token = Token(usize::MAX);
const COMMANDS: Token = Token(usize::MAX - 1);
const BACKLOG: i32 = 4096;
/// `:status: 200` in HPACK.
const STATUS_OK: [u8; 1] = [0x88];
/// About the size of one in protobuf.
const BOOKMARK: [u8; 100] = [0; _];

/// The server that `tidemark bench roofline` compares a cache with.
#[derive(clap::Args, Debug)]
#[command(after_help = "Example:\n  tidemark bench floor ca.crt server.crt server.key")]
pub struct Options {
    ca: PathBuf,
    cert: PathBuf,
    key: PathBuf,
}

/// One line on standard input.
#[derive(serde::Serialize, serde::Deserialize)]
pub enum Command {
    /// An event of this many bytes for the first watch of every connection.
    Event(usize),
    /// A bookmark for every watch.
    Bookmarks,
}

struct Client {
    socket: TcpStream,
    tls: ServerConnection,
    /// The start of a frame, or at first what has come of the preface.
    partial: Vec<u8>,
    is_greeted: bool,
    watches: u32,
}

impl Client {
    fn read(&mut self, frames: &mut Vec<u8>) -> Result<()> {
        while match self.tls.read_tls(&mut self.socket) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => false,
            read => read? > 0,
        } {
            self.tls.process_new_packets()?;
            _ = self.tls.reader().read_to_end(&mut self.partial);
        }
        let mut rest = &self.partial[..];
        if let (false, Some(after)) = (self.is_greeted, rest.strip_prefix(frame::PREFACE)) {
            (self.is_greeted, rest) = (true, after);
            frame::write(frames, frame::SETTINGS, 0, 0, &[]);
            frame::write(frames, frame::SETTINGS, frame::ACK, 0, &[]);
        }
        while let Some((header, after)) = rest.split_first_chunk().filter(|_| self.is_greeted)
            && let header = Header::parse(*header)
            && let Some(next) = after.get(header.length as usize..)
        {
            rest = next;
            if let Header {
                kind: frame::HEADERS,
                stream,
                ..
            } = header
            {
                self.watches += 1;
                frame::write(frames, header.kind, frame::END_HEADERS, stream, &STATUS_OK);
                frame::write(frames, frame::DATA, 0, stream, &BOOKMARK);
            }
        }
        self.partial = rest.to_vec();
        self.send(frames)
    }

    /// The load is light enough that a socket is never full.
    fn send(&mut self, frames: &mut Vec<u8>) -> Result<()> {
        self.tls.writer().write_all(frames)?;
        frames.clear();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}

fn configure(options: &Options) -> Result<Arc<ServerConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&options.ca)?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(
            vec![CertificateDer::from_pem_file(&options.cert)?],
            PrivateKeyDer::from_pem_file(&options.key)?,
        )?;
    config.alpn_protocols = vec![b"h2".into()];
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// Prints its address, and serves on one thread until standard input ends. It answers each command
/// with a line when it is done, and gets no other before that.
pub fn serve(options: &Options) -> Result<()> {
    let config = configure(options)?;
    let mut poll = Poll::new()?;
    let mut listener = TcpListener::bind(SocketAddr::from(([127, 0, 0, 1], 0)))?;
    let inherited = socket2::SockRef::from(&listener);
    inherited.set_tcp_nodelay(true)?;
    inherited.listen(BACKLOG)?;
    (poll.registry()).register(&mut listener, LISTENER, Interest::READABLE)?;
    (poll.registry()).register(&mut SourceFd(&0), COMMANDS, Interest::READABLE)?;
    println!("{}", listener.local_addr()?);

    let (mut clients, mut frames) = (Vec::<Client>::new(), Vec::new());
    let mut events = Events::with_capacity(256);
    loop {
        match poll.poll(&mut events, None) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            polled => polled?,
        }
        for event in &events {
            match event.token() {
                LISTENER => {
                    while let Ok((mut socket, _)) = listener.accept() {
                        let token = Token(clients.len());
                        (poll.registry()).register(&mut socket, token, Interest::READABLE)?;
                        clients.push(Client {
                            socket,
                            tls: ServerConnection::new(config.clone())?,
                            partial: Vec::new(),
                            is_greeted: false,
                            watches: 0,
                        });
                    }
                }
                COMMANDS => {
                    let Some(line) = std::io::stdin().lock().lines().next() else {
                        return Ok(());
                    };
                    obey(&serde_json::from_str(&line?)?, &mut clients, &mut frames)?;
                    println!("done");
                }
                Token(number) => clients[number].read(&mut frames).context("reading")?,
            }
        }
    }
}

fn obey(command: &Command, clients: &mut [Client], frames: &mut Vec<u8>) -> Result<()> {
    let (payload, watches) = match *command {
        Command::Event(bytes) => (vec![0; bytes], 1),
        Command::Bookmarks => (BOOKMARK.to_vec(), u32::MAX),
    };
    clients.iter_mut().try_for_each(|client| {
        for watch in 0..client.watches.min(watches) {
            frame::write(frames, frame::DATA, 0, 2 * watch + 1, &payload);
        }
        client.send(frames)
    })
}
