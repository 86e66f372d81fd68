//! Objects as Kubernetes' protobuf, written exactly as kube-apiserver would: in the order of the
//! field numbers, and with every field that is not a pointer in Go, even when it is empty. The
//! numbers are those of `k8s.io/api`, and `json.rs` shows the same objects with their fields' names.

use super::fingerprint::digest;
use super::object::{Body, CONDITIONS, Object, Pod};
use super::wire::{Message, at, repeated, take_field};
use super::{Collection, Fingerprint, Placement, decimal, key_of, uid_hash};

const MAGIC: &[u8] = b"k8s\0";
/// An envelope's content encoding and content type, both empty.
pub const ENVELOPE_END: &[u8] = b"\x1a\0\x22\0";
const UNIX_TIME: u64 = 1_773_480_413;

/// Where an envelope has its object.
pub const OBJECT: u32 = 2;
/// Where every object and every list has its metadata.
pub const METADATA: u32 = 1;
const NAME: u32 = 1;
const UID: u32 = 5;
pub const RESOURCE_VERSION: u32 = 6;
const LABELS: u32 = 11;
pub const ANNOTATIONS: u32 = 12;
const NODE_NAME: [u32; 2] = [2, 10];

/// An envelope up to its object.
pub fn opening(api_version: &str, kind: &str) -> Vec<u8> {
    Message(MAGIC.to_vec()).with(1, pair(api_version, kind)).0
}

/// The object in an envelope. `None` for any other value.
pub fn unwrap(envelope: &[u8]) -> Option<&[u8]> {
    Some(at(envelope.strip_prefix(MAGIC)?, &[OBJECT]))
}

/// The value of a map's entry.
pub fn entry<'a>(message: &'a [u8], map: u32, name: &str) -> Option<&'a [u8]> {
    repeated(message, map)
        .find(|entry| at(entry, &[1]) == name.as_bytes())
        .map(|entry| at(entry, &[2]))
}

/// Of an object without its envelope. The digest covers everything but the `resourceVersion`.
pub fn fingerprint(mut object: &[u8]) -> Option<Fingerprint> {
    let (METADATA, metadata) = take_field(&mut object)? else {
        return None;
    };
    let mut after = metadata;
    let (before, version) = loop {
        let before = &metadata[..metadata.len() - after.len()];
        if let (RESOURCE_VERSION, version) = take_field(&mut after)? {
            break (before, version);
        }
    };
    let metadata_bytes = (before.len() + after.len()).to_le_bytes();
    Some(Fingerprint {
        key: key_of(at(metadata, &[NAME]))?,
        revision: if version.is_empty() {
            0
        } else {
            decimal(version)?
        },
        digest: digest([&metadata_bytes, before, after, object]),
    })
}

pub(super) fn placement(object: &[u8]) -> Placement {
    let metadata = at(object, &[METADATA]);
    let node = at(object, &NODE_NAME).strip_prefix(b"node-");
    Placement {
        node: node.and_then(decimal).unwrap_or(0),
        shard: entry(metadata, LABELS, "shard")
            .and_then(decimal)
            .unwrap_or(0),
        uid_hash: uid_hash(at(metadata, &[UID])),
    }
}

pub(super) fn encode(object: &Object) -> Vec<u8> {
    let bare = Message::new().with(METADATA, metadata(object));
    let bare = match &object.body {
        Body::Pod(pod) => bare.with(2, pod_spec(pod)).with(3, pod_status(pod)),
        Body::Lease { holder } => bare.with(2, one(holder).with_number(2, 40)),
        Body::Other(body) => body.add_protobuf(bare),
        Body::Settings(settings) => {
            bare.with_each(2, [pair("settings", settings), pair("version", "stable")])
        }
    };
    wrap(object.collection, bare)
}

/// Replaces the name of the object in an envelope, and its label `shard` if it has one.
pub(super) fn with_name_and_shard(
    collection: &Collection,
    envelope: &[u8],
    name: &str,
    shard: &str,
) -> Vec<u8> {
    let mut rest = unwrap(envelope).expect("it is an envelope");
    let (_, mut fields) = take_field(&mut rest).expect("an object begins with its metadata");
    let mut metadata = Message::new();
    while let (from, Some((number, value))) = (fields, take_field(&mut fields)) {
        match number {
            NAME => metadata = metadata.with(NAME, name),
            LABELS if at(value, &[1]) == b"shard" => {
                metadata = metadata.with(LABELS, pair("shard", shard));
            }
            _ => metadata.0.extend(&from[..from.len() - fields.len()]),
        }
    }
    let mut bare = Message::new().with(METADATA, metadata);
    bare.0.extend(rest);
    wrap(collection, bare)
}

fn wrap(collection: &Collection, bare: Message) -> Vec<u8> {
    let opening = opening(&collection.api_version(), &collection.kind_name);
    let mut envelope = Message(opening).with(OBJECT, bare).0;
    envelope.extend_from_slice(ENVELOPE_END);
    envelope
}

pub(super) fn one(first: impl AsRef<[u8]>) -> Message {
    Message::new().with(1, first)
}

pub(super) fn pair(first: impl AsRef<[u8]>, second: impl AsRef<[u8]>) -> Message {
    one(first).with(2, second)
}

pub(super) fn time() -> Message {
    Message::new().with_number(1, UNIX_TIME).with_number(2, 0)
}

fn metadata(object: &Object) -> Message {
    let labels = object.labels.iter().map(|(name, value)| pair(name, value));
    let metadata = pair(&object.name, "")
        .with(3, &object.namespace)
        .with(4, "")
        .with(UID, &object.uid)
        .with(RESOURCE_VERSION, "")
        .with_number(7, 0)
        .with(8, time())
        .with_each(LABELS, labels)
        .with_each(
            ANNOTATIONS,
            object.applied.iter().map(|text| pair("applied", text)),
        )
        .with(ANNOTATIONS, pair("write", object.serial.to_string()));
    let Body::Pod(pod) = &object.body else {
        return metadata;
    };
    let owner = one("ReplicaSet")
        .with(3, &pod.app)
        .with(4, &pod.owner_uid)
        .with(5, "apps/v1")
        .with_number(6, 1)
        .with_number(7, 1);
    metadata.with(13, owner)
}

fn pod_spec(pod: &Pod) -> Message {
    let volume = pair("scratch", Message::new().with(2, one("")));
    let toleration = pair("node.kubernetes.io/not-ready", "Exists")
        .with(3, "")
        .with(4, "NoExecute")
        .with_number(5, 300);
    pair(volume, container(pod))
        .with(3, "Always")
        .with_number(4, 30)
        .with(6, "ClusterFirst")
        .with(8, &pod.app)
        .with(9, &pod.app)
        .with(10, &pod.node)
        .with_number(11, 0)
        .with_number(12, 0)
        .with_number(13, 0)
        .with(14, "")
        .with(16, "")
        .with(17, "")
        .with(19, "default-scheduler")
        .with(22, toleration)
        .with(24, "")
        .with_number(25, 0)
        .with_number(30, 1)
        .with(31, "PreemptLowerPriority")
}

fn container(pod: &Pod) -> Message {
    let port = one("http")
        .with_number(2, 0)
        .with_number(3, 8080)
        .with(4, "TCP")
        .with(5, "");
    let environment = pod
        .environment
        .iter()
        .map(|(name, value)| pair(name, value));
    let amounts = |cpu, memory| [pair("cpu", one(cpu)), pair("memory", one(memory))];
    let resources = Message::new()
        .with_each(1, amounts("2", "1Gi"))
        .with_each(2, amounts("250m", "256Mi"));
    let mount = one("scratch")
        .with_number(2, 0)
        .with(3, "/scratch")
        .with(4, "")
        .with(6, "");
    let probed_port = Message::new()
        .with_number(1, 0)
        .with_number(2, 8080)
        .with(3, "");
    let http_get = pair("/ready", probed_port).with(3, "").with(4, "HTTP");
    let readiness_probe = one(Message::new().with(2, http_get))
        .with_number(2, 0)
        .with_number(3, 1)
        .with_number(4, 10)
        .with_number(5, 1)
        .with_number(6, 3);
    pair("main", &pod.image)
        .with(5, "")
        .with(6, port)
        .with_each(7, environment)
        .with(8, resources)
        .with(9, mount)
        .with(11, readiness_probe)
        .with(13, "/dev/termination-log")
        .with(14, "IfNotPresent")
        .with_number(16, 0)
        .with_number(17, 0)
        .with_number(18, 0)
        .with(20, "File")
}

fn pod_status(pod: &Pod) -> Message {
    let condition = |name| {
        pair(name, "True")
            .with(3, "")
            .with(4, time())
            .with(5, "")
            .with(6, "")
            .with_number(7, 0)
    };
    let running = Message::new().with(2, one(time()));
    let container_status = pair("main", running)
        .with(3, "")
        .with_number(4, 1)
        .with_number(5, 0)
        .with(6, &pod.image)
        .with(7, &pod.image_id)
        .with(8, &pod.container_id)
        .with_number(9, 1);
    one("Running")
        .with_each(2, CONDITIONS.map(condition))
        .with(3, "")
        .with(4, "")
        .with(5, &pod.host_ip)
        .with(6, &pod.pod_ip)
        .with(7, time())
        .with(8, container_status)
        .with(9, "Burstable")
        .with(11, "")
        .with(12, one(&pod.pod_ip))
        .with(14, "")
        .with(16, one(&pod.host_ip))
        .with_number(17, 0)
}
