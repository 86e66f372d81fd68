//! A taker's connection to one other cache.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kv::block;
use tidemark_proto::tidemark::v1::shared::Content;
use tidemark_proto::tidemark::v1::sharing_client::SharingClient;
use tidemark_proto::tidemark::v1::{Offer, Promises, ShareRequest, Shared};
use tidemark_replica::{NotProvided, Provenance};
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};

use super::credential::Credential;
use super::wire::{self, Kind};
use crate::timing::BULK_SILENCE;
use crate::upstream::{Patience, Transfer, Upstream};

/// A giver that has started after the caller's offer was written has it written again, once.
const MAX_REWRITES: u32 = 2;

#[derive(Clone)]
pub struct Link {
    upstream: Arc<Upstream>,
    client: SharingClient<Channel>,
    credential: Arc<Credential>,
    giver: Offer,
    signed: ShareRequest,
}

/// The answer to one call, which is made when its first message is asked for.
pub struct Answer {
    link: Link,
    transfer: Transfer,
    call: (Kind, ShareRequest),
    messages: Option<Streaming<Shared>>,
    rewrites: u32,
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
        let credential = upstream.peers.offers.credential(port);
        Ok(Self {
            upstream: upstream.clone(),
            client: client.max_decoding_message_size(block::MAX_BYTES),
            giver: offer.clone(),
            signed: ShareRequest {
                offer_after: upstream.peers.offers.copy_began().0,
                ..credential.request_to(offer)
            },
            credential,
        })
    }

    /// A request for `keys` at `revision` or later.
    pub fn request(&self, keys: &KeyRange, revision: Revision) -> ShareRequest {
        ShareRequest {
            keys: Some(wire::span_of(keys)),
            revision: revision.0,
            known_bases: KnownBases::ALL.into(),
            ..self.signed.clone()
        }
    }

    /// A call that is a part of `transfer`.
    pub fn call(&self, transfer: &Transfer, kind: Kind, request: ShareRequest) -> Answer {
        Answer {
            link: self.clone(),
            transfer: transfer.clone(),
            call: (kind, request),
            messages: None,
            rewrites: 0,
            patience: Patience::new(BULK_SILENCE),
            provenance: None,
        }
    }
}

impl Answer {
    /// The next message, other than heartbeats and the admission. None has data unless the giver has
    /// shown that it reads and writes this cache's etcd.
    pub async fn next(&mut self) -> anyhow::Result<Option<Content>> {
        while let Some(message) = self.next_message().await? {
            match message.content {
                None => {}
                Some(Content::Admission(admission)) => {
                    ensure!(
                        admission.receipt == self.link.credential.receipt,
                        "it has not read this cache's offer"
                    );
                    let provenance = Provenance::from_bytes(&admission.provenance)?;
                    self.transfer.admit(&provenance)?;
                    let Link {
                        upstream,
                        giver,
                        signed,
                        ..
                    } = &self.link;
                    (upstream
                        .peers
                        .offers
                        .check_giver(upstream, giver, signed.offer_after))
                    .await?;
                    self.provenance = Some(provenance);
                }
                Some(content) => {
                    if content != Content::Promises(Promises::default()) {
                        self.provenance()?;
                    }
                    (self.link.upstream.metrics.received_from_peers)
                        .inc_by(content.encoded_len() as u64);
                    return Ok(Some(content));
                }
            }
        }
        Ok(None)
    }

    /// Makes the call again if the giver wants a newer offer.
    async fn next_message(&mut self) -> anyhow::Result<Option<Shared>> {
        loop {
            let (mut client, (kind, request)) = (self.link.client.clone(), &self.call);
            let reading = async {
                let messages = match (&mut self.messages, kind) {
                    (Some(messages), _) => messages,
                    (none, Kind::Follow) => {
                        none.insert(client.follow(request.clone()).await?.into_inner())
                    }
                    (none, Kind::Scan) => {
                        none.insert(client.scan(request.clone()).await?.into_inner())
                    }
                    (none, Kind::Changes) => {
                        none.insert(client.changes(request.clone()).await?.into_inner())
                    }
                };
                messages.message().await
            };
            let may_rewrite = self.provenance.is_none() && self.rewrites < MAX_REWRITES;
            match self.patience.wait(reading).await {
                Err(failure)
                    if may_rewrite && code_of(&failure) == Some(Code::FailedPrecondition) => {}
                outcome => return outcome,
            }
            (self.messages, self.rewrites) = (None, self.rewrites + 1);
            let upstream = &self.link.upstream;
            let port = upstream.peer_port().context("this cache shares no data")?;
            upstream.peers.offers.write_again(upstream, port).await?;
        }
    }

    /// Fails if the giver has not admitted the call yet.
    pub fn provenance(&self) -> anyhow::Result<Provenance> {
        match self.provenance {
            Some(provenance) => Ok(provenance),
            None => bail!(NotProvided::because("it has not named its history")),
        }
    }
}

/// Whether the giver says that it has lost etcd during the call.
pub fn has_lost_store(failure: &anyhow::Error) -> bool {
    code_of(failure) == Some(Code::Aborted)
}

fn code_of(failure: &anyhow::Error) -> Option<Code> {
    failure.downcast_ref().map(Status::code)
}
