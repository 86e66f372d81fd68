//! Sends one stream's late renewals to another member together.
//!
//! A call for each would cost ten times as much as the renewal itself. A member that was late for
//! want of processor time would then fall ever further behind its stream, until the leases ended.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::Outcome;
use super::attempt::Attempt;
use crate::backend::Backend;
use crate::call::Call;
use crate::delivery::{DELIVERY_TIMEOUT, no_server};
use crate::upstream::Upstream;

/// How long a batch waits for further renewals. The shortest lease lasts 400 times as long.
const GATHERING: Duration = Duration::from_millis(5);

/// Gets `None` if the other member did not renew the lease.
type Replier = oneshot::Sender<Result<Option<LeaseKeepAliveResponse>, Status>>;

/// The renewals of one stream that are about to be sent, by their path.
#[derive(Default)]
pub struct Batches(Mutex<BTreeMap<usize, Vec<(LeaseKeepAliveRequest, Replier)>>>);

impl Batches {
    pub async fn renew<B: Backend>(
        self: &Arc<Self>,
        call: &Arc<Call<B>>,
        others: &Arc<dyn Upstream>,
        path: usize,
        request: LeaseKeepAliveRequest,
    ) -> Result<Outcome, Status> {
        let (replier, reply) = oneshot::channel();
        let begin_batch = || {
            // It is a task, since the renewal that began it may be answered by another path.
            tokio::spawn(self.clone().send(call.clone(), others.clone(), path));
            Vec::new()
        };
        (self.0.lock().entry(path).or_insert_with(begin_batch)).push((request, replier));
        match reply.await.or(Err(Error::Timeout))?? {
            Some(answer) => Ok(Outcome::Answered(answer)),
            // Only a call of its own tells a lease that has ended from one that the caller may not renew.
            None => {
                let attempt = Attempt::by(call, &**others, path).ok_or_else(no_server)?;
                Box::pin(attempt.renew(request)).await
            }
        }
    }

    async fn send<B: Backend>(
        self: Arc<Self>,
        call: Arc<Call<B>>,
        others: Arc<dyn Upstream>,
        path: usize,
    ) {
        sleep(GATHERING).await;
        let mut batch = self.0.lock().remove(&path).unwrap_or_default();
        batch.retain(|(_, replier)| !replier.is_closed());
        let (requests, mut repliers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let sending = async {
            let attempt = Attempt::by(&call, &*others, path).ok_or_else(no_server)?;
            let answers = attempt.renew_many(&requests).await?.into_iter();
            let renewed = answers.filter(|it| it.ttl > 0).map(|it| (it.id, it));
            Ok::<HashMap<_, _>, Status>(renewed.collect())
        };
        let all_answered_elsewhere = async {
            for replier in &mut repliers {
                replier.closed().await;
            }
        };
        let outcome = tokio::select! {
            biased;
            () = all_answered_elsewhere => return,
            outcome = timeout(DELIVERY_TIMEOUT, sending) => outcome,
        };
        let Ok(renewed) = outcome else { return };
        for (request, replier) in requests.iter().zip(repliers) {
            let answer = renewed.as_ref().map(|it| it.get(&request.id).copied());
            _ = replier.send(answer.map_err(Status::clone));
        }
    }
}
