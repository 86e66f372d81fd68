//! After the last write: checks and measures everything that was observed.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt};
use tokio::task::block_in_place;

use super::Run;
use super::fleet::Fleet;
use super::server::Role;
use crate::check::{Checker, Verdict};
use crate::clock;
use crate::link::Report;
use crate::objects::{Filter, Selector};
use crate::observation::{Answer, Demand, Observation};
use crate::reader::{Route, Servers, etcd};
use crate::report::Measurer;

const DRAIN_POLL_SECONDS: f64 = 0.25;
/// However steadily events still arrive, the wait for the last ends after this many `drain_seconds`.
const LONGEST_DRAIN: f64 = 10.0;
const AUDIT_PAGE: u32 = 500;
const AUDITS_IN_FLIGHT: usize = 12;
const AUDIT_ATTEMPTS: usize = 30;

impl Run<'_> {
    pub(super) async fn judge(
        &self,
        fleet: &Fleet,
        measurer: &mut Measurer<'_>,
    ) -> Result<Verdict> {
        let mut checker = block_in_place(|| {
            Checker::new(self.writers.catalog.clone(), &self.writers.ledger.lock())
        });
        block_in_place(|| examine(fleet, &mut checker, measurer))?;
        let began = clock::local();
        let mut last_progress = began;
        loop {
            clock::sleep_seconds(DRAIN_POLL_SECONDS).await;
            if block_in_place(|| examine(fleet, &mut checker, measurer))? {
                last_progress = clock::local();
            }
            let drained = measurer
                .followers()
                .all(|(reader, _)| checker.is_caught_up(reader));
            let overdue = |since, times: f64| {
                clock::seconds(clock::local() - since) > times * self.workload.drain_seconds
            };
            if drained || overdue(last_progress, 1.0) || overdue(began, LONGEST_DRAIN) {
                break;
            }
        }
        for answer in self.read_store().await? {
            checker.audit(&answer);
        }
        Ok(checker.finish(
            measurer
                .followers()
                .filter(|(_, connected)| *connected)
                .map(|(reader, _)| reader),
        ))
    }

    /// What the store holds in the end, a namespace at a time.
    async fn read_store(&self) -> Result<Vec<Answer>> {
        let stores = self
            .servers
            .iter()
            .filter(|server| server.role == Role::Store);
        let targets: Servers = stores.map(|store| Arc::new(store.target.clone())).collect();
        let mut selectors = Vec::new();
        for (collection, each) in (0..).zip(&self.writers.catalog.collections) {
            let namespaces = 0..=each.namespace_of(each.keys.end - 1);
            selectors.extend(namespaces.map(|namespace| Selector {
                collection,
                filter: Filter::Namespace(namespace),
                encoding: each.stored,
            }));
        }
        let read = |(turn, selector): (usize, Selector)| {
            let route = Route::new(targets.clone(), turn as u32);
            let mut client = etcd::Client::new(self.dialer.clone(), route, Arc::default());
            let collection = self.writers.catalog.collection(selector).clone();
            let demand = Demand::AtLeast(self.writers.acknowledged());
            tokio::spawn(async move {
                let mut failure = anyhow!("no attempt");
                for _ in 0..AUDIT_ATTEMPTS {
                    let list = client.list(&collection, selector.filter, demand, AUDIT_PAGE);
                    match tokio::time::timeout(crate::writer::REQUEST_TIMEOUT * 4, list).await {
                        Ok(Ok((revision, contents))) => {
                            return Ok(Answer {
                                selector,
                                demand,
                                revision: Some(revision),
                                contents,
                            });
                        }
                        other => failure = anyhow!("reading the store's final contents: {other:?}"),
                    }
                    clock::sleep_seconds(DRAIN_POLL_SECONDS).await;
                }
                Err(failure)
            })
        };
        let reads = futures::stream::iter(selectors.into_iter().enumerate())
            .map(read)
            .buffer_unordered(AUDITS_IN_FLIGHT);
        reads.map(|joined| joined?).try_collect().await
    }
}

/// Goes through the reports that have come in. Says whether a follower got any further.
fn examine(fleet: &Fleet, checker: &mut Checker, measurer: &mut Measurer) -> Result<bool> {
    let mut progressed = false;
    for (worker, frame) in fleet.take_reports() {
        let report: Report = postcard::from_bytes(&frame)?;
        measurer.worker(worker, &report);
        for record in &report.records {
            progressed |= matches!(record.observation, Observation::Event(_))
                && measurer.must_be_fresh(record.reader);
            let origin = checker.observe(record);
            measurer.observe(worker, record, origin, checker.current_until(record.reader));
        }
    }
    measurer.forget_workers(&fleet.lost());
    Ok(progressed)
}
