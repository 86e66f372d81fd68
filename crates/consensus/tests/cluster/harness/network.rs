//! Connections in memory, with delays and partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_consensus::Node;
use tidemark_net::{Caller, Dialer, Peer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tonic::transport::{Endpoint, Server};

const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub struct Network(Arc<Inner>);

struct Inner {
    listeners: Mutex<BTreeMap<usize, mpsc::UnboundedSender<DuplexStream>>>,
    /// Directions in which bytes wait, as they do in TCP, until the cut heals.
    cuts: Mutex<BTreeSet<(usize, usize)>>,
    /// Where a URL leads for one caller, if not to its own machine.
    redirects: Mutex<BTreeMap<(usize, usize), usize>>,
    /// What each connection carries in a second to a machine, or to any.
    rates: Mutex<BTreeMap<Option<usize>, usize>>,
    /// The same, from a machine.
    sending_rates: Mutex<BTreeMap<usize, usize>>,
    /// How much longer each of a machine's dials takes, as with a slow lookup or a distant peer.
    dial_delays: Mutex<BTreeMap<usize, Duration>>,
    /// The chance that a message is held up for tens of milliseconds.
    hiccups: Mutex<f64>,
    random: Mutex<StdRng>,
}

pub fn url(member: usize) -> String {
    format!("http://member:{member}")
}

impl Network {
    pub fn new(seed: u64) -> Self {
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        Self(Arc::new(Inner {
            listeners: Mutex::default(),
            cuts: Mutex::default(),
            rates: Mutex::default(),
            sending_rates: Mutex::default(),
            redirects: Mutex::default(),
            dial_delays: Mutex::default(),
            hiccups: Mutex::new(0.01),
            random,
        }))
    }

    pub fn cut(&self, from: usize, to: usize) {
        self.0.cuts.lock().insert((from, to));
    }

    /// New connections of `callers` to the URL of `member` reach `machine`.
    pub fn redirect(&self, callers: Range<usize>, member: usize, machine: usize) {
        let redirects = callers.map(|caller| ((caller, member), machine));
        self.0.redirects.lock().extend(redirects);
    }

    pub fn limit(&self, bytes_per_second: usize) {
        self.0.rates.lock().insert(None, bytes_per_second);
    }

    pub fn limit_towards(&self, machine: usize, bytes_per_second: usize) {
        self.0.rates.lock().insert(Some(machine), bytes_per_second);
    }

    pub fn limit_from(&self, machine: usize, bytes_per_second: usize) {
        (self.0.sending_rates.lock()).insert(machine, bytes_per_second);
    }

    pub fn delay_dials(&self, machine: usize, delay: Duration) {
        self.0.dial_delays.lock().insert(machine, delay);
    }

    pub fn stop_hiccups(&self) {
        *self.0.hiccups.lock() = 0.0;
    }

    pub fn heal(&self) {
        self.0.cuts.lock().clear();
    }

    /// Serves `node` to callers of `identity` until the future is dropped.
    pub fn serve(
        &self,
        member: usize,
        node: &Node<usize>,
        identity: Caller,
    ) -> impl Future<Output = ()> + use<> {
        let (listener, mut accepted) = mpsc::unbounded_channel();
        self.0.listeners.lock().insert(member, listener);
        let identify = move |mut request: tonic::Request<()>| {
            request
                .extensions_mut()
                .insert(Peer::detached(identity.clone()));
            Ok(request)
        };
        let service =
            tonic::service::interceptor::InterceptedService::new(node.peer_service(), identify);
        let incoming = futures::stream::poll_fn(move |context| accepted.poll_recv(context))
            .map(io::Result::Ok);
        async move {
            Server::builder()
                .serve_with_incoming(service, incoming)
                .await
                .unwrap()
        }
    }

    pub fn dialer(&self, from: usize) -> Dialer {
        let network = self.clone();
        Dialer::from_fn(move |url| {
            let (network, to) = (
                network.clone(),
                url.rsplit(':').next().unwrap().parse().unwrap(),
            );
            let connect = tower::service_fn(move |_| network.clone().connect(from, to));
            Endpoint::from_shared(url.to_owned())
                .unwrap()
                .connect_with_connector_lazy(connect)
        })
    }

    async fn connect(self, from: usize, to: usize) -> io::Result<TokioIo<DuplexStream>> {
        let to = self
            .0
            .redirects
            .lock()
            .get(&(from, to))
            .copied()
            .unwrap_or(to);
        let delay = self.0.dial_delays.lock().get(&from).copied();
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        self.travel(from, to).await;
        self.travel(to, from).await;
        let ((client, near), (server, far)) = (
            tokio::io::duplex(BUFFER_BYTES),
            tokio::io::duplex(BUFFER_BYTES),
        );
        let accepted = self
            .0
            .listeners
            .lock()
            .get(&to)
            .is_some_and(|listener| listener.send(server).is_ok());
        if !accepted {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let ((near_reader, near_writer), (far_reader, far_writer)) =
            (tokio::io::split(near), tokio::io::split(far));
        tokio::spawn(self.clone().carry(from, to, near_reader, far_writer));
        tokio::spawn(self.carry(to, from, far_reader, near_writer));
        Ok(TokioIo::new(client))
    }

    async fn carry(
        self,
        from: usize,
        to: usize,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            self.travel(from, to).await;
            let rate_of = |machine| self.0.rates.lock().get(&machine).copied();
            let sending_rate = self.0.sending_rates.lock().get(&from).copied();
            let rate = sending_rate.or(rate_of(Some(to))).or(rate_of(None));
            if let Some(rate) = rate {
                tokio::time::sleep(Duration::from_secs_f64(length as f64 / rate as f64)).await;
            }
            if writer.write_all(&buffer[..length]).await.is_err() {
                return;
            }
        }
        self.travel(from, to).await;
        drop(writer.shutdown().await);
    }

    async fn travel(&self, from: usize, to: usize) {
        let millis = {
            let mut random = self.0.random.lock();
            if random.random_bool(*self.0.hiccups.lock()) {
                random.random_range(0..60)
            } else {
                random.random_range(0..3)
            }
        };
        tokio::time::sleep(Duration::from_millis(millis)).await;
        while self.0.cuts.lock().contains(&(from, to)) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}
