//! Tells the other caches this one's load, and learns theirs, by way of upstream.
//!
//! Tidemark's servers keep the reports in memory. etcd cannot, so there they are [`keys`].

mod keys;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use parking_lot::Mutex;
use tidemark_etcd::peers::{decode, encode};
use tidemark_load::{Board, Peers, Post, Report, Shedder, Side};
use tidemark_proto::tidemark::v1::peers_client::PeersClient;
use tidemark_proto::tidemark::v1::{LoadReport, LoadReports};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tonic::Code;

use crate::Mirror;

const INTERVAL: Duration = Duration::from_millis(250);
/// In its first second, in which a whole fleet may come back.
const FIRST_INTERVAL: Duration = Duration::from_millis(80);
/// While no cache has enough clients to give any away.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A cache that is starved or loses packets needs long, and needs the answer most.
const TIMEOUT: Duration = Duration::from_secs(5);
/// After a refusal.
const REFUSAL_PAUSE: Duration = Duration::from_secs(30);
/// A cache that hears nothing goes by the last that it has heard, for this long.
const MEMORY: Duration = Duration::from_secs(30);

/// What a cache knows of its peers.
#[derive(Default)]
pub struct Exchange {
    /// The caches that follow this one post here too.
    pub board: Arc<Mutex<Board>>,
    own: Mutex<Option<Post>>,
    heard: Mutex<Option<Peers>>,
    first_heard: Notify,
}

impl Exchange {
    /// Replaces this cache's report.
    pub fn post(&self, pool: u64, report: Report) {
        let mut own = self.own.lock();
        let serial = own.map_or(0, |it| it.serial + 1);
        let post = *own.insert(Post {
            pool,
            serial,
            age: Duration::ZERO,
            report,
        });
        (self.board.lock()).merge(Instant::now().into_std(), Side::Downstream, [post]);
    }

    /// The others of its pool, as of the latest answer.
    pub fn peers(&self) -> Peers {
        let now = Instant::now().into_std();
        let heard = self.heard.lock().clone();
        heard.filter(|it| now - it.as_of < MEMORY).unwrap_or(Peers {
            as_of: now,
            reports: Vec::new(),
        })
    }

    /// Completes only once, when upstream has first said which peers there are.
    pub async fn first_answer(&self) {
        self.first_heard.notified().await;
    }

    /// Whether any cache that it knows of could give clients away.
    fn is_needed(&self) -> bool {
        let (peers, now) = (self.peers(), Instant::now().into_std());
        let board = self.board.lock();
        let mut all = (board.downstream_posts(now).map(|it| it.report)).chain(peers.reports);
        all.any(|it| it.connections >= Shedder::FEWEST_CONNECTIONS)
    }

    fn hear(&self, asked: Instant, reports: Vec<Report>) {
        let (mut heard, as_of) = (self.heard.lock(), asked.into_std());
        if heard.is_none() {
            self.first_heard.notify_one();
        }
        if heard.as_ref().is_none_or(|it| it.as_of <= as_of) {
            *heard = Some(Peers { as_of, reports });
        }
    }

    /// No member need have heard from every cache, so their answers are merged.
    fn merge(&self, asked: Instant, answer: Vec<LoadReport>) {
        let Some(own) = *self.own.lock() else {
            return;
        };
        let (mut board, time) = (self.board.lock(), asked.into_std());
        board.merge(time, Side::Upstream, answer.into_iter().map(decode));
        let peers = board.peers_of(time, own.pool, own.report.id);
        self.hear(asked, peers.map(|it| it.report).collect());
    }
}

pub(crate) async fn keep_exchanging(mirror: Arc<Mirror>) -> anyhow::Error {
    let members = 0..mirror.upstream.members.count();
    let with_members = members.map(|position| exchange_with(&mirror, position).boxed());
    match select_all(with_members.chain([keys::exchange(&mirror).boxed()]))
        .await
        .0 {}
}

async fn exchange_with(mirror: &Mirror, position: usize) -> Infallible {
    let (exchange, members) = (&mirror.exchange, &mirror.upstream.members);
    let (began, mut asked) = (Instant::now(), Instant::now());
    loop {
        let is_starting = began.elapsed() < IDLE_INTERVAL;
        let pause = match is_starting {
            true if exchange.heard.lock().is_none() => FIRST_INTERVAL / 8,
            true => FIRST_INTERVAL,
            false => INTERVAL,
        };
        sleep(pause).await;
        let member = members.at(position);
        let is_due = is_starting || exchange.is_needed() || asked.elapsed() >= IDLE_INTERVAL;
        let is_usable = !mirror.store_kind().is_etcd() && !member.is_stray();
        let Some(channel) = member.probed_channel().filter(|_| is_due && is_usable) else {
            continue;
        };
        asked = Instant::now();
        let reports = (exchange.board.lock().downstream_posts(asked.into_std()))
            .map(encode)
            .collect();
        let answer = timeout(
            TIMEOUT,
            PeersClient::new(channel).exchange(LoadReports { reports }),
        )
        .await;
        match answer {
            Ok(Ok(answer)) => exchange.merge(asked, answer.into_inner().reports),
            Ok(Err(it)) if matches!(it.code(), Code::Unimplemented | Code::PermissionDenied) => {
                sleep(REFUSAL_PAUSE).await;
            }
            _ => {}
        }
    }
}
