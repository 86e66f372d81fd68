//! Generated JSON text, intact and damaged, against the model.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use crate::{object_model, pods};

type Text = BoxedStrategy<String>;

pub fn seeded(cases: u32) -> ProptestConfig {
    ProptestConfig {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}

fn spaced(token: impl Strategy<Value = String> + 'static) -> Text {
    let space = || select(&["", "", "", "", " ", "\t", "\n  ", "\r\n", "\r"][..]);
    (space(), token, space())
        .prop_map(|(before, token, after)| format!("{before}{token}{after}"))
        .boxed()
}

fn string() -> Text {
    let long = "long".repeat(70);
    let pieces = [
        "a",
        "n1",
        " ",
        "é",
        "😀",
        "{",
        "}",
        ",",
        ":",
        "\\\"",
        "\\\\",
        "\\n",
        "\\/",
        "\\u0041",
        "\\ud83d\\ude00",
        "\\ud83d",
        "0123456789abc",
        &long,
    ];
    vec(select(pieces.map(String::from).to_vec()), 0..5)
        .prop_map(|pieces| format!("\"{}\"", pieces.concat()))
        .boxed()
}

fn scalar() -> Text {
    let others = select(
        &[
            "null",
            "true",
            "false",
            "0",
            "-0",
            "12",
            "-1.50",
            "2e3",
            "1E-2",
            "12345678901234567890123",
        ][..],
    );
    spaced(prop_oneof![2 => string(), 1 => others.prop_map(String::from)])
}

fn bracketed(open: char, element: Text, close: char) -> Text {
    let inside = spaced(vec(element, 0..6).prop_map(|elements| elements.join(",")));
    spaced(inside.prop_map(move |inside| format!("{open}{inside}{close}")))
}

/// An object of some of these members, in any order and with repeats.
fn object(members: &[(&[&'static str], &Text)]) -> Text {
    let members = members.iter().map(|(names, value)| {
        let name = spaced(select(names.to_vec()).prop_map(|name| format!("\"{name}\"")));
        (name, (*value).clone()).prop_map(|(name, value)| format!("{name}:{value}"))
    });
    bracketed('{', proptest::strategy::Union::new(members).boxed(), '}')
}

fn pod() -> Text {
    let any = scalar().prop_recursive(3, 12, 3, |inner| {
        let decoys = object(&[(
            &["metadata", "labels", "resourceVersion", "nodeName", "x"],
            &inner,
        )]);
        prop_oneof![bracketed('[', inner, ']'), decoys]
    });
    let any = any.boxed();
    let mostly = |usual: Text| prop_oneof![9 => usual, 1 => any.clone()].boxed();
    let labels = mostly(object(&[(
        &["app", "\\u0061pp", "tier", "a\\/b", "zone", "", "é"],
        &scalar(),
    )]));
    let metadata = mostly(object(&[
        (&["labels", "label\\u0073"], &labels),
        (
            &[
                "resourceVersion",
                "resource\\u0056ersion",
                "name",
                "namespace",
            ],
            &scalar(),
        ),
        (&["annotations", "uid", "kind"], &any),
    ]));
    let spec = mostly(object(&[
        (&["nodeName"], &mostly(scalar())),
        (&["containers", "x"], &any),
    ]));
    object(&[
        (&["metadata", "\\u006detadata"], &metadata),
        (&["spec"], &spec),
        (&["kind", "apiVersion"], &scalar()),
        (&["status", "labels", "name", "data"], &any),
    ])
}

/// Half of them with no white space, which takes another path through the decoder.
fn pod_text() -> impl Strategy<Value = String> {
    (pod(), any::<bool>()).prop_map(|(text, is_compact)| match is_compact {
        true => text.split_ascii_whitespace().collect(),
        false => text,
    })
}

proptest! {
    #![proptest_config(seeded(8000))]

    #[test]
    fn any_json_is_served_as_written_with_its_revision(text in pod_text()) {
        object_model::check(pods(), text.as_bytes());
    }

    #[test]
    fn damaged_json_is_refused_exactly_when_it_is_invalid(
        text in pod_text(),
        edits in vec((any::<Index>(), 0..3usize, vec(select(&b"\"\\{}[],:0-.eud \n\0\x1f\x7f\x80\xff"[..]), 0..2)), 1..3),
    ) {
        let mut bytes = text.into_bytes();
        for (place, removed, inserted) in edits {
            let start = place.index(bytes.len() + 1);
            bytes.splice(start..bytes.len().min(start + removed), inserted);
        }
        object_model::check(pods(), &bytes);
    }
}
