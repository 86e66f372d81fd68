//! One upstream server: its connections, and its revision probe.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_net::Dialer;
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{MemberListRequest, MemberListResponse, RangeRequest};
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;
use tidemark_proto::tidemark::v1::{ProbeRequest, ProbeResponse};
use tokio::time::timeout;
use tonic::Code;
use tonic::transport::Channel;

use super::learning::Place;
use super::roster::Roster;
use super::version::check_version;
use crate::Era;
use crate::timing::{PROBE_TIMEOUT, REPLAY_TIMEOUT};
use crate::upstream::absent_key;
use crate::upstream::retry::Patience;
use crate::upstream::unsuitable::{Unsuitable, check_identity, check_members};

/// What a member said to a probe.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub identity: HistoryId,
    pub revision: Revision,
    /// The mirrored keys did not change between this and `revision`.
    pub quiet_after: Revision,
    /// Whether the store takes a new identity for every new history, as ours does and etcd does not.
    pub names_history: bool,
    /// Whether the member is a cache, and no member of the store.
    pub is_cache: bool,
    pub member_id: u64,
    /// Such a cache's own era.
    pub member_era: Era,
    /// Whether the history is known, or has to be assumed, to be another under the same identity.
    pub is_replaced: bool,
}

/// One connection. It fails rather than reconnect, since it might then reach another history.
pub struct Connection {
    pub channel: Channel,
    pub url: String,
    /// Counts the mirror's connections, in the order in which they were made.
    pub serial: u64,
    /// The mirror's era and the member's, when a probe on it was last trusted.
    pub trusted_at: Mutex<Option<(Era, Era)>>,
    /// How long it may take to show which history it leads to.
    pub patience: Mutex<Patience>,
    /// The members of the cluster that it leads to, unless it leads to a cache or they are kept secret.
    pub roster: Mutex<Option<Roster>>,
    /// The histories that the member's has replaced, as of its latest answer.
    pub predecessors: Mutex<Vec<HistoryId>>,
    /// The member does not know Tidemark's own probe, as etcd does not.
    lacks_probe: AtomicBool,
}

type Control = Mutex<Option<Arc<Connection>>>;

pub struct Member {
    /// The configured address. Connections go to [`Member::address`].
    pub url: String,
    pub(super) place: Mutex<Place>,
    pub position: usize,
    dialer: Dialer,
    /// Shared by all members: the serial number of the latest connection.
    connections: Arc<AtomicU64>,
    /// For probes alone, so that none queues behind a stream or a client's calls.
    pub(super) control: Arc<Control>,
    passing_on: Mutex<Channel>,
    /// It has answered with a history other than the mirror's, and not with the mirror's since.
    pub(super) has_diverged: AtomicBool,
    /// Its latest answer was a vote for a history that the mirror does not follow.
    pub(super) is_stray: AtomicBool,
    pub(super) is_cache: AtomicBool,
    /// The identity of the history that a cache held when it was greeted, or zero.
    pub(super) held_when_greeted: AtomicU64,
    /// It is a cache that follows exactly the same keys.
    pub has_same_prefix: AtomicBool,
    /// What it has sent that no etcd would. It is never asked again.
    disqualified: OnceLock<Unsuitable>,
    /// So that a member that stays down is logged once.
    pub(super) is_failing: AtomicBool,
}

impl Member {
    pub(super) fn new(
        url: &str,
        position: usize,
        dialer: &Dialer,
        connections: &Arc<AtomicU64>,
    ) -> anyhow::Result<Self> {
        let control = Arc::default();
        Ok(Self {
            url: url.to_owned(),
            place: Mutex::default(),
            position,
            dialer: dialer.clone(),
            connections: connections.clone(),
            passing_on: Mutex::new(channel_for_clients(dialer, url, &control)?),
            control,
            has_diverged: false.into(),
            is_stray: false.into(),
            is_cache: false.into(),
            held_when_greeted: 0.into(),
            has_same_prefix: false.into(),
            disqualified: OnceLock::new(),
            is_failing: false.into(),
        })
    }

    /// The configured address, or that of the member which stands in for it.
    pub fn address(&self) -> String {
        let stand_in = self.place.lock().stand_in.clone();
        stand_in.map_or_else(|| self.url.clone(), |(_, url)| url)
    }

    /// Whether `url` is well formed, and as secure as this process's credentials demand.
    pub(super) fn can_dial(&self, url: &str) -> bool {
        self.dialer.channel(url).is_ok()
    }

    pub(super) fn disconnect(&self) {
        *self.control.lock() = None;
        *self.passing_on.lock() = self.dial();
    }

    /// Whether its latest answer came from another history than the mirror's.
    pub fn is_stray(&self) -> bool {
        self.is_stray.load(Relaxed) || self.has_diverged.load(Relaxed)
    }

    /// Stops all use of the member, if `failure` shows that it is no true etcd.
    pub fn note_failure(&self, failure: &anyhow::Error) {
        if let Some(breach) = failure.downcast_ref() {
            let (url, breach) = (self.address(), *breach);
            _ = self.disqualified.set(Unsuitable::Imitation { url, breach });
        }
    }

    fn check_qualified(&self) -> Result<(), Unsuitable> {
        self.disqualified.get().cloned().map_or(Ok(()), Err)
    }

    /// The connection that clients' calls share.
    pub fn passing_on(&self) -> Channel {
        self.passing_on.lock().clone()
    }

    /// The connection for probes, if a probe on it has been believed.
    pub fn probed_channel(&self) -> Option<Channel> {
        let control = self.control.lock().clone()?;
        let is_trusted = control.trusted_at.lock().is_some();
        is_trusted.then(|| control.channel.clone())
    }

    /// A new channel for clients' calls.
    pub fn dial(&self) -> Channel {
        channel_for_clients(&self.dialer, &self.address(), &self.control)
            .expect("the URL was accepted before")
    }

    /// A new connection, to a server whose version is safe.
    pub(super) async fn connect(&self) -> anyhow::Result<Connection> {
        let (channel, url) = self.open()?;
        check_version(&url, &channel).await?;
        Ok(self.number(channel, url))
    }

    fn open(&self) -> anyhow::Result<(Channel, String)> {
        self.check_qualified()?;
        let url = self.address();
        Ok((self.dialer.single_connection(&url)?, url))
    }

    /// A channel connects at its first call, so it must have been answered once.
    fn number(&self, channel: Channel, url: String) -> Connection {
        Connection {
            channel,
            url,
            serial: self.connections.fetch_add(1, SeqCst) + 1,
            trusted_at: Mutex::default(),
            patience: Mutex::new(Patience(REPLAY_TIMEOUT)),
            roster: Mutex::default(),
            predecessors: Mutex::default(),
            lacks_probe: false.into(),
        }
    }

    /// The connection for probes, made anew if it was lost.
    pub(super) async fn control(&self, keys: &KeyRange) -> anyhow::Result<Arc<Connection>> {
        if let Some(control) = self.control.lock().clone() {
            return Ok(control);
        }
        let (channel, url) = self.open()?;
        let (key, range_end) = keys.to_etcd();
        let greeting = ProbeRequest {
            key,
            range_end,
            known: i64::MAX,
            is_greeting: true,
        };
        let greeted = BarrierClient::new(channel.clone()).probe(greeting).await;
        let lacks_probe = (greeted.as_ref()).is_err_and(|it| it.code() == Code::Unimplemented);
        match greeted {
            // A cache has checked its own upstream. It would pass Status on, perhaps back to here.
            Ok(answer) => {
                let answer = answer.get_ref();
                let held = answer.header.map_or(0, |header| header.cluster_id);
                self.held_when_greeted.store(held, Relaxed);
                self.is_cache.store(answer.is_cache, Relaxed);
                self.has_same_prefix.store(answer.has_same_prefix, Relaxed);
            }
            Err(refusal) if is_broken(&refusal) => Err(refusal)?,
            Err(refusal) if refusal.code() == Code::PermissionDenied => Err(explain(refusal))?,
            Err(_) => check_version(&url, &channel).await?,
        }
        ensure!(url == self.address(), "it is sought elsewhere by now");
        let connection = Arc::new(self.number(channel, url));
        connection.lacks_probe.store(lacks_probe, Relaxed);
        Ok(self.control.lock().get_or_insert(connection).clone())
    }

    /// Brings the roster of `connection` up to date. A server that refuses to give it keeps the last.
    pub(super) async fn read_roster(&self, connection: &Connection) -> anyhow::Result<()> {
        if let Some(members) = connection.list_members().await? {
            check_members(&connection.url, &members)?;
            *connection.roster.lock() = Some(Roster::new(members.members));
        }
        Ok(())
    }

    /// Reads the revision linearizably, and returns the connection that it came over. That has a fresh
    /// roster if it is not trusted yet, or if the caller `wants_roster`.
    pub(super) async fn probe(
        &self,
        keys: &KeyRange,
        applied: Revision,
        wants_roster: bool,
    ) -> anyhow::Result<(Answer, Arc<Connection>)> {
        let probing = async {
            self.check_qualified()?;
            let control = self.control(keys).await?;
            let answer = control.probe(keys, applied).await.inspect_err(|failure| {
                if is_broken(failure) {
                    self.control
                        .lock()
                        .take_if(|held| Arc::ptr_eq(held, &control));
                }
            });
            let answer = answer.map_err(explain)?;
            let header = answer.header.context("a response has no header")?;
            check_identity(&control.url, &header)?;
            let is_cache = header.member_id == 0;
            self.is_cache.store(is_cache, Relaxed);
            if !is_cache && (wants_roster || control.trusted_at.lock().is_none()) {
                self.read_roster(&control).await?;
            }
            *control.predecessors.lock() = answer.predecessors.into_iter().map(HistoryId).collect();
            let answer = Answer {
                identity: HistoryId(header.cluster_id),
                revision: Revision(header.revision),
                quiet_after: Revision(answer.quiet_after),
                // A member of our store names its history, whether or not its version says so.
                names_history: answer.names_history
                    || !(is_cache || control.lacks_probe.load(Relaxed)),
                is_cache,
                member_id: header.member_id,
                // A server that does not count them gives zero.
                member_era: Era(answer.era).max(Era::FIRST),
                is_replaced: false,
            };
            Ok((answer, control))
        };
        // The connections may have died without a reset.
        (timeout(PROBE_TIMEOUT, probing).await).inspect_err(|_| self.disconnect())?
    }
}

/// A channel that reaches only the process which the probes have come to trust. Whatever else
/// answers at its address may be a stray, which would acknowledge a client's write and lose it.
fn channel_for_clients(
    dialer: &Dialer,
    url: &str,
    control: &Arc<Control>,
) -> anyhow::Result<Channel> {
    let (control, own_url) = (control.clone(), url.to_owned());
    dialer.checked_channel(url, move || {
        let is_trusted = |it: &Arc<Connection>| it.url == own_url && it.trusted_at.lock().is_some();
        let trusted = control.lock().clone().filter(is_trusted);
        async move {
            let trusted = trusted.context("it has not shown that it has this cache's history")?;
            timeout(PROBE_TIMEOUT, trusted.check_alive()).await?
        }
    })
}

impl Connection {
    /// Any answer will do, also a refusal.
    async fn check_alive(&self) -> anyhow::Result<()> {
        let greeting = ProbeRequest {
            is_greeting: true,
            ..ProbeRequest::default()
        };
        let mut client = BarrierClient::new(self.channel.clone());
        match client.probe(greeting).await {
            Err(failure) if is_broken(&failure) => bail!("it may have been restarted"),
            _ => Ok(()),
        }
    }

    /// `None` if the server refuses.
    pub async fn list_members(&self) -> tonic::Result<Option<MemberListResponse>> {
        let mut cluster = ClusterClient::new(self.channel.clone());
        match cluster.member_list(MemberListRequest::default()).await {
            Ok(members) => Ok(Some(members.into_inner())),
            Err(refusal) => match refusal.code() {
                Code::PermissionDenied | Code::Unauthenticated | Code::Unimplemented => Ok(None),
                _ => Err(refusal),
            },
        }
    }

    pub async fn probe(&self, keys: &KeyRange, applied: Revision) -> tonic::Result<ProbeResponse> {
        let (key, range_end) = keys.to_etcd();
        if !self.lacks_probe.load(Relaxed) {
            let request = ProbeRequest {
                key,
                range_end,
                known: applied.0,
                is_greeting: false,
            };
            match BarrierClient::new(self.channel.clone())
                .probe(request)
                .await
            {
                Err(refusal) if refusal.code() == Code::Unimplemented => {
                    self.lacks_probe.store(true, Relaxed)
                }
                answer => return answer.map(tonic::Response::into_inner),
            }
        }
        let request = RangeRequest {
            key: absent_key(keys),
            count_only: true,
            ..RangeRequest::default()
        };
        let header = KvClient::new(self.channel.clone())
            .range(request)
            .await?
            .into_inner()
            .header;
        Ok(ProbeResponse {
            header,
            quiet_after: header.map_or(0, |header| header.revision),
            ..ProbeResponse::default()
        })
    }
}

fn explain(failure: tonic::Status) -> anyhow::Error {
    match failure.code() {
        Code::PermissionDenied => anyhow::anyhow!(
            "this cache's certificate or user may not read the keys under its --prefix ({})",
            failure.message()
        ),
        _ => failure.into(),
    }
}

/// A refusal from the server has no source. Anything else has broken the connection.
pub fn is_broken(failure: &tonic::Status) -> bool {
    std::error::Error::source(failure).is_some()
}
