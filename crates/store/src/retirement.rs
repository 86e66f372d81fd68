//! The end of a lone store that `tidemark import` has moved.
//!
//! If it only refused writes, a client that was left pointing at it would read old data for ever.
//! So it stops, and a file in its data directory keeps it from starting again.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use tidemark_consensus::{Disk, Fatal};
use tidemark_proto::tidemark::v1::lone_store_server::LoneStore;
use tidemark_proto::tidemark::v1::{
    IdentifyRequest, IdentifyResponse, RetireRequest, RetireResponse,
};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status};

use crate::member::Member;

const MOVED_FILE: &str = "moved";

pub(crate) fn ensure_not_moved(disk: &dyn Disk) -> Result<(), Fatal> {
    match disk.list()?.iter().any(|name| name == MOVED_FILE) {
        true => Err(Fatal::Moved),
        false => Ok(()),
    }
}

pub(crate) struct Retirement {
    pub member: Arc<Member>,
    pub disk: Arc<dyn Disk>,
    /// Cancelled once the file is durable.
    pub retired: CancellationToken,
}

impl Retirement {
    /// Fails unless this is a lone store.
    async fn own_url(&self) -> Result<String, Status> {
        self.member.barrier().await?;
        let status = self.member.status.borrow();
        match Vec::from_iter(status.members.iter().filter(|it| !it.stays_learner))[..] {
            [only] if only.id == status.id => Ok(only.url.clone()),
            _ => Err(Status::failed_precondition(
                "tidemark: this is no lone store",
            )),
        }
    }
}

#[async_trait]
impl LoneStore for Retirement {
    async fn identify(
        &self,
        _: Request<IdentifyRequest>,
    ) -> Result<Response<IdentifyResponse>, Status> {
        let url = self.own_url().await?;
        Ok(Response::new(IdentifyResponse { url }))
    }

    async fn retire(&self, _: Request<RetireRequest>) -> Result<Response<RetireResponse>, Status> {
        self.own_url().await?;
        if !self.member.published.state().is_read_only {
            return Err(Status::failed_precondition(
                "tidemark: the store takes writes, so a copy may lack some",
            ));
        }
        let (disk, retired) = (self.disk.clone(), self.retired.clone());
        let (tell, told) = oneshot::channel();
        // It also stops the store if the caller has gone meanwhile.
        let retiring = async move {
            let marked = mark_as_moved(&*disk).await;
            drop(tell.send(marked.inspect(|()| retired.cancel())));
        };
        self.disk.spawn("retire", Box::pin(retiring));
        match told.await.map_err(io::Error::other).flatten() {
            Ok(()) => Ok(Response::new(RetireResponse {})),
            Err(error) => Err(Status::internal(format!(
                "tidemark: cannot write the file `{MOVED_FILE}`: {error}"
            ))),
        }
    }
}

async fn mark_as_moved(disk: &dyn Disk) -> io::Result<()> {
    disk.create(MOVED_FILE)?.sync().await?;
    disk.sync_names().await
}
