//! After the last write: checks and measures everything that was observed.

use std::thread::available_parallelism;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::Run;
use super::fleet::Fleet;
use crate::check::{Checker, Verdict};
use crate::clock;
use crate::link::{Report, Stage};
use crate::observation::Observation;
use crate::report::Measurer;

const DRAIN_POLL_SECONDS: f64 = 0.25;
/// However steadily events still arrive, the wait for the last ends after this many `drain_seconds`.
const LONGEST_DRAIN: f64 = 10.0;
/// Workers differ in size, so with one judge for each core most cores would wait for the last.
const JUDGES_PER_CORE: usize = 8;

/// A part of the judging. All of a worker's reports go to the same judge, in order. Its counts change
/// with every record, so it shares no cache line with its neighbours.
#[repr(align(128))]
struct Judge<'a> {
    checker: Checker,
    measurer: Measurer<'a>,
}

impl Judge<'_> {
    /// Says whether a follower got any further.
    fn examine(&mut self, worker: u32, frame: &[u8]) -> Result<bool> {
        let Self { checker, measurer } = self;
        let (report, records) = Report::decode(frame)?;
        measurer.worker(worker, &report);
        let mut progressed = false;
        for record in records {
            let record = &record?;
            progressed |= matches!(record.observation, Observation::Event(_))
                && measurer.must_be_fresh(record.reader);
            let origin = checker.observe(record);
            measurer.observe(worker, record, origin, checker.current_until(record.reader));
        }
        Ok(progressed)
    }

    fn is_drained(&self) -> bool {
        let mut followers = self.measurer.followers();
        followers.all(|(reader, connected)| connected && self.checker.is_caught_up(reader))
    }
}

/// Gives each judge the items whose number falls to it. Each core takes one judge after another.
fn in_parallel<T: Sync>(
    judges: &mut [Judge],
    items: &[(u32, T)],
    work: impl Fn(&mut Judge, u32, &T) -> Result<bool> + Sync,
) -> Result<bool> {
    let (count, work) = (judges.len() as u32, &work);
    let share = move |position, judge: &mut Judge| {
        let mut own = items
            .iter()
            .filter(|(number, _)| number % count == position);
        own.try_fold(false, |any, (number, item)| {
            anyhow::Ok(work(judge, *number, item)? || any)
        })
    };
    let waiting = Mutex::new((0..).zip(judges));
    let take_turns = || {
        std::iter::from_fn(|| waiting.lock().next()).try_fold(false, |any, (position, judge)| {
            anyhow::Ok(share(position, judge)? || any)
        })
    };
    let cores = available_parallelism()?.get();
    block_in_place(|| {
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..cores).map(|_| scope.spawn(take_turns)));
            threads.into_iter().try_fold(false, |any, thread| {
                Ok(thread.join().expect("a judge does not panic")? || any)
            })
        })
    })
}

/// Goes through the reports that have come in. Says whether a follower got any further.
fn examine(fleet: &Fleet, judges: &mut [Judge]) -> Result<bool> {
    let reports = fleet.take_reports();
    let progressed = in_parallel(judges, &reports, |judge, worker, frame| {
        judge.examine(worker, frame)
    })?;
    let lost = fleet.lost();
    judges
        .iter_mut()
        .for_each(|judge| judge.measurer.forget_workers(&lost));
    Ok(progressed)
}

impl Run<'_> {
    /// Takes a measurer that has seen nothing yet.
    pub(super) async fn judge<'a>(
        &self,
        fleet: &Fleet,
        mut measurer: Measurer<'a>,
    ) -> Result<(Verdict, Measurer<'a>)> {
        let books = self.books();
        let writers = self.writers.clone();
        let audited = async move { writers.reach(Stage::Audited).await };
        let audited = AbortOnDropHandle::new(tokio::spawn(audited));
        let checker = block_in_place(|| Checker::new(books.catalog.clone(), &books.ledger.lock()));
        let judge = |_| Judge {
            checker: checker.sibling(),
            measurer: measurer.clone(),
        };
        let mut judges: Vec<_> = (0..JUDGES_PER_CORE * available_parallelism()?.get())
            .map(judge)
            .collect();
        examine(fleet, &mut judges)?;
        let began = clock::local();
        let mut last_progress = began;
        loop {
            clock::sleep_seconds(DRAIN_POLL_SECONDS).await;
            if examine(fleet, &mut judges)? {
                last_progress = clock::local();
            }
            let overdue = |since, times: f64| {
                clock::seconds(clock::local() - since) > times * self.workload.drain_seconds
            };
            if judges.iter().all(Judge::is_drained)
                || overdue(last_progress, 1.0)
                || overdue(began, LONGEST_DRAIN)
            {
                break;
            }
        }
        audited.await??;
        let audits: Vec<_> = (0..)
            .zip(std::mem::take(&mut *books.audits.lock()))
            .collect();
        in_parallel(&mut judges, &audits, |judge, _, answer| {
            judge.checker.audit(answer);
            Ok(false)
        })?;
        let mut verdict = checker.finish([]);
        for judge in judges {
            let connected = judge
                .measurer
                .followers()
                .filter(|(_, connected)| *connected);
            verdict.merge(judge.checker.finish(connected.map(|(reader, _)| reader)));
            measurer.merge(judge.measurer);
        }
        Ok((verdict, measurer))
    }
}
