//! Joins every node's slices at a running member, as restarted edges do, and prints the rate.
//!
//! ```sh
//! tidemark bench ultra --scale 0.3 --set phase.steady.seconds=600 &
//! cargo run --release --example joins -- URL_OF_A_MEMBER STREAMS resume|relist
//! ```
//!
//! It decodes no answers, so the member is the limit. See journal/joins.md.

use std::time::Instant;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::try_join_all;
use tidemark_history::{KeyRange, KnownBases};
use tidemark_kube::Catalog;
use tidemark_net::SecurityArgs;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::tidemark::v1::slice_answer::Kind;
use tidemark_proto::tidemark::v1::slice_join::{Filter, State};
use tidemark_proto::tidemark::v1::slices_client::SlicesClient;
use tidemark_proto::tidemark::v1::{SliceJoin, SliceRequest};
use tonic::transport::Channel;

const NODES: &str = "/registry/minions/";
const PODS: &str = "/registry/pods/";
/// How many objects of these collections each node watches by name, besides its own.
const NAMED: [(&str, usize); 2] = [("/registry/secrets/", 8), ("/registry/configmaps/", 4)];
/// As many as an edge has unanswered, and as it adds at once.
const JOINS_UNDER_WAY: usize = 2048;
const JOINS_PER_REQUEST: usize = 256;
/// How far back a resume begins.
const MISSED_REVISIONS: i64 = 5000;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [_, url, streams, way] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: joins URL STREAMS resume|relist");
    };
    let (streams, is_relist) = (streams.parse::<usize>()?, way == "relist");
    let dialer = SecurityArgs::default().load()?.dialer();
    let (revision, nodes) = fleet(dialer.channel(url)?).await?;
    let mut tasks = Vec::new();
    for stream in 0..streams {
        let own = nodes.iter().skip(stream).step_by(streams).flatten();
        let joins = (own.cloned().zip(1..)).map(|(join, id)| SliceJoin {
            id,
            state: if is_relist {
                State::Wanted
            } else {
                State::Unneeded
            }
            .into(),
            after: Some(revision - if is_relist { 1 } else { MISSED_REVISIONS }),
            max_bytes: u64::MAX,
            spares_previous: true,
            ..join
        });
        tasks.push(join_all(dialer.channel(url)?, revision, joins.collect()));
    }
    let began = Instant::now();
    let outcomes = try_join_all(tasks.into_iter().map(tokio::spawn)).await?;
    let (seconds, joins) = (began.elapsed().as_secs_f64(), nodes.concat().len());
    let outcomes = outcomes.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    let megabytes = outcomes.iter().map(|(bytes, _)| bytes).sum::<usize>() / 1_000_000;
    let rate = joins as f64 / seconds;
    println!("{joins} joins in {seconds:.3} s: {rate:.0} a second, {megabytes} MB");
    Ok(())
}

/// The store's revision, and each node's slices.
async fn fleet(channel: Channel) -> anyhow::Result<(i64, Vec<Vec<SliceJoin>>)> {
    let mut kv = KvClient::new(channel).max_decoding_message_size(usize::MAX);
    let mut keys_under = async |prefix: &str| {
        let (key, range_end) = KeyRange::prefix(prefix.as_bytes()).to_etcd();
        let request = RangeRequest {
            key,
            range_end,
            keys_only: true,
            ..Default::default()
        };
        let answer = kv.range(request).await?.into_inner();
        ensure!(answer.count > 0, "the store has nothing under {prefix}");
        let keys = Vec::from_iter(answer.kvs.into_iter().map(|it| it.key));
        Ok((answer.header.unwrap_or_default().revision, keys))
    };
    let of_key = |key: &Bytes| SliceJoin {
        key: key.clone(),
        ..Default::default()
    };
    let catalog = Catalog::new("/registry/", "")?;
    let pods = catalog.collection_of(PODS.as_bytes()).context("no pods")?;
    let (key, range_end) = KeyRange::prefix(PODS.as_bytes()).to_etcd();
    let of_owner = |node: &Bytes| SliceJoin {
        range_end: range_end.clone(),
        definition: pods.owner_definition().to_string(),
        filter: Some(Filter::Owner(node.slice(NODES.len()..))),
        ..of_key(&key)
    };
    let (revision, nodes) = keys_under(NODES).await?;
    let mut fleet = Vec::from_iter(nodes.iter().map(|it| vec![of_owner(it), of_key(it)]));
    for (prefix, count) in NAMED {
        let (_, keys) = keys_under(prefix).await?;
        for joins in &mut fleet {
            joins.extend((0..count).map(|_| of_key(&keys[rand::random_range(0..keys.len())])));
        }
    }
    Ok((revision, fleet))
}

/// Returns the bytes received, and the stream, whose end would make work for the member.
async fn join_all(
    channel: Channel,
    reach: i64,
    joins: Vec<SliceJoin>,
) -> anyhow::Result<(usize, impl Send)> {
    let (requests, outgoing) = mpsc::unbounded();
    let mut client = SlicesClient::new(channel).max_decoding_message_size(usize::MAX);
    let mut updates = client.follow(outgoing).await?.into_inner();
    let (mut unsent, mut under_way, mut bytes) = (joins.chunks(JOINS_PER_REQUEST), 0, 0);
    loop {
        while under_way + JOINS_PER_REQUEST <= JOINS_UNDER_WAY
            && let Some(joins) = unsent.next()
        {
            under_way += joins.len();
            requests.unbounded_send(SliceRequest {
                reach,
                joins: joins.to_vec(),
                leaves: Vec::new(),
                known_bases: KnownBases::ALL.into(),
            })?;
        }
        if under_way == 0 {
            return Ok((bytes, (requests, updates)));
        }
        let update = updates.message().await?.context("the stream ended")?;
        bytes += update.payload.len();
        for answer in update.answers {
            let kind = answer.kind();
            ensure!(
                matches!(kind, Kind::Joined | Kind::More),
                "a join got {kind:?}"
            );
            under_way -= usize::from(!answer.has_more);
        }
    }
}
