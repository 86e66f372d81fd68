//! After the last write: reads back what the store holds, a namespace at a time.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt};

use super::Writer;
use super::store::REQUEST_TIMEOUT;
use crate::clock;
use crate::objects::{Filter, Selector};
use crate::observation::{Answer, Demand};
use crate::reader::{Balancer, Route, etcd};

const PAGE: u32 = 500;
const READS_IN_FLIGHT: usize = 16;
const ATTEMPTS: usize = 30;
const RETRY_SECONDS: f64 = 0.25;

impl Writer {
    /// Reads this writer's share of the namespaces into its records.
    pub(super) async fn audit(self: &Arc<Self>) -> Result<()> {
        let mut selectors = Vec::new();
        for (collection, each) in (0..).zip(&self.catalog.collections) {
            let namespaces = 0..=each.namespace_of(each.keys.end - 1);
            selectors.extend(namespaces.map(|namespace| Selector {
                collection,
                filter: Filter::Namespace(namespace),
                encoding: each.stored,
            }));
        }
        let own = selectors
            .into_iter()
            .skip(self.share.position as usize)
            .step_by(self.share.of as usize);
        let members = Balancer::new(self.store.members.to_vec());
        let read = |(turn, selector)| {
            tokio::spawn(
                self.clone()
                    .read_back(selector, Route::new(members.clone(), turn)),
            )
        };
        let reads = futures::stream::iter((0..).zip(own))
            .map(read)
            .buffer_unordered(READS_IN_FLIGHT);
        let answers = reads.map(|joined| joined?).try_collect().await?;
        self.records.lock().audits = answers;
        Ok(())
    }

    async fn read_back(self: Arc<Self>, selector: Selector, route: Route) -> Result<Answer> {
        let mut client = etcd::Client::new(self.store.dialer.clone(), route, Arc::default());
        let collection = self.catalog.collection(selector);
        let demand = Demand::AtLeast(self.acknowledged());
        let mut failure = anyhow!("no attempt");
        for _ in 0..ATTEMPTS {
            let list = client.list(collection, selector.filter, demand, PAGE);
            match tokio::time::timeout(REQUEST_TIMEOUT * 12, list).await {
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
            clock::sleep_seconds(RETRY_SECONDS).await;
        }
        Err(failure)
    }
}
