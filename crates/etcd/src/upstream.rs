//! The servers that calls are passed on to, and plain calls to them.

use std::sync::Arc;

use async_trait::async_trait;
use prost::Message;
use tidemark_kv::{Position, StoreKind};
use tidemark_net::{Caller, FlowId, WaitingConnection};
use tidemark_proto::etcdserverpb::{
    RangeRequest, RangeResponse, ResponseHeader, TxnRequest, TxnResponse,
};
use tokio::time::Instant;
use tonic::Status;
use tonic::transport::Channel;

use crate::WriteError;
use crate::delivery::{DELIVERY_TIMEOUT, Delivery, decode, only_message};
use crate::route::Route;

pub const TXN_PATH: &str = "/etcdserverpb.KV/Txn";
/// How many connections to each server one renewal may try. A balancer can lead each elsewhere.
pub const RENEWAL_CONNECTIONS: usize = 4;

/// The servers that calls are passed on to: a cache's upstream, or a member's peers.
#[async_trait]
pub trait Upstream: Send + Sync + 'static {
    /// Which store decides the calls.
    fn store_kind(&self) -> StoreKind;

    /// Where to send a call now, if anywhere.
    fn target(&self, lane: Lane<'_>) -> Option<Target>;

    /// Whether a client's revision is known to mean the same at the server that calls go to now.
    fn trusts_revisions(&self) -> bool {
        true
    }

    /// How many servers there are to choose from.
    fn server_count(&self) -> usize {
        1
    }

    /// Tells the server that calls go to now from the others.
    fn chosen_server(&self) -> usize {
        0
    }

    /// Completes when calls begin to go to another server.
    async fn moved(&self) {
        std::future::pending().await
    }

    /// Replaces the shared connection, unless that was done since it was given out in `target`. Calls
    /// that are under way keep the old one.
    fn redial(&self, _target: &Target) {}

    /// Called when a server did not take a call. Returns, after a short pause, when it is worth
    /// asking for a target again.
    async fn find_another(&self);
}

/// Which connection a call takes.
#[derive(Clone, Copy)]
pub enum Lane<'a> {
    /// The one that small calls share.
    Shared,
    /// One that no other call has meanwhile, for an answer that may be huge or whose reader may stall.
    Dedicated,
    /// One for calls that may wait for ever. It may count among this caller's descriptors.
    Waiting(&'a Caller),
    /// That of the probes, for a tiny call that must not queue behind clients' calls.
    Probes,
    /// One that carries only renewals, by its number. Consecutive numbers lead to different servers, and
    /// then to further connections of each. A connection is replaced once the numbers have left it
    /// behind by [`RENEWAL_CONNECTIONS`] for each server.
    Renewals(usize),
    /// For renewals while no server is proven: to one beside which no other can be the store.
    Unproven(usize),
}

/// A connection, and what keeps a call on it within the right history.
pub struct Target {
    /// Keep it until the answer ends. hyper takes a connection with one stream and no handle for idle,
    /// and stops the pings that would notice a frozen server.
    pub channel: Channel,
    /// It is chosen once for each history.
    pub guard: Arc<dyn Guard>,
    /// The call's place on a connection of [`Lane::Waiting`] or [`Lane::Dedicated`].
    pub waiting: Option<Arc<WaitingConnection>>,
    /// How often the shared connection had been replaced.
    pub redials: u64,
}

/// Keeps calls, and their answers, within the history that the sender follows. Any address may lead to
/// another: a member on an older disk, or one that has left its cluster.
#[async_trait]
pub trait Guard: Send + Sync + 'static {
    /// What a server must have in order to take a call.
    fn expected(&self) -> Expected {
        Expected::Nothing
    }

    /// Fails if the answer that has just begun on `channel` may be from another history. A refusal has
    /// no `header`.
    async fn check_answer(
        &self,
        _channel: &Channel,
        _header: Option<ResponseHeader>,
    ) -> Result<(), Status> {
        Ok(())
    }

    /// The same for each later message of a stream.
    async fn check_message(&self, _header: Option<ResponseHeader>) -> Result<(), Status> {
        Ok(())
    }
}

/// What a call asks of the server that takes it.
#[derive(Clone, Copy, Debug)]
pub enum Expected {
    /// No more than it asked of the sender. etcd takes any call.
    Nothing,
    /// It is the process with this [`Backend::run_id`](crate::Backend::run_id).
    Run(u64),
    /// Its history contains this.
    Position(Position),
}

struct Unguarded;

impl Guard for Unguarded {}

/// A target whose server checks all that is needed.
impl From<Channel> for Target {
    fn from(channel: Channel) -> Self {
        Self {
            channel,
            guard: Arc::new(Unguarded),
            waiting: None,
            redials: 0,
        }
    }
}

impl dyn Upstream {
    /// Has the store carry out a transaction, at most once.
    pub async fn txn(&self, request: TxnRequest) -> Result<TxnResponse, WriteError> {
        self.call(Lane::Shared, TXN_PATH, request).await
    }

    /// The same for a client of this server, in whose `flow` it waits at the store.
    pub async fn txn_for(
        &self,
        flow: FlowId,
        request: TxnRequest,
    ) -> Result<TxnResponse, WriteError> {
        let route = Route {
            client: Some(flow.principal),
            flow: Some(flow),
            names_revision: crate::old_revisions::names_revision(&request),
            ..Route::default()
        };
        self.call_by(route, Lane::Shared, TXN_PATH, request).await
    }

    /// Reads a few keys.
    pub async fn range(
        &self,
        lane: Lane<'_>,
        request: RangeRequest,
    ) -> Result<RangeResponse, WriteError> {
        self.call(lane, "/etcdserverpb.KV/Range", request).await
    }

    /// Makes a unary call. It is sent again only while no server has acted on it, for up to 10 s.
    pub async fn call<A: Message + Default>(
        &self,
        lane: Lane<'_>,
        path: &'static str,
        request: impl Message,
    ) -> Result<A, WriteError> {
        // It counts no hop, so that the last cache of the longest chain can still read its records.
        self.call_by(Route::default(), lane, path, request).await
    }

    async fn call_by<A: Message + Default>(
        &self,
        route: Route,
        lane: Lane<'_>,
        path: &'static str,
        request: impl Message,
    ) -> Result<A, WriteError> {
        let mut delivery = Delivery::new(self, lane, path, &request)?;
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        loop {
            match delivery
                .attempt(route, deadline, |_| std::future::pending())
                .await
            {
                Ok((answer, _target)) => {
                    let framed = only_message(answer, self.store_kind()).await?;
                    return decode(framed).map_err(WriteError::Unknown);
                }
                Err(WriteError::NotSent(_)) if Instant::now() < deadline => {
                    self.find_another().await
                }
                Err(failure) => return Err(failure),
            }
        }
    }
}
