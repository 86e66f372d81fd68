//! The mirror's own tasks: probes, the passing of time, and the ingest.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::RngExt;
use rand::rngs::SmallRng;
use tidemark_history::History;
use tidemark_net::threads;
use tokio::time::{Instant, MissedTickBehavior};

use crate::index::Index;
use crate::ticks::{TICK, Ticks};
use crate::timing::{HEARTBEAT, HOMECOMING_INTERVAL};
use crate::{Era, Mirror};

/// Ends only if upstream cannot be used at all.
pub async fn run(mirror: Arc<Mirror>, history: History<Index>, random: SmallRng) -> anyhow::Error {
    // Separate tasks, so that a busy ingest delays no probe. Dropping the set stops them.
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(send_probes(mirror.clone()));
    tasks.spawn(keep_time(mirror.clone()));
    tasks.spawn(tend_connections(mirror.clone(), random));
    let packing = threads::run_pooled(tidemark_kv::keep_packed(mirror.history.clone()));
    tasks.spawn(async { match packing.await {} });
    tasks.spawn(crate::ingest::run(mirror, history));
    let ended = tasks.join_next().await.expect("there are tasks");
    ended.unwrap_or_else(Into::into)
}

async fn send_probes(mirror: Arc<Mirror>) -> anyhow::Error {
    loop {
        let connections = mirror.members.latest_connection();
        let probe = mirror.barrier.lock().begin_probe();
        mirror.metrics.probes.inc();
        mirror.congestion.lock().note_probe_sent(Instant::now());
        let answer = match mirror.members.probe(probe).await {
            Ok(answer) => answer,
            Err(unsuitable) => return unsuitable.into(),
        };
        if mirror.is_edge() && !answer.names_history && probe.era == Era::NONE {
            return anyhow::anyhow!(
                "--upstream leads to etcd, which serves no slices; --edge needs Tidemark's store"
            );
        }
        mirror.congestion.lock().note_probe_answered(Instant::now());
        mirror.names_history.store(answer.names_history, Relaxed);
        let mut probed = mirror.release_after(|barrier| {
            barrier.answer(probe, answer.identity, answer.revision, answer.is_replaced)
        });
        probed.quiet_after = answer.quiet_after;
        mirror.members.vouch(probed.era, connections);
        (mirror.probed).send_if_modified(|known| std::mem::replace(known, probed) != probed);
        mirror.probe_wanted.notified().await;
    }
}

async fn tend_connections(mirror: Arc<Mirror>, mut random: SmallRng) -> anyhow::Error {
    loop {
        let pause = tokio::time::sleep(random.random_range(HOMECOMING_INTERVAL));
        tokio::join!(mirror.members.connect_all(), pause);
        let probe = mirror.barrier.lock().trial_probe();
        mirror.members.try_home(probe).await;
    }
}

async fn keep_time(mirror: Arc<Mirror>) -> anyhow::Error {
    let mut ticker = tokio::time::interval(TICK);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut now: Ticks = 0;
    loop {
        ticker.tick().await;
        now += 1;
        if now.is_multiple_of(HEARTBEAT) {
            mirror.request_probe();
        }
        let expired = mirror.barrier.lock().tick();
        for (read, why) in expired {
            _ = read.send(Err(why));
        }
        let live_bytes = mirror.live_bytes(&mirror.history.view());
        (mirror.slices).with(|table| table.tick(mirror.settings.slice_limit(live_bytes)));
        let in_touch = !mirror.is_cut_off();
        (mirror.in_touch).send_if_modified(|was| std::mem::replace(was, in_touch) != in_touch);
    }
}
