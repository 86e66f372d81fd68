//! A taker's connection to one other cache.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kv::block;
use tidemark_proto::tidemark::v1::shared::Content;
use tidemark_proto::tidemark::v1::sharing_client::SharingClient;
use tidemark_proto::tidemark::v1::{Offer, ShareRequest, Shared};
use tidemark_replica::{NotProvided, Provenance};
use tonic::transport::Channel;
use tonic::{Code, Response, Status, Streaming};

use super::wire;
use crate::timing::BULK_SILENCE;
use crate::upstream::{Patience, Transfer, Upstream};

#[derive(Clone)]
pub struct Link {
    upstream: Arc<Upstream>,
    client: SharingClient<Channel>,
    token: [u8; 32],
}

/// The answer to one call.
pub struct Answer {
    upstream: Arc<Upstream>,
    transfer: Transfer,
    messages: Streaming<Shared>,
    patience: Patience,
    provenance: Option<Provenance>,
}

impl Link {
    /// It connects at its first call, and only to a server that holds the key of the offer's certificate.
    pub fn new(upstream: &Arc<Upstream>, offer: &Offer) -> anyhow::Result<Self> {
        let port = upstream.peer_port().context("this cache shares no data")?;
        ensure!(
            offer.url.starts_with("https://") != port.dialer.fingerprint().is_empty(),
            "only one of the two caches has TLS"
        );
        let dialer = (port.dialer).pinned(offer.fingerprint.clone(), port.shows_certificate);
        let client = SharingClient::new(dialer.channel(&offer.url)?);
        Ok(Self {
            upstream: upstream.clone(),
            client: client.max_decoding_message_size(block::MAX_BYTES),
            token: port.token,
        })
    }

    /// A request for `keys` at `revision` or later.
    pub fn request(&self, keys: &KeyRange, revision: Revision) -> ShareRequest {
        ShareRequest {
            token: self.token.to_vec().into(),
            keys: Some(wire::span_of(keys)),
            revision: revision.0,
            known_bases: KnownBases::ALL.into(),
            ..ShareRequest::default()
        }
    }

    /// Makes one of the calls, as a part of `transfer`.
    pub async fn call<F: Future<Output = tonic::Result<Response<Streaming<Shared>>>>>(
        &self,
        transfer: &Transfer,
        call: impl FnOnce(SharingClient<Channel>) -> F,
    ) -> anyhow::Result<Answer> {
        let mut patience = Patience::new(BULK_SILENCE);
        let response = patience.wait(call(self.client.clone())).await?;
        Ok(Answer {
            upstream: self.upstream.clone(),
            transfer: transfer.clone(),
            messages: response.into_inner(),
            patience,
            provenance: None,
        })
    }
}

impl Answer {
    /// The next message, other than heartbeats and the provenance.
    pub async fn next(&mut self) -> anyhow::Result<Option<Content>> {
        while let Some(message) = self.patience.wait(self.messages.message()).await? {
            match message.content {
                None => {}
                Some(Content::Provenance(sent)) => {
                    let provenance = Provenance::from_bytes(&sent)?;
                    self.transfer.admit(&provenance)?;
                    self.provenance = Some(provenance);
                }
                Some(content) => {
                    (self.upstream.metrics.received_from_peers)
                        .inc_by(content.encoded_len() as u64);
                    return Ok(Some(content));
                }
            }
        }
        Ok(None)
    }

    /// Fails if data has come without one.
    pub fn provenance(&self) -> anyhow::Result<Provenance> {
        match self.provenance {
            Some(provenance) => Ok(provenance),
            None => bail!(NotProvided::because("it has not named its history")),
        }
    }
}

/// Whether the giver says that it has lost etcd during the call.
pub fn has_lost_store(failure: &anyhow::Error) -> bool {
    failure.downcast_ref().map(Status::code) == Some(Code::Aborted)
}
