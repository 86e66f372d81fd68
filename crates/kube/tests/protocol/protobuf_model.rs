//! What must hold for any bytes in a pod's key, in whichever encoding they are asked for.
//! The fuzzer runs this too. compat/schema compares well-formed objects with Go's codecs.

use std::sync::Arc;

use serde_json::Value;
use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{
    Collection, Decoded, Encoding, Format, Renderer, Shape, Status, Stored, decode,
};

/// The answer to a get of `value`, stored as the pod `shop/web` at revision 7.
pub fn served(
    pods: &Arc<Collection>,
    value: &[u8],
    shape: Shape,
    encoding: Encoding,
) -> Result<Vec<u8>, Status> {
    let stored = Stored {
        key: &pods.key("shop", "web"),
        value: ValueRef::Slice(value),
        decoded: &decode(pods, value),
        revision: Revision(7),
    };
    let mut renderer = Renderer::new(pods.clone(), Format { shape, encoding });
    let item_of_large_list = {
        // A copy of what was decoded shares no conversion with it.
        let (decoded, mut item) = (&stored.decoded.clone(), Vec::new());
        let stored = Stored { decoded, ..stored };
        renderer.prepare_lazily(stored).map(|_| {
            let written = renderer.list_item(&mut item, stored, true, 0);
            written.expect("it was prepared");
            item
        })
    };
    let length = renderer.prepare(stored).inspect_err(|status| {
        assert_eq!(item_of_large_list.as_ref(), Err(status));
    })?;
    let (mut item, mut answer) = (Vec::new(), Vec::new());
    renderer
        .list_item(&mut item, stored, true, 0)
        .expect("it was prepared");
    assert!(
        encoding == Encoding::Json || item.len() == length,
        "a list's length would be wrong"
    );
    assert_eq!(item_of_large_list, Ok(item));
    renderer
        .object(&mut answer, stored, 0)
        .expect("it was prepared");
    Ok(answer)
}

/// Panics unless every answer that is given for `value` is one that could be stored in its place.
pub fn check(pods: &Arc<Collection>, value: &[u8]) {
    let key = &pods.key("shop", "web");
    let decoded = decode(pods, value);
    let [json, protobuf] = [Encoding::Json, Encoding::Protobuf].map(|encoding| {
        let _may_fail = served(pods, value, Shape::Metadata, encoding);
        served(pods, value, Shape::Object, encoding).ok()
    });
    if !matches!(decoded, Decoded::Object(_)) {
        assert_eq!((json, protobuf), (None, None));
        return;
    }
    let node = decoded
        .owner(pods, key)
        .expect("a valid pod has an owner field");
    assert!(
        json.is_some() || protobuf.is_some(),
        "an object is always served as it is stored"
    );

    if let Some(protobuf) = &protobuf {
        let again = served(pods, protobuf, Shape::Object, Encoding::Protobuf);
        assert_eq!(
            again.as_ref(),
            Ok(protobuf),
            "splicing twice changed something"
        );
    }
    let is_protobuf = value.starts_with(b"k8s\0");
    if let (true, Some(protobuf)) = (is_protobuf, &protobuf) {
        assert!(
            decode(pods, protobuf)
                .terms(pods, key)
                .eq(decoded.terms(pods, key))
        );
    }
    if let (true, Some(json)) = (is_protobuf, json)
        && let Ok(object) = serde_json::from_slice::<Value>(&json)
    {
        assert_eq!(object["metadata"]["resourceVersion"], "7");
        if let Ok(node) = str::from_utf8(node) {
            assert_eq!(object["spec"]["nodeName"].as_str().unwrap_or(""), node);
        }
        assert!(matches!(decode(pods, &json), Decoded::Object(_)));
    }
}
