//! One upstream server: its connections, and its revision probe.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_net::Dialer;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{PutRequest, RangeRequest, ResponseHeader, StatusRequest};
use tidemark_proto::tidemark::v1::ProbeRequest;
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;
use tokio::time::timeout;
use tonic::Code;
use tonic::transport::Channel;

use crate::upstream::version;

/// Written, with no value, to move an idle store to a new revision. It lies in no collection.
const REVISION_KEY: &str = "/tidemark-revision";
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// What a member said to a probe.
pub struct Answer {
    pub identity: HistoryId,
    pub revision: Revision,
    /// The cached keys did not change between this and `revision`.
    pub quiet_after: Revision,
}

pub struct Member {
    pub url: String,
    pub(super) position: usize,
    dialer: Dialer,
    /// For probes alone, so that none queues behind a stream or a client's calls.
    control: Mutex<Channel>,
    passing_on: Mutex<Channel>,
    has_safe_version: AtomicBool,
    is_cache: AtomicBool,
    /// It does not know Tidemark's own probe, as etcd does not.
    lacks_probe: AtomicBool,
    /// So that a member that stays down is logged once.
    is_failing: AtomicBool,
}

impl Member {
    pub(super) fn new(url: &str, position: usize, dialer: &Dialer) -> anyhow::Result<Self> {
        Ok(Self {
            url: url.to_owned(),
            position,
            dialer: dialer.clone(),
            control: Mutex::new(dialer.channel(url)?),
            passing_on: Mutex::new(dialer.channel(url)?),
            has_safe_version: false.into(),
            is_cache: false.into(),
            lacks_probe: false.into(),
            is_failing: false.into(),
        })
    }

    /// As of its latest answer to a probe.
    pub fn is_cache(&self) -> bool {
        self.is_cache.load(Relaxed)
    }

    fn control(&self) -> Channel {
        self.control.lock().clone()
    }

    /// The connection that clients' calls share.
    pub fn passing_on(&self) -> Channel {
        self.passing_on.lock().clone()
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

    /// Makes a write whose only effect is a new revision, and says whether that worked.
    pub async fn raise_revision(&self) -> bool {
        let request = PutRequest {
            key: REVISION_KEY.into(),
            ..PutRequest::default()
        };
        let written = KvClient::new(self.passing_on()).put(request).await;
        if let Err(failure) = &written {
            let cause = failure.message();
            tracing::warn!(member = self.url, "cannot write {REVISION_KEY}: {cause}");
        }
        written.is_ok()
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
        if !self.lacks_probe.load(Relaxed) {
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
                    self.lacks_probe.store(true, Relaxed)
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

    pub(super) async fn probe(
        &self,
        range: &KeyRange,
        applied: Revision,
    ) -> anyhow::Result<Answer> {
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
        let answer: anyhow::Result<_> = match timeout(PROBE_TIMEOUT, linearizable_read).await {
            Ok(answer) => answer,
            Err(silence) => {
                // The connections may have died without a reset.
                *self.control.lock() = self.dial();
                *self.passing_on.lock() = self.dial();
                Err(silence.into())
            }
        };
        let was_failing = self.is_failing.swap(answer.is_err(), Relaxed);
        if let Err(error) = &answer {
            // It may come back as another program.
            self.has_safe_version.store(false, Relaxed);
            self.lacks_probe.store(false, Relaxed);
            if !was_failing {
                // The whole chain says the same several times, over several lines.
                let cause = error.root_cause();
                tracing::warn!(member = self.url, "no answer to a revision probe: {cause}");
            }
        }
        answer
    }
}
