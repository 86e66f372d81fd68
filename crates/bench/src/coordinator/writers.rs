//! The coordinator's writers: one in its own process, or several in others.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::clock;
use crate::floors::{FloorFetcher, Floors};
use crate::link::{
    FromWriter, Inbox, Outbox, REPORT_INTERVAL, SILENCE, Share, Stage, ToWriter, WriterReport,
};
use crate::objects::Revision;
use crate::report::{Consumption, Process, Sort};
use crate::workload::{Phase, WriteMix};
use crate::writer::{Books, Writer};

pub struct Writers {
    pub books: Arc<Books>,
    place: Place,
}

enum Place {
    Here(Arc<Writer>),
    Elsewhere(Box<Remotes>),
}

impl Writers {
    pub fn here(books: Books, mix: &WriteMix) -> Result<Self> {
        let writer = Writer::new(
            books.catalog.clone(),
            mix,
            books.store.clone(),
            Share::WHOLE,
        )?;
        Ok(Self {
            books: Arc::new(books),
            place: Place::Here(writer),
        })
    }

    pub fn elsewhere(books: Books, mix: &WriteMix, stores: &[String], count: u32) -> Self {
        let (floors, fetcher) = Floors::new();
        let (answer, answers) = mpsc::unbounded_channel();
        let remote = |position| {
            let (commands, unsent) = mpsc::unbounded_channel();
            _ = commands.send(ToWriter::Setup {
                catalog: books.catalog.clone(),
                mix: mix.clone(),
                stores: stores.to_vec(),
                share: Share {
                    position,
                    of: count,
                },
            });
            Remote {
                commands,
                unsent: Mutex::new(Some(unsent)),
                reached: watch::Sender::new(None),
                consumption: Mutex::default(),
            }
        };
        let remotes = Remotes {
            each: (0..count).map(remote).collect(),
            admitted: AtomicU32::new(0),
            floors,
            answer,
            asking: Mutex::new(Some((fetcher, answers))),
            failure: watch::Sender::new(None),
        };
        Self {
            books: Arc::new(books),
            place: Place::Elsewhere(Box::new(remotes)),
        }
    }

    /// Keeps the books and the floors current. Returns only if a writer is lost, since nothing can
    /// be checked without its records.
    pub async fn run(&self) -> anyhow::Error {
        match &self.place {
            Place::Here(writer) => loop {
                tokio::time::sleep(REPORT_INTERVAL).await;
                self.books.enter(0, clock::now(), || writer.take_records());
            },
            Place::Elsewhere(remotes) => {
                let mut failure = remotes.failure.subscribe();
                tokio::select! {
                    never = remotes.ask_for_floors() => match never {},
                    _ = failure.wait_for(Option::is_some) => {}
                }
                anyhow::Error::msg(failure.borrow().clone().unwrap_or_default())
            }
        }
    }

    /// The newest revision that any writer had been told of at some moment during this call.
    pub async fn floor(&self) -> Revision {
        match &self.place {
            Place::Here(writer) => writer.acknowledged(),
            Place::Elsewhere(remotes) => remotes.floors.since(remotes.floors.due()).await,
        }
    }

    /// Returns once every writer is at the stage, with its records in the books.
    pub async fn reach(&self, stage: Stage) -> Result<()> {
        match &self.place {
            Place::Here(writer) => {
                writer.reach(stage).await?;
                self.books.enter(0, clock::now(), || writer.take_records());
            }
            Place::Elsewhere(remotes) => {
                remotes.tell(ToWriter::Reach(stage));
                for remote in &remotes.each {
                    let mut reached = remote.reached.subscribe();
                    reached.wait_for(|reached| *reached >= Some(stage)).await?;
                }
            }
        }
        Ok(())
    }

    pub fn enter(&self, phase: &Phase) {
        *self.books.compact_keeping_seconds.lock() = phase.compact_keeping_seconds;
        match &self.place {
            Place::Here(writer) => writer.set_pace(phase.into()),
            Place::Elsewhere(remotes) => remotes.tell(ToWriter::Pace(phase.into())),
        }
    }

    pub fn processes(&self) -> Vec<Process> {
        let each = self.remotes().map_or(&[][..], |remotes| &remotes.each);
        let process = |(number, remote): (u32, &Remote)| {
            Process::new(
                format!("writer-{number}"),
                Sort::Simulator,
                remote.consumption.lock().clone(),
            )
        };
        (1..).zip(each).map(process).collect()
    }

    fn remotes(&self) -> Result<&Remotes> {
        match &self.place {
            Place::Here(_) => anyhow::bail!("this run has no --writers"),
            Place::Elsewhere(remotes) => Ok(remotes),
        }
    }

    /// Serves the first connection of a writer that has just come.
    pub async fn control(&self, inbox: Inbox, outbox: Outbox) -> Result<()> {
        let remotes = self.remotes()?;
        let number = remotes.admitted.fetch_add(1, Ordering::Relaxed);
        ensure!((number as usize) < remotes.each.len(), "a writer too many");
        remotes.note_loss(number, remotes.control(number, inbox, outbox).await);
        Ok(())
    }

    /// Serves the connection on which a writer reports.
    pub async fn collect(&self, number: u32, mut inbox: Inbox) -> Result<()> {
        let remotes = self.remotes()?;
        let remote = remotes
            .each
            .get(number as usize)
            .context("an unknown writer")?;
        let collecting = async {
            loop {
                let report = tokio::time::timeout(SILENCE, inbox.receive());
                let report: WriterReport = report.await.context("it fell silent")??;
                if let Some(usage) = report.usage {
                    remote.consumption.lock().record(report.at, usage);
                }
                self.books.enter(number, report.at, || report.records);
                remote.reached.send_replace(Some(report.reached));
            }
        };
        remotes.note_loss(number, collecting.await);
        Ok(())
    }

    /// Ends a writer in this process, whose thread would otherwise outlive a failed run.
    pub fn abandon(&self) {
        if let Place::Here(writer) = &self.place {
            writer.stop();
        }
    }
}

struct Remotes {
    each: Vec<Remote>,
    admitted: AtomicU32,
    floors: Floors,
    /// Every writer answers each question about its newest revision once, here.
    answer: mpsc::UnboundedSender<Revision>,
    /// Taken by the one task that asks.
    asking: Mutex<Option<(FloorFetcher, mpsc::UnboundedReceiver<Revision>)>>,
    failure: watch::Sender<Option<String>>,
}

struct Remote {
    commands: mpsc::UnboundedSender<ToWriter>,
    /// Taken when the writer connects.
    unsent: Mutex<Option<mpsc::UnboundedReceiver<ToWriter>>>,
    /// `None` until its first report.
    reached: watch::Sender<Option<Stage>>,
    consumption: Mutex<Consumption>,
}

impl Remotes {
    fn tell(&self, command: ToWriter) {
        for remote in &self.each {
            _ = remote.commands.send(command.clone());
        }
    }

    fn note_loss(&self, number: u32, outcome: Result<()>) {
        if let Err(error) = outcome {
            let failure = format!("lost writer {}: {error:#}", number + 1);
            self.failure.send_replace(Some(failure));
        }
    }

    async fn ask_for_floors(&self) -> std::convert::Infallible {
        let (mut fetcher, mut answers) = self.asking.lock().take().expect("only one task asks");
        loop {
            fetcher.begin_question();
            self.tell(ToWriter::AskAcknowledged);
            let mut newest = 0;
            for _ in &self.each {
                newest = newest.max(answers.recv().await.expect("this holds a sender"));
            }
            fetcher.answer_and_wait(newest).await;
        }
    }

    async fn control(&self, number: u32, mut inbox: Inbox, mut outbox: Outbox) -> Result<()> {
        let unsent = self.each[number as usize].unsent.lock().take();
        let mut commands = unsent.expect("each number is given out once");
        loop {
            tokio::select! {
                biased;
                Some(command) = commands.recv() => outbox.send(&command).await?,
                message = inbox.receive() => match message? {
                    FromWriter::AskClock => outbox.send(&ToWriter::Clock(clock::now())).await?,
                    FromWriter::Acknowledged(revision) => self.answer.send(revision)?,
                },
            }
        }
    }
}
