//! Requests reach kube-apiserver as their callers, and as nobody else.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use futures::StreamExt;
use http::Request;
use tidemark_gateway::Gateway;
use tidemark_net::{Peer, Security, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_util::sync::CancellationToken;

use crate::world::{World, eventually, get, source, uncertified, within_a_minute};

const FORGED: [(&str, &str); 4] = [
    ("authorization", "Bearer good"),
    ("x-remote-user", "admin"),
    ("x-remote-group", "system:masters"),
    ("x-teams", "system:masters"),
];

#[tokio::test]
async fn a_certificate_is_passed_on_as_its_user_with_no_forged_header() {
    let world = World::new(1);
    get(&world.start(), &world.certified("ann"), "/other", &FORGED).await;
    let [seen] = &world.seen("/other")[..] else {
        panic!("it was not passed on once")
    };
    let values = |name| Vec::from_iter(seen.headers.get_all(name));
    assert_eq!(seen.certificate.as_deref(), Some("front-proxy"));
    assert_eq!(values("x-remote-user"), ["ann"]);
    assert_eq!(values("x-remote-group"), ["system:authenticated"]);
    assert!(values("x-teams").is_empty() && values("authorization").is_empty());
}

#[tokio::test]
async fn tokens_and_anonymous_callers_never_travel_with_a_certificate_of_ours() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    get(&gateway, &uncertified(), "/other", &FORGED).await;
    get(&gateway, &uncertified(), "/other", &FORGED[1..]).await;
    let [bearer, anonymous] = &world.seen("/other")[..] else {
        panic!("they were not passed on once each")
    };
    assert_eq!(bearer.headers["authorization"], "Bearer good");
    assert!(!anonymous.headers.contains_key("authorization"));
    for seen in [bearer, anonymous] {
        assert_eq!(seen.certificate, None);
        assert!(!seen.headers.contains_key("x-remote-user"));
    }
}

/// kube-apiserver closes an HTTP/2 connection on a caller whom it does not know.
#[tokio::test]
async fn a_stranger_shares_no_connection_and_only_a_good_tokens_is_used_again() {
    let world = World::new(1);
    let (gateway, stranger) = (world.ready_gateway().await, uncertified());
    let mut unread = Vec::new();
    for headers in [&FORGED[..1], &FORGED[..1], &[], &[]] {
        unread.push(get(&gateway, &stranger, "/at-once", headers).await);
    }
    drop(unread);
    let connections = |uri| Vec::from_iter(world.seen(uri).iter().map(|it| it.connection));
    let first = connections("/at-once");
    assert_eq!(BTreeSet::from_iter(&first).len(), 4);

    // The two that had a token serve a refused token and an anonymous caller, and nobody after them.
    for headers in [&[("authorization", "Bearer bad")][..], &[], &FORGED[..1]] {
        get(&gateway, &stranger, "/selfsubjectreviews", headers).await;
    }
    let later = connections("/selfsubjectreviews");
    assert_eq!(later[..2], [first[1], first[0]]);
    assert!(!first.contains(&later[2]));
}

/// The checks of the address go on succeeding, since they reach another process.
#[tokio::test]
async fn a_read_with_a_token_leaves_a_frozen_process_behind_a_balancer() {
    let mut world = World::new(1);
    let behind = world.servers[0].url.replace("https://", "");
    let balancer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    world.options.apiservers = vec![balancer.local_addr().unwrap().to_string()];
    let frozen = tokio::sync::watch::Sender::new(BTreeSet::new());
    let freezing = frozen.subscribe();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = balancer.accept().await {
            let mut server = tokio::net::TcpStream::connect(&behind).await.unwrap();
            let (own, mut freezing) = (server.local_addr().unwrap(), freezing.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = freezing.wait_for(|it| it.contains(&own)) => {}
                    _ = tokio::io::copy_bidirectional(&mut client, &mut server) => return,
                }
                std::future::pending().await
            });
        }
    });
    let (gateway, robot) = (world.ready_gateway().await, uncertified());
    let used = || BTreeSet::from_iter(world.seen("/first").iter().map(|it| it.connection));
    // Until a connection is used again, so that the next read would take one too.
    while used().len() == world.seen("/first").len() {
        let first = get(&gateway, &robot, "/first", &FORGED[..1]).await;
        axum::body::to_bytes(first.into_body(), 100).await.unwrap();
        tokio::task::yield_now().await;
    }
    frozen.send_replace(used());
    tokio::task::yield_now().await;
    let second = within_a_minute(get(&gateway, &robot, "/second", &FORGED[..1])).await;
    assert_eq!(source(&second), world.servers[0].url);
}

#[tokio::test]
async fn nobody_is_passed_on_to_a_server_that_would_take_them_for_the_proxy() {
    let world = World::new(1);
    world.script.lock().ignores_identity_headers = true;
    let gateway = world.start();
    assert_eq!(
        source(&get(&gateway, &world.certified("ann"), "/other", &[]).await),
        "429"
    );
    assert!(world.seen("/other").is_empty());
    let names_the_flag = || {
        gateway
            .check_ready()
            .unwrap_err()
            .contains("--proxy-client-cert")
    };
    eventually("readiness names the cause", names_the_flag).await;
}

#[tokio::test]
async fn a_name_that_a_header_would_change_is_refused() {
    let world = World::new(1);
    assert_eq!(
        source(&get(&world.start(), &world.certified("admin "), "/other", &[]).await),
        "401"
    );
}

#[tokio::test]
async fn requests_spread_over_the_servers_and_leave_a_dead_one() {
    let mut world = World::new(2);
    let gateway = world.ready_gateway().await;
    let sources = async || {
        let mut sources = BTreeSet::new();
        for _ in 0..20 {
            sources.insert(source(&get(&gateway, &uncertified(), "/other", &[]).await));
        }
        sources
    };
    assert_eq!(
        sources().await,
        BTreeSet::from_iter(world.options.apiservers.clone())
    );
    world.servers.pop();
    eventually("it is seen to be down", || {
        gateway.report().apiservers[1].problem.is_some()
    })
    .await;
    assert_eq!(
        sources().await,
        BTreeSet::from([world.servers[0].url.clone()])
    );
}

#[tokio::test]
async fn an_address_is_taken_as_kubectl_takes_it_or_refused_by_name() {
    let mut world = World::new(1);
    let url = world.servers[0].url.clone();
    world.options.apiservers = vec![url.replace("https://", "")];
    assert_eq!(world.start().report().apiservers[0].url, url);
    for bad in [
        "https://127.0.0.1:99999",
        "https://127.0.0.1:x",
        "127.0.0.1;127.0.0.2",
    ] {
        world.options.apiservers = vec![bad.into()];
        let (authorities, memory) = (world.directory.path().join("ca.crt"), world.memory.clone());
        let clients = tidemark_clients::Clients::new(None).unwrap();
        let started = Gateway::start(
            &world.options,
            &Security::default(),
            &authorities,
            memory,
            clients,
        );
        assert!(started.err().unwrap().to_string().contains(bad));
    }
}

#[tokio::test]
async fn bodies_are_streamed_both_ways_on_more_streams_than_one_connection_takes() {
    let world = World::new(1);
    let (gateway, callers) = (world.start(), [world.certified("ann"), uncertified()]);
    let mut open = Vec::new();
    for caller in callers.iter().cycle().take(240) {
        let endless =
            futures::stream::iter([Ok::<_, Infallible>("first")]).chain(futures::stream::pending());
        let request = Request::post("/echo")
            .body(Body::from_stream(endless))
            .unwrap();
        let mut echo = gateway
            .respond(caller, request)
            .await
            .into_body()
            .into_data_stream();
        assert_eq!(echo.next().await.unwrap().unwrap(), "first");
        open.push(echo);
    }
}

#[tokio::test]
async fn an_upgraded_connection_carries_bytes_both_ways() {
    let world = World::new(1);
    let gateway = world.start();
    let listener = Security::default().bind("127.0.0.1:0").unwrap();
    let mut client = tokio::net::TcpStream::connect(listener.local_addr())
        .await
        .unwrap();
    let routes = axum::Router::new().fallback(async move |request: Request<Body>| {
        let peer = request.extensions().get::<Peer>().unwrap().clone();
        gateway.respond(&peer, request).await
    });
    tokio::spawn(serve(listener, routes, CancellationToken::new()));

    let request =
        "POST /exec HTTP/1.1\r\nhost: x\r\nconnection: Upgrade\r\nupgrade: SPDY/3.1\r\n\r\n";
    client.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(client.read_u8().await.unwrap().into());
    }
    assert!(
        head.starts_with("HTTP/1.1 101") && head.contains("SPDY/3.1"),
        "{head}"
    );
    client.write_u64(42).await.unwrap();
    assert_eq!(client.read_u64().await.unwrap(), 42);
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_who_never_finish_their_requests_hold_up_neither_a_good_token_nor_a_read() {
    /// As many as one kube-apiserver is sent at once.
    const STRANGERS: usize = 1024;
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    for _ in 0..STRANGERS {
        let endless = futures::stream::pending::<Result<Vec<u8>, Infallible>>();
        let request = Request::post("/stalled").body(Body::from_stream(endless));
        let gateway = gateway.clone();
        tokio::spawn(async move { gateway.respond(&uncertified(), request.unwrap()).await });
    }
    eventually("they have all arrived", || {
        world.seen("/stalled").len() == STRANGERS
    })
    .await;
    let robot = uncertified();
    let answer = get(&gateway, &robot, "/other", &FORGED[..1]);
    let answer = tokio::time::timeout(Duration::from_secs(20), answer).await;
    let answer = answer.expect("it waits behind the strangers");
    assert_eq!(source(&answer), world.servers[0].url);
    assert_eq!(world.seen("/other")[0].certificate, None);

    let read = within_a_minute(get(&gateway, &robot, "/other", &[])).await;
    assert_eq!(source(&read), world.servers[0].url);
    let upload = Request::post("/other").body("{}".into()).unwrap();
    let upload = within_a_minute(gateway.respond(&robot, upload)).await;
    assert_eq!(source(&upload), "429");
}

#[tokio::test]
async fn a_request_that_asked_for_no_upgrade_gets_no_tunnel() {
    let world = World::new(1);
    // Its broken escape gets it a connection with HTTP/1.1, which alone can switch protocols.
    let answer = get(&world.start(), &uncertified(), "/exec%", &[]).await;
    assert_eq!(source(&answer), "502");
}
