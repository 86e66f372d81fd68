//! Watches: slow readers, progress, limits and replaced histories.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_stalled_watcher_pins_no_window_and_is_dropped_within_a_minute() {
    let mut server = Server::at(1);
    let _unread = server.watch(&[0]).await;
    let versions: Vec<_> = (0..100)
        .map(|_| Arc::downgrade(&server.put("a", 50_000)))
        .collect();
    sleep(Duration::from_secs(1)).await;
    server.history.trim(Revision(i64::MAX));
    server.history.publish();
    assert!(
        versions
            .iter()
            .filter(|version| version.strong_count() > 0)
            .count()
            <= 3
    );
    assert_eq!(server.backend.history.cursors(), 1);
    sleep(Duration::from_secs(59)).await;
    assert_eq!(server.backend.history.cursors(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_watcher_that_keeps_reading_is_kept() {
    let mut server = Server::at(1);
    let (_requests, mut responses) = server.watch(&[0]).await;
    (0..40).for_each(|_| _ = server.put("a", 100_000));
    for revision in 2..42 {
        sleep(Duration::from_secs(20)).await;
        assert_eq!(
            next(&mut responses).await.events[0]
                .kv
                .as_ref()
                .unwrap()
                .mod_revision,
            revision
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_waits_for_older_events_holds_back_progress_but_not_its_neighbours() {
    let mut server = Server::at(10);
    let (requests, mut responses) = server.watch(&[10, 11]).await;
    requests
        .unbounded_send(RequestUnion::ProgressRequest(WatchProgressRequest {}))
        .unwrap();
    server.put("new", 1);
    assert_eq!(next(&mut responses).await.watch_id, 1);
    assert!(
        timeout(Duration::from_secs(30), responses.message())
            .await
            .is_err()
    );

    server
        .history
        .prepend(Revision(9), [(record("old", 1, 10), None)]);
    server.history.publish();
    server.backend.reached_back.cancel();
    let (events, progress) = (next(&mut responses).await, next(&mut responses).await);
    assert_eq!((events.watch_id, events.events.len()), (0, 2));
    assert_eq!(
        (progress.watch_id, progress.header.unwrap().revision),
        (-1, 11)
    );
}

#[tokio::test(start_paused = true)]
async fn a_replaced_history_ends_every_watch_as_too_old() {
    for revision in [5, 500] {
        let mut server = Server::at(10);
        let (requests, mut responses) = server.watch(&[0, 1000]).await;
        requests
            .unbounded_send(RequestUnion::ProgressRequest(WatchProgressRequest {}))
            .unwrap();
        server.history.replace(empty_history(2, revision));
        for id in [0, 1] {
            let response = next(&mut responses).await;
            assert_eq!(
                (
                    response.watch_id,
                    response.canceled,
                    response.compact_revision
                ),
                (id, true, revision + 1)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_stalled_watchers_is_thinned_at_once() {
    let mut server = Server::at(1);
    let mut unread = Vec::new();
    for _ in 0..2500 {
        unread.push(server.watch(&[0]).await);
    }
    (0..10).for_each(|_| _ = server.put("a", 30_000));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(server.backend.history.cursors(), 2048);
}

#[tokio::test(start_paused = true)]
async fn a_watch_finds_one_event_in_a_long_past_of_others() {
    let mut server = Server::at(1);
    for revision in 2..100_000 {
        server.history.change(record(
            if revision == 70_000 { "rare" } else { "common" },
            0,
            revision,
        ));
    }
    server.history.publish();
    let (requests, mut responses) = server.watch(&[]).await;
    let request = WatchCreateRequest {
        key: "rare".into(),
        start_revision: 1,
        ..Default::default()
    };
    requests
        .unbounded_send(RequestUnion::CreateRequest(request))
        .unwrap();
    assert!(next(&mut responses).await.created);
    assert_eq!(
        next(&mut responses).await.events[0]
            .kv
            .as_ref()
            .unwrap()
            .mod_revision,
        70_000
    );
}

#[tokio::test(start_paused = true)]
async fn one_client_cannot_fill_the_memory_with_watches() {
    let server = Server::at(1);
    let (requests, mut responses) = server.watch(&[]).await;
    let request = WatchCreateRequest {
        key: vec![1; 64 << 10].into(),
        ..Default::default()
    };
    for created in 0.. {
        requests
            .unbounded_send(RequestUnion::CreateRequest(request.clone()))
            .unwrap();
        let response = next(&mut responses).await;
        if response.canceled {
            assert_eq!(response.cancel_reason, "tidemark: too many watches");
            break;
        }
        assert!(created < 4096);
    }
}

#[tokio::test(start_paused = true)]
async fn progress_that_waited_for_a_watch_from_the_future_is_answered_once_that_is_cancelled() {
    let server = Server::at(10);
    let (requests, mut responses) = server.watch(&[0, 1000]).await;
    requests
        .unbounded_send(RequestUnion::ProgressRequest(WatchProgressRequest {}))
        .unwrap();
    sleep(Duration::from_secs(1)).await;
    let cancel = WatchCancelRequest { watch_id: 1 };
    requests
        .unbounded_send(RequestUnion::CancelRequest(cancel))
        .unwrap();
    assert!(next(&mut responses).await.canceled);
    let progress = next(&mut responses).await;
    assert_eq!(
        (progress.watch_id, progress.header.unwrap().revision),
        (-1, 10)
    );
}

/// A copy would stay with each of thousands of stalled streams.
#[tokio::test(start_paused = true)]
async fn a_watch_sends_large_values_from_where_they_lie() {
    const VALUE_BYTES: usize = 1 << 20;
    let mut server = Server::at(1);
    let values = [(); 2].map(|()| server.put("a", VALUE_BYTES).value.to_bytes());
    let create = RequestUnion::CreateRequest(WatchCreateRequest {
        key: "a".into(),
        start_revision: 3,
        prev_kv: true,
        ..Default::default()
    });
    let create = WatchRequest {
        request_union: Some(create),
    }
    .encode_to_vec();
    let framed = [&[0, 0, 0, 0, create.len() as u8], &create[..]].concat();
    let request = call_of("Watch/Watch").body(tonic::body::Body::new(Body::from(framed)));
    let response = server.connect("watcher").oneshot(request.unwrap()).await;
    let mut chunks = response.unwrap().into_body().into_data_stream();

    let (mut received, mut shared) = (Vec::new(), 0);
    while let Ok(Some(chunk)) = timeout(Duration::from_secs(1), chunks.next()).await {
        let chunk = chunk.unwrap();
        let holds = |value: &Bytes| value.as_ptr_range().contains(&chunk.as_ptr());
        if values.iter().any(holds) {
            shared += chunk.len();
        }
        received.extend_from_slice(&chunk);
    }
    assert_eq!(shared, 2 * VALUE_BYTES);
    let after_created = 5 + usize::from(received[4]);
    let response = WatchResponse::decode(&received[after_created + 5..]).unwrap();
    let sent = [&response.events[0].prev_kv, &response.events[0].kv]
        .map(|kv| kv.clone().map(|kv| (kv.mod_revision, kv.value)));
    let [old, new] = values;
    assert!(sent == [Some((2, old)), Some((3, new))]);
}

/// A future that is polled while its wake is on the way may complete and withdraw the waker, as
/// tokio's `Notified` does.
#[tokio::test(start_paused = true)]
async fn a_watch_stays_awake_if_periodic_progress_sees_the_end_of_its_reach_back() {
    let mut server = Server::at(10);
    let (requests, mut responses) = server.watch(&[]).await;
    let create = RequestUnion::CreateRequest(WatchCreateRequest {
        progress_notify: true,
        ..every_key_from(10)
    });
    requests.unbounded_send(create).unwrap();
    assert!(next(&mut responses).await.created);
    server
        .history
        .prepend(Revision(9), [(record("old", 1, 10), None)]);
    server.history.publish();
    server.backend.reached_back_silently.store(true, SeqCst);
    assert_eq!(next(&mut responses).await.events.len(), 1);

    let written = Instant::now();
    server.put("new", 1);
    assert_eq!(next(&mut responses).await.events.len(), 1);
    assert_eq!(written.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_waits_at_the_barrier_through_a_refill_is_sent_elsewhere() {
    let mut server = Server::at(10);
    let (requests, mut responses) = server.watch(&[0]).await;
    server.backend.store_revision.store(500, SeqCst);
    let create = RequestUnion::CreateRequest(every_key_from(0));
    requests.unbounded_send(create).unwrap();
    sleep(Duration::from_secs(1)).await;
    server.backend.evacuated.cancel();
    server.history.restart(empty_history(1, 500));
    let ending = loop {
        match responses.message().await {
            Ok(response) => assert_eq!(response.unwrap().compact_revision, 0),
            Err(status) => break status,
        }
    };
    assert_eq!(ending.code(), Code::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn after_a_replacement_a_watch_from_beyond_the_store_is_too_old_and_any_if_revisions_are_reused()
 {
    for reuses_revisions in [false, true] {
        let mut server = Server::at(10);
        let backend = server.backend.clone();
        backend.era.store(2, SeqCst);
        backend.follows_etcd.store(true, SeqCst);
        if reuses_revisions {
            backend.validity.lock().verdict = Verdict::Reused;
        }
        backend.store_revision.store(11, SeqCst);
        let (requests, mut responses) = server.watch(&[]).await;
        for start in [12, 13, 1000] {
            let create = RequestUnion::CreateRequest(every_key_from(start));
            requests.unbounded_send(create).unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        server.put("acknowledged", 1);
        let mut expected = vec![(0, false), (1, false), (1, true), (2, false), (2, true)];
        if reuses_revisions {
            expected.insert(1, (0, true));
        }
        for expected in expected {
            let response = next(&mut responses).await;
            assert_eq!((response.watch_id, response.canceled), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_a_cache_has_passed_on_may_pause_while_its_client_reads_the_others() {
    let mut server = Server::at(1);
    (0..20).for_each(|_| drop(server.put("key", 100 << 10)));
    let create = WatchRequest {
        request_union: Some(RequestUnion::CreateRequest(WatchCreateRequest {
            key: "key".into(),
            start_revision: 2,
            ..Default::default()
        })),
    };
    for (roles, expected) in [
        ([Role::Reader, Role::Cache], tidemark_net::State::Open),
        ([Role::Reader, Role::Reader], tidemark_net::State::Aborted),
    ] {
        let peer = Peer::detached(Caller::new("cache", roles));
        let mut request = framed("Watch/Watch", &create);
        request.headers_mut().insert("tidemark-client", 7.into());
        let _unread = server.connect_as(peer.clone()).oneshot(request).await;
        sleep(Duration::from_secs(120)).await;
        assert_eq!(peer.connection.state(), expected);
    }
}

/// Like a member, it has nowhere to fetch older events from.
struct Unaided(Arc<Scripted>);

#[async_trait]
impl Backend for Unaided {
    type Indexes = ();
    fn history(&self) -> &Reader {
        self.0.history()
    }
    fn responder(&self) -> Responder {
        self.0.responder()
    }
    fn is_serving(&self) -> bool {
        true
    }
    async fn ready(&self) -> Result<(), Status> {
        Ok(())
    }
    async fn barrier(&self) -> Result<(), Status> {
        Ok(())
    }
    fn has_leader(&self) -> watch::Receiver<bool> {
        self.0.has_leader()
    }
    fn authority(&self) -> Authority {
        self.0.authority()
    }
}

#[tokio::test(start_paused = true)]
async fn events_that_were_freed_for_a_snapshot_are_not_called_compacted() {
    let mut server = Server::at(1);
    server.routes = tidemark_etcd::routes(
        Arc::new(Unaided(server.backend.clone())),
        &mut Registry::default(),
        CancellationToken::new(),
    );
    let (_requests, mut behind) = server.watch(&[2]).await;
    let mut restored = empty_history(1, 1);
    restored.change(server.put("a", 1));
    server.history.make_room_for_replacement(Revision(2));
    server.history.publish();
    let (_requests, mut resumed) = server.watch(&[2]).await;
    sleep(Duration::from_secs(5)).await;
    server.history.catch_up(restored);
    assert_eq!(next(&mut resumed).await.events.len(), 1);
    assert_eq!(
        behind.message().await.unwrap_err().code(),
        Code::Unavailable
    );
}
