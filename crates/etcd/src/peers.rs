//! The call with which caches tell each other their load, through the servers that they follow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_load::{Board, Post, Pressure, Report, Side};
use tidemark_proto::tidemark::v1::{LoadReport, LoadReports};
use tokio::time::Instant;

use crate::access;
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;

const MILLION: f64 = 1e6;

pub(crate) async fn exchange<B: Backend>(mut call: Call<B>, board: Arc<Mutex<Board>>) -> Reply {
    // A false report could move a whole fleet, so it takes the rights of a cache.
    access::require(call.peer.caller.may_write() && call.peer.caller.may_be_cache())?;
    let request: LoadReports = call.request().await?;
    let askers = BTreeMap::from_iter(request.reports.iter().map(|it| (it.pool, it.id)));
    let reports = {
        let (mut board, now) = (board.lock(), Instant::now().into_std());
        board.merge(
            now,
            Side::Downstream,
            request.reports.into_iter().map(decode),
        );
        let peers = askers
            .into_iter()
            .flat_map(|(pool, id)| board.peers_of(now, pool, id));
        Vec::from_iter(peers.map(encode))
    };
    call.reply(LoadReports { reports }).await
}

/// The form in which a post is sent, or kept in etcd.
pub fn encode(post: Post) -> LoadReport {
    let Post {
        pool,
        serial,
        age,
        report,
    } = post;
    let millis = |time: Duration| {
        time.as_micros()
            .div_ceil(1000)
            .try_into()
            .unwrap_or(u32::MAX)
    };
    LoadReport {
        pool,
        id: report.id,
        serial,
        age_ms: millis(age),
        feed_lag_ms: millis(report.pressure.feed_lag),
        queue_delay_ms: millis(report.pressure.queue_delay),
        link_delay_ms: millis(report.pressure.link_delay),
        connections: report.connections as u32,
        capacity: report.capacity as u32,
        weight_per_million: (report.weight * MILLION) as u32,
        speed_per_million: (report.speed * MILLION) as u32,
        waiting_watches: report.waiting_watches as u32,
        is_ready: report.is_ready,
        has_room: report.has_room,
        is_draining: report.is_draining,
    }
}

/// The opposite of [`encode`].
pub fn decode(sent: LoadReport) -> Post {
    let time = |millis: u32| Duration::from_millis(millis.into());
    let part = |per_million: u32| (f64::from(per_million) / MILLION).min(1.0);
    Post {
        pool: sent.pool,
        serial: sent.serial,
        age: time(sent.age_ms),
        report: Report {
            id: sent.id,
            pressure: Pressure {
                feed_lag: time(sent.feed_lag_ms),
                queue_delay: time(sent.queue_delay_ms),
                link_delay: time(sent.link_delay_ms),
            },
            connections: sent.connections as usize,
            capacity: sent.capacity as usize,
            weight: part(sent.weight_per_million),
            speed: part(sent.speed_per_million),
            waiting_watches: sent.waiting_watches as usize,
            is_ready: sent.is_ready,
            has_room: sent.has_room,
            is_draining: sent.is_draining,
        },
    }
}
