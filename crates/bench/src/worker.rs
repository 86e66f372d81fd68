//! A process that hosts readers for a coordinator.

mod lane;

use std::sync::Arc;

use anyhow::{Context as _, Result, bail};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::clock::{self, Micros, OffsetEstimator};
use crate::floors::{FloorFetcher, Floors};
use crate::link::{
    AskFloor, Inbox, JoinOptions, Outbox, Purpose, REPORT_INTERVAL, Report, Share, ToWorker, join,
};
use crate::objects::Revision;
use crate::observation::ReaderId;
use crate::reader::{Context, Reader};
use crate::usage;
use crate::workload::Class;
use lane::Lane;

/// Hosts readers for a coordinator, and exits when that run ends.
#[derive(clap::Args, Debug)]
#[command(after_help = "Example:\n  tidemark bench worker --coordinator 10.0.0.9:7500")]
pub struct Options {
    #[command(flatten)]
    join: JoinOptions,
    /// Host the bulk readers (controllers) and no others.
    #[arg(long)]
    bulk: bool,
    /// Threads for readers [default: one for each core].
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
}

pub async fn run(options: Options) -> Result<()> {
    let (mut inbox, outbox) = join(&options.join, Purpose::Control { bulk: options.bulk }).await?;
    let ToWorker::Setup(setup) = inbox
        .receive()
        .await
        .context("the coordinator did not take this worker")?
    else {
        bail!("the coordinator sent no workload")
    };
    let (_inbox, reports) = join(
        &options.join,
        Purpose::Reports {
            worker: setup.worker,
        },
    )
    .await?;
    let (floors, fetcher) = Floors::new();
    let credentials = options.join.credentials.as_deref();
    let context = Arc::new(Context::new(setup, credentials, floors).await?);
    let threads = options
        .threads
        .map_or_else(std::thread::available_parallelism, Ok)?;
    let lanes = (0..threads.get())
        .map(|_| Lane::start())
        .collect::<Result<Arc<[Lane]>>>()?;
    let (answer, answers) = mpsc::unbounded_channel();
    let host = Host {
        context,
        lanes: lanes.clone(),
        classes: Vec::new(),
    };
    // Each runs until its connection closes, which is how the coordinator ends a run.
    let tasks = [
        tokio::spawn(host.obey(inbox, answer)),
        tokio::spawn(ask_for_floors(fetcher, outbox, answers)),
        tokio::spawn(report(lanes, reports)),
    ];
    match futures::future::select_all(tasks).await.0? {
        Err(error) if error.is::<CannotHost>() => Err(error),
        _ => Ok(()),
    }
}

/// Each answer also tells the coordinator's clock.
async fn ask_for_floors(
    mut fetcher: FloorFetcher,
    mut outbox: Outbox,
    mut answers: mpsc::UnboundedReceiver<(Revision, Micros)>,
) -> Result<()> {
    let mut offset = OffsetEstimator::default();
    loop {
        fetcher.begin_question();
        let asked = clock::local();
        outbox.send(&AskFloor).await?;
        let (acknowledged, reading) = answers.recv().await.context("the link was closed")?;
        offset.observe(asked, reading);
        fetcher.answer_and_wait(acknowledged).await;
    }
}

async fn report(lanes: Arc<[Lane]>, mut outbox: Outbox) -> Result<()> {
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let mut report = Report {
            at: clock::now(),
            usage: usage::of_this_process(),
            lateness: Vec::new(),
            milestones: Vec::new(),
        };
        let mut records = Vec::new();
        for lane in lanes.iter() {
            report.lateness.append(&mut lane.lateness.lock());
            let recorded = &mut *lane.recorder.lock();
            report.milestones.append(&mut recorded.milestones);
            records.append(&mut recorded.records);
        }
        outbox.send_frame(report.encode(&records)?).await?;
    }
}

/// Marks the one failure that is not the end of a run.
#[derive(Debug)]
struct CannotHost;

impl std::fmt::Display for CannotHost {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("cannot host the readers")
    }
}

struct Host {
    context: Arc<Context>,
    lanes: Arc<[Lane]>,
    classes: Vec<Hosted>,
}

/// This worker's readers of one class.
struct Hosted {
    class: watch::Sender<Arc<Class>>,
    /// One for each agent, in order.
    stops: Vec<CancellationToken>,
}

impl Host {
    async fn obey(
        mut self,
        mut inbox: Inbox,
        floors: mpsc::UnboundedSender<(Revision, Micros)>,
    ) -> Result<()> {
        loop {
            match inbox.receive().await? {
                ToWorker::Floor {
                    acknowledged,
                    clock,
                } => floors.send((acknowledged, clock))?,
                ToWorker::Phase {
                    classes,
                    small,
                    bulk,
                    loaded,
                } => {
                    for (number, class) in (0..).zip(classes) {
                        let share = if class.bulk { bulk } else { small };
                        (self.reconcile(number, Arc::new(class), share, loaded))
                            .context(CannotHost)?;
                    }
                }
                ToWorker::Setup(_) => bail!("the coordinator sent a second workload"),
            }
        }
    }

    fn reconcile(
        &mut self,
        number: u16,
        class: Arc<Class>,
        share: Option<Share>,
        loaded: Revision,
    ) -> Result<()> {
        if self.classes.len() == usize::from(number) {
            self.classes.push(Hosted {
                class: watch::Sender::new(class.clone()),
                stops: Vec::new(),
            });
        }
        let hosted = &mut self.classes[usize::from(number)];
        hosted.class.send_replace(class.clone());
        let Some(Share { position, of }) = share else {
            return Ok(());
        };
        let agents = (position..class.count).step_by(of as usize);
        hosted
            .stops
            .drain(agents.len().min(hosted.stops.len())..)
            .for_each(|stop| stop.cancel());
        for (ordinal, agent) in agents.enumerate().skip(hosted.stops.len()) {
            let (lane, stop) = (
                &self.lanes[ordinal % self.lanes.len()],
                CancellationToken::new(),
            );
            for index in agent * class.watches..(agent + 1) * class.watches {
                let id = ReaderId {
                    class: number,
                    index,
                };
                let reader = Reader::new(
                    id,
                    hosted.class.subscribe(),
                    loaded,
                    self.context.clone(),
                    lane.recorder.clone(),
                )?;
                lane.runtime.spawn(reader.run(stop.clone()));
            }
            hosted.stops.push(stop);
        }
        Ok(())
    }
}
