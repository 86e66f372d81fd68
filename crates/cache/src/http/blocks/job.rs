//! The making of a block that several flows wait for. It is done in the turn of whichever comes first,
//! or a controller would wait behind the flood that happened to ask for its blocks earlier.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_net::Priority;

use crate::http::HttpApi;
use crate::http::transfers::Transfer;

pub struct Job(Mutex<Option<Unstarted>>);

struct Unstarted {
    work: Box<dyn FnOnce() + Send>,
    /// The priorities and kinds of caller under which it is queued.
    queued_for: Vec<(Priority, u64)>,
}

impl Job {
    pub fn new(work: impl FnOnce() + Send + 'static) -> Arc<Self> {
        let (work, queued_for) = (Box::new(work), Vec::new());
        Arc::new(Self(Mutex::new(Some(Unstarted { work, queued_for }))))
    }

    /// Queues it for `transfer` too, unless it has begun or a caller like that has queued it.
    pub fn request(self: Arc<Self>, api: &HttpApi, transfer: &Arc<Transfer>) {
        let asker = (transfer.meter.flow.priority, transfer.meter.flow.kind);
        match &mut *self.0.lock() {
            Some(job) if !job.queued_for.contains(&asker) => job.queued_for.push(asker),
            _ => return,
        }
        drop(api.on_other_cores(transfer, move || {
            let unstarted = self.0.lock().take();
            unstarted.map(|job| (job.work)())
        }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_that_a_flood_has_queued_is_made_in_a_controllers_turn() {
    use clap::Parser;
    use tidemark_net::{Caller, FlowId, Peer, Security};

    let settings = crate::Settings::parse_from(["cache", "--upstream", "http://127.0.0.1:1"]);
    let catalog = tidemark_kube::Catalog::new("/registry/", "").unwrap();
    let (cache, _) = crate::Cache::new(settings, catalog, Security::default().dialer(), 0).unwrap();
    let [flood, controller] = [Priority::LOW, Priority::NORMAL].map(|priority| {
        let connection = Peer::detached(Caller::anonymous()).connection;
        Transfer::new(FlowId::SERVER.or_priority(priority).into(), connection)
    });
    let (done, mut order) = tokio::sync::mpsc::unbounded_channel();
    let seats = Vec::from_iter(std::iter::from_fn(|| {
        cache.http().jobs.try_admit(FlowId::SERVER, 1)
    }));
    for number in 0..100 {
        let done = done.clone();
        let job = Job::new(move || done.send(number).unwrap());
        job.clone().request(cache.http(), &flood);
        if number == 99 {
            job.request(cache.http(), &controller);
        }
    }
    tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    drop((done, seats));
    let mut made = Vec::new();
    while order.recv_many(&mut made, 100).await > 0 {}
    assert!(made.len() == 100 && made[..5].contains(&99), "{made:?}");
}
