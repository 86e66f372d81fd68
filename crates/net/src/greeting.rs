//! Takes a new connection as far as its first request: the balancer's header, the wait for a turn, the
//! TLS handshake, and the choice of protocol.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Semaphore;

use crate::Network;
use crate::capacity::CAPACITY;
use crate::dials::{Dials, FirstRequests, Outcome, Ticket};
use crate::handshake::{self, Client};
use crate::monitoring::COUNTERS;
use crate::opening::Opening;
use crate::preface::Sniffed;
use crate::socket::{Io, Socket};
use crate::threads::{self, run_handshake};
use crate::tls::Tls;
use crate::window::Window;

/// What one port needs for that.
pub(crate) struct Greeter {
    pub tls: Option<Arc<Tls>>,
    /// See [`Listener::open_to_all`](crate::Listener::open_to_all).
    pub is_open: bool,
    pub balancers: Vec<Network>,
    pub trusts_balancers: bool,
    pub dials: Arc<Dials>,
    pub window: Window,
}

/// A connection whose client has begun to speak HTTP.
pub(crate) struct Speaking {
    pub io: Sniffed,
    pub is_http2: bool,
    /// For HTTP/2 to count in.
    pub first_requests: FirstRequests,
}

impl Speaking {
    pub async fn wait(io: Box<dyn Io>) -> anyhow::Result<Self> {
        let mut io = Sniffed::new(io);
        let (is_http2, first_requests) = (io.is_http2().await?, FirstRequests::default());
        first_requests.store((!is_http2).into(), Relaxed);
        Ok(Self {
            io,
            is_http2,
            first_requests,
        })
    }
}

impl Greeter {
    /// `None` if nobody waits for the connection. That is most of a storm's, and an error costs more to make.
    pub async fn greet(
        self: &Arc<Self>,
        mut socket: Socket,
        address: SocketAddr,
        is_over_limit: bool,
    ) -> anyhow::Result<Option<(Speaking, Client)>> {
        let opening = Opening::read(&mut socket, address, &self.balancers);
        if self.tls.is_none() {
            let opening = opening.await?;
            if opening.is_proxied {
                socket.note_proxy();
            }
            let speaking = Speaking::wait(Box::new(socket)).await?;
            let client = Client {
                proxied_from: opening.origin.client.filter(|_| self.trusts_balancers),
                ..Client::on_plain_port()
            };
            return Ok(Some((speaking, client)));
        }
        let Opening { origin, dial, .. } = self.unless_in_the_way(is_over_limit, opening).await??;
        // A health check in plain text waits for no turn.
        let Some(dial) = dial else {
            let speaking = async {
                set_apart_if_kept_check(&mut socket).await?;
                Speaking::wait(Box::new(socket)).await
            };
            let speaking = self.unless_in_the_way(is_over_limit, speaking).await??;
            return Ok(Some((speaking, Client::without_tls())));
        };
        // It joins the queue here, or the backlog would lie unseen among the other threads' tasks.
        // A connection over the limit has no time to wait, and may be another member's.
        let mut ticket = (!is_over_limit).then(|| self.dials.arrive(origin, dial));
        let (port, _place) = (self.clone(), self.window.enter(origin));
        run_handshake(async move {
            if let Some(ticket) = &mut ticket
                && !gets_turn(ticket, &socket).await
            {
                return Ok(None);
            }
            // Boxed, because most dials of a storm never get here.
            let shaking = Box::pin(port.shake_hands(socket, address, ticket));
            let (speaking, mut client) = port.unless_in_the_way(is_over_limit, shaking).await??;
            client.proxied_from = origin.client.filter(|_| port.trusts_balancers);
            Ok(Some((speaking, client)))
        })
        .await
    }

    async fn shake_hands(
        &self,
        socket: Socket,
        address: SocketAddr,
        mut ticket: Option<Ticket>,
    ) -> anyhow::Result<(Speaking, Client)> {
        let tls = self.tls.as_ref().expect("only a TLS port gets here");
        let answered = || ticket.iter_mut().for_each(Ticket::end_turn);
        let (io, client) = handshake::accept(tls, self.is_open, socket, address, answered).await?;
        let speaking = Speaking::wait(io).await;
        if let Some(ticket) = ticket {
            ticket.finish(match &speaking {
                Ok(speaking) => Outcome::Kept(speaking.first_requests.clone()),
                Err(_) => Outcome::Spare,
            });
        }
        let speaking = speaking?;
        anyhow::ensure!(
            speaking.is_http2 || !client.chose_http2,
            "a wrong HTTP/2 preface"
        );
        Ok((speaking, client))
    }

    /// Waits for a client that has yet to show a certificate, unless such clients crowd out the others.
    async fn unless_in_the_way<T>(
        &self,
        is_over_limit: bool,
        step: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            done = step => Ok(done),
            () = CAPACITY.crowds_out_others(|| self.dials.is_busy()), if !is_over_limit => {
                anyhow::bail!("no request in time")
            }
        }
    }
}

/// The shipped balancer closes all connections of a server that leaves this question unanswered for 2 s.
/// In a storm, the threads that serve can be further behind than that. So they do not answer it.
async fn set_apart_if_kept_check(socket: &mut Socket) -> std::io::Result<()> {
    const QUESTION: &[u8] = b"HEAD /livez ";
    /// Anybody can ask, and those threads also follow the store.
    static SEATS: Semaphore = Semaphore::const_new(256);
    let is_check = socket.peek::<{ QUESTION.len() }, _>(|first| first == QUESTION);
    if is_check.await?
        && !threads::is_single_threaded()
        && let Ok(seat) = SEATS.try_acquire()
        // If no descriptor is left, it is answered where it is.
        && socket.move_to(threads::apart(), seat).is_ok()
    {
        // It moves before its first answer, whose delay the balancer does not judge.
        threads::end_step().await;
    }
    Ok(())
}

/// False if the dial is spare, or its client has given up.
async fn gets_turn(ticket: &mut Ticket, socket: &Socket) -> bool {
    let is_answered = tokio::select! {
        biased;
        () = socket.peer_closes() => return false,
        is_answered = ticket.turn() => is_answered,
    };
    if !is_answered {
        COUNTERS.spare_dials.inc();
    }
    // A busy runtime learns late that the client has left, and asking costs far less than a signature.
    is_answered && !socket.has_peer_closed()
}
