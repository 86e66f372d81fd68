//! Simulated clients. They judge nothing: they say what they were sent, and the checker decides.

mod blocks;
mod context;
pub mod etcd;
mod follow;
mod http;
pub mod http2;
mod inflate;
mod kube;
mod log;
mod parse;
mod retry;
mod route;
mod source;
mod way;

use std::convert::Infallible;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::clock::{self, Micros};
use crate::objects::{Revision, Selector};
use crate::observation::{Answer, Demand, Event, Interruption, Observation, ReaderId};
use crate::workload::{Action, Class};
pub use context::Context;
pub use http::Request;
pub use kube::selection_path;
use log::Log;
pub use log::Recorder;
pub use route::{Balancer, Route};
use source::Source;

type Outcome<T> = Result<T, Interruption>;

/// One frame of a watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    Event(Event),
    Bookmark {
        revision: Revision,
        ends_initial_state: bool,
    },
}

impl Item {
    fn revision(&self) -> Revision {
        match *self {
            Self::Event(event) => event.object.revision,
            Self::Bookmark { revision, .. } => revision,
        }
    }
}

pub struct Reader {
    id: ReaderId,
    /// The class as it was when this reader started.
    class: Arc<Class>,
    /// The class as the current phase has it.
    updates: watch::Receiver<Arc<Class>>,
    /// The revision at which the load ended. History before it is not asked for.
    loaded: Revision,
    context: Arc<Context>,
    source: Source,
    log: Arc<Log>,
    backoff: retry::Backoff,
    random: SmallRng,
}

impl Reader {
    pub fn new(
        id: ReaderId,
        updates: watch::Receiver<Arc<Class>>,
        loaded: Revision,
        context: Arc<Context>,
        recorder: Recorder,
    ) -> anyhow::Result<Self> {
        let class = updates.borrow().clone();
        let log = Arc::new(Log::new(id, recorder));
        let source = context.source(id, &class, log.clone())?;
        let random = SmallRng::seed_from_u64(
            context.catalog.seed ^ (u64::from(id.class) << 56) ^ (u64::from(id.index) << 24),
        );
        Ok(Self {
            id,
            class,
            updates,
            loaded,
            context,
            source,
            log,
            backoff: Default::default(),
            random,
        })
    }

    pub async fn run(mut self, stop: CancellationToken) {
        match self.class.action {
            Action::Follow => _ = stop.run_until_cancelled(Box::pin(self.follow())).await,
            _ => {
                let mut due = clock::local();
                stop.run_until_cancelled(Box::pin(self.poll(&mut due)))
                    .await;
                self.abandon(due);
            }
        }
        self.log.record_received();
        self.log.record(Observation::Stopped);
    }

    /// Reads over and over. A read that the last one delayed is timed from when it was due.
    async fn poll(&mut self, due: &mut Micros) -> Infallible {
        *due += clock::micros(self.class.seconds_between_reads() * self.random.random::<f64>());
        loop {
            let class = self.current_class();
            if *due > clock::local() {
                clock::sleep_seconds(clock::seconds(*due - clock::local())).await;
                *due = clock::local();
            }
            let selector = self
                .context
                .catalog
                .random_selector(&class, &mut self.random);
            let selector = self.source.adapt(&self.context.catalog, selector);
            let (answer, waited) = loop {
                match self.read(selector).await {
                    Ok(read) => break read,
                    Err(cause) => {
                        let pause = self.backoff.seconds(class.retry, &cause, &mut self.random);
                        self.interrupted(cause);
                        clock::sleep_seconds(pause).await;
                    }
                }
            };
            self.log.record(Observation::Read {
                answer,
                took: clock::local() - *due - waited,
            });
            self.log.record_received();
            *due = if class.rate > 0.0 {
                *due + clock::micros(class.seconds_between_reads())
            } else {
                clock::local()
            };
        }
    }

    /// Reports the read that was due at `due`, and those that have fallen due behind it.
    fn abandon(&self, due: Micros) {
        let step = clock::micros(self.class.seconds_between_reads());
        let step = if step > 0 { step as usize } else { usize::MAX };
        let now = clock::local();
        (due..now)
            .step_by(step)
            .for_each(|due| self.log.record(Observation::Abandoned(now - due)));
    }

    /// Also returns how long the coordinator kept the read waiting, which is not the server's doing.
    async fn read(&mut self, selector: Selector) -> Outcome<(Option<Answer>, Micros)> {
        let (floor, waited) = self.connect_and_learn_floor().await?;
        let past = self.loaded.max(floor - Revision::from(self.class.behind));
        let demand = if self.class.behind > 0 {
            Demand::Exactly(past)
        } else {
            Demand::AtLeast(floor)
        };
        let answer = match self.class.action {
            Action::Get => Some(
                self.source
                    .get(&self.context.catalog, selector, Demand::AtLeast(floor))
                    .await?,
            ),
            Action::Download => self
                .source
                .download(&self.context.catalog, selector)
                .await
                .map(|()| None)?,
            Action::Replay => self.replay(selector, past, floor).await.map(|()| None)?,
            _ => Some(
                self.source
                    .list(&self.context.catalog, selector, demand, self.class.page)
                    .await?,
            ),
        };
        Ok((answer, waited))
    }

    async fn replay(
        &mut self,
        selector: Selector,
        after: Revision,
        until: Revision,
    ) -> Outcome<()> {
        let mut watch = self.watch_after(selector, after).await?;
        let mut items = Vec::new();
        loop {
            let outcome = watch.read(&mut items).await;
            let reached = items.last().map(Item::revision);
            self.log.record_items(&mut items);
            outcome?;
            if reached >= Some(until) {
                return Ok(());
            }
        }
    }

    /// Returns the newest revision acknowledged at some moment during this call, and how long that
    /// added. Nothing is asked of the coordinator for an attempt that cannot connect.
    async fn connect_and_learn_floor(&mut self) -> Outcome<(Revision, Micros)> {
        let due = self.context.floors.due();
        self.source.connect().await?;
        let began = clock::local();
        let floor = self.context.floors.since(due).await;
        let waited = clock::local() - began;
        self.log.record(Observation::WaitedForFloor(waited));
        Ok((floor, waited))
    }

    fn current_class(&self) -> Arc<Class> {
        self.updates.borrow().clone()
    }

    fn interrupted(&self, cause: Interruption) {
        self.log.record_received();
        self.log.record(Observation::Interrupted(cause));
    }
}
