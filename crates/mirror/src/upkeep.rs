//! The mirror's own tasks: probes, the passing of time, and the ingest.

use std::sync::Arc;

use rand::RngExt;
use rand::rngs::SmallRng;
use tidemark_history::History;
use tidemark_net::threads;
use tokio::time::{Instant, MissedTickBehavior};

use crate::index::Index;
use crate::restores::WitnessLocation;
use crate::slices::Slices;
use crate::ticks::{TICK, TickCounter};
use crate::timing::{HOMECOMING_INTERVAL, ROSTER_INTERVAL};
use crate::upstream::Upstream;
use crate::{Era, Mirror};

/// Ends only if upstream cannot be used at all.
pub async fn run(mirror: Arc<Mirror>, history: History<Index>, random: SmallRng) -> anyhow::Error {
    let upstream = &mirror.upstream;
    // Separate tasks, so that a busy ingest delays no probe. Dropping the set stops them.
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(send_probes(upstream.clone()));
    tasks.spawn(keep_time(upstream.clone(), mirror.slices.clone()));
    tasks.spawn(tend_connections(upstream.clone(), random));
    tasks.spawn(stay_connected(upstream.clone()));
    tasks.spawn(learn_members(upstream.clone()));
    tasks.spawn(watch_for_restores(upstream.clone()));
    if let Some(location) = upstream.settings.witness.clone() {
        tasks.spawn(keep_witness(upstream.clone(), location));
    }
    tasks.spawn(crate::definitions::keep_recorded(mirror.clone()));
    tasks.spawn(crate::peers::keep_exchanging(mirror.clone()));
    tasks.spawn(crate::cuts::keep_noted(mirror.clone()));
    if upstream.settings.peer_port.is_some() {
        tasks.spawn(crate::upstream::keep_offered(upstream.clone()));
    }
    let packing = threads::run_pooled(tidemark_kv::keep_packed(upstream.history.clone()));
    tasks.spawn(async { match packing.await {} });
    tasks.spawn(crate::ingest::run(mirror, history));
    let ended = tasks.join_next().await.expect("there are tasks");
    ended.unwrap_or_else(Into::into)
}

async fn send_probes(upstream: Arc<Upstream>) -> anyhow::Error {
    let (members, proof, congestion) = (&upstream.members, &upstream.proof, &upstream.congestion);
    loop {
        let connections = members.latest_connection();
        let probe = proof.begin_probe();
        upstream.metrics.probes.inc();
        congestion.lock().note_probe_sent(Instant::now());
        let mut answer = match members.probe(probe).await {
            Ok(answer) => answer,
            Err(unsuitable) => return unsuitable.into(),
        };
        if upstream.settings.edge && answer.store.is_etcd() && probe.era == Era::NONE {
            return anyhow::anyhow!(
                "--upstream leads to etcd, which serves no slices; --edge needs Tidemark's store"
            );
        }
        congestion.lock().note_probe_answered(Instant::now());
        upstream
            .restores
            .check(&upstream, probe, connections, &mut answer)
            .await;
        proof.answer(probe, answer, |era| members.vouch(era, connections));
        proof.probe_wanted().await;
    }
}

async fn tend_connections(upstream: Arc<Upstream>, mut random: SmallRng) -> anyhow::Error {
    loop {
        let pause = tokio::time::sleep(random.random_range(HOMECOMING_INTERVAL));
        tokio::join!(upstream.members.connect_all(), pause);
        upstream.members.survey(upstream.proof.trial_probe()).await;
    }
}

async fn stay_connected(upstream: Arc<Upstream>) -> anyhow::Error {
    let vouch = || upstream.proof.request_probe();
    match upstream.members.stay_connected(vouch).await {}
}

async fn watch_for_restores(upstream: Arc<Upstream>) -> anyhow::Error {
    match upstream.restores.keep_reading(&upstream).await {}
}

async fn keep_witness(upstream: Arc<Upstream>, location: WitnessLocation) -> anyhow::Error {
    let settings = &upstream.settings;
    upstream.restores.keep_witness(&location, settings).await
}

async fn learn_members(upstream: Arc<Upstream>) -> anyhow::Error {
    loop {
        tokio::time::sleep(ROSTER_INTERVAL).await;
        if !upstream.proof.is_stale() {
            upstream.members.learn().await;
        }
    }
}

async fn keep_time(upstream: Arc<Upstream>, slices: Arc<Slices>) -> anyhow::Error {
    let mut ticker = tokio::time::interval(TICK);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut counter = TickCounter::default();
    loop {
        ticker.tick().await;
        (0..counter.wake(Instant::now())).for_each(|_| upstream.proof.tick());
        let live_bytes = upstream.live_bytes(&upstream.history.view());
        slices.with(|table| table.tick(upstream.settings.slice_limit(live_bytes)));
    }
}
