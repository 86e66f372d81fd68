//! A process that sends a share of the writes for a coordinator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::{Store, Writer};
use crate::clock::{self, OffsetEstimator};
use crate::dial::{Dialer, Target};
use crate::link::{
    FromWriter, JoinOptions, Outbox, Purpose, REPORT_INTERVAL, Stage, ToWriter, WriterReport, join,
};
use crate::usage;

const CLOCK_INTERVAL: Duration = Duration::from_millis(200);

/// Sends a share of a coordinator's writes, and exits when that run ends.
#[derive(clap::Args, Debug)]
#[command(after_help = "Example:\n  tidemark bench writer --coordinator 10.0.0.9:7500")]
pub struct Options {
    #[command(flatten)]
    join: JoinOptions,
}

pub async fn run(Options { join: options }: Options) -> Result<()> {
    let dialer = Dialer::new(options.credentials.as_deref())?;
    let (mut inbox, mut outbox) = join(&options, Purpose::WriterControl).await?;
    let setup = inbox.receive().await;
    let ToWriter::Setup {
        catalog,
        mix,
        stores,
        share,
    } = setup.context("the coordinator did not take this writer; does it have --writers?")?
    else {
        bail!("the coordinator sent no workload")
    };
    let store = Store::new(&dialer, &Target::resolve_all(&stores).await?);
    let writer = Writer::new(catalog, &mix, store, share)?;
    let purpose = Purpose::WriterReports {
        writer: share.position,
    };
    let (_inbox, reports) = join(&options, purpose).await?;
    let reached = Arc::new(Mutex::new(Stage::Connected));
    tokio::spawn(report(writer.clone(), reached.clone(), reports));

    let mut work = JoinSet::new();
    let (mut offset, mut clock_asked) = (OffsetEstimator::default(), None);
    let mut clock_ticks = tokio::time::interval(CLOCK_INTERVAL);
    loop {
        let command = tokio::select! {
            command = inbox.receive() => command,
            Some(done) = work.join_next() => {
                *reached.lock() = done??;
                continue;
            }
            _ = clock_ticks.tick(), if clock_asked.is_none() => {
                clock_asked = Some(clock::local());
                _ = outbox.send(&FromWriter::AskClock).await;
                continue;
            }
        };
        // Closing the link is how the coordinator ends a run.
        let Ok(command) = command else {
            writer.stop();
            return Ok(());
        };
        match command {
            ToWriter::AskAcknowledged => {
                _ = outbox
                    .send(&FromWriter::Acknowledged(writer.acknowledged()))
                    .await;
            }
            ToWriter::Clock(reading) => {
                offset.observe(
                    clock_asked.take().context("nobody asked the time")?,
                    reading,
                );
            }
            ToWriter::Pace(pace) => writer.set_pace(pace),
            ToWriter::Reach(stage) => {
                let writer = writer.clone();
                work.spawn(async move { writer.reach(stage).await.map(|()| stage) });
            }
            ToWriter::Setup { .. } => bail!("the coordinator sent a second workload"),
        }
    }
}

async fn report(writer: Arc<Writer>, reached: Arc<Mutex<Stage>>, mut outbox: Outbox) -> Result<()> {
    loop {
        // The stage and the time are read before the records, so that these cover both.
        let (reached, at) = (*reached.lock(), clock::now());
        let report = WriterReport {
            at,
            usage: usage::of_this_process(),
            reached,
            records: writer.take_records(),
        };
        outbox.send(&report).await?;
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
