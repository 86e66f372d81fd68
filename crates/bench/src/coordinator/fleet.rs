//! The coordinator's end of the links to its workers.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{SetOnce, mpsc};
use tokio_util::sync::CancellationToken;

use super::writers::Writers;
use crate::clock::{self, Micros, SECOND};
use crate::link::{
    self, AskFloor, Hello, Inbox, Outbox, Purpose, Report, SILENCE, Setup, Share, ToWorker,
};
use crate::objects::Revision;
use crate::observation::{Milestone, ReaderId};
use crate::workload::Class;

/// Caches keep moving watchers to even out their load, so in a large fleet some are always between
/// two watches. Such a one is not waited for unless it takes this long.
const HANDOVER: Micros = SECOND;

struct Worker {
    bulk: bool,
    outbox: mpsc::UnboundedSender<ToWorker>,
    /// Closes its links, which makes it exit.
    lost: CancellationToken,
    /// Its followers that lack a current copy, and from when each counts as waiting.
    waiting: HashMap<ReaderId, Micros>,
}

#[derive(Default)]
struct State {
    workers: Vec<Worker>,
    /// Once the timeline starts, these share the readers and no worker may join.
    enlisted: Option<Vec<usize>>,
    /// Reports as they came, each with its worker. They are far smaller than when decoded.
    reports: Vec<(u32, Bytes)>,
}

pub struct Fleet {
    setup: Setup,
    writers: Arc<Writers>,
    /// By class.
    must_be_fresh: Vec<bool>,
    /// By class. Some follower of such a class is always being born, so no phase waits for that.
    comes_and_goes: Vec<bool>,
    state: Mutex<State>,
    /// The Unix time at which the first phase starts.
    pub start_time: SetOnce<f64>,
    over: CancellationToken,
}

impl Fleet {
    /// Takes workers on `listener` until `over` is cancelled.
    pub fn start(
        listener: TcpListener,
        setup: Setup,
        writers: Arc<Writers>,
        classes: &[Class],
        over: CancellationToken,
    ) -> Arc<Self> {
        let must_be_fresh = classes.iter().map(Class::must_be_fresh).collect();
        let fleet = Arc::new(Self {
            setup,
            writers,
            must_be_fresh,
            comes_and_goes: classes
                .iter()
                .map(|class| class.lifetime_seconds > 0.0)
                .collect(),
            state: Mutex::default(),
            start_time: SetOnce::new(),
            over: over.clone(),
        });
        let accepting = fleet.clone();
        tokio::spawn(over.run_until_cancelled_owned(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => _ = tokio::spawn(accepting.clone().serve(stream)),
                    Err(_) => clock::sleep_seconds(0.1).await,
                }
            }
        }));
        fleet
    }

    async fn serve(self: Arc<Self>, stream: TcpStream) -> Result<()> {
        let address = stream.peer_addr()?.ip();
        let (mut inbox, mut outbox) = link::open(stream)?;
        let hello: Hello = tokio::time::timeout(SILENCE, inbox.receive()).await??;
        ensure!(
            hello.version == link::VERSION,
            "a worker of another version"
        );
        let (number, commands) = match hello.purpose {
            Purpose::Control { bulk } => self
                .admit(bulk)
                .map(|(number, commands)| (number, Some(commands)))?,
            Purpose::Reports { worker } => (worker, None),
            Purpose::WriterControl => {
                return self.until_over(self.writers.control(inbox, outbox)).await;
            }
            Purpose::WriterReports { writer } => {
                return self.until_over(self.writers.collect(writer, inbox)).await;
            }
            Purpose::StartTime => {
                let tell = async {
                    outbox.send(self.start_time.wait().await).await?;
                    inbox.frame().await.map(drop)
                };
                return self.until_over(tell).await;
            }
        };
        if commands.is_some() && !address.is_loopback() {
            eprintln!("worker-{number} is on {address}");
        }
        let lost = self
            .state
            .lock()
            .workers
            .get(number as usize)
            .context("an unknown worker")?
            .lost
            .clone();
        let _lost_when_done = lost.drop_guard_ref();
        let outcome = match commands {
            Some(commands) => {
                lost.run_until_cancelled(self.control(inbox, outbox, commands))
                    .await
            }
            None => lost.run_until_cancelled(self.collect(number, inbox)).await,
        };
        if let Some(Err(error)) = outcome
            && !lost.is_cancelled()
        {
            eprintln!("lost worker {number}: {error:#}");
        }
        Ok(())
    }

    async fn until_over(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        self.over.run_until_cancelled(work).await.unwrap_or(Ok(()))
    }

    fn admit(&self, bulk: bool) -> Result<(u32, mpsc::UnboundedReceiver<ToWorker>)> {
        let mut state = self.state.lock();
        ensure!(state.enlisted.is_none(), "the run has begun");
        let number = state.workers.len() as u32;
        let (outbox, commands) = mpsc::unbounded_channel();
        outbox.send(ToWorker::Setup(Setup {
            worker: number,
            ..self.setup.clone()
        }))?;
        state.workers.push(Worker {
            bulk,
            outbox,
            lost: self.over.child_token(),
            waiting: HashMap::default(),
        });
        Ok((number, commands))
    }

    async fn control(
        &self,
        mut inbox: Inbox,
        mut outbox: Outbox,
        mut commands: mpsc::UnboundedReceiver<ToWorker>,
    ) -> Result<()> {
        loop {
            let message = tokio::select! {
                biased;
                Some(command) = commands.recv() => command,
                question = inbox.receive::<AskFloor>() => {
                    question?;
                    let asked = clock::now();
                    let acknowledged = self.writers.floor().await;
                    // The worker takes the reading to lie in the middle of its round trip.
                    ToWorker::Floor { acknowledged, clock: asked.midpoint(clock::now()) }
                }
            };
            outbox.send(&message).await?;
        }
    }

    async fn collect(&self, number: u32, mut inbox: Inbox) -> Result<()> {
        loop {
            let frame = tokio::time::timeout(SILENCE, inbox.frame())
                .await
                .context("it fell silent")??;
            let milestones = Report::decode_without_records(&frame)?.milestones;
            // Copied, or each would pin the whole buffer that it was read into.
            let frame = Bytes::copy_from_slice(&frame);
            let mut state = self.state.lock();
            let waiting = &mut state.workers[number as usize].waiting;
            for (reader, at, milestone) in milestones {
                let class = usize::from(reader.class);
                match milestone {
                    _ if !self.must_be_fresh[class] => {}
                    Milestone::Started if self.comes_and_goes[class] => {}
                    Milestone::Started | Milestone::Interrupted => {
                        _ = waiting.entry(reader).or_insert(at)
                    }
                    Milestone::SentAway => _ = waiting.entry(reader).or_insert(at + HANDOVER),
                    Milestone::Served => _ = waiting.remove(&reader),
                }
            }
            state.reports.push((number, frame));
        }
    }

    /// Gives every worker its part in a phase. Bulk readers go to the bulk workers and the rest to
    /// the others, unless there is only one sort.
    pub fn enter(&self, classes: &[Class], loaded: Revision) {
        let State {
            workers, enlisted, ..
        } = &mut *self.state.lock();
        let enlisted = enlisted.get_or_insert_with(|| {
            (0..workers.len())
                .filter(|&n| !workers[n].lost.is_cancelled())
                .collect()
        });
        let [small, bulk] = [false, true].map(|bulk| {
            let matching: Vec<_> = enlisted
                .iter()
                .copied()
                .filter(|&number| workers[number].bulk == bulk)
                .collect();
            if matching.is_empty() {
                enlisted.clone()
            } else {
                matching
            }
        });
        for number in enlisted.iter() {
            let share = |hosts: &[usize]| {
                Some(Share {
                    position: hosts.binary_search(number).ok()? as u32,
                    of: hosts.len() as u32,
                })
            };
            let phase = ToWorker::Phase {
                classes: classes.to_vec(),
                small: share(&small),
                bulk: share(&bulk),
                loaded,
            };
            _ = workers[*number].outbox.send(phase);
        }
    }

    pub fn connected(&self) -> usize {
        self.state
            .lock()
            .workers
            .iter()
            .filter(|worker| !worker.lost.is_cancelled())
            .count()
    }

    pub fn lost(&self) -> HashSet<u32> {
        (0..)
            .zip(&self.state.lock().workers)
            .filter(|(_, worker)| worker.lost.is_cancelled())
            .map(|(number, _)| number)
            .collect()
    }

    /// The followers that lack a current copy, leaving out those of lost workers.
    pub fn waiting(&self) -> usize {
        let (state, now) = (self.state.lock(), clock::now());
        state
            .workers
            .iter()
            .filter(|worker| !worker.lost.is_cancelled())
            .flat_map(|worker| worker.waiting.values())
            .filter(|&&counts_from| counts_from <= now)
            .count()
    }

    pub fn take_reports(&self) -> Vec<(u32, Bytes)> {
        std::mem::take(&mut self.state.lock().reports)
    }
}
