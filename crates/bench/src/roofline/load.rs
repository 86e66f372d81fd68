//! Plays nodes against one server, a step at a time, and takes what each step cost the server.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, future, stream};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use tokio_util::task::AbortOnDropHandle;

use crate::coordinator::wait_until;
use crate::dial::{Dialer, SMALL_READ_BYTES, Target};
use crate::reader::{Request, http2};
use crate::{clock, usage};

pub const CONNECTIONS_PER_NODE: usize = 2;
pub const WATCHES_PER_CONNECTION: usize = 9;
/// How many connections are being made, or opening their watches, at once.
const AT_ONCE: usize = 256;
/// Lets the server finish a step after the clients have.
const SETTLE_SECONDS: f64 = 0.2;
/// One round of a cache's bookmarks.
const IDLE_SECONDS: f64 = 4.0;
/// So far apart that no server can put two of them in one write.
const EVENT_GAP_SECONDS: f64 = 0.4;
const EVENTS: usize = 10;
/// More than a bookmark, and less than any endpoint slice in gzip.
const LEAST_EVENT_BYTES: usize = 200;
const PATIENCE_SECONDS: f64 = 60.0;

/// A server under test.
pub trait Subject {
    fn pid(&self) -> i32;
    fn target(&self) -> &Target;
    /// Makes it send one event to the first watch of every connection.
    async fn change_shared_collection(&mut self) -> Result<()>;
    /// Makes it send a bookmark to every watch, if it does not do so by itself.
    async fn send_bookmarks(&mut self) -> Result<()>;
}

pub struct Costs {
    pub connection_us: f64,
    pub watch_us: f64,
    /// For each second.
    pub idle_watch_us: f64,
    pub crowd_write_us: f64,
    pub node_kb: f64,
    /// What a watcher of the crowd received for each event.
    pub event_bytes: usize,
}

impl Costs {
    pub fn by_unit(&self) -> [(&'static str, f64); 5] {
        [
            ("a connection, µs", self.connection_us),
            ("a resumed watch, µs", self.watch_us),
            ("an idle watch, µs a second", self.idle_watch_us),
            ("a write to a crowd's watcher, µs", self.crowd_write_us),
            ("a node's memory, KB", self.node_kb),
        ]
    }
}

/// The processor time, in microseconds, that the process used during `step`.
async fn metered<T>(pid: i32, step: impl Future<Output = Result<T>>) -> Result<(f64, T)> {
    let used = || {
        anyhow::Ok(Duration::from(
            clock_getcpuclockid(Pid::from_raw(pid))?.now()?,
        ))
    };
    let before = used()?;
    let result = step.await?;
    clock::sleep_seconds(SETTLE_SECONDS).await;
    Ok(((used()? - before).as_secs_f64() * 1e6, result))
}

async fn connect(dialer: Dialer, target: Target, number: usize) -> Result<http2::Connection> {
    let stream = target.connect(Some(number as u32)).await?;
    let stream = dialer
        .secure(&target, stream, true, SMALL_READ_BYTES)
        .await?;
    Ok(http2::Connection::over(
        stream,
        &dialer,
        &target,
        SMALL_READ_BYTES,
    ))
}

/// An open watch, which is read until this is dropped.
struct Watch {
    received_bytes: Arc<AtomicUsize>,
    reading: AbortOnDropHandle<()>,
}

async fn watch(connection: &http2::Connection, path: &str) -> Result<Watch> {
    let request = Request {
        path,
        protobuf: true,
        gzip: true,
    };
    let answer = connection.get(&request).await;
    let (head, mut body) = answer.map_err(|cause| anyhow!("{path}: {cause:?}"))?;
    ensure!(head.status.is_success(), "{path}: {}", head.status);
    let received_bytes = Arc::<AtomicUsize>::default();
    let counter = received_bytes.clone();
    let reading = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok(Some(chunk)) = body.chunk().await {
            counter.fetch_add(chunk.len(), Relaxed);
        }
    }));
    Ok(Watch {
        received_bytes,
        reading,
    })
}

/// Runs `work` on all items, each in a task of its own, and keeps their order.
async fn each<T, F>(items: impl Iterator<Item = F>) -> Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let tasks = stream::iter(items).map(|work| async { tokio::spawn(work).await? });
    tasks.buffered(AT_ONCE).try_collect().await
}

/// Takes a dialer and the paths to watch for each connection.
pub async fn measure(
    server: &mut impl Subject,
    clients: &[(Dialer, Vec<String>)],
) -> Result<Costs> {
    let (pid, target) = (server.pid(), server.target().clone());
    let resident = || usage::of_process(pid).map(|usage| usage.resident_bytes);
    let resident_before = resident().context("the server died")?;

    let dials = (clients.iter().enumerate())
        .map(|(number, (dialer, _))| connect(dialer.clone(), target.clone(), number));
    let (connecting, connections) = metered(pid, each(dials)).await?;
    let requests =
        connections
            .iter()
            .zip(clients)
            .map(|(connection, (_, paths))| {
                let (connection, paths) = (connection.clone(), paths.clone());
                async move {
                    future::try_join_all(paths.iter().map(|path| watch(&connection, path))).await
                }
            });
    let (opening, watches) = metered(pid, each(requests)).await?;

    let (idling, ()) = metered(pid, async {
        let rest = clock::sleep_seconds(IDLE_SECONDS - SETTLE_SECONDS);
        tokio::join!(server.send_bookmarks(), rest).0
    })
    .await?;
    let grown_bytes = resident().context("the server died")? - resident_before;

    // It lasts as long as the idle step and has as many bookmarks, so the difference is the events.
    let crowd = || watches.iter().map(|all| &all[0].received_bytes);
    crowd().for_each(|bytes| bytes.store(0, Relaxed));
    let (writing, ()) = metered(pid, async {
        let began = clock::local();
        let until =
            |seconds| clock::sleep_seconds(seconds - clock::seconds(clock::local() - began));
        server.send_bookmarks().await?;
        for event in 0..EVENTS {
            until(event as f64 * EVENT_GAP_SECONDS).await;
            server.change_shared_collection().await?;
        }
        until(IDLE_SECONDS - SETTLE_SECONDS).await;
        let has_events =
            |bytes: &Arc<AtomicUsize>| bytes.load(Relaxed) >= EVENTS * LEAST_EVENT_BYTES;
        wait_until(PATIENCE_SECONDS, async || crowd().all(has_events))
            .await
            .context("a watcher did not get its events")
    })
    .await?;

    let received: usize = crowd().map(|bytes| bytes.load(Relaxed)).sum();
    let ended = watches.iter().flatten().any(|it| it.reading.is_finished());
    ensure!(!ended, "the server ended a watch");
    let connections = clients.len() as f64;
    let watches = connections * WATCHES_PER_CONNECTION as f64;
    Ok(Costs {
        connection_us: connecting / connections,
        watch_us: opening / watches,
        idle_watch_us: idling / watches / IDLE_SECONDS,
        crowd_write_us: (writing - idling) / connections / EVENTS as f64,
        node_kb: grown_bytes / 1e3 / connections * CONNECTIONS_PER_NODE as f64,
        event_bytes: received / clients.len() / EVENTS,
    })
}
