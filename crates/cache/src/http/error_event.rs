//! The ERROR event of a watch that no renderer answers, in any encoding that kube-apiserver has.

use ciborium::tag::Required;
use serde_json::Value;
use tidemark_kube::{Encoding, Status};

/// kube-apiserver begins each CBOR document with it, and its clients recognize CBOR by it.
type SelfDescribed = Required<Value, 55799>;

/// The content type and the bytes of the event, for a client that sent `accept`.
pub fn encode(status: &Status, accept: &str, is_websocket: bool) -> (&'static str, Vec<u8>) {
    if !accept.trim_start().starts_with("application/cbor") {
        // Its `as` does not matter, since an error is always a Status.
        let types = accept.split(',').filter_map(|it| it.split(';').next());
        let encoding = Encoding::for_errors(&Vec::from_iter(types).join(","));
        return (encoding.watch_content_type(), status.event(encoding));
    }
    let json = serde_json::from_slice(&status.event(Encoding::Json)).expect("it is JSON");
    let mut event = Vec::new();
    ciborium::into_writer::<SelfDescribed, _>(&Required(json), &mut event)
        .expect("it is plain data");
    // A binary stream is cut into a WebSocket's messages by these lengths.
    if is_websocket {
        event.splice(..0, (event.len() as u32).to_be_bytes());
    }
    ("application/cbor-seq", event)
}

#[test]
fn the_event_comes_in_the_clients_first_encoding() {
    let status = Status::expired(tidemark_kube::Expiry::Window, "too old");
    let protobuf = "application/vnd.kubernetes.protobuf;as=PartialObjectMetadata;v=v1, */*";
    for (accept, encoding) in [("", Encoding::Json), (protobuf, Encoding::Protobuf)] {
        let expected = (encoding.watch_content_type(), status.event(encoding));
        assert_eq!(encode(&status, accept, false), expected);
    }
    let (_, cbor) = encode(&status, "application/cbor, application/json", false);
    let Required(event): SelfDescribed = ciborium::from_reader(&cbor[..]).unwrap();
    assert_eq!(event["type"], "ERROR");
    assert_eq!(event["object"]["code"], 410);
    let (_, framed) = encode(&status, "application/cbor", true);
    assert_eq!(
        framed,
        [&(cbor.len() as u32).to_be_bytes(), &cbor[..]].concat()
    );
}
