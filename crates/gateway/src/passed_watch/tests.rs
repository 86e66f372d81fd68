use std::future::{pending, ready};

use http::Request;

use super::state_check::VersionId;
use super::*;
use crate::protobuf::{envelope, nest};

const JSON: &str = "application/json";
const PROTOBUF: &str = "application/vnd.kubernetes.protobuf;stream=watch";

fn watch(uri: &str) -> Option<PassedWatch> {
    PassedWatch::of(&Request::get(uri).body(()).unwrap().into_parts().0)
}

fn event(content_type: &str, name: &str) -> Vec<u8> {
    if content_type == JSON {
        return format!("{{\"type\":\"{name}\",\"object\":{{}}}}\n").into_bytes();
    }
    if content_type == CBOR {
        // As from kube-apiserver: tagged, with bytes for strings, and its members in any order.
        let object =
            b"\xd9\xd9\xf7\xa2\x46object\xd9\xd9\xf7\xa2\x44type\x83\x19\x01\x00\xf6\x41\xa1";
        let metadata = b"\x48metadata\xa2\x44name\x41a\x4fresourceVersion\x417\x44type";
        return [
            &object[..],
            metadata,
            &[0x40 + name.len() as u8],
            name.as_bytes(),
        ]
        .concat();
    }
    let message = [&[0x0a, name.len() as u8], name.as_bytes(), &[0x12, 0]].concat();
    [&(message.len() as u32).to_be_bytes()[..], &message].concat()
}

fn response(content_type: &str, chunks: Vec<io::Result<Vec<u8>>>) -> Response<Body> {
    let body = Body::from_stream(futures::stream::iter(chunks));
    let response = Response::builder().header(CONTENT_TYPE, content_type);
    response.body(body).unwrap()
}

fn checked(check: StateCheck) -> Guard {
    Guard {
        check: Some(check),
        ..Guard::default()
    }
}

/// The object `a` at each of these revisions.
fn versions(revisions: &[i64]) -> Vec<VersionId> {
    Vec::from_iter(revisions.iter().map(|it| VersionId::new(b"", b"a", *it)))
}

/// What the client gets, and whether it ends cleanly.
async fn read(response: Response<Body>) -> (Vec<u8>, bool) {
    let (mut chunks, mut got) = (response.into_body().into_data_stream(), Vec::new());
    loop {
        match chunks.next().await {
            Some(Ok(chunk)) => got.extend(chunk),
            end => return (got, end.is_none()),
        }
    }
}

#[test]
fn a_watch_is_recognised_however_it_is_asked_for() {
    for (uri, begins_with_state) in [
        ("/api/v1/pods?watch=True", Some(true)),
        ("/api/v1/pods/?watch&resourceVersion=00", Some(true)),
        ("/apis/a/v1/watch/namespaces/n/things/x", Some(true)),
        ("/api/v1/pods?watch=1&resourceVersion=7", Some(false)),
        ("/api/v1/pods?watch=1&sendInitialEvents=0", Some(false)),
        (
            "/api/v1/pods?watch=1&resourceVersion=7&sendInitialEvents=1",
            Some(true),
        ),
        ("/api/v1/pods?watch=false&watch=true", None),
        ("/api/v1/namespaces/n/pods/p?watch=1", None),
        ("/api/v1/namespaces/n/pods/p/proxy/x?watch=1", None),
    ] {
        let found = watch(uri).map(|watch| watch.begins_with_state);
        assert_eq!(found, begins_with_state, "{uri}");
    }
}

#[tokio::test(start_paused = true)]
async fn wherever_a_stream_is_cut_it_ends_cleanly_only_after_the_state() {
    for content_type in [JSON, PROTOBUF, CBOR] {
        let events = ["ADDED", "ADDED", "BOOKMARK", "ADDED"].map(|name| event(content_type, name));
        let (stream, state_length) = (events.concat(), events[..3].concat().len());
        for (cut, is_broken) in (0..=stream.len()).flat_map(|cut| [(cut, true), (cut, false)]) {
            let mut chunks = Vec::from_iter(stream[..cut].chunks(5).map(|it| Ok(it.to_vec())));
            chunks.extend(is_broken.then(|| Err(io::ErrorKind::BrokenPipe.into())));
            let watch = watch("/api/v1/pods?watch=1").unwrap();
            let (got, is_clean) = read(watch.relay(
                response(content_type, chunks),
                None,
                Guard::default(),
                pending(),
            ))
            .await;
            let arrived = (1..=4).filter(|count| events[..*count].concat().len() <= cut);
            let added = arrived.filter(|count| *count != 3).count();
            assert_eq!(got, events[0].repeat(added), "cut at {cut}");
            let is_safe = cut >= state_length || (added == 0 && !is_broken);
            assert_eq!(is_clean, is_safe, "cut at {cut}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_should_move_first_finishes_its_state() {
    let events = ["ADDED", "ADDED", "BOOKMARK", "ADDED"].map(|name| event(JSON, name));
    let watch = watch("/api/v1/pods?watch=1&allowWatchBookmarks=1").unwrap();
    let chunks = events.iter().cloned().map(Ok).collect();
    let relayed = watch.relay(response(JSON, chunks), None, Guard::default(), ready(()));
    tokio::time::sleep(2 * MIN_LIFETIME).await;
    assert_eq!(read(relayed).await, (events[..3].concat(), true));
}

#[tokio::test(start_paused = true)]
async fn a_pause_proves_nothing_and_only_a_list_lets_a_bare_state_end_cleanly() {
    let added = r#"{"type":"ADDED","object":{"metadata":{"name":"a","resourceVersion":"7"}}}"#;
    for (content_type, options, listed, is_safe) in [
        (JSON, "", vec![7], true),
        (JSON, "", vec![7, 8], false),
        (JSON, "&sendInitialEvents=true", vec![7], false),
        (CBOR, "", vec![7], true),
        (CBOR, "", vec![7, 8], false),
    ] {
        let chunks = async_stream::stream! {
            yield io::Result::Ok(match content_type {
                JSON => format!("{added}\n").into_bytes(),
                _ => event(CBOR, "ADDED"),
            });
            sleep(10 * PAUSE_AFTER_STATE).await;
        };
        let response = response(content_type, Vec::new()).map(|_| Body::from_stream(chunks));
        let check: StateCheck = Box::new(move |sent| Box::pin(ready(sent == versions(&listed))));
        let watch = watch(&format!("/api/v1/pods?watch=1{options}")).unwrap();
        let (_, is_clean) = read(watch.relay(response, None, checked(check), pending())).await;
        assert_eq!(is_clean, is_safe, "{content_type} {options}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_gets_no_bookmark_moves_once_a_list_shows_its_state_to_be_whole() {
    let added = |revision| {
        format!(
            r#"{{"type":"ADDED","object":{{"metadata":{{"name":"a","resourceVersion":"{revision}"}}}}}}"#
        ) + "\n"
    };
    let chunks = async_stream::stream! {
        yield io::Result::Ok(added(7));
        sleep(10 * MIN_LIFETIME).await;
        yield Ok(added(8));
        pending::<()>().await;
    };
    let response = response(JSON, Vec::new()).map(|_| Body::from_stream(chunks));
    let check: StateCheck = Box::new(|sent| Box::pin(ready(sent == versions(&[7, 8]))));
    let watch = watch("/api/v1/events?watch=1").unwrap();
    let reading = read(watch.relay(response, None, checked(check), ready(())));
    let got = tokio::time::timeout(100 * MIN_LIFETIME, reading).await;
    assert_eq!(got, Ok(((added(7) + &added(8)).into_bytes(), true)));
}

#[test]
fn a_tables_state_can_be_checked_only_if_its_rows_name_their_objects() {
    let named = r#"{"metadata":{"namespace":"n","name":"a"}}"#;
    for (object, expected) in [
        (named, Some(vec![VersionId::new(b"n", b"a", 7)])),
        ("null", None),
    ] {
        let table =
            format!(r#"{{"metadata":{{"resourceVersion":"7"}},"rows":[{{"object":{object}}}]}}"#);
        let mut events = Events::new(watch("/api/v1/pods?watch=1").unwrap(), Framing::Lines);
        events.whole_ones(format!("{{\"type\":\"ADDED\",\"object\":{table}}}\n").as_bytes());
        assert_eq!(events.state, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_should_move_first_finishes_the_deletions_of_a_revision() {
    for content_type in [JSON, PROTOBUF, CBOR] {
        let deleted = event(content_type, "DELETED");
        let expected = deleted.repeat(100);
        let chunks = async_stream::stream! {
            for _ in 0..100 {
                yield io::Result::Ok(deleted.clone());
                sleep(MIN_LIFETIME / 20).await;
            }
            pending::<()>().await;
        };
        let response = response(content_type, Vec::new()).map(|_| Body::from_stream(chunks));
        let watch = watch("/api/v1/events?watch=1&resourceVersion=7").unwrap();
        let reading = read(watch.relay(response, None, Guard::default(), ready(())));
        let got = tokio::time::timeout(100 * MIN_LIFETIME, reading).await;
        assert!(got == Ok((expected, true)), "{content_type}");
    }
}

/// The event of the object `a` at one revision, without its framing.
fn change(content_type: &str, name: &str, revision: u8) -> Vec<u8> {
    let revision = revision.to_string();
    match content_type {
        JSON => {
            let object = format!(r#"{{"metadata":{{"resourceVersion":"{revision}"}}}}"#);
            format!("{{\"type\":\"{name}\",\"object\":{object}}}\n").into_bytes()
        }
        CBOR => {
            let mut event = event(CBOR, name);
            let place = memchr::memmem::find(&event, b"\x417").unwrap();
            event[place + 1] = revision.as_bytes()[0];
            event
        }
        _ => {
            let object = envelope(&[nest(&[1, 6], revision)]);
            [nest(&[1], name), nest(&[2, 1], object)].concat()
        }
    }
}

fn framed(framing: Framing, event: &[u8]) -> Vec<u8> {
    let head = match framing {
        Framing::LengthFirst => (event.len() as u32).to_be_bytes().into(),
        Framing::WebSocket if event.len() < 126 => vec![0x82, event.len() as u8],
        Framing::WebSocket => [[0x82, 126], (event.len() as u16).to_be_bytes()].concat(),
        Framing::Lines | Framing::Cbor => Vec::new(),
    };
    [&head, event].concat()
}

/// What a client gets that resumes from revision 5, if kube-apiserver sends `stream`.
async fn resumed(framing: Framing, stream: Vec<u8>) -> Vec<u8> {
    let expire = std::sync::Arc::new(|content_type, _| {
        let error = change(content_type, "ERROR", 0);
        let error = Bytes::from(framed(Framing::of_event(&error), &error));
        futures::FutureExt::boxed(ready(error))
    });
    let guard = Guard {
        check: None,
        fence: None,
        resume: Some(Resume {
            revision: 5,
            expire,
        }),
    };
    let watch = watch("/api/v1/events?watch=1&resourceVersion=5").unwrap();
    let chunks = stream
        .chunks(7)
        .map(|it| io::Result::Ok(it.to_vec().into()));
    let (events, chunks) = (Events::new(watch, framing), futures::stream::iter(chunks));
    let got = follow(events, chunks, None, guard, pending());
    got.map(|it| it.unwrap().to_vec()).concat().await
}

#[tokio::test]
async fn a_resume_drops_one_event_of_its_revision_and_fails_at_a_second() {
    type Story<'a> = &'a [(&'a str, u8)];
    let stories: [(Story, Story); 7] = [
        (&[("ADDED", 6)], &[("ADDED", 6)]),
        (
            &[("DELETED", 5), ("DELETED", 6), ("DELETED", 6)],
            &[("DELETED", 6), ("DELETED", 6)],
        ),
        (
            &[("DELETED", 5), ("DELETED", 5), ("ADDED", 6)],
            &[("ERROR", 0)],
        ),
        (
            &[("BOOKMARK", 4), ("ADDED", 5), ("BOOKMARK", 5)],
            &[("BOOKMARK", 5)],
        ),
        (
            &[("ADDED", 5), ("BOOKMARK", 5), ("ADDED", 5)],
            &[("BOOKMARK", 5), ("ERROR", 0)],
        ),
        (&[("ERROR", 9)], &[("ERROR", 9)]),
        (
            &[("ADDED", 3), ("ADDED", 5), ("ADDED", 5)],
            &[("ADDED", 3), ("ADDED", 5), ("ADDED", 5)],
        ),
    ];
    for content_type in [JSON, PROTOBUF, CBOR] {
        let plain = Framing::of_event(&change(content_type, "ADDED", 1));
        for (framing, (sent, expected)) in [plain, Framing::WebSocket]
            .into_iter()
            .flat_map(|framing| stories.map(|story| (framing, story)))
        {
            let stream = |story: Story| {
                let frame = |&(name, at): &_| framed(framing, &change(content_type, name, at));
                Vec::from_iter(story.iter().flat_map(frame))
            };
            let got = resumed(framing, stream(sent)).await;
            assert_eq!(got, stream(expected), "{content_type} {sent:?}");
        }
    }
}

#[tokio::test]
async fn a_tables_columns_outlive_its_dropped_event_and_a_pong_is_not_counted() {
    let columns = format!(r#"[{{"name":"{}"}}]"#, "]".repeat(200));
    for (framing, pong) in [(Framing::Lines, &[][..]), (Framing::WebSocket, &[0x8a, 0])] {
        let row = |revision: u8, columns: &str| {
            let table = format!(
                r#"{{"kind":"Table","metadata":{{"resourceVersion":"{revision}"}},"columnDefinitions":{columns},"rows":[]}}"#
            );
            let event = format!("{{\"type\":\"ADDED\",\"object\":{table}}}\n");
            framed(framing, event.as_bytes())
        };
        let sent = [
            row(5, &columns),
            pong.into(),
            row(6, "null"),
            row(7, "null"),
        ];
        let expected = [pong.into(), row(6, &columns), row(7, "null")];
        assert_eq!(resumed(framing, sent.concat()).await, expected.concat());
    }
}
