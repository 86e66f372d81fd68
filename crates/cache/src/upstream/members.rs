//! The upstream servers, and the revision probe that finds a healthy one.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_net::Dialer;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{RangeRequest, ResponseHeader, StatusRequest};
use tidemark_proto::tidemark::v1::ProbeRequest;
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tonic::Code;
use tonic::transport::Channel;

use super::version::{self, UnsafeVersion};
use crate::Settings;

/// A probe that has no answer after this long is also sent to the next member.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Members {
    all: Vec<Member>,
    /// The one that answered the latest probe.
    preferred: AtomicUsize,
    /// Chosen at random, and returned to after trouble. Otherwise every cache would end up on
    /// whichever member was the last one standing.
    home: usize,
    /// Tells the feed that the home member answers.
    home_answered: Notify,
    /// The cached keys.
    pub range: KeyRange,
}

/// What a member said to a probe.
pub struct Answer {
    pub identity: HistoryId,
    pub revision: Revision,
    /// The cached keys did not change between this and `revision`.
    pub quiet_after: Revision,
}

pub struct Member {
    pub url: String,
    position: usize,
    dialer: Dialer,
    /// For small requests. Streams get connections of their own, so no probe queues behind them.
    control: Mutex<Channel>,
    has_safe_version: AtomicBool,
    is_cache: AtomicBool,
    /// It has refused Tidemark's own probe.
    is_plain: AtomicBool,
    /// So that a member that stays down is logged once.
    is_failing: AtomicBool,
}

impl Members {
    pub fn new(settings: &Settings, dialer: Dialer, home: usize) -> anyhow::Result<Self> {
        let member = |(position, url): (usize, &String)| {
            anyhow::Ok(Member {
                url: url.clone(),
                position,
                dialer: dialer.clone(),
                control: Mutex::new(dialer.channel(url)?),
                has_safe_version: false.into(),
                is_cache: false.into(),
                is_plain: false.into(),
                is_failing: false.into(),
            })
        };
        Ok(Self {
            all: settings
                .upstream
                .iter()
                .enumerate()
                .map(member)
                .collect::<Result<_, _>>()?,
            preferred: home.into(),
            home,
            home_answered: Notify::new(),
            range: KeyRange::prefix(settings.prefix.as_bytes()),
        })
    }

    pub fn preferred(&self) -> &Member {
        &self.all[self.preferred.load(Relaxed)]
    }

    pub fn home(&self) -> &Member {
        &self.all[self.home]
    }

    /// Every member in turn, without end, from `skip` after the preferred one.
    pub fn rotation(&self, skip: usize) -> impl Iterator<Item = &Member> {
        self.all
            .iter()
            .cycle()
            .skip(self.preferred.load(Relaxed) + skip)
    }

    /// Deals turns out to the members, alike on every cache whatever the order of its list.
    pub fn is_turn_of(&self, member: &Member, turn: usize) -> bool {
        let rank = self
            .all
            .iter()
            .filter(|other| other.url < member.url)
            .count();
        turn % self.all.len() == rank
    }

    /// Where to go when `failed` has let a stream down.
    pub fn instead_of(&self, failed: &Member) -> &Member {
        let next = &self.all[(failed.position + 1) % self.all.len()];
        Some(self.preferred())
            .filter(|member| member.position != failed.position)
            .unwrap_or(next)
    }

    /// Prefers the home member again, if it answers. Not if it is a cache: two that name each
    /// other would keep forming a cycle.
    pub async fn try_home(&self) {
        let home = self.home();
        if home.probe(&self.range, Revision(i64::MAX)).await.is_ok() && !home.is_cache.load(Relaxed)
        {
            self.preferred.store(self.home, Relaxed);
            self.home_answered.notify_one();
        }
    }

    /// Completes when a stream on `member` should move to the preferred one. Cancelling it loses
    /// nothing.
    pub async fn recall_from(&self, member: &Member) {
        loop {
            self.home_answered.notified().await;
            if member.position != self.home && self.preferred.load(Relaxed) == self.home {
                return;
            }
        }
    }

    /// Asks until some member gives the store's current revision. An unsafe member is an error
    /// while `starting`, and later only skipped.
    pub async fn probe(&self, starting: bool, applied: Revision) -> Result<Answer, UnsafeVersion> {
        let keep_asking = |(turn, member): (u32, &'_ Member)| {
            let member = &self.all[member.position];
            async move {
                if turn > 0 {
                    sleep(HEDGE_DELAY * turn).await;
                }
                loop {
                    match member.probe(&self.range, applied).await {
                        Ok(answer) => {
                            self.preferred.store(member.position, Relaxed);
                            return Ok(answer);
                        }
                        Err(error) if starting && error.is::<UnsafeVersion>() => {
                            return Err(error.downcast().expect("just checked"));
                        }
                        Err(_) => sleep(HEDGE_DELAY).await,
                    }
                }
            }
        };
        let mut attempts = FuturesUnordered::new();
        attempts.extend(
            (0..)
                .zip(self.rotation(0).take(self.all.len()))
                .map(keep_asking),
        );
        attempts.next().await.expect("there is a member")
    }
}

impl Member {
    /// The shared connection for small requests.
    pub fn control(&self) -> Channel {
        self.control.lock().clone()
    }

    /// A new connection.
    pub fn dial(&self) -> Channel {
        self.dialer
            .channel(&self.url)
            .expect("the URL was accepted at the start")
    }

    /// A new connection to a member whose version is safe.
    pub async fn connect(&self) -> anyhow::Result<Channel> {
        let channel = self.dial();
        self.check_version(channel.clone()).await?;
        Ok(channel)
    }

    async fn check_version(&self, channel: Channel) -> anyhow::Result<()> {
        if !self.has_safe_version.load(Relaxed) {
            let status = MaintenanceClient::new(channel)
                .status(StatusRequest {})
                .await?;
            version::check(&self.url, &status.get_ref().version)?;
            self.has_safe_version.store(true, Relaxed);
        }
        Ok(())
    }

    /// The header of a linearizable read, and since when `range` is unchanged if the member says.
    async fn read_revision(
        &self,
        range: &KeyRange,
        applied: Revision,
    ) -> Result<(Option<ResponseHeader>, Option<i64>), tonic::Status> {
        let (key, range_end) = range.to_etcd();
        if !self.is_plain.load(Relaxed) {
            let request = ProbeRequest {
                key,
                range_end,
                known: applied.0,
            };
            match BarrierClient::new(self.control()).probe(request).await {
                Ok(answer) => {
                    return Ok((answer.get_ref().header, Some(answer.get_ref().quiet_after)));
                }
                Err(refusal) if refusal.code() == Code::Unimplemented => {
                    self.is_plain.store(true, Relaxed)
                }
                Err(failure) => return Err(failure),
            }
        }
        // Any one key will do, and an absent one makes the answer small.
        let request = RangeRequest {
            key: [&range.start[..], b"tidemark-probe"].concat().into(),
            count_only: true,
            ..RangeRequest::default()
        };
        let answer = KvClient::new(self.control()).range(request).await?;
        Ok((answer.get_ref().header, None))
    }

    async fn probe(&self, range: &KeyRange, applied: Revision) -> anyhow::Result<Answer> {
        let linearizable_read = async {
            self.check_version(self.control()).await?;
            let (header, quiet_after) = self.read_revision(range, applied).await?;
            let header = header.context("a response has no header")?;
            self.is_cache.store(header.member_id == 0, Relaxed);
            Ok(Answer {
                identity: HistoryId(header.cluster_id),
                revision: Revision(header.revision),
                quiet_after: Revision(quiet_after.unwrap_or(header.revision)),
            })
        };
        let answer = match timeout(PROBE_TIMEOUT, linearizable_read).await {
            Ok(answer) => answer,
            Err(silence) => {
                // The connection may be one that died without a reset.
                *self.control.lock() = self.dial();
                Err(silence.into())
            }
        };
        let was_failing = self.is_failing.swap(answer.is_err(), Relaxed);
        if let Err(error) = &answer {
            // It may come back as another program.
            self.has_safe_version.store(false, Relaxed);
            self.is_plain.store(false, Relaxed);
            if !was_failing {
                tracing::warn!(
                    member = self.url,
                    "no answer to a revision probe: {error:#}"
                );
            }
        }
        answer
    }
}
