//! An operator who changes the store's members while the faults go on.

use rand::RngExt;
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{
    MemberAddRequest, MemberListRequest, MemberRemoveRequest, MoveLeaderRequest,
};

use super::{Actor, Setback, patiently};
use crate::check::Count;
use crate::network::url;
use crate::scenario::pick;
use crate::servers::ETCD_PORT;

impl Actor {
    /// Adds whichever store is no member. Once all vote, it moves the leader or removes one.
    pub(super) async fn operate(mut self) {
        // A removal that timed out may still happen, so no other is asked for until it has.
        let mut leaving = None;
        loop {
            self.rest(50..800).await;
            self.choose_server(self.scenario.stores.clone());
            // Many changes are refused, and rightly, while members are down.
            _ = patiently(self.change_members(&mut leaving)).await;
        }
    }

    async fn change_members(&mut self, leaving: &mut Option<u64>) -> Result<(), Setback> {
        let (start, channel) = (self.log.start(), self.channel(None));
        let mut cluster = ClusterClient::new(channel.clone());
        let members = cluster
            .member_list(MemberListRequest { linearizable: true })
            .await?
            .into_inner()
            .members;
        leaving.take_if(|id| members.iter().all(|member| member.id != *id));
        let mut urls = self
            .scenario
            .stores
            .clone()
            .map(|host| url(host, ETCD_PORT));
        if let Some(missing) = urls.find(|url| {
            members
                .iter()
                .all(|member| !member.peer_ur_ls.contains(url))
        }) {
            cluster
                .member_add(MemberAddRequest {
                    peer_ur_ls: vec![missing],
                    is_learner: false,
                })
                .await?;
            self.log.count(Count::AddedMembers);
        } else if members.iter().any(|member| member.is_learner) {
        } else if self.log.faults_have_ended() {
            self.log.succeed(start);
        } else if leaving.is_none() && self.random.random_bool(0.6) {
            let target_id = pick(&mut self.random, &members).id;
            MaintenanceClient::new(channel)
                .move_leader(MoveLeaderRequest { target_id })
                .await?;
        } else {
            let id = *leaving.get_or_insert(pick(&mut self.random, &members).id);
            cluster.member_remove(MemberRemoveRequest { id }).await?;
        }
        Ok(())
    }
}
