//! Asks a server which release of etcd it is.

use http_body_util::{BodyExt, Limited};
use tidemark_proto::etcdserverpb::StatusRequest;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tonic::Code;
use tonic::body::Body;
use tonic::transport::Channel;
use tower::ServiceExt;

use crate::upstream::unsuitable::{self, Unsuitable};

const MAX_PAGE_BYTES: usize = 4096;

#[derive(serde::Deserialize)]
struct VersionPage {
    etcdserver: String,
}

/// Fails unless the server at the end of `channel` is known to be safe.
pub async fn check_version(url: &str, channel: &Channel) -> anyhow::Result<()> {
    let mut client = MaintenanceClient::new(channel.clone());
    let version = match client.status(StatusRequest {}).await {
        Ok(status) => status.into_inner().version,
        // With its auth on, some releases of etcd keep that call for root.
        Err(refusal) if refusal.code() == Code::PermissionDenied => {
            let version = read_version_page(channel).await?;
            version.ok_or(Unsuitable::HiddenVersion { url: url.into() })?
        }
        Err(failure) => return Err(failure.into()),
    };
    Ok(unsuitable::check_version(url, &version)?)
}

/// etcd shows this page to everybody. It is read over the same connection, so from the same process.
async fn read_version_page(channel: &Channel) -> anyhow::Result<Option<String>> {
    let request = http::Request::get("/version").body(Body::empty())?;
    let body = channel.clone().oneshot(request).await?.into_body();
    let page = Limited::new(body, MAX_PAGE_BYTES).collect().await;
    let page = page.map_err(anyhow::Error::from_boxed)?.to_bytes();
    let page = serde_json::from_slice::<VersionPage>(&page).ok();
    Ok(page.map(|page| page.etcdserver))
}
