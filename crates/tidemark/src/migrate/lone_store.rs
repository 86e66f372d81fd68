//! The source of an import, if it is a lone store of ours.

use std::io::Cursor;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use tidemark_mvcc::State;
use tidemark_proto::etcdserverpb::SnapshotRequest;
use tidemark_proto::tidemark::v1::{IdentifyRequest, RetireRequest};
use tidemark_store::backup;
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

    /// With its old flags and a copy of its disk, its machine would serve alone at that address.
    pub async fn ensure_outside(&self, members: &[&str]) -> anyhow::Result<()> {
        let check = async |url: &&str| {
            let mut known = self.source.endpoints().iter().chain([&self.url]);
            ensure!(
                !known.any(|it| it == url) && !self.source.answers_at(url).await?,
                "--members has the lone store's address, {url}, where it could start alone again: \
                 give that member another port"
            );
            Ok(())
        };
        try_join_all(members.iter().map(check)).await.map(drop)
    }

    /// Its backup. Unlike a read of the keys, that says which values the store has judged to be good.
    pub async fn state(&self) -> anyhow::Result<State> {
        let mut client = (self.source.maintenance()).max_decoding_message_size(usize::MAX);
        let pieces = client.snapshot(SnapshotRequest {}).await;
        let (mut pieces, mut file) = (pieces.map_err(explain)?.into_inner(), Vec::new());
        while let Some(piece) = pieces.message().await.map_err(explain)? {
            file.extend_from_slice(&piece.blob);
        }
        Ok(backup::read(Cursor::new(file))?.state())
    }

    /// Stops it for good. It refuses if somebody has let it take writes again.
    pub async fn retire(&self) -> anyhow::Result<()> {
        let retired = self.source.lone_store().retire(RetireRequest {}).await;
        let retired = retired.map(drop).map_err(explain);
        retired.context("cannot stop the lone store")
    }
}
