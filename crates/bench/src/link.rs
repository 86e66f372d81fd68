//! What the coordinator and a worker say to each other: a workload one way, results the other.
//!
//! A worker opens two connections, so that a large report never delays a question about the
//! acknowledged revision.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::clock::Micros;
use crate::cluster::Endpoints;
use crate::objects::{Catalog, Revision};
use crate::observation::Record;
use crate::usage::Usage;
use crate::workload::Class;

pub const VERSION: u32 = 1;
/// A report holds a tenth of a second of observations, unless the link was stalled.
const MAX_FRAME: usize = 256 << 20;

/// The first message on each connection.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub version: u32,
    pub purpose: Purpose,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    Control { bulk: bool },
    Reports { worker: u32 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    Setup(Setup),
    /// Every class as it is from now on, and the worker's share of the readers of its sort.
    Phase {
        classes: Vec<Class>,
        small: Option<Share>,
        bulk: Option<Share>,
        loaded: Revision,
    },
    /// Answers `AskFloor`.
    Floor {
        acknowledged: Revision,
        clock: Micros,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AskFloor;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub worker: u32,
    pub catalog: Catalog,
    pub endpoints: Endpoints,
}

/// The agents whose number leaves `position` when divided by `of`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    pub position: u32,
    pub of: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub at: Micros,
    pub usage: Option<Usage>,
    /// How late the worker's timers fired, one sample for each tick since the last report.
    pub lateness: Vec<Micros>,
    pub records: Vec<Record>,
}

pub struct Inbox(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);
pub struct Outbox(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>);

pub fn open(stream: TcpStream) -> Result<(Inbox, Outbox)> {
    stream.set_nodelay(true)?;
    let (read, write) = stream.into_split();
    let mut codec = LengthDelimitedCodec::builder();
    codec.max_frame_length(MAX_FRAME);
    Ok((Inbox(codec.new_read(read)), Outbox(codec.new_write(write))))
}

impl Inbox {
    pub async fn frame(&mut self) -> Result<Bytes> {
        Ok(self
            .0
            .next()
            .await
            .context("the link was closed")??
            .freeze())
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(postcard::from_bytes(&self.frame().await?)?)
    }
}

impl Outbox {
    pub async fn send(&mut self, message: &(impl Serialize + Sync)) -> Result<()> {
        Ok(self
            .0
            .send(Bytes::from(postcard::to_stdvec(message)?))
            .await?)
    }
}
