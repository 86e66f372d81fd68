//! One bulk reader's way to the store: a member, a connection, and the move to the next member.

use std::sync::Arc;

use tidemark_kv::{block, packed};
use tidemark_proto::tidemark::v1::Block;
use tidemark_proto::tidemark::v1::refill_client::RefillClient;
use tonic::transport::Channel;
use tonic::{Code, Response, Status};

use super::members::{Followed, Member};
use super::retry::{Failures, Patience};
use crate::barrier::Probed;
use crate::index::{Record, admit_as};
use crate::timing::{BULK_SILENCE, RETRY_PAUSE};
use crate::upstream::Upstream;

pub struct Source {
    pub upstream: Arc<Upstream>,
    pub start: Probed,
    /// Every response must pass its check.
    pub followed: Arc<Followed>,
    pub patience: Patience,
    /// Whether the member has answered one of Tidemark's own calls with `Unimplemented`. It is
    /// forgotten with the connection, since the members need not all be the same program.
    pub is_plain: bool,
    member: Arc<Member>,
    channel: Option<Channel>,
    failures: Failures,
}

impl Source {
    pub fn new(upstream: &Arc<Upstream>, start: Probed, member: &Arc<Member>) -> Self {
        Self {
            upstream: upstream.clone(),
            start,
            followed: upstream.members.followed_from(start),
            patience: Patience::new(BULK_SILENCE),
            is_plain: false,
            member: member.clone(),
            channel: None,
            failures: Failures::default(),
        }
    }

    pub fn member(&self) -> &Member {
        &self.member
    }

    /// Goes to `member`, unless it is there already.
    pub fn move_to(&mut self, member: Arc<Member>) {
        if !Arc::ptr_eq(&self.member, &member) {
            (self.member, self.channel, self.is_plain) = (member, None, false);
        }
    }

    pub async fn channel(&mut self) -> anyhow::Result<Channel> {
        if let Some(channel) = &self.channel {
            return Ok(channel.clone());
        }
        let connecting = (self.upstream).connect(&self.member, self.start.era, &mut self.patience);
        Ok(self.channel.insert(connecting.await?).clone())
    }

    /// Makes one of Tidemark's own calls. Gives `None` if the member does not have it.
    pub async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &mut self,
        call: impl FnOnce(RefillClient<Channel>) -> F,
    ) -> anyhow::Result<Option<T>> {
        if self.is_plain {
            return Ok(None);
        }
        let client = RefillClient::new(self.channel().await?);
        let answer = call(client.max_decoding_message_size(block::MAX_BYTES));
        match self
            .patience
            .wait(async { anyhow::Ok(answer.await) })
            .await?
        {
            Ok(answer) => Ok(Some(answer.into_inner())),
            Err(refusal) if refusal.code() == Code::Unimplemented => {
                self.is_plain = true;
                Ok(None)
            }
            Err(failure) => Err(failure.into()),
        }
    }

    /// Unpacks and decodes a block's records.
    pub fn read_block(&mut self, block: &Block) -> anyhow::Result<Vec<Arc<Record>>> {
        self.followed.revision_in(block.header.as_ref())?;
        let catalog = &self.upstream.catalog();
        let admit = |entry: block::Entry<'_>, value| admit_as(catalog, entry, value);
        let records = packed::read_compressed(&block.payload, block.raw_length as usize, admit)?;
        anyhow::ensure!(
            records.len() == block.count as usize,
            block::Malformed::Miscounted
        );
        self.failures.reset();
        Ok(records)
    }

    /// Leaves the member for another. `task` completes the sentence "cannot ...".
    pub async fn move_on(&mut self, task: &str, failure: &anyhow::Error) {
        // Over TLS, etcd accepts a streaming call that it lacks, and refuses it only in the trailers.
        let code = failure.downcast_ref().map(Status::code);
        if code == Some(Code::Unimplemented) && !std::mem::replace(&mut self.is_plain, true) {
            return;
        }
        self.failures.note(task, &self.member.url, failure);
        self.member.note_failure(failure);
        (self.channel, self.is_plain) = (None, false);
        tokio::time::sleep(RETRY_PAUSE).await;
        self.member = self.upstream.members.instead_of(&self.member).clone();
    }
}
