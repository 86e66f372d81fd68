//! Watches that accept zstd and are alike share their batches, and still each see their own events.

use futures::channel::mpsc::unbounded;
use futures::future::join_all;
use rand::RngExt;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_create_request::FilterType;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{WatchCreateRequest, WatchProgressRequest, WatchRequest};
use tidemark_proto::mvccpb::Event;
use tonic::codec::CompressionEncoding;

use super::{progress, revisions, watch_of};
use crate::harness::{Cluster, Etcd, patiently};

const LAST_KEY: &str = "/registry/a/last";

/// Reads a watch up to the write of [`LAST_KEY`], and asks for progress after one response in `asks`.
async fn follow(etcd: Etcd, create: WatchCreateRequest, shares: bool, asks: u32) -> Vec<Event> {
    let (requests, sent) = unbounded();
    let send = |request| {
        _ = requests.unbounded_send(WatchRequest {
            request_union: Some(request),
        })
    };
    let (id, mut announced) = (create.watch_id, create.start_revision - 1);
    send(RequestUnion::CreateRequest(create));
    let mut client = WatchClient::new(etcd.channel).max_decoding_message_size(usize::MAX);
    if shares {
        client = client.accept_compressed(CompressionEncoding::Zstd);
    }
    let mut responses = client.watch(sent).await.unwrap().into_inner();
    let mut events: Vec<Event> = Vec::new();
    while events
        .last()
        .is_none_or(|last| last.kv.as_ref().unwrap().key != LAST_KEY)
    {
        let response = patiently("an event", responses.message())
            .await
            .unwrap()
            .unwrap();
        if let Some(revision) = progress(&response) {
            assert!(revision >= announced);
            announced = revision;
        } else if let [first, ..] = revisions(&response.events)[..] {
            assert!(first > announced && response.watch_id == id);
            announced = *revisions(&response.events).last().unwrap();
        }
        if rand::rng().random_ratio(1, asks) {
            send(RequestUnion::ProgressRequest(WatchProgressRequest {}));
        }
        events.extend(response.events);
    }
    events
}

async fn write(etcd: &Etcd, rounds: usize) {
    let writer = async |writer: usize| {
        for round in 0..rounds {
            let key = format!(
                "/registry/{}/{writer}-{}",
                ["a", "a", "b"][round % 3],
                round % 5
            );
            match round % 50 {
                13 => etcd.delete(&key).await,
                29 if writer == 0 => etcd.put(&key, "x".repeat(1_200_000)).await,
                _ => {
                    etcd.put(&key, format!("{round} ").repeat(round % 7 * 100))
                        .await
                }
            };
        }
    };
    join_all((0..16).map(writer)).await;
    etcd.put(LAST_KEY, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn watches_that_share_see_exactly_what_a_lone_watch_sees() {
    let cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    let start = store.revision().await + 1;
    let mut creates = Vec::new();
    for lead in [0, 0, 0, 1, 7, 300] {
        let all = watch_of("/registry/", start + lead);
        creates.extend([
            watch_of("/registry/a/", start + lead),
            WatchCreateRequest {
                prev_kv: true,
                ..all.clone()
            },
            WatchCreateRequest {
                watch_id: 5,
                ..all.clone()
            },
            WatchCreateRequest {
                filters: vec![FilterType::Nodelete.into()],
                ..all.clone()
            },
            all,
        ]);
    }
    let on = |node: &crate::harness::Node, shares| {
        let each = creates.iter().zip([2, 20, 1000].into_iter().cycle());
        join_all(each.map(|(create, asks)| follow(node.etcd(), create.clone(), shares, asks)))
    };
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let (live, cached, ()) = tokio::join!(on(member, true), on(cache, true), write(&store, 100));
    let (late, expected) = tokio::join!(on(member, true), on(member, false));
    assert!(live == expected && cached == expected && late == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_encoded_once_for_a_group() {
    let cluster = Cluster::start(1, 0).await;
    let (member, store) = (&cluster.stores[0], cluster.stores[0].etcd());
    let create = watch_of("/registry/", store.revision().await + 1);
    let watches = join_all((0..20).map(|_| follow(member.etcd(), create.clone(), true, 1000)));
    let writes = async {
        crate::harness::until("the watches", async || {
            member.metric("tidemark_etcd_watches").await == 20.0
        })
        .await;
        for _ in 0..99 {
            store.put("/registry/key", "value").await;
        }
        store.put(LAST_KEY, "").await;
    };
    assert!(
        tokio::join!(watches, writes)
            .0
            .iter()
            .all(|events| events.len() == 100)
    );
    // Apart, they would make up to 2,000. Threads that race may make a batch twice.
    let batches = member.metric("tidemark_etcd_shared_batches_total").await;
    assert!((1.0..=300.0).contains(&batches), "{batches}");
}
