//! Range, RangeStream, read-only transactions, the refill, and the limits on requests.

use futures::{StreamExt, TryStreamExt};
use tidemark_kv::{Error, block, packed, query};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::tidemark::v1::refill_client::RefillClient;
use tidemark_proto::tidemark::v1::{Block, ScanRequest, SplitRequest};

use super::{bytes, chain, put_of, range_of, txn_of};
use crate::harness::{Cluster, Etcd, patiently, prefix_end};

const PREFIX: &str = "/registry/r/";

/// Writes `count` keys, a hundred to a revision, and returns them as a Range would.
async fn load(etcd: &Etcd, prefix: &str, count: usize, value_bytes: usize) -> Vec<KeyValue> {
    let mut loaded = Vec::new();
    for first in (0..count).step_by(100) {
        let pair = |index: usize| {
            (
                format!("{prefix}{index:06}"),
                format!("{index:06}").repeat(value_bytes / 6),
            )
        };
        let revision = etcd.put_all((first..first + 100).map(pair)).await;
        loaded.extend((first..first + 100).map(pair).map(|(key, value)| KeyValue {
            key: key.into(),
            value: value.into(),
            create_revision: revision,
            mod_revision: revision,
            version: 1,
            lease: 0,
        }));
    }
    loaded
}

#[tokio::test(flavor = "multi_thread")]
async fn every_way_to_read_gives_the_same_past_state() {
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    for prefix in [PREFIX, "/outside/"] {
        let loaded = load(&store, prefix, 3000, 2000).await;
        let revision = store.revision().await;
        store.delete(&format!("{prefix}000003")).await;
        let current = store.put(&format!("{prefix}000004"), "new").await;
        for (node, limit) in cluster
            .nodes()
            .flat_map(|node| [(node, 5), (node, 200), (node, 3000)])
        {
            let etcd = node.etcd();
            let request = RangeRequest {
                revision,
                limit,
                ..range_of(prefix)
            };
            let check = |response: RangeResponse| {
                assert!(
                    response.kvs == loaded[..limit as usize],
                    "{} with limit {limit}",
                    node.name
                );
                assert_eq!((response.count, response.more), (3000, limit < 3000));
                assert_eq!(response.header.unwrap().revision, current);
            };
            check(etcd.try_range(request.clone()).await.unwrap());

            let stream = etcd
                .kv()
                .range_stream(request.clone())
                .await
                .unwrap()
                .into_inner();
            let mut pieces: Vec<_> = stream
                .map_ok(|piece| piece.range_response.unwrap())
                .try_collect()
                .await
                .unwrap();
            assert!(pieces.iter().all(|piece| !piece.kvs.is_empty()));
            let kvs = pieces.iter().flat_map(|piece| piece.kvs.clone()).collect();
            check(RangeResponse {
                kvs,
                ..pieces.pop().unwrap()
            });
            assert!(
                pieces
                    .iter()
                    .all(|piece| piece.header.is_none() && piece.count == 0)
            );

            let nested = txn_of([Request::RequestTxn(txn_of([Request::RequestRange(
                request,
            )]))]);
            let mut outer = etcd.kv().txn(nested).await.unwrap().into_inner();
            let Some(Response::ResponseTxn(mut inner)) = outer.responses.remove(0).response else {
                panic!("not a txn")
            };
            let Some(Response::ResponseRange(range)) = inner.responses.remove(0).response else {
                panic!("not a range")
            };
            check(range);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn split_and_scan_copy_a_range_exactly() {
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    load(&store, PREFIX, 3000, 2000).await;
    let cases = cluster.nodes().flat_map(|node| [node; 4]);
    for (round, node) in cases.enumerate() {
        // Each scan follows one that saw nearly the same records.
        match round % 2 {
            0 => {
                store
                    .put(&format!("{PREFIX}{:06}", round * 200), "new")
                    .await
            }
            _ => store.delete(&format!("{PREFIX}{:06}", round * 200)).await,
        };
        let (expected, min_revision) = store.list(PREFIX).await;
        let mut refill = RefillClient::new(node.etcd().channel);
        let split = refill
            .split(SplitRequest {
                key: bytes(PREFIX),
                range_end: prefix_end(PREFIX),
                parts: 4,
            })
            .await
            .unwrap();
        let bounds = [
            vec![bytes(PREFIX)],
            split.into_inner().keys,
            vec![prefix_end(PREFIX)],
        ]
        .concat();
        let mut copied = Vec::new();
        for part in bounds.windows(2) {
            let before = copied.len();
            let request = ScanRequest {
                key: part[0].clone(),
                range_end: part[1].clone(),
                min_revision,
                mixes_revisions: round % 4 > 1,
                known_bases: u32::MAX,
            };
            let mut blocks = refill.scan(request).await.unwrap().into_inner();
            while let Some(block) = blocks.message().await.unwrap() {
                assert_eq!(block.revision, min_revision);
                let raw = block::unpack(&block).unwrap();
                let records =
                    packed::read(&raw, |entry, value| entry.to_record_with(value, ())).unwrap();
                assert_eq!(records.len(), block.count as usize);
                copied.extend(records.iter().map(query::key_value));
            }
            assert!((745..=751).contains(&(copied.len() - before)));
        }
        assert!(copied == expected, "{} in round {round}", node.name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_that_start_together_get_one_copy_whatever_is_written_meanwhile() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    load(&store, PREFIX, 3000, 2000).await;
    let refill = || RefillClient::new(store.channel.clone());
    let cuts = async || {
        let request = SplitRequest {
            key: bytes(PREFIX),
            range_end: prefix_end(PREFIX),
            parts: 4,
        };
        refill().split(request).await.unwrap().into_inner().keys
    };
    let copy = async |min_revision, mixes_revisions| {
        let request = ScanRequest {
            key: bytes(PREFIX),
            range_end: prefix_end(PREFIX),
            min_revision,
            mixes_revisions,
            known_bases: u32::MAX,
        };
        let blocks = refill().scan(request).await.unwrap().into_inner();
        blocks.try_collect::<Vec<_>>().await.unwrap()
    };
    let began = store.revision().await;
    let (first_cuts, first) = (cuts().await, copy(began, true).await);
    assert!(first.len() > 5);
    let mut latest = began;
    for number in (0..3000).step_by(300) {
        latest = store.delete(&format!("{PREFIX}{number:06}")).await;
    }
    assert!(cuts().await == first_cuts && copy(began, true).await == first);

    // Neither one that began later nor one that needs a single snapshot gets those blocks.
    let is_exact = |blocks: Vec<Block>, revision, count| {
        blocks.iter().all(|block| block.revision == revision)
            && blocks.iter().map(|block| block.count).sum::<u32>() == count
    };
    assert!(is_exact(copy(began + 1, true).await, latest, 2990));
    let latest = store.delete(&format!("{PREFIX}000001")).await;
    assert!(is_exact(copy(began, false).await, latest, 2989));
}

#[tokio::test(flavor = "multi_thread")]
async fn huge_ranges_in_a_loop_take_little_memory_and_do_not_stop_writes() {
    let cluster = Cluster::start(1, 1).await;
    load(&cluster.stores[0].etcd(), PREFIX, 4000, 10_000).await;
    for node in cluster.nodes() {
        node.etcd().revision().await;
        let before = node.peak_memory_bytes();
        let read = async |_| node.etcd().list(PREFIX).await.0.len();
        let reading = futures::stream::iter(0..48)
            .map(read)
            .buffer_unordered(24)
            .collect::<Vec<_>>();
        let writer = node.etcd();
        let writing = async {
            for _ in 0..100 {
                writer.put("/registry/other", "x").await;
            }
        };
        assert_eq!(tokio::join!(reading, writing).0, [4000; 48]);
        // Encoding 24 responses whole would take 960 MB.
        let growth = node.peak_memory_bytes() - before;
        assert!(growth < 400 << 20, "{} grew by {growth}", node.name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn limits_admit_their_size_and_refuse_anything_larger() {
    let cluster = Cluster::start(1, 1).await;
    let puts = |count: usize, value_bytes: usize| {
        txn_of(
            (0..count).map(|index| put_of(&format!("/registry/{index}"), &"x".repeat(value_bytes))),
        )
    };
    for node in cluster.nodes() {
        let etcd = node.etcd();
        for allowed in [puts(1, 3 << 20), puts(128, 1), puts(8, 1_000_000)] {
            etcd.kv().txn(allowed).await.unwrap();
        }
        let revision = etcd.revision().await;
        let delete_all = DeleteRangeRequest {
            key: bytes("/registry/"),
            range_end: bytes("\0"),
            prev_kv: false,
        };
        for (request, error) in [
            (puts(1, (3 << 20) + 1), Error::RequestTooLarge),
            (puts(1, 15 << 20), Error::RequestTooLarge),
            (puts(80, 1 << 20), Error::RequestTooLarge),
            (puts(129, 1), Error::TooManyOperations),
            (puts(1280, 1), Error::TooManyOperations),
            (
                txn_of([Request::RequestTxn(puts(128, 1))]),
                Error::TooManyOperations,
            ),
            (
                txn_of([put_of("/registry/0", ""), Request::RequestTxn(puts(1, 1))]),
                Error::DuplicateKey,
            ),
            (
                txn_of([
                    Request::RequestTxn(puts(1, 1)),
                    Request::RequestDeleteRange(delete_all),
                ]),
                Error::DuplicateKey,
            ),
            (txn_of([put_of("", "")]), Error::EmptyKey),
        ] {
            let status = patiently("a refusal", etcd.kv().txn(request))
                .await
                .unwrap_err();
            assert!(error.is(&status), "{status} instead of {error}");
        }
        assert_eq!(etcd.revision().await, revision);
    }
}
