//! The source of an import, if it is a lone store of ours.

use anyhow::{Context, bail};
use tidemark_proto::tidemark::v1::{IdentifyRequest, RetireRequest};
use tonic::Code::{FailedPrecondition, PermissionDenied, Unimplemented};

use super::remote::Remote;
use crate::endpoints::explain;

pub struct LoneStore<'a> {
    source: &'a Remote,
    url: String,
}

impl<'a> LoneStore<'a> {
    /// `None` for an etcd, a cache or a cluster. So it is for a caller that is no administrator,
    /// which can only rehearse a move.
    pub async fn at(source: &'a Remote) -> anyhow::Result<Option<Self>> {
        match source.lone_store().identify(IdentifyRequest {}).await {
            Ok(answer) => Ok(Some(Self {
                source,
                url: answer.into_inner().url,
            })),
            Err(no)
                if [Unimplemented, FailedPrecondition, PermissionDenied].contains(&no.code()) =>
            {
                Ok(None)
            }
            Err(status) => Err(explain(status).context("cannot tell what the source is")),
        }
    }

    /// With its old flags and an old or empty disk, its machine would serve alone at that address.
    pub fn ensure_outside(&self, members: &[&str]) -> anyhow::Result<()> {
        let mut addresses = self.source.endpoints().iter().chain([&self.url]);
        match addresses.find(|url| members.contains(&url.as_str())) {
            Some(url) => bail!(
                "--members has the lone store's address, {url}, where it could start alone again: \
                 give that member another port"
            ),
            None => Ok(()),
        }
    }

    /// Stops it for good.
    pub async fn retire(self) -> anyhow::Result<()> {
        let retired = self.source.lone_store().retire(RetireRequest {}).await;
        retired.map(drop).map_err(explain).context(
            "the copy is complete, but the lone store may still answer reads: stop it and move \
             its data directory away, and then start the new members",
        )
    }
}
