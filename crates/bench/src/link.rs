//! What the coordinator says to its workers and writers, and they to it: a workload one way,
//! results the other.
//!
//! A worker or a writer opens two connections, so that a large report never delays a question about the
//! acknowledged revision.

use std::path::PathBuf;
use std::time::Duration;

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
use crate::observation::{Milestone, ReaderId, Record};
use crate::usage::Usage;
use crate::workload::{Class, WriteMix};
use crate::writer::{Pace, Records};

pub const VERSION: u32 = 7;
pub const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A worker or a writer that has not reported for this long is gone.
pub const SILENCE: Duration = Duration::from_secs(30);
const PATIENCE_SECONDS: u64 = 300;
const REDIAL_INTERVAL: Duration = Duration::from_millis(500);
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
    Control {
        bulk: bool,
    },
    Reports {
        worker: u32,
    },
    WriterControl,
    WriterReports {
        writer: u32,
    },
    /// Is sent the Unix time at which the first phase starts, and is closed when the run is over.
    StartTime,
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
    pub asks_for_weights: bool,
    pub nodes_per_address: std::num::NonZeroU32,
}

/// The agents, or the writes, whose number leaves `position` when divided by `of`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    pub position: u32,
    pub of: u32,
}

impl Share {
    pub const WHOLE: Self = Self { position: 0, of: 1 };
}

/// In its frame, the readers' records follow, which nobody decodes until the run is over. They are
/// compressed, because 100,000 nodes get three million events a second, most of them alike.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub at: Micros,
    pub usage: Option<Usage>,
    /// How late the worker's timers fired, one sample for each tick since the last report.
    pub lateness: Vec<Micros>,
    pub milestones: Vec<(ReaderId, Micros, Milestone)>,
}

impl Report {
    pub fn encode(&self, encoded_records: &[u8]) -> Result<Vec<u8>> {
        let mut frame = postcard::to_stdvec(self)?;
        frame.extend(zstd::bulk::compress(encoded_records, 1)?);
        Ok(frame)
    }

    pub fn decode_without_records(frame: &[u8]) -> Result<Self> {
        Ok(postcard::from_bytes(frame)?)
    }

    pub fn decode(frame: &[u8]) -> Result<(Self, impl Iterator<Item = Result<Record>>)> {
        let (report, compressed) = postcard::take_from_bytes(frame)?;
        let (all, mut taken) = (zstd::decode_all(compressed)?, 0);
        let records = std::iter::from_fn(move || {
            let start = std::mem::replace(&mut taken, all.len());
            let encoded = Some(&all[start..]).filter(|bytes| !bytes.is_empty())?;
            let decoded = postcard::take_from_bytes(encoded).map(|(record, later)| {
                taken -= later.len();
                record
            });
            Some(decoded.map_err(Into::into))
        });
        Ok((report, records))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWriter {
    Setup {
        catalog: Catalog,
        mix: WriteMix,
        stores: Vec<String>,
        share: Share,
    },
    /// Starts the work of a stage.
    Reach(Stage),
    Pace(Pace),
    AskAcknowledged,
    /// Answers `AskClock`.
    Clock(Micros),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromWriter {
    AskClock,
    /// Answers `AskAcknowledged`.
    Acknowledged(Revision),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Connected,
    /// Its share of the initial objects is in the store.
    Loaded,
    /// It has stopped, and each of its writes has been answered or given up.
    Finished,
    /// It has read its share of the store's final contents.
    Audited,
}

#[derive(Serialize, Deserialize)]
pub struct WriterReport {
    pub at: Micros,
    pub usage: Option<Usage>,
    /// With this report, the coordinator has every record of that stage.
    pub reached: Stage,
    pub records: Records,
}

pub struct Inbox(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);
pub struct Outbox(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>);

/// Where a worker or a writer finds its coordinator, and how it is let into the cluster.
#[derive(clap::Args, Debug)]
pub struct JoinOptions {
    /// The address that the coordinator was given with --listen.
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: String,
    /// A JSON file with any of ca, cert, key and token, such as cluster.json.
    #[arg(long, value_name = "FILE")]
    pub credentials: Option<PathBuf>,
    /// How many seconds to keep trying to reach the coordinator.
    #[arg(long, default_value_t = PATIENCE_SECONDS)]
    patience: u64,
}

impl JoinOptions {
    pub fn new(coordinator: &str) -> Self {
        Self {
            coordinator: coordinator.into(),
            credentials: None,
            patience: PATIENCE_SECONDS,
        }
    }
}

pub async fn join(options: &JoinOptions, purpose: Purpose) -> Result<(Inbox, Outbox)> {
    let deadline = tokio::time::Instant::now() + Duration::from_secs(options.patience);
    let stream = loop {
        match TcpStream::connect(&options.coordinator).await {
            Err(_) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(REDIAL_INTERVAL).await
            }
            outcome => {
                break outcome.with_context(|| format!("connecting to {}", options.coordinator))?;
            }
        }
    };
    let (inbox, mut outbox) = open(stream)?;
    let version = VERSION;
    outbox.send(&Hello { version, purpose }).await?;
    Ok((inbox, outbox))
}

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
        self.send_frame(postcard::to_stdvec(message)?).await
    }

    pub async fn send_frame(&mut self, frame: Vec<u8>) -> Result<()> {
        Ok(self.0.send(Bytes::from(frame)).await?)
    }
}
