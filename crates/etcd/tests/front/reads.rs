//! Large reads, range streams, and requests that are refused.

use futures::FutureExt;
use tidemark_replica::Spans;

use super::*;

#[tokio::test(start_paused = true)]
async fn one_client_cannot_take_every_slot_for_large_reads() {
    let mut server = Server::at(1);
    (0..5).for_each(|key| _ = server.put(&key.to_string(), 1 << 20));
    let mut greedy = KvClient::new(server.connect("greedy"));
    let mut unread = Vec::new();
    let refusal = loop {
        let request = framed("KV/Range", &everything());
        let response = server.connect("greedy").oneshot(request).await.unwrap();
        match Status::from_header_map(response.headers()) {
            None => unread.push(response),
            Some(status) => break status,
        }
    };
    assert!(Error::TooManyRequests.is(&refusal), "{refusal}");
    assert_eq!(
        greedy
            .range(RangeRequest {
                limit: 1,
                ..everything()
            })
            .await
            .unwrap()
            .get_ref()
            .kvs
            .len(),
        1
    );
    let mut other = KvClient::new(server.connect("other")).max_decoding_message_size(usize::MAX);
    assert_eq!(
        other.range(everything()).await.unwrap().get_ref().kvs.len(),
        5
    );
}

#[tokio::test(start_paused = true)]
async fn requests_that_cannot_be_served_are_refused_by_name() {
    let server = Server::at(1);
    for (path, bytes, code) in [
        ("KV/Range", &[0, 0, 0, 0, 9, 1][..], Code::DeadlineExceeded),
        ("KV/Range", &[0, 255, 255, 255, 255], Code::InvalidArgument),
        ("KV/Range", &[0, 0, 0, 0, 1, 255], Code::Internal),
        ("KV/Range", &[1, 0, 0, 0, 0], Code::Internal),
        ("Auth/UserList", &[0, 0, 0, 0, 0], Code::Unimplemented),
    ] {
        let never_finished = futures::stream::iter([Ok::<_, Infallible>(Bytes::from(bytes))])
            .chain(futures::stream::pending());
        let request = call_of(path).body(tonic::body::Body::new(Body::from_stream(never_finished)));
        let response = server
            .connect("client")
            .oneshot(request.unwrap())
            .await
            .unwrap();
        assert_eq!(
            Status::from_header_map(response.headers()).unwrap().code(),
            code,
            "{path} {bytes:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_wide_tree_of_transactions_is_refused() {
    let server = Server::at(1);
    let nest = |inner: TxnRequest, copies| TxnRequest {
        success: vec![
            RequestOp {
                request: Some(request_op::Request::RequestTxn(inner))
            };
            copies
        ],
        ..Default::default()
    };
    let mut client = KvClient::new(server.connect("client"));
    let tree = |copies| nest(nest(nest(TxnRequest::default(), copies), copies), copies);
    assert_eq!(
        client
            .txn(tree(15))
            .await
            .unwrap()
            .get_ref()
            .responses
            .len(),
        15
    );
    assert!(Error::TooManyOperations.is(&client.txn(tree(40)).await.unwrap_err()));
}

/// Reads a RangeStream to its end, and puts the pieces together as etcd's client does.
async fn merged(mut stream: Streaming<RangeStreamResponse>) -> Result<RangeResponse, Status> {
    let mut whole = RangeResponse::default();
    while let Some(piece) = stream.message().await? {
        let piece = piece.range_response.unwrap();
        whole = RangeResponse {
            kvs: [whole.kvs, piece.kvs].concat(),
            ..piece
        };
    }
    Ok(whole)
}

#[tokio::test(start_paused = true)]
async fn paused_range_streams_hold_up_no_other_list_and_can_be_read_on() {
    let mut server = Server::at(1);
    (0..3000).for_each(|key| _ = server.put(&key.to_string(), 1000));
    let mut client = KvClient::new(server.connect("client"));
    let mut paused = Vec::new();
    for _ in 0..100 {
        paused.push(
            client
                .range_stream(everything())
                .await
                .unwrap()
                .into_inner(),
        );
    }
    let asked = Instant::now();
    let whole = client.range(everything()).await.unwrap().into_inner();
    assert_eq!((whole.kvs.len(), asked.elapsed()), (3000, Duration::ZERO));

    sleep(Duration::from_secs(240)).await;
    let too_slow = paused.pop().unwrap();
    for stream in paused {
        assert!(merged(stream).await.unwrap() == whole);
    }
    sleep(Duration::from_secs(120)).await;
    assert_eq!(merged(too_slow).await.unwrap_err().code(), Code::Aborted);
}

/// Overwrites a key `count` times with values of 1 MiB, and a moment later frees all history.
async fn overwrite_and_trim(server: &mut Server, key: &str, count: usize) {
    (0..count).for_each(|_| _ = server.put(key, 1 << 20));
    sleep(Duration::from_secs(2)).await;
    let head = server.history.draft().revision();
    server.history.trim(head);
    server.history.publish();
}

#[tokio::test(start_paused = true)]
async fn a_paused_range_stream_does_not_keep_what_the_history_has_freed() {
    // A large value is sent in parts, and the stream must not end between them.
    for value_bytes in [10_000, 1 << 20] {
        let mut server = Server::at(1);
        (10..99).for_each(|key| _ = server.put(&key.to_string(), value_bytes));
        let last = std::sync::Arc::downgrade(&server.put("99", 1));
        let mut client = KvClient::new(server.connect("client"));
        let paused = client.range_stream(everything()).await.unwrap();
        overwrite_and_trim(&mut server, "99", 20).await;
        assert!(last.upgrade().is_some());

        sleep(Duration::from_secs(12)).await;
        assert!(last.upgrade().is_none());
        let request = framed("KV/RangeStream", &everything());
        let raw = server.connect("raw").oneshot(request).await.unwrap();
        overwrite_and_trim(&mut server, "99", 20).await;
        sleep(Duration::from_secs(12)).await;
        let (mut chunks, mut sent) = (raw.into_body().into_data_stream(), Vec::new());
        while let Some(chunk) = futures::StreamExt::next(&mut chunks).await {
            sent.extend_from_slice(&chunk.unwrap());
        }
        let mut rest = &sent[..];
        while let [_, a, b, c, d, after @ ..] = rest {
            let length = u32::from_be_bytes([*a, *b, *c, *d]) as usize;
            rest = after.get(length..).expect("it ends inside a message");
        }
        let refusal = merged(paused.into_inner()).await.unwrap_err();
        assert!(Error::Compacted.is(&refusal), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_stream_outlasts_the_history_if_it_is_read_or_little_was_written() {
    for (overwrites, pause) in [(20, 2), (2, 15)] {
        let mut server = Server::at(1);
        (0..2000).for_each(|key| _ = server.put(&key.to_string(), 1000));
        let mut client = KvClient::new(server.connect("client"));
        let mut stream = client
            .range_stream(everything())
            .await
            .unwrap()
            .into_inner();
        overwrite_and_trim(&mut server, "0", overwrites).await;
        let mut keys = 0;
        while let Some(piece) = stream.message().await.unwrap() {
            keys += piece.range_response.unwrap().kvs.len();
            sleep(Duration::from_secs(pause)).await;
        }
        assert_eq!(keys, 2000);
    }
}

#[tokio::test(start_paused = true)]
async fn one_client_cannot_fill_the_memory_with_range_streams() {
    let mut server = Server::at(1);
    server.put("a", 1 << 20);
    let mut greedy = KvClient::new(server.connect("greedy"));
    let mut unread = Vec::new();
    while let Ok(stream) = greedy.range_stream(everything()).await {
        unread.push(stream);
        assert!(unread.len() <= 1024);
    }
    let stream = KvClient::new(server.connect("other"))
        .range_stream(everything())
        .await;
    assert_eq!(merged(stream.unwrap().into_inner()).await.unwrap().count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_range_stream_sorts_and_filters_as_a_range_does() {
    let mut server = Server::at(1);
    (0..3000).for_each(|key| _ = server.put(&key.to_string(), 100));
    let mut client = KvClient::new(server.connect("client"));
    let by_creation = RangeRequest {
        sort_target: range_request::SortTarget::Create.into(),
        ..everything()
    };
    for request in [
        RangeRequest {
            limit: 2000,
            min_mod_revision: 500,
            ..by_creation.clone()
        },
        RangeRequest {
            count_only: true,
            ..everything()
        },
        RangeRequest {
            key: "absent".into(),
            ..Default::default()
        },
        by_creation,
    ] {
        let stream = client
            .range_stream(request.clone())
            .await
            .unwrap()
            .into_inner();
        assert!(merged(stream).await.unwrap() == client.range(request).await.unwrap().into_inner());
    }
}

#[tokio::test(start_paused = true)]
async fn an_unread_answer_that_is_sent_whole_is_dropped_like_any_other() {
    let mut server = Server::at(1);
    server.put("big", 1 << 20);
    let peer = Peer::detached(Caller::new("idle", [Role::Admin]));
    let call = server.connect_as(peer.clone());
    let _unread = call.oneshot(framed("KV/Range", &everything())).await;
    sleep(Duration::from_secs(44)).await;
    assert_eq!(peer.connection.state(), tidemark_net::State::Open);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(peer.connection.state(), tidemark_net::State::Aborted);
}

#[tokio::test(start_paused = true)]
async fn unread_small_answers_are_counted_too() {
    let mut server = Server::at(1);
    server.put("small", 30 << 10);
    let mut unread = Vec::new();
    let refusal = loop {
        let request = framed("KV/Range", &everything());
        let response = server.connect("greedy").oneshot(request).await.unwrap();
        match Status::from_header_map(response.headers()) {
            None => unread.push(response),
            Some(status) => break status,
        }
        assert!(unread.len() < 5000, "one client holds 150 MB of answers");
    };
    assert!(Error::TooManyRequests.is(&refusal), "{refusal}");
    let mut other = KvClient::new(server.connect("other"));
    assert_eq!(other.range(everything()).await.unwrap().get_ref().count, 1);
}

#[tokio::test]
async fn a_read_whose_revision_leaves_the_window_while_it_waits_goes_upstream() {
    let mut server = Server::at(1);
    (0..3000).for_each(|key| _ = server.put(&key.to_string(), 2 << 10));
    for method in ["KV/Range", "KV/RangeStream", "KV/Txn"] {
        let past = RangeRequest {
            revision: server.history.draft().revision().0,
            ..everything()
        };
        server.put("later", 0);
        let mut unread = Vec::new();
        for client in 0..64 {
            let slow = server.connect(&format!("slow-{client}"));
            unread.push(slow.oneshot(framed("KV/Range", &everything())).await);
        }
        let request = match method {
            "KV/Txn" => {
                let request = Some(request_op::Request::RequestRange(past));
                let txn = TxnRequest {
                    success: vec![RequestOp { request }],
                    ..Default::default()
                };
                framed(method, &txn)
            }
            _ => framed(method, &past),
        };
        let mut read = Box::pin(server.connect("reader").oneshot(request));
        assert!(futures::poll!(&mut read).is_pending());
        server.history.trim(Revision(i64::MAX));
        server.history.publish();
        drop(unread);
        let outcome = std::panic::AssertUnwindSafe(read).catch_unwind().await;
        let panic = outcome.expect_err("it was answered here");
        assert_eq!(
            panic.downcast_ref(),
            Some(&"a read fell through"),
            "{method}"
        );
    }
}

#[tokio::test]
async fn a_read_whose_turn_comes_while_a_snapshot_is_read_waits_for_that() {
    let mut server = Server::at(1);
    let mut restored = empty_history(1, 1);
    (0..3000).for_each(|key| _ = restored.change(server.put(&key.to_string(), 2 << 10)));
    let mut unread = Vec::new();
    for client in 0..64 {
        let slow = server.connect(&format!("slow-{client}"));
        unread.push(slow.oneshot(framed("KV/Range", &everything())).await);
    }
    let past = RangeRequest {
        revision: 3000,
        ..everything()
    };
    let mut read = Box::pin(server.connect("reader").oneshot(framed("KV/Range", &past)));
    assert!(futures::poll!(&mut read).is_pending());
    server.history.make_room_for_replacement(Revision(3001));
    server.history.publish();
    drop(unread);
    assert!(timeout(Duration::from_secs(1), &mut read).await.is_err());
    server.history.catch_up(restored);
    assert!(Status::from_header_map(read.await.unwrap().headers()).is_none());
}

#[tokio::test(start_paused = true)]
async fn every_read_of_a_transaction_is_checked_and_not_only_the_oldest() {
    let mut server = Server::at(1);
    (0..9).for_each(|_| _ = server.put("key", 1));
    server.backend.validity.lock().doubts.unwitnessed = Spans::between(4, 8);
    let mut client = KvClient::new(server.connect("reader"));
    let read = |revision| RequestOp {
        request: Some(request_op::Request::RequestRange(RangeRequest {
            revision,
            ..everything()
        })),
    };
    let txn = |revisions: [i64; 2]| TxnRequest {
        success: revisions.map(read).into(),
        ..TxnRequest::default()
    };
    client.txn(txn([3, 9])).await.unwrap();
    let mut with_write = txn([3, 6]);
    with_write.success.push(RequestOp {
        request: Some(request_op::Request::RequestPut(PutRequest {
            key: "key".into(),
            ..PutRequest::default()
        })),
    });
    // The first is answered from memory, and the second would be passed on.
    for doubted in [txn([3, 6]), with_write] {
        let refusal = client.txn(doubted).await.unwrap_err();
        assert!(Error::Compacted.is(&refusal), "{refusal}");
    }
}
