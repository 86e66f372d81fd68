//! Checks kube-apiserver's etcd servers and their fellow members, with kube-apiserver's own certificate.

use std::collections::{HashSet, VecDeque};

use anyhow::{Context, anyhow};
use tidemark_mirror::{check_members, check_version};
use tidemark_net::{Security, SecurityArgs};
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{MemberListRequest, StatusRequest};
use tokio::time::timeout;

use super::Findings;
use super::flags::Flags;
use crate::endpoints::{ANSWER_TIMEOUT, explain, fetch};

const HOW_TO_UPGRADE: &str = "With kubeadm, raise the image's tag in /etc/kubernetes/manifests/etcd.yaml on one node at \
    a time, and set etcd.local.imageTag in the config map kube-system/kubeadm-config, so that upgrades keep it";

pub async fn check(flags: &Flags, findings: &mut Findings) {
    let files = SecurityArgs {
        ca: flags.get("etcd-cafile").map(Into::into),
        cert: flags.get("etcd-certfile").map(Into::into),
        key: flags.get("etcd-keyfile").map(Into::into),
        // kube-apiserver already uses these addresses as they are.
        insecure: true,
        source_address: None,
    };
    let security = match files.load_for_dialing() {
        Ok(security) => security,
        Err(why) => return findings.problem(&format!("cannot use the files for etcd: {why:#}")),
    };
    let servers = flags.get("etcd-servers").unwrap_or_default().split(',');
    // With kubeadm, kube-apiserver names only its own node's member, but a cache uses them all.
    let (mut waiting, mut asked) = (
        VecDeque::from_iter(servers.map(String::from)),
        HashSet::new(),
    );
    while let Some(url) = &waiting.pop_front() {
        if !asked.insert(url.clone()) {
            continue;
        }
        let outcome = check_server(&security, url).await;
        let is_suitable = outcome.is_ok();
        findings.check(outcome.map(|(version, members)| {
            let upstream = members.join(",");
            waiting.extend(members);
            format!("{url} is etcd {version}. Give each cache --upstream {upstream}")
        }));
        let metrics = fetch(&security, url, "/metrics").await;
        if is_suitable && !metrics.is_ok_and(|(status, _)| status.is_success()) {
            findings.note(&format!("{url} serves no metrics at that port, so caches take some restarts of etcd for rollbacks, and their clients list again"));
        }
    }
}

/// Returns its release, and a client URL of each member.
async fn check_server(security: &Security, url: &str) -> anyhow::Result<(String, Vec<String>)> {
    let asking = async {
        let channel = security.dialer().channel(url)?;
        let mut maintenance = MaintenanceClient::new(channel.clone());
        let status = maintenance
            .status(StatusRequest {})
            .await
            .map_err(explain)?;
        let mut cluster = ClusterClient::new(channel);
        let members = cluster.member_list(MemberListRequest::default()).await;
        anyhow::Ok((
            status.into_inner().version,
            members.map_err(explain)?.into_inner(),
        ))
    };
    let answers = timeout(ANSWER_TIMEOUT, asking).await.context("no answer");
    let (version, members) =
        (answers.and_then(|it| it)).with_context(|| format!("cannot ask etcd at {url}"))?;
    check_version(url, &version).map_err(|why| anyhow!("{why}. {HOW_TO_UPGRADE}"))?;
    check_members(url, &members)?;
    let urls = members
        .members
        .iter()
        .flat_map(|it| it.client_ur_ls.first());
    Ok((version, urls.cloned().collect()))
}
