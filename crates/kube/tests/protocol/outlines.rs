//! An outline says what decoding would, or is passed over.

use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{Catalog, Decoded, Stored, decode, outline};

use crate::protobuf::{in_protobuf, pod};
use crate::spellings::field;
use crate::{POD_KEY, pods, read};

fn values() -> [Vec<u8>; 5] {
    [
        in_protobuf(&pod()),
        pod().to_string().into(),
        format!(" {:#}\n", pod()).into(),
        br#"{"metadata":{"resourceVersion":"3"}}"#.into(),
        b"{}".into(),
    ]
}

#[test]
fn an_outline_gives_what_decoding_gives_under_the_same_definition_only() {
    let declared = "[[collection]]\nplural = 'pods'\nindexed = ['spec.priority']";
    let other = Catalog::new("/registry/", declared).unwrap();
    for value in values() {
        let outline = outline(pods(), POD_KEY, &value);
        let under = |collection| Decoded::from_outline(collection, &outline, value.len());
        assert_eq!(under(pods()), Some(decode(pods(), &value)));
        assert_eq!(under(other.collection_of(POD_KEY).unwrap()), None);
    }
}

#[test]
fn an_outline_is_passed_over_once_its_objects_version_is_no_longer_equivalent() {
    let declared = "[[collection]]\nplural = 'pods'\nequivalent-versions = ['v1beta1']";
    let earlier = Catalog::new("/registry/", declared).unwrap();
    let kind = field(1, &[field(1, b"v1beta1"), field(2, b"Pod")].concat());
    let value = [b"k8s\0".to_vec(), kind, field(2, &field(2, b""))].concat();
    let outline = outline(earlier.collection_of(POD_KEY).unwrap(), POD_KEY, &value);
    assert!(!outline.is_empty());
    assert!(matches!(decode(pods(), &value), Decoded::Malformed(_)));
    assert_eq!(Decoded::from_outline(pods(), &outline, value.len()), None);
}

#[test]
fn a_value_that_is_not_served_as_it_is_has_no_outline() {
    for value in [
        r#"{"a":1,}"#,
        r#"{"kind":"Node"}"#,
        r#"{"metadata":{"name":"other"}}"#,
        r#"{"metadata":{},"metadata":{}}"#,
        "k8s:enc:",
    ] {
        assert!(
            outline(pods(), POD_KEY, value.as_bytes()).is_empty(),
            "{value}"
        );
    }
}

#[test]
fn no_damage_to_an_outline_makes_selecting_or_rendering_panic() {
    let list = read("/api/v1/pods?labelSelector=tier&fieldSelector=status.phase=Running");
    for value in values() {
        let intact = outline(pods(), POD_KEY, &value);
        for (at, byte) in (0..intact.len()).flat_map(|at| [0, 1, 2, 40, 255].map(|it| (at, it))) {
            let mut damaged = intact.clone();
            damaged[at] = byte;
            if let Some(decoded) = &Decoded::from_outline(pods(), &damaged, value.len()) {
                list.selector.matches(POD_KEY, decoded);
                let stored = Stored {
                    key: POD_KEY,
                    value: ValueRef::Slice(&value),
                    decoded,
                    revision: Revision(7),
                };
                _ = list.renderer().object(&mut Vec::new(), stored, 0);
            }
        }
    }
}
