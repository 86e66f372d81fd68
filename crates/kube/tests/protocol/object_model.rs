//! What decoding and rendering a pod must give, worked out on `serde_json::Value`.
//! The fuzzer runs this too.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_kube::{
    Collection, Decoded, EventType, Format, IncludeObject, Renderer, Stored, TermKind, decode,
};

/// Panics unless `value`, stored as the pod `shop/web`, is served as the model says.
pub fn check(pods: &Arc<Collection>, value: &[u8]) {
    let key = &pods.key("shop", "web");
    let decoded = &decode(pods, value);
    let stored = Stored {
        key,
        value,
        decoded,
        revision: 7,
    };
    let render = |format| {
        let mut line = Vec::new();
        let outcome =
            Renderer::new(pods.clone(), format).event(&mut line, EventType::Added, stored, 0);
        outcome.ok().map(|()| line)
    };

    let parsed = serde_json::from_slice(value.strip_prefix("\u{feff}".as_bytes()).unwrap_or(value));
    if parsed.as_ref().is_err_and(is_beyond_serde_json) {
        return;
    }
    let Some(expected) = parsed.ok().and_then(as_served) else {
        assert!(
            !matches!(decoded, Decoded::Object(_)),
            "a bad value was accepted"
        );
        assert_eq!(render(Format::Object), None);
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
    assert_eq!(parse(served(Format::Object)), expected);
    assert_eq!(
        parse(served(Format::Metadata))["metadata"],
        expected["metadata"]
    );
    assert_eq!(
        parse(served(Format::Table(IncludeObject::None)))["rows"][0]["cells"][0],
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
        labels.filter_map(|(name, value)| Some((name.as_bytes(), value.as_str()?.as_bytes())));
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

fn is_beyond_serde_json(error: &serde_json::Error) -> bool {
    ["recursion limit", "number out of range"]
        .iter()
        .any(|limit| error.to_string().contains(limit))
}

fn as_served(mut object: Value) -> Option<Value> {
    if !object.is_object() || !(object["metadata"].is_object() || object["metadata"].is_null()) {
        return None;
    }
    let fill = |member: &mut Value, text: &str| {
        if member.is_null() || *member == "" {
            *member = json!(text);
        }
    };
    fill(&mut object["kind"], "Pod");
    fill(&mut object["apiVersion"], "v1");
    fill(&mut object["metadata"]["name"], "web");
    fill(&mut object["metadata"]["namespace"], "shop");
    object["metadata"]["resourceVersion"] = json!("7");
    Some(object)
}
