//! The server whose answer was believed last, for the check on restores of etcd.

use std::sync::Arc;

use anyhow::ensure;
use tidemark_history::{HistoryId, Revision};
use tidemark_proto::etcdserverpb::ResponseHeader;
use tonic::transport::Channel;

use super::Members;
use super::connection::{Connection, Run};
use super::member::Answer;
use crate::Era;
use crate::barrier::Probe;

/// One run of one server, on one connection. It has one history.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ServerId {
    serial: u64,
    run: Run,
}

#[derive(Clone)]
pub struct Server {
    pub id: ServerId,
    identity: HistoryId,
    connection: Arc<Connection>,
}

impl Server {
    /// It fails rather than reconnect.
    pub fn channel(&self) -> &Channel {
        &self.connection.channel
    }

    pub fn is_cache(&self) -> bool {
        self.connection.is_cache()
    }

    /// Whether this run had been greeted when the connection with this serial number was made.
    pub fn has_run_since(&self, serial: u64) -> bool {
        self.id.serial <= serial && Run::of(&self.connection.greeted) == self.id.run
    }

    pub fn is_up(&self) -> bool {
        !self.connection.is_known_to_be_broken()
    }

    /// Reads the revision linearizably. It fails unless the earlier answers have come from this run too:
    /// a proxy may have led them to a stray, whose state says nothing about the cluster.
    pub async fn probe(&self) -> anyhow::Result<ResponseHeader> {
        let answer = self.connection.probe(Revision(i64::MAX)).await?;
        let header = answer.header.unwrap_or_default();
        let is_same = Run::of(&answer) == self.id.run && header.cluster_id == self.identity.0;
        ensure!(is_same, "it has been replaced");
        Ok(header)
    }

    /// Whether it was found to lack a part of what the mirror held when it sent `probe`.
    pub fn has_lost_writes(&self, probe: Probe) -> bool {
        *self.connection.differed_at.lock() == Some((probe.era, self.id.run))
    }
}

impl Members {
    pub fn believed_server(&self) -> Option<Server> {
        let believed = self.believed.lock();
        believed.as_ref().map(|it| Server {
            id: ServerId {
                serial: it.connection.serial,
                run: it.run,
            },
            identity: it.identity,
            connection: it.connection.clone(),
        })
    }

    /// Makes the `answer` of `server` begin a new era, which ends every watch.
    pub fn start_over(&self, server: &Server, probe: Probe, answer: &mut Answer) {
        if probe.era != Era::NONE && answer.identity == probe.identity {
            answer.is_replaced = true;
            *server.connection.trusted_at.lock() = Some((probe.era.next(), server.id.run));
        }
    }
}
