//! What decoding and rendering a pod must give, worked out on `serde_json::Value`.
//! The fuzzer runs this too.

use std::collections::BTreeSet;
use std::str::Utf8Chunk;
use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{
    Collection, Decoded, EventType, Format, IncludeObject, Renderer, Shape, Stored, TermKind,
    decode_stored,
};

/// Panics unless `value`, stored as the pod `shop/web`, is served as the model says.
pub fn check(pods: &Arc<Collection>, value: &[u8]) {
    let key = &pods.key("shop", "web");
    let decoded = &decode_stored(pods, key, value, Some(&[]));
    let stored = Stored {
        key,
        value: ValueRef::Slice(value),
        decoded,
        revision: Revision(7),
    };
    let render = |format| {
        let mut line = Vec::new();
        let outcome =
            Renderer::new(pods.clone(), format).event(&mut line, EventType::Added, stored, 0);
        outcome.ok().map(|()| line)
    };

    // tests/protocol/protobuf_model.rs has the model for these.
    if value.starts_with(b"k8s\0") {
        return;
    }
    let text = as_go_reads_it(value);
    let parsed = serde_json::from_str(text.strip_prefix('\u{feff}').unwrap_or(&text));
    if parsed.as_ref().is_err_and(is_beyond_serde_json) {
        return;
    }
    let Some(expected) = parsed.ok().and_then(as_served) else {
        assert!(
            !matches!(decoded, Decoded::Object(_)),
            "a bad value was accepted"
        );
        assert_eq!(render(Format::json(Shape::Object)), None);
        return;
    };

    let served = |format| {
        let line =
            render(format).unwrap_or_else(|| panic!("a good value was refused: {decoded:?}"));
        let event = line.strip_suffix(b"}\n").unwrap();
        assert!(
            !event.contains(&b'\n') && !event.contains(&b'\r'),
            "an event is one line"
        );
        event
            .strip_prefix(br#"{"type":"ADDED","object":"#)
            .unwrap()
            .to_vec()
    };
    let parse = |json: Vec<u8>| serde_json::from_slice::<Value>(&json).unwrap();
    assert_eq!(parse(served(Format::json(Shape::Object))), expected);
    assert_eq!(
        parse(served(Format::json(Shape::Metadata)))["metadata"],
        expected["metadata"]
    );
    assert_eq!(
        parse(served(Format::json(Shape::Table(IncludeObject::None))))["rows"][0]["cells"][0],
        "web"
    );

    let terms = |kind| {
        decoded
            .terms(pods, key)
            .filter(move |term| term.kind == kind)
    };
    let labels = expected["metadata"]["labels"]
        .as_object()
        .into_iter()
        .flatten();
    let labels =
        labels.map(|(name, value)| (name.as_bytes(), value.as_str().unwrap_or("").as_bytes()));
    assert!(
        terms(TermKind::Label)
            .map(|term| (term.name, term.value))
            .eq(labels.collect::<BTreeSet<_>>())
    );

    let node = terms(TermKind::IndexedField).next().unwrap().value;
    match &expected["spec"]["nodeName"] {
        Value::String(name) => assert_eq!(node, name.as_bytes()),
        scalar @ (Value::Bool(_) | Value::Number(_)) => assert_eq!(parse(node.to_vec()), *scalar),
        _ => assert_eq!(node, b""),
    }
}

/// With U+FFFD for each byte that is not UTF-8, and for each escaped half of a surrogate pair.
fn as_go_reads_it(value: &[u8]) -> String {
    let mended =
        |chunk: Utf8Chunk| chunk.valid().to_owned() + &"\u{fffd}".repeat(chunk.invalid().len());
    let text: String = value.utf8_chunks().map(mended).collect();
    let unit = |text: &str| u16::from_str_radix(text.strip_prefix("\\u")?.get(..4)?, 16).ok();
    let (mut rest, mut read) = (&*text, String::new());
    while let Some(first) = rest.chars().next() {
        let (length, is_kept) = match (unit(rest), rest.get(6..).and_then(unit)) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => (12, true),
            (Some(0xd800..0xe000), _) => (6, false),
            _ if rest.starts_with("\\\\") => (2, true),
            _ => (first.len_utf8(), true),
        };
        read += if is_kept { &rest[..length] } else { "\u{fffd}" };
        rest = &rest[length..];
    }
    read
}

fn is_beyond_serde_json(error: &serde_json::Error) -> bool {
    ["recursion limit", "number out of range"]
        .iter()
        .any(|limit| error.to_string().contains(limit))
}

fn as_served(mut object: Value) -> Option<Value> {
    if !object.is_object() || !(object["metadata"].is_object() || object["metadata"].is_null()) {
        return None;
    }
    let is_map = |it: &Value| it.is_object() || it.is_null() || *it == json!([]);
    let node = &object["spec"]["nodeName"];
    let has_maps = is_map(&object["spec"]) && is_map(&object["metadata"]["labels"]);
    if !has_maps || !(node.is_string() || node.is_null()) {
        return None;
    }
    let mut labels = object["metadata"]["labels"]
        .as_object()
        .into_iter()
        .flatten();
    if labels.any(|(_, value)| !value.is_string() && !value.is_null()) {
        return None;
    }
    let fill = |member: &mut Value, text: &str| {
        if member.is_null() || *member == "" {
            *member = json!(text);
        }
    };
    fill(&mut object["kind"], "Pod");
    fill(&mut object["apiVersion"], "v1");
    if object["kind"] != "Pod" || object["apiVersion"] != "v1" {
        return None;
    }
    fill(&mut object["metadata"]["name"], "web");
    fill(&mut object["metadata"]["namespace"], "shop");
    if object["metadata"]["name"] != "web" || object["metadata"]["namespace"] != "shop" {
        return None;
    }
    object["metadata"]["resourceVersion"] = json!("7");
    Some(object)
}
