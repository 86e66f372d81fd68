//! The faults that a phase can make on local processes.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use nix::sys::signal::Signal;

use super::bad_link;
use super::server::{Role, Server};
use crate::clock;
use crate::objects::Filter;
use crate::reader::selection_path;
use crate::report::{Figures, Sort};
use crate::workload::{Fault, FaultKind, Victim};
use crate::writer::Books;

/// Far shorter than any timeout, so that a slow cache is never taken for a frozen one.
const SLOW_PERIOD_SECONDS: f64 = 0.04;
/// About how late the runtime ends a sleep.
const TIMER_TICK_SECONDS: f64 = 0.001;

pub struct Faults<'a> {
    pub servers: &'a [Arc<Server>],
    pub books: &'a Books,
}

/// Thaws the process even if the run is interrupted.
struct Frozen<'a>(&'a Server);

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        _ = self.0.signal(Signal::SIGCONT);
    }
}

async fn freeze(server: &Server, seconds: f64) -> Result<()> {
    server.signal(Signal::SIGSTOP)?;
    let _frozen = Frozen(server);
    clock::sleep_seconds(seconds).await;
    Ok(())
}

/// Lets a server run for only part of each period, as a limit on its machine's processors would.
async fn slow_down(server: &Server, speed: f64, seconds: f64) {
    let ends = clock::local() + clock::micros(seconds);
    while clock::local() < ends {
        let began = clock::local();
        // It fails while the server is dead, and goes on with the next process.
        _ = freeze(server, (1.0 - speed) * SLOW_PERIOD_SECONDS).await;
        // Timers fire late, so the server's turn follows from how long it really stood still.
        let frozen = clock::seconds(clock::local() - began);
        clock::sleep_seconds(frozen * speed / (1.0 - speed) - TIMER_TICK_SECONDS).await;
    }
}

/// Kills the servers together, and starts them together `seconds` after the kill.
async fn crash(servers: &[&Server], seconds: f64) -> Result<()> {
    let stopped = try_join_all(servers.iter().map(|server| server.stop(Signal::SIGKILL)));
    tokio::join!(clock::sleep_seconds(seconds), stopped).1?;
    servers.iter().try_for_each(|server| server.start())
}

async fn timed(work: impl Future<Output = Result<()>>) -> Result<f64> {
    let began = clock::local();
    work.await.map(|()| clock::seconds(clock::local() - began))
}

impl Faults<'_> {
    pub fn with_role(&self, role: Role) -> Vec<&Server> {
        self.servers
            .iter()
            .filter(|server| server.role == role)
            .map(Arc::as_ref)
            .collect()
    }

    /// Waits until a cache answers a small consistent list, which proves that it has caught up.
    pub async fn wait_until_fresh(&self, cache: &Server) -> Result<()> {
        let largest = self
            .books
            .catalog
            .collections
            .iter()
            .max_by_key(|collection| collection.objects);
        let path = largest.map_or("/readyz".into(), |collection| {
            selection_path(collection, Filter::Name(collection.keys.start))
        });
        cache.wait_until_it_answers(&path).await
    }

    async fn victims(&self, fault: &Fault) -> Result<Vec<&Server>> {
        let (stores, mut caches) = (self.with_role(Role::Store), self.with_role(Role::Cache));
        let victims = match fault.on.unwrap_or(Victim::Cache) {
            Victim::Cache => {
                caches.sort_by_key(|cache| cache.sort != Sort::Edge);
                Vec::from_iter(caches.first().copied())
            }
            Victim::AllCaches => caches,
            Victim::Leader => vec![stores[self.books.store.leader().await?]],
            Victim::Follower => vec![stores[(self.books.store.leader().await? + 1) % stores.len()]],
            Victim::AllStores => stores,
            Victim::Same => Vec::from_iter(
                (stores.into_iter().chain(caches)).filter(|it| *it.was_victim.lock()),
            ),
        };
        ensure!(!victims.is_empty(), "there is no server to make sick");
        for server in self.servers {
            *server.was_victim.lock() = victims.iter().any(|it| it.name == server.name);
        }
        Ok(victims)
    }

    pub async fn make(&self, fault: &Fault) -> Result<Figures> {
        clock::sleep_seconds(fault.at).await;
        let (stores, caches) = (self.with_role(Role::Store), self.with_role(Role::Cache));
        let mut figures = Figures::default();
        match fault.kind {
            FaultKind::KillCaches => crash(&caches, fault.seconds).await?,
            FaultKind::RollCaches => {
                for cache in caches {
                    figures.raise("drain_s", timed(cache.stop(Signal::SIGTERM)).await?);
                    cache.start()?;
                    figures.raise("cache_ready_s", timed(self.wait_until_fresh(cache)).await?);
                    clock::sleep_seconds(fault.seconds).await;
                }
            }
            FaultKind::FreezeCache => {
                let cache = caches.first().context("there is no cache to freeze")?;
                freeze(cache, fault.seconds).await?;
                let catch_up = timed(self.wait_until_fresh(cache)).await?;
                figures.set("catch_up_s", catch_up);
                figures.set(
                    "catch_up_times_write_rate",
                    (fault.seconds + catch_up) / catch_up,
                );
            }
            FaultKind::SlowCache | FaultKind::SlowServer => {
                let speed = fault.speed.expect("the workload was validated");
                let victims = self.victims(fault).await?.into_iter();
                join_all(victims.map(|server| slow_down(server, speed, fault.seconds))).await;
            }
            FaultKind::BadLink => {
                let victims = self.victims(fault).await?.into_iter();
                try_join_all(victims.map(|server| bad_link::spoil(&server.name, fault))).await?;
            }
            FaultKind::FreezeLeader => {
                freeze(stores[self.books.store.leader().await?], fault.seconds).await?
            }
            FaultKind::KillLeader | FaultKind::RestartFollower => {
                let offset = usize::from(fault.kind == FaultKind::RestartFollower);
                let store = stores[(self.books.store.leader().await? + offset) % stores.len()];
                crash(&[store], fault.seconds).await?;
                figures.set(
                    "store_ready_s",
                    timed(store.wait_until_it_answers("/readyz")).await?,
                );
            }
        }
        Ok(figures)
    }
}
