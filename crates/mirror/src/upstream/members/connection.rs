//! One connection for probes, and which run of which server it leads to.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

use anyhow::ensure;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Revision};
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{
    MemberListRequest, MemberListResponse, RangeRequest, ResponseHeader,
};
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;
use tidemark_proto::tidemark::v1::{ProbeRequest, ProbeResponse};
use tokio::time::{Instant, timeout};
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::rollback::Checked;
use super::roster::Roster;
use super::sentinel::Sentinel;
use super::version::check_version;
use crate::Era;
use crate::timing::{ETCD_GREETING_INTERVAL, PROBE_TIMEOUT};
use crate::upstream::absent_key;
use crate::upstream::retry::Patience;
use crate::upstream::unsuitable::{Unsuitable, check_members, check_release};

/// How many calls test whether a connection leads to one server. A proxy that picks among three at random
/// passes less than once in a thousand times. Probes then catch it.
const SAMPLES: usize = 8;

/// One server process, for as long as it holds one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// Zero for etcd. Its run is then known only on one connection.
    pub id: u64,
    /// A cache can take on another history without closing its connections, and counts those.
    era: Era,
}

impl Run {
    pub fn of(answer: &ProbeResponse) -> Self {
        Self {
            id: answer.run_id,
            era: Era(answer.era).max(Era::FIRST),
        }
    }
}

/// It fails rather than reconnect, since it might then reach another history.
pub struct Connection {
    pub channel: Channel,
    pub url: String,
    /// Counts the mirror's connections, in the order in which they were made.
    pub serial: u64,
    /// What the server said of itself before the connection got its number.
    pub greeted: ProbeResponse,
    /// The mirror's era and the server's run, when a probe on it was last trusted.
    pub trusted_at: Mutex<Option<(Era, Run)>>,
    /// What that probe has shown.
    pub checked: Mutex<Option<Checked>>,
    /// That of etcd when it was greeted, or zero.
    pub first_revision: Revision,
    /// The same as `trusted_at`, when its contents were found to differ from the mirror's.
    pub differed_at: Mutex<Option<(Era, Run)>>,
    /// Whether it was last trusted for its timelines, and not for its run.
    pub has_timelines: AtomicBool,
    /// How long each step of a comparison may take.
    pub patience: Mutex<Patience>,
    /// The members of the cluster that it leads to, unless they are kept secret. A cache is asked
    /// only in front of etcd, and gives its own URL for each.
    pub roster: Mutex<Option<Arc<Roster>>>,
    /// The histories that the member's has replaced, as of its latest answer.
    pub predecessors: Mutex<super::vote::Predecessors>,
    /// The member does not know Tidemark's own probe, as etcd does not.
    lacks_probe: bool,
    keys: KeyRange,
    /// Only a server that lacks the probe has one.
    sentinel: Mutex<Option<Sentinel>>,
    has_broken: AtomicBool,
    /// When [`Connection::has_ended`] last asked etcd.
    last_check: Mutex<Instant>,
}

impl Connection {
    /// Greets the server. Each step has its own time limit, since a long link makes all of them slow.
    pub async fn open(
        channel: Channel,
        url: String,
        patience: Patience,
        keys: &KeyRange,
        connections: &AtomicU64,
    ) -> anyhow::Result<Self> {
        let (mut sentinel, mut greeted) = (None, ProbeResponse::default());
        match timeout(PROBE_TIMEOUT, greet(&channel, keys)).await? {
            // A cache has checked its own upstream. It would pass Status on, perhaps back to here.
            Ok(answer) => {
                check_release(&url, &answer)?;
                greeted = answer;
            }
            Err(refusal) if is_broken(&refusal) || refusal.code() != Code::Unimplemented => {
                return Err(explain(refusal));
            }
            Err(_) => {
                timeout(PROBE_TIMEOUT, check_version(&url, &channel)).await??;
                let opening = timeout(PROBE_TIMEOUT, Sentinel::open(channel.clone(), keys));
                let mut opened = opening.await?.map_err(explain)?;
                let checking = check_one_member(&url, &channel, keys, &mut opened);
                timeout(PROBE_TIMEOUT, checking).await??;
                sentinel = Some(opened);
            }
        }
        Ok(Self {
            channel,
            url,
            serial: connections.fetch_add(1, SeqCst) + 1,
            greeted,
            trusted_at: Mutex::default(),
            checked: Mutex::default(),
            first_revision: Revision(sentinel.as_ref().map_or(0, |it| it.first_revision)),
            differed_at: Mutex::default(),
            has_timelines: false.into(),
            patience: Mutex::new(patience),
            roster: Mutex::default(),
            predecessors: Mutex::default(),
            lacks_probe: sentinel.is_some(),
            keys: keys.clone(),
            sentinel: Mutex::new(sentinel),
            has_broken: false.into(),
            last_check: Mutex::new(Instant::now()),
        })
    }

    pub fn is_cache(&self) -> bool {
        self.greeted.is_cache
    }

    /// Whether it is broken, and not just slow.
    pub async fn has_ended(&self) -> bool {
        // A sentinel shows all but a host that was replaced without a reset, and costs etcd nothing.
        if self.lacks_probe {
            let mut last_check = self.last_check.lock();
            if last_check.elapsed() < ETCD_GREETING_INTERVAL {
                return self.is_known_to_be_broken();
            }
            *last_check = Instant::now();
        }
        let answer = timeout(PROBE_TIMEOUT, greet(&self.channel, &self.keys)).await;
        answer.is_ok_and(|it| self.unless_broken(it).is_err_and(|it| is_broken(&it)))
    }

    /// The same by what has arrived so far.
    pub fn is_known_to_be_broken(&self) -> bool {
        self.unless_broken(Ok(())).is_err()
    }

    /// Whether its sentinel lives, at the member that has answered with `header`.
    pub fn watches(&self, header: ResponseHeader) -> bool {
        !self.is_known_to_be_broken()
            && (self.sentinel.lock().as_ref()).is_some_and(|it| it.is_at_member(header))
    }

    /// Succeeds if the run that was trusted is still there. It need not have a leader.
    pub async fn check_alive(&self) -> anyhow::Result<()> {
        // Such a server checks each call itself.
        if self.has_timelines.load(Relaxed) {
            return Ok(());
        }
        let answer = self.unless_broken(greet(&self.channel, &self.keys).await);
        let trusted = self.trusted_at.lock().map(|(_, run)| run.id);
        let is_alive = answer.map_or_else(|it| !is_broken(&it), |it| Some(it.run_id) == trusted);
        ensure!(is_alive, "it may have been restarted");
        Ok(())
    }

    /// Fails if a proxy deals the calls on it out to several of Tidemark's processes. Without timelines,
    /// what one of them shows would earn trust for the others.
    pub async fn check_one_run(&self) -> anyhow::Result<()> {
        // A restart can mix the runs of one round, but not of both.
        for _ in 0..2 {
            let greetings = join_all((0..SAMPLES).map(|_| greet(&self.channel, &self.keys)));
            let answers = timeout(PROBE_TIMEOUT, greetings).await?;
            let runs = Vec::from_iter(answers.into_iter().flatten().map(|it| it.run_id));
            if runs.iter().all(|run| *run == runs[0]) {
                return Ok(());
            }
        }
        let url = self.url.clone();
        Err(Unsuitable::SeveralRuns { url }.into())
    }

    /// Brings the roster up to date. A server that refuses to give it keeps the last.
    pub async fn read_roster(&self) -> anyhow::Result<()> {
        let roster = timeout(PROBE_TIMEOUT, read_roster(&self.url, &self.channel)).await??;
        if let Some(roster) = roster {
            *self.roster.lock() = Some(Arc::new(roster));
        }
        Ok(())
    }

    /// Reads the revision linearizably.
    pub async fn probe(&self, applied: Revision) -> tonic::Result<ProbeResponse> {
        self.probe_since(applied, 0).await
    }

    /// The same for a mirror that has the timelines before `timeline`.
    pub async fn probe_since(
        &self,
        applied: Revision,
        timeline: u64,
    ) -> tonic::Result<ProbeResponse> {
        let answer = self.unless_broken(self.ask_for_revision(applied, timeline).await)?;
        let header = answer.header.unwrap_or_default();
        // A proxy that fails over leaves the sentinel with the member that it used before.
        if (self.sentinel.lock().as_ref()).is_some_and(|it| it.is_at_other_member(header)) {
            let moved = Status::from_error("it leads to another member by now".into());
            return self.unless_broken(Err(moved));
        }
        Ok(answer)
    }

    /// A proxy keeps a connection open although its server has gone, so one sign of that is final.
    fn unless_broken<T>(&self, answer: tonic::Result<T>) -> tonic::Result<T> {
        let mut sentinel = self.sentinel.lock();
        let is_lost = answer.as_ref().is_err_and(is_broken);
        if is_lost || sentinel.as_mut().is_some_and(Sentinel::has_ended) {
            self.has_broken.store(true, Relaxed);
            *sentinel = None;
        }
        match self.has_broken.load(Relaxed) && !is_lost {
            true => Err(Status::from_error("it may have been restarted".into())),
            false => answer,
        }
    }

    async fn ask_for_revision(
        &self,
        applied: Revision,
        timeline: u64,
    ) -> tonic::Result<ProbeResponse> {
        if !self.lacks_probe {
            let (key, range_end) = self.keys.to_etcd();
            let request = ProbeRequest {
                key,
                range_end,
                known: applied.0,
                timeline,
                ..ProbeRequest::default()
            };
            let mut client = BarrierClient::new(self.channel.clone());
            return client.probe(request).await.map(tonic::Response::into_inner);
        }
        let header = read_revision(&self.channel, &self.keys).await?;
        Ok(ProbeResponse {
            header,
            quiet_after: header.map_or(0, |header| header.revision),
            ..ProbeResponse::default()
        })
    }
}

/// Makes a linearizable read that any etcd answers.
pub async fn read_revision(
    channel: &Channel,
    keys: &KeyRange,
) -> tonic::Result<Option<ResponseHeader>> {
    let request = RangeRequest {
        key: absent_key(keys),
        count_only: true,
        ..RangeRequest::default()
    };
    let answer = KvClient::new(channel.clone()).range(request).await?;
    Ok(answer.into_inner().header)
}

/// Asks a server what it is. It answers at once.
pub async fn greet(channel: &Channel, keys: &KeyRange) -> tonic::Result<ProbeResponse> {
    greet_as(channel, keys, false).await
}

/// The same, and a new edge gets a number.
pub async fn greet_as(
    channel: &Channel,
    keys: &KeyRange,
    is_new_edge: bool,
) -> tonic::Result<ProbeResponse> {
    let (key, range_end) = keys.to_etcd();
    let greeting = ProbeRequest {
        key,
        range_end,
        known: i64::MAX,
        is_greeting: true,
        timeline: 0,
        is_new_edge,
    };
    let answer = BarrierClient::new(channel.clone()).probe(greeting).await;
    answer.map(tonic::Response::into_inner)
}

/// Fails if a proxy deals the calls on `channel` out to several members of etcd. Any probe, copy or
/// write could then reach a stray, while the sentinel lives on.
async fn check_one_member(
    url: &str,
    channel: &Channel,
    keys: &KeyRange,
    sentinel: &mut Sentinel,
) -> anyhow::Result<()> {
    let request = RangeRequest {
        key: absent_key(keys),
        count_only: true,
        serializable: true,
        ..RangeRequest::default()
    };
    let read = async || KvClient::new(channel.clone()).range(request.clone()).await;
    let answers = join_all((0..SAMPLES).map(|_| read())).await;
    ensure!(!sentinel.has_ended(), "it may have been restarted");
    let mut headers = (answers.into_iter()).filter_map(|it| it.ok()?.into_inner().header);
    match headers.any(|header| sentinel.is_at_other_member(header)) {
        true => Err(Unsuitable::SeveralMembers { url: url.into() }.into()),
        false => Ok(()),
    }
}

/// `None` if the server refuses.
pub async fn read_roster(url: &str, channel: &Channel) -> anyhow::Result<Option<Roster>> {
    let Some(members) = list_members(channel).await? else {
        return Ok(None);
    };
    check_members(url, &members)?;
    Ok(Some(Roster {
        cluster_id: members.header.unwrap_or_default().cluster_id,
        ..Roster::new(members.members)
    }))
}

/// `None` if the server refuses.
pub async fn list_members(channel: &Channel) -> anyhow::Result<Option<MemberListResponse>> {
    let mut cluster = ClusterClient::new(channel.clone());
    match cluster.member_list(MemberListRequest::default()).await {
        Ok(members) => Ok(Some(members.into_inner())),
        Err(failure) if is_broken(&failure) => Err(failure.into()),
        Err(refusal) => match refusal.code() {
            Code::PermissionDenied | Code::Unauthenticated | Code::Unimplemented => Ok(None),
            _ => Err(refusal.into()),
        },
    }
}

pub fn explain(failure: Status) -> anyhow::Error {
    match failure.code() {
        Code::PermissionDenied => anyhow::anyhow!(
            "this cache's certificate or user may not read the keys under its --prefix ({})",
            failure.message()
        ),
        _ => failure.into(),
    }
}

/// Whether the failure is not the server's own word. Those of the transport have a source. tonic
/// makes up others without one: for a proxy's HTTP error, missing trailers, and a message that is cut short.
pub fn is_broken(failure: &Status) -> bool {
    let is_made_up = ["grpc-status", "Unexpected EOF"].map(|it| failure.message().contains(it));
    std::error::Error::source(failure).is_some() || is_made_up.contains(&true)
}
