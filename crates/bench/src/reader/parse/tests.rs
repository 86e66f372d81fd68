use super::*;
use crate::objects::protobuf::{ENVELOPE_END, opening, unwrap};
use crate::objects::wire::{Message, at, take_field};
use crate::objects::{Catalog, Object, Placement, fingerprint};

fn pods() -> Collection {
    let workload = crate::workload::load("tidewater", &[], 0.01).unwrap();
    Catalog::new(&workload, 1).collections.remove(0)
}

fn stored(key: KeyId, encoding: Encoding) -> Vec<u8> {
    Object::new(&pods(), 1, key, Placement::default(), 0).encode(encoding)
}

fn envelope(kind: &str, object: Message) -> Vec<u8> {
    [
        &Message(opening("v1", kind)).with(2, object).0,
        ENVELOPE_END,
    ]
    .concat()
}

/// The pod with this key, at ten times that revision.
fn served(key: KeyId, encoding: Encoding) -> Vec<u8> {
    let stored = stored(key, encoding);
    let Some(mut rest) = unwrap(&stored) else {
        let stamped = format!(r#""metadata":{{"resourceVersion":"{key}0","#);
        let text = String::from_utf8(stored).unwrap();
        return text.replace(r#""metadata":{"#, &stamped).into();
    };
    let (_, metadata) = take_field(&mut rest).unwrap();
    let empty_version = memchr::memmem::find(metadata, b"\x32\0").unwrap();
    let mut stamped = Message(metadata[..empty_version].into()).with(6, format!("{key}0"));
    stamped.0.extend(&metadata[empty_version + 2..]);
    let mut object = Message::new().with(1, stamped);
    object.0.extend(rest);
    envelope("Pod", object)
}

fn frame(kind: &str, object: &[u8], encoding: Encoding) -> Vec<u8> {
    if encoding == Encoding::Json {
        return [
            format!(r#"{{"type":"{kind}","object":"#).as_bytes(),
            object,
            b"}\n",
        ]
        .concat();
    }
    let event = Message::new()
        .with(1, kind)
        .with(2, Message::new().with(1, object));
    [&(event.0.len() as u32).to_be_bytes()[..], &event.0].concat()
}

fn closing_bookmark(encoding: Encoding) -> Vec<u8> {
    if encoding == Encoding::Json {
        return br#"{"metadata":{"resourceVersion":"25","annotations":{"k8s.io/initial-events-end":"true"}}}"#.into();
    }
    let annotation = Message::new().with(1, INITIAL_EVENTS_END).with(2, "true");
    let metadata = Message::new().with(6, "25").with(12, annotation);
    envelope("Pod", Message::new().with(1, metadata))
}

/// A page at revision 25 with the token `x`.
fn page(items: &[&[u8]], encoding: Encoding) -> Vec<u8> {
    if encoding == Encoding::Json {
        let items = String::from_utf8(items.join(&b',')).unwrap();
        // Only one of the items states its kind.
        let items = items.replacen(r#""kind":"Pod","apiVersion":"v1","#, "", 1);
        return format!(
            r#"{{"items":[{items}],"metadata":{{"resourceVersion":"25","continue":"x"}}}}"#
        )
        .into();
    }
    let metadata = Message::new().with(1, "").with(2, "25").with(3, "x");
    let items = items
        .iter()
        .map(|item| Message(unwrap(item).unwrap_or_default().into()));
    envelope(
        "PodList",
        Message::new().with(1, metadata).with_each(2, items),
    )
}

fn list(body: &[u8], encoding: Encoding, chunk: usize) -> Outcome<(Contents, Page)> {
    let mut parser = ListParser::new(&pods(), encoding);
    body.chunks(chunk)
        .try_for_each(|chunk| parser.feed(chunk))?;
    Ok((parser.contents(), parser.end_page()?))
}

#[test]
fn a_list_and_a_stream_give_the_stored_contents_however_they_are_cut() {
    for encoding in Encoding::ALL {
        let [a, b] = [1, 2].map(|key| served(key, encoding));
        let stream = [
            ("ADDED", &a),
            ("ADDED", &b),
            ("BOOKMARK", &closing_bookmark(encoding)),
        ]
        .map(|(kind, object)| frame(kind, object, encoding))
        .concat();
        let expected = [1, 2].map(|key| Fingerprint {
            revision: 10 * Revision::from(key),
            ..fingerprint(&stored(key, encoding)).unwrap()
        });
        let mut contents = Contents::default();
        expected.iter().for_each(|object| contents.add(*object));
        for chunk in [1, 7, 1000, 100_000] {
            let (mut parser, mut items) = (WatchParser::new(&pods(), encoding), Vec::new());
            for chunk in stream.chunks(chunk) {
                parser.feed(chunk, &mut items).unwrap();
            }
            let [
                Item::Event(first),
                Item::Event(second),
                Item::Bookmark {
                    revision: 25,
                    ends_initial_state: true,
                },
            ] = items[..]
            else {
                panic!("{items:?}")
            };
            assert_eq!([first.object, second.object], expected);
            assert!(parser.is_between_frames());
            let end = Page {
                revision: 25,
                token: "x".into(),
            };
            assert_eq!(
                list(&page(&[&a, &b], encoding), encoding, chunk),
                Ok((contents, end))
            );
        }
    }
}

#[test]
fn a_list_out_of_order_cut_short_or_with_a_stranger_is_malformed() {
    for encoding in Encoding::ALL {
        let [a, b] = [1, 2].map(|key| served(key, encoding));
        let wrong: [[&[u8]; 2]; 4] = [[&b, &a], [&a, &a], [&a, b"{}"], [b"{}", &a]];
        let mut bodies = wrong.map(|items| page(&items, encoding)).to_vec();
        let whole = page(&[&a, &b], encoding);
        bodies.extend([1, 100, whole.len()].map(|cut| whole[..whole.len() - cut].to_vec()));
        for body in bodies {
            assert!(matches!(
                list(&body, encoding, 100),
                Err(Interruption::Malformed(_))
            ));
        }
    }
}

#[test]
fn no_byte_of_a_protobuf_object_can_change_unnoticed() {
    let (pods, honest) = (pods(), served(1, Encoding::Protobuf));
    let expected = object(&pods, Encoding::Protobuf, &honest);
    assert_eq!(at(unwrap(&honest).unwrap(), &[1, 6]), b"10");
    assert!(expected.is_ok());
    for position in 0..honest.len() {
        let mut altered = honest.clone();
        altered[position] ^= 1;
        assert_ne!(
            object(&pods, Encoding::Protobuf, &altered),
            expected,
            "{position}"
        );
    }
}

#[test]
fn a_protobuf_error_event_is_understood() {
    for (code, hint, meaning) in [
        (410, 0, Interruption::TooOld),
        (503, 2, Interruption::Refused(Some(2))),
        (500, 0, Interruption::Failed("500 why".into())),
    ] {
        let details = Message::new().with_number(5, hint);
        let status = Message::new()
            .with(3, "why")
            .with(5, details)
            .with_number(6, code);
        let frame = frame("ERROR", &envelope("Status", status), Encoding::Protobuf);
        let mut parser = WatchParser::new(&pods(), Encoding::Protobuf);
        assert_eq!(parser.feed(&frame, &mut Vec::new()), Err(meaning));
    }
}
