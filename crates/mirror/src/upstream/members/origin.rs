//! Checks afterwards which member has answered a client's call.
//!
//! etcd takes any call, and a balancer can lead any connection to a stray. A member is known to be
//! none while a trusted sentinel watches it. Any other has to list the cluster's members.

use std::sync::Arc;

use anyhow::ensure;
use async_trait::async_trait;
use tidemark_etcd::Guard;
use tidemark_proto::etcdserverpb::ResponseHeader;
use tonic::Status;
use tonic::transport::Channel;

use super::connection::{Connection, list_members};
use super::probing::Believed;
use super::roster::Roster;
use super::{Member, Members};
use crate::upstream::Upstream;

const MAY_HAVE_LEFT: &str = "the member that answered may have left the cluster";

/// The guard of one call to etcd itself.
pub struct EtcdGuard {
    upstream: Arc<Upstream>,
    /// The connection for probes when the call was made.
    trusted: Option<Arc<Connection>>,
}

impl EtcdGuard {
    pub fn new(upstream: Arc<Upstream>, member: &Member) -> Self {
        let trusted = member.trusted_control();
        Self { upstream, trusted }
    }
}

#[async_trait]
impl Guard for EtcdGuard {
    async fn check_answer(
        &self,
        channel: &Channel,
        header: Option<ResponseHeader>,
    ) -> tonic::Result<()> {
        let origin = self.upstream.members.check_origin(channel, header).await;
        origin.map_err(|why| Status::unavailable(why.root_cause().to_string()))?;
        // A proxy may have held the request until a stray had taken that server's place.
        match (self.trusted.as_ref()).is_some_and(|it| it.is_known_to_be_broken()) {
            true => Err(Status::unavailable("it may have been restarted")),
            false => Ok(()),
        }
    }
}

impl Members {
    /// Whether the server that was believed last is etcd itself, and no server of Tidemark's.
    pub fn lead_to_etcd(&self) -> bool {
        (self.believed.lock().as_ref()).is_some_and(|it| it.connection.greeted.header.is_none())
    }

    /// Fails if the answer that has just come on `channel` may be a stray's. A refusal has no `header`.
    async fn check_origin(
        &self,
        channel: &Channel,
        header: Option<ResponseHeader>,
    ) -> anyhow::Result<()> {
        let believed = self.believed.lock().clone();
        let Some(believed) = believed.filter(|_| self.lead_to_etcd()) else {
            return Ok(());
        };
        let header = header.filter(|it| it.cluster_id != 0);
        if header.is_some_and(|it| it.cluster_id == believed.identity.0 && self.is_watched(it))
            || !may_be_stray(&believed, channel, header).await?
        {
            return Ok(());
        }
        // The connection that clients share would stay with the stray for good.
        let member = self.preferred();
        let (redials, shared) = (member.redials(), member.passing_on());
        if may_be_stray(&believed, &shared, None).await? {
            member.redial(redials);
        }
        anyhow::bail!(MAY_HAVE_LEFT)
    }

    fn is_watched(&self, header: ResponseHeader) -> bool {
        let mut trusted = self.all.iter().filter_map(|it| it.trusted_control());
        trusted.any(|it| it.watches(header))
    }
}

/// Judges the member at the end of `channel`, which must be the one that has sent `answered`.
async fn may_be_stray(
    believed: &Believed,
    channel: &Channel,
    answered: Option<ResponseHeader>,
) -> anyhow::Result<bool> {
    let listed = list_members(channel).await?;
    let lister = (listed.as_ref()).and_then(|it| it.header.filter(|it| it.cluster_id != 0));
    let ids = |it: ResponseHeader| (it.cluster_id, it.member_id);
    ensure!(
        (answered.zip(lister)).is_none_or(|(first, then)| ids(first) == ids(then)),
        "it leads to another member by now"
    );
    let has_other_id = (answered.or(lister)).is_some_and(|it| it.cluster_id != believed.identity.0);
    let rosters = (listed.map(|it| Roster::new(it.members))).zip(believed.roster.as_ref());
    Ok(has_other_id || rosters.is_some_and(|(theirs, own)| !theirs.continues(own)))
}
