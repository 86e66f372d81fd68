//! Checks afterwards which member has answered a client's call.
//!
//! etcd takes any call, and a balancer can lead any connection to a stray. A member is known to be
//! none while a trusted sentinel watches it. Any other has to list the cluster's members.
//! Our own releases before 0.5.0 take any call too. Only their identity is checked.

use anyhow::ensure;
use tidemark_proto::etcdserverpb::ResponseHeader;
use tokio::time::timeout;
use tonic::transport::Channel;

use super::Members;
use super::connection::list_members;
use super::probing::Believed;
use super::roster::Roster;
use crate::timing::PROBE_TIMEOUT;
use crate::upstream::Upstream;

const MAY_HAVE_LEFT: &str = "the member that answered may have left the cluster";

impl Upstream {
    /// Fails if `header` names a history that the mirror does not follow.
    pub async fn check_identity(&self, header: Option<ResponseHeader>) -> anyhow::Result<()> {
        let named = header.unwrap_or_default().cluster_id;
        if [0, self.proof.latest().identity.0].contains(&named) {
            return Ok(());
        }
        // A balancer would keep the connection that clients share with a stray for good.
        let member = self.members.preferred();
        member.redial(member.redials());
        // After an overrule or a restore, the answer may only have come before the next probe's.
        self.proof.request_probe();
        let mut probed = self.proof.probed();
        let following = probed.wait_for(|it| it.identity.0 == named);
        let is_followed = matches!(timeout(PROBE_TIMEOUT, following).await, Ok(Ok(_)));
        ensure!(is_followed, MAY_HAVE_LEFT);
        Ok(())
    }
}

impl Members {
    /// Whether the server that was believed last is etcd itself, and no server of Tidemark's.
    pub fn lead_to_etcd(&self) -> bool {
        (self.believed.lock().as_ref()).is_some_and(|it| it.connection.greeted.header.is_none())
    }

    /// See [`crate::Mirror::check_origin`].
    pub async fn check_origin(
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
