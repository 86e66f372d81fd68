//! TCP between simulated hosts: ordered bytes that may be late, held up or cut off.

mod balancer;
mod stream;
mod window;
mod wire;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_net::ConnectRule;
use tokio::sync::mpsc;
use tonic::transport::Channel;
use xxhash_rust::xxh3::Xxh3;

use crate::process::now;
pub use stream::Stream;
pub use window::Window;
use wire::{Connection, Segment};

/// As in the product's dialer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// As in the product's measure of its link.
const SAMPLED_WRITES: usize = 100;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
/// Linux's.
const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
/// 4 KB a second.
const THIN_LINK_TIME_PER_BYTE: Duration = Duration::from_micros(250);
const THIN_LINK_QUEUE: Duration = Duration::from_millis(800);

/// h2 forgets a stream that it has reset by the real clock, which would show on a busy machine.
pub const RESETS_REMEMBERED: Duration = Duration::from_secs(24 * 3600);

/// A host's number.
pub type Host = usize;
type Address = (Host, u16);

pub fn url(host: Host, port: u16) -> String {
    format!("http://10.0.0.{host}:{port}")
}

fn address(url: &str) -> Address {
    let parse = || {
        let (host, port) = url.strip_prefix("http://10.0.0.")?.split_once(':')?;
        Some((host.parse().ok()?, port.parse().ok()?))
    };
    parse().expect("only simulated hosts are dialled")
}

/// How the network behaves when nothing is wrong with it.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// Each direction of each connection has its own delay, up to this.
    pub latency: Duration,
    /// The chance that a write is late by tens of milliseconds more.
    pub hiccups: f64,
    /// HTTP/2's window for a stream between servers, where it is not the product's.
    pub stream_window: Option<u32>,
}

/// Something wrong with all traffic from some hosts to some others.
#[derive(Clone, Debug)]
pub struct Impairment {
    pub from: Vec<Host>,
    pub to: Vec<Host>,
    pub kind: Harm,
    pub until: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    /// Packets vanish, and arrive after all if it ends before the connection is given up.
    Silent,
    /// A firewall answers every packet with a reset.
    Resetting,
    Slow(Duration),
    /// A fifth of the packets are lost, and sent again ever later.
    Lossy,
    /// All connections queue for a link that carries a fraction of their bytes.
    Thin,
}

/// A handle to the one network of a world.
#[derive(Clone)]
pub struct Network {
    state: Arc<Mutex<State>>,
    /// It has no caches, unless one is to fall sick.
    pub balancer: balancer::Balancer,
    /// What etcd's answers on it have shown.
    pub elections: crate::elections::Elections,
}

struct State {
    weather: Weather,
    random: StdRng,
    connections: BTreeMap<u64, Connection>,
    next_connection: u64,
    listeners: BTreeMap<Address, mpsc::UnboundedSender<Stream>>,
    impairments: Vec<Impairment>,
    unpowered: Vec<Host>,
    thin_link_free_at: Duration,
    /// When each server made its latest writes, and how late they were to be.
    write_delays: BTreeMap<Host, VecDeque<(Duration, Duration)>>,
    /// Every byte that has arrived anywhere, with its time.
    trace: Xxh3,
}

impl Network {
    pub fn new(weather: Weather, seed: u64) -> Self {
        let state = Arc::new(Mutex::new(State {
            weather,
            random: StdRng::seed_from_u64(seed),
            connections: BTreeMap::new(),
            next_connection: 0,
            listeners: BTreeMap::new(),
            impairments: Vec::new(),
            unpowered: Vec::new(),
            thin_link_free_at: Duration::ZERO,
            write_delays: BTreeMap::new(),
            trace: Xxh3::new(),
        }));
        Self {
            state,
            balancer: Default::default(),
            elections: Default::default(),
        }
    }

    /// The port is open until the receiver is dropped.
    pub fn listen(&self, host: Host, port: u16) -> mpsc::UnboundedReceiver<Stream> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.state.lock().listeners.insert((host, port), sender);
        receiver
    }

    /// `capacity` bounds the bytes that each direction holds before its writer must wait.
    pub async fn connect(
        &self,
        from: Host,
        url: &str,
        capacity: usize,
        window: Option<Window>,
    ) -> io::Result<Stream> {
        let id = self.state.lock().open(from, address(url), capacity);
        self.state.lock().connection(id).window = window;
        let stream = Stream::new(self.clone(), id, 0);
        tokio::time::timeout(CONNECT_TIMEOUT, stream.established()).await??;
        Ok(stream)
    }

    /// A gRPC channel with the product's keepalives, and its windows unless one is given.
    pub fn channel(&self, from: Host, url: &str, window: Option<Window>) -> Channel {
        self.channel_by(ConnectRule::Any, from, url, window)
    }

    fn channel_by(
        &self,
        rule: ConnectRule,
        from: Host,
        url: &str,
        window: Option<Window>,
    ) -> Channel {
        let mut endpoint = tidemark_net::endpoint(url)
            .expect("the URL is well formed")
            .http2_reset_stream_duration(RESETS_REMEMBERED);
        if let Some(window) = &window {
            endpoint = endpoint.initial_stream_window_size(window.bytes);
        }
        let (network, url) = (self.clone(), url.to_owned());
        endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
            let (network, url, window) = (network.clone(), url.clone(), window.clone());
            let rule = rule.clone();
            async move {
                let connect = network.connect(from, &url, 1 << 20, window);
                let stream = rule.apply(connect).await;
                stream.map(|it| TokioIo::new(rule.observe(Box::new(it))))
            }
        }))
    }

    /// What a server on `host` makes its connections with.
    pub fn dialer(&self, host: Host) -> tidemark_net::Dialer {
        let (network, window) = (self.clone(), self.state.lock().weather.stream_window);
        tidemark_net::Dialer::obeying(move |url, rule| {
            network.channel_by(rule, host, url, window.map(Window::new))
        })
    }

    /// Hands over whatever is due.
    pub fn deliver(&self) {
        let arrivals = self.state.lock().deliver();
        for (id, listener) in arrivals {
            drop(listener.send(Stream::new(self.clone(), id, 1)));
        }
    }

    pub fn impair(&self, impairment: Impairment) {
        self.state.lock().impairments.push(impairment);
    }

    /// Holds up one direction of some of a host's connections, while the rest go on.
    pub fn stall_some(&self, host: Host, until: Duration) {
        self.state.lock().for_some(host, |connection, side| {
            connection.pipes[side].stalled_until = until
        });
    }

    pub fn reset_some(&self, host: Host) {
        self.state
            .lock()
            .for_some(host, |connection, _| connection.reset());
    }

    /// Call before the host's process is dropped, so that its peers hear nothing of it.
    pub fn cut_power(&self, host: Host) {
        let state = &mut *self.state.lock();
        state.unpowered.push(host);
        state
            .connections
            .values_mut()
            .for_each(|connection| connection.forget_on(host));
    }

    pub fn restore_power(&self, host: Host) {
        self.state.lock().unpowered.retain(|other| *other != host);
    }

    /// Ends every impairment and stall.
    pub fn heal(&self) {
        let state = &mut *self.state.lock();
        state.impairments.clear();
        let pipes = state
            .connections
            .values_mut()
            .flat_map(|connection| &mut connection.pipes);
        pipes.for_each(|pipe| pipe.stalled_until = Duration::ZERO);
    }

    /// Stands for what a server learns from its kernel: how late a tenth of its writes are.
    pub fn link_delay(&self, host: Host) -> Duration {
        let state = self.state.lock();
        let writes = state.write_delays.get(&host).into_iter().flatten();
        let recent = writes.filter(|(at, _)| now() - *at < SAMPLE_LIFETIME);
        let mut delays = Vec::from_iter(recent.map(|&(at, delay)| delay.min(now() - at)));
        delays.sort_unstable();
        delays
            .get(delays.len() * 9 / 10)
            .copied()
            .unwrap_or_default()
    }

    pub fn trace_hash(&self) -> u64 {
        self.state.lock().trace.digest()
    }
}

impl State {
    fn open(&mut self, from: Host, to: Address, capacity: usize) -> u64 {
        let latencies = [(); 2].map(|()| {
            self.weather
                .latency
                .mul_f64(self.random.random::<f64>().powi(2))
        });
        self.next_connection += 1;
        let id = self.next_connection;
        self.connections
            .insert(id, Connection::new([from, to.0], to.1, latencies, capacity));
        self.send(id, 0, Segment::Open);
        id
    }

    fn connection(&mut self, id: u64) -> &mut Connection {
        self.connections
            .get_mut(&id)
            .expect("it is kept while an end is open")
    }

    fn send(&mut self, id: u64, side: usize, segment: Segment) {
        let hosts = self.connection(id).hosts;
        let mut delay = Duration::ZERO;
        for harm in harms(&self.impairments, hosts[side], hosts[1 - side]) {
            delay += match (harm, &segment) {
                (Harm::Slow(extra), _) => extra,
                (Harm::Lossy, Segment::Data(_)) => {
                    let losses = (0..3).take_while(|_| self.random.random_bool(0.2));
                    losses.map(|nth| FIRST_RETRANSMISSION * (1 << nth)).sum()
                }
                (Harm::Thin, Segment::Data(bytes)) => {
                    let queued = self.thin_link_free_at.saturating_sub(now());
                    let wait =
                        THIN_LINK_QUEUE.min(queued + THIN_LINK_TIME_PER_BYTE * bytes.len() as u32);
                    self.thin_link_free_at = now() + wait;
                    wait
                }
                _ => Duration::ZERO,
            };
        }
        // Closing draws no random number: a dead process's sockets are dropped in the order of
        // tokio's task ids, which all threads share.
        if matches!(segment, Segment::Data(_)) && self.random.random_bool(self.weather.hiccups) {
            delay += Duration::from_millis(self.random.random_range(5..80));
        }
        if side == 1 && matches!(segment, Segment::Data(_)) {
            let recent = self.write_delays.entry(hosts[side]).or_default();
            recent.push_back((now(), delay));
            recent.drain(..recent.len().saturating_sub(SAMPLED_WRITES));
        }
        let connection = self.connection(id);
        if let (Some(window), Segment::Data(bytes), 1) = (&connection.window, &segment, side) {
            window.observe(side, bytes);
        }
        connection.pipes[side].send(segment, delay);
    }

    fn for_some(&mut self, host: Host, act: impl Fn(&mut Connection, usize)) {
        for connection in self.connections.values_mut() {
            if connection.hosts.contains(&host) && self.random.random_bool(0.3) {
                act(connection, self.random.random_range(0..2));
            }
        }
    }

    /// Returns the connections that a listener has accepted.
    fn deliver(&mut self) -> Vec<(u64, mpsc::UnboundedSender<Stream>)> {
        let now = now();
        self.impairments.retain(|impairment| impairment.until > now);
        let mut accepted = Vec::new();
        for (&id, connection) in &mut self.connections {
            connection.sample_window();
            for side in 0..2 {
                let (from, to) = (connection.hosts[side], connection.hosts[1 - side]);
                let suffers = |harm| harms(&self.impairments, from, to).any(|other| other == harm);
                if suffers(Harm::Resetting) {
                    connection.reset();
                }
                let is_blocked = suffers(Harm::Silent) || self.unpowered.contains(&to);
                while let Some(segment) =
                    connection.arrival(side, is_blocked, now, &mut self.random)
                {
                    self.trace
                        .update(&[id, now.as_millis() as u64].map(u64::to_le_bytes).concat());
                    if let Segment::Data(bytes) = &segment {
                        self.trace.update(bytes);
                        if let (Some(window), 0) = (&connection.window, side) {
                            window.observe(side, bytes);
                        }
                    }
                    if matches!(segment, Segment::Open) && side == 0 {
                        let listener = self.listeners.get(&(to, connection.port));
                        if let Some(listener) = listener.filter(|listener| !listener.is_closed()) {
                            connection.accept();
                            accepted.push((id, listener.clone()));
                        }
                    }
                    connection.receive(1 - side, segment);
                }
            }
        }
        self.connections
            .retain(|_, connection| connection.is_in_use());
        accepted
    }
}

fn harms(impairments: &[Impairment], from: Host, to: Host) -> impl Iterator<Item = Harm> {
    let applies = move |each: &&Impairment| each.from.contains(&from) && each.to.contains(&to);
    impairments.iter().filter(applies).map(|each| each.kind)
}
