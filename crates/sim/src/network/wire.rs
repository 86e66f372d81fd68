//! One connection, as the two kernels and the wire between them see it. Side 0 dialled.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;

use super::{Host, Window};
use crate::process::now;

/// The product's sockets give up on a peer that has acknowledged nothing for 6 to 10 s.
const SILENCE_LIMIT: Duration = Duration::from_secs(8);
/// Their keepalives find a peer that has rebooted after 3 to 7 s.
const KEEPALIVE: Duration = Duration::from_secs(5);
const LONGEST_RETRANSMISSION: Duration = Duration::from_secs(1);

pub enum Segment {
    /// The handshake, in either direction.
    Open,
    Data(Bytes),
    Close,
    Reset,
}

pub struct Connection {
    pub hosts: [Host; 2],
    pub port: u16,
    pub ends: [End; 2],
    /// By the side that sends.
    pub pipes: [Pipe; 2],
    pub capacity: usize,
    pub window: Option<Window>,
}

#[derive(Default)]
pub struct End {
    /// Whether a process holds this socket.
    pub is_held: bool,
    pub is_established: bool,
    pub unread: VecDeque<Bytes>,
    /// Bytes sent to this end that its process has not read.
    pub backlog: usize,
    pub has_seen_close: bool,
    pub error: Option<ErrorKind>,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
}

#[derive(Default)]
pub struct Pipe {
    latency: Duration,
    /// Each with the earliest time at which it may arrive.
    in_flight: VecDeque<(Duration, Segment)>,
    pub stalled_until: Duration,
    blocked_since: Option<Duration>,
}

impl Pipe {
    pub fn send(&mut self, segment: Segment, delay: Duration) {
        self.in_flight
            .push_back((now() + self.latency + delay, segment));
    }
}

impl End {
    fn fail(&mut self, error: ErrorKind) {
        self.error.get_or_insert(error);
        self.reader
            .take()
            .into_iter()
            .chain(self.writer.take())
            .for_each(Waker::wake);
    }
}

impl Connection {
    pub fn new(hosts: [Host; 2], port: u16, latencies: [Duration; 2], capacity: usize) -> Self {
        Self {
            hosts,
            port,
            ends: [
                End {
                    is_held: true,
                    ..End::default()
                },
                End::default(),
            ],
            pipes: latencies.map(|latency| Pipe {
                latency,
                ..Pipe::default()
            }),
            capacity,
            window: None,
        }
    }

    pub fn sample_window(&self) {
        if let Some(window) = &self.window {
            let is_open = (self.ends.iter()).all(|end| end.is_held && end.error.is_none());
            window.sample(is_open.then(|| self.ends[0].backlog < self.capacity));
        }
    }

    pub fn is_in_use(&self) -> bool {
        self.ends.iter().any(|end| end.is_held)
    }

    pub fn accept(&mut self) {
        self.ends[1].is_held = true;
        self.pipes[1].send(Segment::Open, Duration::ZERO);
    }

    pub fn reset(&mut self) {
        self.fail(ErrorKind::ConnectionReset);
    }

    fn fail(&mut self, error: ErrorKind) {
        self.pipes
            .iter_mut()
            .for_each(|pipe| pipe.in_flight.clear());
        self.ends.iter_mut().for_each(|end| end.fail(error));
    }

    /// The kernel on `host` has lost this connection, and whatever it had yet to send.
    pub fn forget_on(&mut self, host: Host) {
        if let Some(side) = self.hosts.iter().position(|other| *other == host) {
            self.ends[side].fail(ErrorKind::NotConnected);
            self.pipes[side].in_flight.clear();
            // Stands for the peer's keepalive, unless it writes sooner.
            self.pipes[side].send(Segment::Reset, KEEPALIVE);
        }
    }

    /// The next segment from `side` that has crossed the wire.
    pub fn arrival(
        &mut self,
        side: usize,
        is_blocked: bool,
        now: Duration,
        random: &mut StdRng,
    ) -> Option<Segment> {
        let pipe = &mut self.pipes[side];
        if is_blocked || now < pipe.stalled_until {
            if now - *pipe.blocked_since.get_or_insert(now) > SILENCE_LIMIT {
                self.fail(ErrorKind::TimedOut);
            }
            return None;
        }
        if let Some(since) = pipe.blocked_since.take()
            && let Some((due, _)) = pipe.in_flight.front_mut()
        {
            let backoff = (now - since).min(LONGEST_RETRANSMISSION);
            *due = (*due).max(now + backoff.mul_f64(random.random()));
        }
        pipe.in_flight
            .pop_front_if(|(due, _)| *due <= now)
            .map(|(_, segment)| segment)
    }

    pub fn receive(&mut self, side: usize, segment: Segment) {
        let end = &mut self.ends[side];
        match segment {
            Segment::Reset => end.fail(ErrorKind::ConnectionReset),
            _ if !end.is_held || end.error.is_some() => {
                let pipe = &mut self.pipes[side];
                match pipe.in_flight.back_mut() {
                    Some((due, Segment::Reset)) => *due = (*due).min(now() + pipe.latency),
                    _ => pipe.send(Segment::Reset, Duration::ZERO),
                }
            }
            Segment::Open => end.is_established = true,
            Segment::Data(bytes) => end.unread.push_back(bytes),
            Segment::Close => end.has_seen_close = true,
        }
        end.reader.take().into_iter().for_each(Waker::wake);
    }
}
