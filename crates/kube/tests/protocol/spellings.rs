//! Paths as people copy them from other tools, and objects as older releases stored them.

use serde_json::{Value, json};
use tidemark_kube::{Catalog, Definition, Encoding, Shape, decode};

use crate::protobuf_model::served;
use crate::tables::row_from;
use crate::{POD_KEY, pods, read_from};

fn declaring(path: &str) -> Result<Catalog, String> {
    let declared = format!(
        "[[collection]]\nplural = 'pods'\nselectable = ['mine']\npaths = {{ mine = '''{path}''' }}
         columns = [{{ name = 'Mine', path = '''{path}''' }}]"
    );
    Catalog::new("/registry/", &declared).map_err(|error| error.to_string())
}

#[test]
fn a_path_is_read_as_kubectl_reads_it() {
    let pod = json!({"metadata": {"annotations": {"a.b/c": "x"}}, "spec": {"hostname": "x"}});
    let json = pod.to_string().into_bytes();
    let protobuf = served(pods(), &json, Shape::Object, Encoding::Protobuf).unwrap();
    for path in [
        ".spec.hostname",
        "$.spec.hostname",
        "{.spec.hostname}",
        r".metadata.annotations.a\.b/c",
    ] {
        let catalog = declaring(path).unwrap();
        let list = read_from(&catalog, "/api/v1/pods?fieldSelector=mine=x", "");
        for value in [&json, &protobuf] {
            let decoded = decode(list.collection(), value);
            assert!(list.selector.matches(POD_KEY, &decoded), "{path}");
        }
        let row = row_from(&catalog, "/api/v1/namespaces/shop/pods/web", pod.clone(), 1);
        assert_eq!(row[1], "Mine=x", "{path}");
    }
}

#[test]
fn a_path_that_would_find_nothing_is_refused_by_name() {
    for path in [
        "spec.containers[0].name",
        "spec.*",
        "spec/hostname",
        "/spec/hostname",
        "spec.{a}",
        "metadata.annotations.a.b/c",
    ] {
        let error = declaring(path).err().unwrap();
        assert!(error.contains(path), "{error}");
    }
}

/// A field of fewer than 128 bytes.
pub fn field(number: u16, bytes: &[u8]) -> Vec<u8> {
    let key = match number << 3 | 2 {
        key @ ..128 => vec![key as u8],
        key => vec![key as u8 | 128, (key >> 7) as u8],
    };
    [&key, &[bytes.len() as u8][..], bytes].concat()
}

#[test]
fn a_removed_field_is_left_out_unless_a_running_release_has_shown_it() {
    let in_json = |is_behind_gateway, spec: &[u8]| {
        let pods = Definition::built_in("", "pods").unwrap().clone();
        let definition = Definition {
            is_behind_gateway,
            ..pods
        };
        let catalog = Catalog::of("/registry/", vec![definition]).unwrap();
        let kind = field(1, &[field(1, b"v1"), field(2, b"Pod")].concat());
        let value = [b"k8s\0".to_vec(), kind, field(2, &field(2, spec))].concat();
        let pods = catalog.collection_of(POD_KEY).unwrap();
        let json = served(pods, &value, Shape::Object, Encoding::Json).ok()?;
        Some(serde_json::from_slice::<Value>(&json).unwrap())
    };
    let workload_ref = field(42, &field(1, b"workload"));
    // An ephemeral volume's readOnly had the last number of its message.
    let volume = |more: &[u8]| field(1, &field(2, &field(29, more)));
    for (old, new) in [
        (workload_ref, Vec::new()),
        (volume(&[0x10, 1]), volume(&[])),
    ] {
        assert_eq!(in_json(false, &old).unwrap(), in_json(false, &new).unwrap());
        assert_eq!(in_json(true, &old), None);
    }
    assert_eq!(in_json(false, &field(120, b"from a newer release")), None);
}

#[test]
fn a_slice_without_devices_is_written_as_the_release_that_showed_it_does() {
    let kind = [field(1, b"resource.k8s.io/v1"), field(2, b"ResourceSlice")];
    let spec = field(2, &field(1, b"driver"));
    let value = [b"k8s\0".to_vec(), field(1, &kind.concat()), field(2, &spec)].concat();
    let slices = Definition::built_in("resource.k8s.io", "resourceslices").unwrap();
    assert!(slices.differs_by_release());
    for (minor, devices) in [(34, Some(&Value::Null)), (35, None)] {
        let definition = Definition {
            is_behind_gateway: true,
            minor_release: Some(minor),
            ..slices.clone()
        };
        let catalog = Catalog::of("/registry/", [definition]).unwrap();
        let read = crate::read_from(&catalog, "/apis/resource.k8s.io/v1/resourceslices/s", "");
        let slice = crate::get(&read, &value, 0).unwrap();
        assert_eq!(slice["spec"].get("devices"), devices);
    }
}

#[test]
fn a_template_has_null_for_its_time_of_creation_before_1_34() {
    let kind = [field(1, b"v1"), field(2, b"PodTemplate")];
    let template = field(2, &field(1, &field(8, b"")));
    let value = [
        b"k8s\0".to_vec(),
        field(1, &kind.concat()),
        field(2, &template),
    ]
    .concat();
    for (minor, time) in [(33, Some(&Value::Null)), (34, None)] {
        let definition = Definition {
            is_behind_gateway: true,
            minor_release: Some(minor),
            ..Definition::built_in("", "podtemplates").unwrap().clone()
        };
        let catalog = Catalog::of("/registry/", [definition]).unwrap();
        let read = crate::read_from(&catalog, "/api/v1/namespaces/a/podtemplates/t", "");
        let object = crate::get(&read, &value, 0).unwrap();
        assert_eq!(
            object["template"]["metadata"].get("creationTimestamp"),
            time
        );
    }
}

#[test]
fn only_behind_a_gateway_an_empty_list_of_metadata_has_null_for_its_items() {
    let accept = "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1";
    for (is_behind_gateway, accept, is_null) in [
        (true, accept, true),
        (true, "", false),
        (false, accept, false),
    ] {
        let definition = Definition {
            is_behind_gateway,
            ..Definition::built_in("", "pods").unwrap().clone()
        };
        let catalog = Catalog::of("/registry/", [definition]).unwrap();
        let (read, mut list) = (
            crate::read_from(&catalog, "/api/v1/pods", accept),
            Vec::new(),
        );
        read.renderer().empty_list(&mut list, &Default::default());
        let list: Value = serde_json::from_slice(&list).unwrap();
        assert_eq!(list.get("items").unwrap().is_null(), is_null);
    }
}
