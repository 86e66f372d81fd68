//! Asks a server which release of etcd it is.

use tidemark_proto::etcdserverpb::StatusRequest;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tonic::Code;
use tonic::transport::Channel;

use crate::upstream::unsuitable::{self, Unsuitable};

/// Fails unless the server at the end of `channel` is known to be safe.
pub async fn check_version(url: &str, channel: &Channel) -> anyhow::Result<()> {
    let mut client = MaintenanceClient::new(channel.clone());
    let version = match client.status(StatusRequest {}).await {
        Ok(status) => status.into_inner().version,
        // With its auth on, some releases of etcd keep that call for root.
        Err(refusal) if refusal.code() == Code::PermissionDenied => {
            return Err(Unsuitable::HiddenStatus { url: url.into() }.into());
        }
        Err(failure) => return Err(failure.into()),
    };
    Ok(unsuitable::check_version(url, &version)?)
}
