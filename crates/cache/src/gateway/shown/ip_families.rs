//! Finds the services whose form depends on `--service-cluster-ip-range`.
//!
//! kube-apiserver gives its primary IP family to a headless service that is stored with none, as
//! before 1.21. It does not tell which family that is, so the record of defaults cannot name it.

use tidemark_gateway::protobuf;
use tidemark_history::KeyRange;
use tidemark_kube::Collection;
use tidemark_mirror::Snapshot;

const CLUSTER_IP: [u32; 2] = [2, 3];
const IP_FAMILIES: [u32; 2] = [2, 19];

/// Whether `stored` has such a service in `collection`.
pub fn may_be_defaulted(collection: &Collection, stored: &Snapshot) -> bool {
    let keys = KeyRange::prefix(collection.prefix.as_bytes());
    collection.resource() == "services"
        && (stored.range(&keys)).any(|service| may_take_primary_family(&service.value.read()))
}

/// A value that cannot be read, such as an encrypted one, may.
fn may_take_primary_family(service: &[u8]) -> bool {
    if let Some(service) = protobuf::unwrap_envelope(service) {
        return protobuf::contains(service, &CLUSTER_IP, "None")
            && protobuf::bytes(service, &IP_FAMILIES).is_empty();
    }
    serde_json::from_slice(service).map_or(true, |service: serde_json::Value| {
        service["spec"]["clusterIP"] == "None" && service["spec"]["ipFamilies"][0].is_null()
    })
}

#[test]
fn only_a_headless_service_without_families_or_an_unreadable_one_may_take_the_primary_family() {
    let cases: [(&[u8], bool); 7] = [
        (b"k8s\0\x12\x08\x12\x06\x1a\x04None", true),
        (b"k8s\0\x12\x0f\x12\x0d\x1a\x04None\x9a\x01\x04IPv4", false),
        (b"k8s\0\x12\x0c\x12\x0a\x1a\x0810.0.0.1", false),
        (br#"{"spec":{"clusterIP":"None","ipFamilies":[]}}"#, true),
        (
            br#"{"spec":{"clusterIP":"None","ipFamilies":["IPv4"]}}"#,
            false,
        ),
        (br#"{"spec":{"clusterIP":"10.0.0.1"}}"#, false),
        (b"k8s:enc:kms:v2:", true),
    ];
    for (service, expected) in cases {
        let text = service.escape_ascii();
        assert_eq!(may_take_primary_family(service), expected, "{text}");
    }
}
