//! How a client comes by a connection. Over HTTP/2, all its readers share one.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;

use super::log::Log;
use super::route::{Attempt, Route};
use super::{Outcome, http2};
use crate::dial::{Dialer, Stream, Target};
use crate::observation::{Interruption, Observation};
use crate::workload::{Class, Dialing, Protocol};

pub enum Sender {
    Http1(Box<Target>, http1::SendRequest<Empty<Bytes>>),
    Http2(http2::Connection),
}

pub struct Connection {
    pub sender: Sender,
    /// Lets a reader that has stopped reading see a reset.
    pub socket: Option<Socket>,
}

pub struct Way {
    pub dialer: Dialer,
    route: Mutex<Route>,
    /// Held by the one reader that dials, where the others do not.
    turn: tokio::sync::Mutex<()>,
    http2: watch::Sender<Option<http2::Connection>>,
}

impl Way {
    pub fn new(dialer: Dialer, route: Route) -> Arc<Self> {
        Arc::new(Self {
            dialer,
            route: Mutex::new(route),
            turn: tokio::sync::Mutex::default(),
            http2: watch::Sender::default(),
        })
    }

    fn shared(&self) -> Option<Connection> {
        let http2 = self.http2.borrow();
        let usable = http2.as_ref().filter(|it| it.takes_requests())?;
        Some(Connection {
            sender: Sender::Http2(usable.clone()),
            socket: None,
        })
    }

    /// Takes the shared connection if it still works. Otherwise makes one attempt at a new one.
    pub async fn connect(
        self: &Arc<Self>,
        class: &Arc<Class>,
        log: &Arc<Log>,
    ) -> Outcome<Connection> {
        let mut changes = self.http2.subscribe();
        if let Some(shared) = self.shared() {
            return Ok(shared);
        }
        if class.dialer == Dialing::Frugal {
            let _turn = self.turn.lock().await;
            return self.dial(class, log).await;
        }
        // Go finishes a handshake even after its request has left over another connection.
        let (way, class, log) = (self.clone(), class.clone(), log.clone());
        let own = tokio::spawn(async move { way.dial(&class, &log).await });
        tokio::select! {
            biased;
            _ = changes.changed() => self.shared().ok_or(Interruption::Broken),
            dialed = own => dialed.expect("a dial does not panic"),
        }
    }

    async fn dial(&self, class: &Class, log: &Log) -> Outcome<Connection> {
        let (mut attempt, mut cause) = (Attempt::default(), Interruption::Unreachable);
        loop {
            if let Some(shared) = self.shared() {
                return Ok(shared);
            }
            let Some(target) = self.route.lock().next(&mut attempt) else {
                return Err(cause);
            };
            // Boxed, or every reader would carry the room for a handshake.
            let (mut stream, socket) = match Box::pin(self.open(&target, class)).await {
                Ok(opened) => opened,
                Err(failure) => {
                    self.route.lock().refused(&attempt);
                    cause = failure;
                    continue;
                }
            };
            log.record(Observation::Connected);
            if let Some(shared) = self.shared() {
                _ = stream.shutdown().await;
                return Ok(shared);
            }
            if let Some(server) = self.route.lock().cache_tried(&attempt) {
                log.record(Observation::OnServer(server));
            }
            self.route.lock().accepted(attempt);
            let sender = Box::pin(self.speak_http(&target, stream, class)).await;
            let sender = sender.map_err(|_| Interruption::Unreachable)?;
            return Ok(Connection { sender, socket });
        }
    }

    async fn open(&self, target: &Target, class: &Class) -> Outcome<(Stream, Option<Socket>)> {
        let unreachable = |_| Interruption::Unreachable;
        let client = self.route.lock().client;
        let stream = target.connect(Some(client)).await.map_err(unreachable)?;
        let socket = (class.stall_seconds > 0.0).then(|| SockRef::from(&stream).try_clone());
        let socket = socket.transpose().map_err(unreachable)?;
        let http2 = class.protocol == Protocol::Http2;
        let secured = (self.dialer).secure(target, stream, http2, class.read_bytes());
        match (secured.await, class.dialer) {
            (Ok(stream), _) => Ok((stream, socket)),
            (Err(_), Dialing::Go) => Err(Interruption::NoHandshake),
            (Err(_), Dialing::Frugal) => Err(Interruption::Unreachable),
        }
    }

    async fn speak_http(
        &self,
        target: &Target,
        stream: Stream,
        class: &Class,
    ) -> io::Result<Sender> {
        if class.protocol != Protocol::Http2 {
            let (sender, connection) = http1::Builder::new()
                .read_buf_exact_size(Some(class.read_bytes()))
                .handshake(TokioIo::new(stream))
                .await
                .map_err(io::Error::other)?;
            tokio::spawn(connection);
            // A copy, because only the route counts as a client of the server.
            return Ok(Sender::Http1(Box::new(target.clone()), sender));
        }
        let connection = http2::Connection::over(stream, &self.dialer, target, class.read_bytes());
        self.http2.send_replace(Some(connection.clone()));
        Ok(Sender::Http2(connection))
    }
}

#[tokio::test]
async fn like_go_each_reader_that_finds_no_connection_dials_its_own() {
    use super::route::Balancer;

    let workload = crate::workload::load("real-nodes", &[], 1.0).unwrap();
    let agents = &workload.phases[0].readers["agents"];
    assert_eq!(agents.dialer, Dialing::Go);
    for (dialing, dials) in [(Dialing::Go, 22), (Dialing::Frugal, 1)] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let servers = Balancer::new(Target::resolve_all(&[url]).await.unwrap());
        let way = Way::new(Dialer::like(dialing, None).unwrap(), Route::new(servers, 0));
        let class = Arc::new(Class {
            protocol: Protocol::Http2,
            dialer: dialing,
            ..Class::default()
        });
        let log = Arc::default();
        // On one thread, every reader asks before the first dial can end.
        let connections = futures::future::join_all((0..22).map(|_| way.connect(&class, &log)));
        assert!(connections.await.iter().all(Result::is_ok));
        listener.set_nonblocking(true).unwrap();
        assert_eq!(listener.incoming().map_while(Result::ok).count(), dials);
    }
}
