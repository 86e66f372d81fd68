//! Values stored as protobuf, and objects that cannot be converted.

use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::{Value, json};
use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{
    Catalog, Decoded, Defect, Definition, Encoding, ForeignEncoding, Selector, Shape, Stored,
    decode,
};

use crate::json_model::seeded;
use crate::protobuf_model::{check, served};
use crate::{POD_KEY, pods, read, read_from, request};

const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";

pub fn pod() -> Value {
    json!({
        "metadata": {
            "name": "web", "namespace": "shop", "uid": "u1", "creationTimestamp": "2026-01-02T03:04:05Z",
            "labels": {"app": "web", "tier": ""}, "annotations": {"owner": "ann"},
            "managedFields": [{"manager": "m", "fieldsV1": {"f:spec": {}}}],
        },
        "spec": {
            "nodeName": "n1", "hostNetwork": true, "priority": -3,
            "containers": [{"name": "a", "resources": {"limits": {"cpu": "1"}}, "readinessProbe": {"tcpSocket": {"port": 80}}}],
            "securityContext": {"supplementalGroups": [1, 2]},
        },
        "status": {"phase": "Running"},
    })
}

pub fn in_protobuf(object: &Value) -> Vec<u8> {
    served(
        pods(),
        object.to_string().as_bytes(),
        Shape::Object,
        Encoding::Protobuf,
    )
    .unwrap()
}

/// A stored pod with these bytes, fewer than 128, as its object.
fn wrapped(object: &[u8]) -> Vec<u8> {
    [
        b"k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod\x12",
        &[object.len() as u8][..],
        object,
    ]
    .concat()
}

#[test]
fn selectors_see_the_same_object_in_either_encoding() {
    let declared = "[[collection]]\nplural = 'pods'\nselectable = ['spec.priority', 'spec.mine'";
    // Fields in maps and times take another way through the decoder.
    let further = ", 'metadata.annotations.owner', 'metadata.creationTimestamp'";
    let common = "spec.nodeName=n1,spec.hostNetwork=true,status.phase=Running,status.podIP=,spec.priority=-3,spec.mine=";
    for (more, selected) in [
        ("", ""),
        (
            further,
            ",metadata.annotations.owner=ann,metadata.creationTimestamp=2026-01-02T03:04:05Z",
        ),
    ] {
        let catalog = Catalog::new("/registry/", &format!("{declared}{more}]")).unwrap();
        let target =
            format!("/api/v1/pods?labelSelector=app=web,tier=&fieldSelector={common}{selected}");
        let list = read_from(&catalog, &target, "");
        for value in [in_protobuf(&pod()), pod().to_string().into()] {
            assert!(
                list.selector
                    .matches(POD_KEY, &decode(list.collection(), &value)),
                "{target}"
            );
        }
    }
    let off_the_host = read("/api/v1/pods?fieldSelector=spec.hostNetwork=false");
    assert!(
        off_the_host
            .selector
            .matches(POD_KEY, &decode(pods(), &in_protobuf(&json!({}))))
    );
}

#[test]
fn damage_deep_inside_is_found_when_the_value_arrives() {
    // The name of a container of the spec claims more bytes than the container has.
    let damaged = wrapped(b"\x12\x05\x12\x03\x0a\x09a");
    assert_eq!(crate::objects::defect_of(&damaged), Some(Defect::Protobuf));
    assert!(crate::damage::is_damaged(POD_KEY, &damaged));
    let sound = wrapped(b"\x12\x05\x12\x03\x0a\x01a");
    assert!(matches!(decode(pods(), &sound), Decoded::Object(_)));
}

#[test]
fn a_field_that_the_table_lacks_is_passed_on_in_protobuf_and_never_dropped_from_json() {
    let newer = b"\x12\x03\xf8\x07\x00";
    let value = wrapped(newer);
    let passed_on = served(pods(), &value, Shape::Object, Encoding::Protobuf).unwrap();
    assert!(passed_on.windows(newer.len()).any(|part| part == newer));
    let status = served(pods(), &value, Shape::Object, Encoding::Json).unwrap_err();
    let expected =
        "/registry/pods/shop/web cannot be served as JSON: at spec, field 127 of core/v1.PodSpec";
    assert!(
        status.code == 500 && status.message.contains(expected),
        "{status}"
    );
    assert!(served(pods(), &value, Shape::Metadata, Encoding::Json).is_ok());
}

#[test]
fn a_large_list_finds_each_object_that_does_not_convert_before_it_writes_any() {
    let nested = |numbers: &[u8], innermost: &[u8]| {
        let wrap = |inner: Vec<u8>, number: &u8| {
            let tag = u16::from(*number) << 3 | 2;
            let head = [tag as u8 | 0x80, (tag >> 7) as u8, inner.len() as u8];
            [&head, &inner[..]].concat()
        };
        wrapped(&numbers.iter().rev().fold(innermost.to_vec(), wrap))
    };
    let (managed_fields, probed_port) = ([1, 17, 7, 1], [2, 2, 11, 1, 3, 1]);
    // The model compares the outcome with that of a large list.
    let as_json = |value: &[u8]| served(pods(), value, Shape::Object, Encoding::Json);
    for (value, cause) in [
        (
            nested(&[1, 8], b"\x08\x80\x80\x80\x80\x80\x80\x01"),
            "out of range",
        ),
        (nested(&probed_port, b"\x08\x02"), "neither a number nor"),
        (nested(&managed_fields, b"{"), "at metadata.managedFields"),
        (wrapped(b"\x12\x00\x12\x00"), "spec is given twice"),
    ] {
        let status = as_json(&value).unwrap_err();
        assert!(status.message.contains(cause), "{status}");
    }
    let on_one_line = as_json(&nested(&managed_fields, b"{\n}\n")).unwrap();
    assert!(!on_one_line.trim_ascii_end().contains(&b'\n'));
}

#[test]
fn json_that_does_not_fit_its_kind_is_never_cut_down_to_protobuf() {
    for (spec, cause) in [
        (json!({"mine": 1}), "at spec, the member mine is not one of"),
        (
            json!({"containers": [{"name": 1}]}),
            "at spec.containers.name, a string was expected",
        ),
        (json!({"priority": 1_i64 << 40}), "a 32-bit integer"),
    ] {
        let value = json!({"spec": spec}).to_string();
        let status =
            served(pods(), value.as_bytes(), Shape::Object, Encoding::Protobuf).unwrap_err();
        assert!(status.message.contains(cause), "{status}");
    }
}

#[test]
fn watches_begin_in_the_second_choice_while_an_object_is_known_not_to_convert() {
    let catalog = Catalog::new("/registry/", "").unwrap();
    let renderer = |accept: &str| read_from(&catalog, "/api/v1/pods?watch=1", accept).renderer();
    let encoding = |accept: &str| renderer(accept).format().encoding;
    let both = &format!("{PROTOBUF},application/json");
    let value = br#"{"mine":1}"#;
    let decoded = decode(pods(), value);
    let stored = Stored {
        key: POD_KEY,
        value: ValueRef::Slice(value),
        decoded: &decoded,
        revision: Revision(7),
    };

    // The object outlives the catalog under which it first failed.
    let earlier = Catalog::new("/registry/", "").unwrap();
    assert!(
        read_from(&earlier, "/api/v1/pods", both)
            .renderer()
            .prepare(stored)
            .is_err()
    );

    assert_eq!(encoding(both), Encoding::Protobuf);
    assert!(renderer(both).prepare(stored).is_err());
    assert_eq!(
        (encoding(both), encoding(PROTOBUF)),
        (Encoding::Json, Encoding::Protobuf)
    );
    drop(decoded);
    assert_eq!(encoding(both), Encoding::Protobuf);
}

#[test]
fn a_custom_resource_is_protobuf_only_as_metadata() {
    let declared =
        "[[collection]]\ngroup = 'example.com'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'";
    let catalog = Catalog::new("/registry/", declared).unwrap();
    let path = "/apis/example.com/v1/tasks";
    assert_eq!(request(&catalog, path, PROTOBUF).unwrap_err().code, 406);
    let list = read_from(&catalog, path, &format!("{PROTOBUF},application/json"));
    assert_eq!(list.format.encoding, Encoding::Json);
    let tasks = list.collection();
    assert_eq!(
        decode(tasks, &wrapped(b"")),
        Decoded::Foreign(ForeignEncoding::Protobuf)
    );
    let metadata = served(
        tasks,
        br#"{"spec":{"any":1}}"#,
        Shape::Metadata,
        Encoding::Protobuf,
    )
    .unwrap();
    assert!(
        metadata.starts_with(b"k8s\0\x0a\x27\x0a\x0emeta.k8s.io/v1\x12\x15PartialObjectMetadata")
    );
}

#[test]
fn a_table_is_the_same_from_either_encoding() {
    let table = Shape::Table(tidemark_kube::IncludeObject::None);
    let [from_protobuf, from_json] = [in_protobuf(&pod()), pod().to_string().into()]
        .map(|value| served(pods(), &value, table, Encoding::Json).unwrap());
    assert_eq!(
        String::from_utf8(from_protobuf),
        String::from_utf8(from_json)
    );
}

proptest! {
    #![proptest_config(seeded(5000))]

    #[test]
    fn damaged_values_are_refused_or_served_whole(
        is_protobuf: bool,
        edits in proptest::collection::vec(any::<(Index, u8)>(), 0..3),
    ) {
        let mut value = if is_protobuf { in_protobuf(&pod()) } else { pod().to_string().into() };
        for (place, byte) in edits {
            *place.get_mut(&mut value) = byte;
        }
        check(pods(), &value);
    }
}

#[test]
fn a_job_with_no_labels_is_selected_by_those_of_its_template() {
    let catalog = Catalog::new(
        "/registry/",
        "[[collection]]\ngroup = 'batch'\nplural = 'jobs'",
    )
    .unwrap();
    let list = read_from(&catalog, "/apis/batch/v1/jobs?labelSelector=a=b", "");
    let in_json = br#"{"spec":{"template":{"metadata":{"labels":{"a":"b"}}}}}"#;
    let in_protobuf = b"k8s\0\x0a\x0f\x0a\x08batch/v1\x12\x03Job\x12\x0e\x12\x0c\x32\x0a\x0a\x08\x5a\x06\x0a\x01a\x12\x01b";
    for value in [&in_json[..], in_protobuf] {
        assert!(
            list.selector
                .matches(b"", &decode(list.collection(), value))
        );
        let job = served(list.collection(), value, Shape::Object, Encoding::Json).unwrap();
        let job: Value = serde_json::from_slice(&job).unwrap();
        assert_eq!(job["metadata"]["labels"], json!({"a": "b"}));
    }
}

#[test]
fn a_field_that_is_newer_than_the_writer_is_left_out_of_json() {
    let pod = served(pods(), &wrapped(b""), Shape::Object, Encoding::Json).unwrap();
    assert!(!String::from_utf8(pod).unwrap().contains("status"));
}

#[test]
fn every_selectable_field_of_a_built_in_kind_is_found_in_its_protobuf() {
    let catalog = Catalog::of("/registry/", Definition::all_built_in().to_vec()).unwrap();
    let mut checked = 0;
    for kind in Definition::all_built_in() {
        let collection = catalog
            .find(&kind.group, &kind.version, &kind.plural)
            .unwrap();
        // That one is a list, which reads as empty here as it does in kube-apiserver.
        let names = kind.indexed.iter().chain(&kind.selectable);
        for name in names.filter(|name| *name != "status.podIPs") {
            // Only the value that has the field's type converts.
            let converted = [json!("7"), json!(7), json!(true)]
                .into_iter()
                .find_map(|value| {
                    let text = value.to_string().replace('"', "");
                    let path = kind.paths.get(name).unwrap_or(name);
                    let object = path
                        .rsplit('.')
                        .fold(value, |inner, member| json!({member: inner}));
                    let stored = served(
                        collection,
                        object.to_string().as_bytes(),
                        Shape::Object,
                        Encoding::Protobuf,
                    );
                    Some((text, stored.ok()?))
                });
            let (text, stored) = converted.unwrap_or_else(|| panic!("{} has no {name}", kind.kind));
            let selector =
                Selector::parse(collection.clone(), "", &format!("{name}={text}")).unwrap();
            assert!(
                selector.matches(b"", &decode(collection, &stored)),
                "{} {name}",
                kind.kind
            );
            checked += 1;
        }
    }
    assert!(checked > 30, "{checked}");
}
