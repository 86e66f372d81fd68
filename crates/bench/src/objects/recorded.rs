//! Pods and leases that are made from what a real control plane stored. `recorded/README.md`
//! describes the recording.
//!
//! An object is a recorded one in which every text that differs between objects has been replaced by
//! another of the same length, so protobuf's counts stay right. Only the name and the label `shard`
//! may change their length.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use memchr::memmem;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use twox_hash::XxHash3_64;

use super::object::generator;
use super::wire::Message;
use super::{
    Collection, KeyId, OBJECTS_PER_APP, Placement, json, namespace_name, node_name, protobuf, uid,
};
use crate::workload::{Encoding, Kind};

const FILE: &[u8] = include_bytes!("../../recorded/workloads.jsonl.zst");
const FORMAT: u32 = 1;
/// As many as the six digits in a recorded node's name can number.
pub const MOST_NODES: u32 = 1_000_000;
/// The stages at which a write leaves a pod, each with its weight. A lease is always `ready`.
const POD_STAGES: [(&str, u32); 5] = [
    ("ready", 70),
    ("unready", 12),
    ("restarted", 12),
    ("starting", 3),
    ("terminating", 3),
];
const OLDEST_SECONDS: u64 = 60 * 24 * 3600;
/// What Kubernetes makes its suffixes and hashes of.
const LETTERS: &[u8] = b"bcdfghjklmnpqrstvwxz2456789";
const HEX_DIGITS: &[u8] = b"0123456789abcdef";
/// The nanoseconds of all these take five bytes in protobuf.
const MICROSECONDS: std::ops::Range<u64> = 300_000..1_000_000;

/// A line of the file.
#[derive(Deserialize)]
struct Line {
    resource: String,
    key: String,
    stage: String,
    json: String,
    /// Each character stands for one byte.
    protobuf: String,
    #[serde(default)]
    varying: BTreeMap<String, Meaning>,
}

/// What a varying text is. An app's replicas share those of the app.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Meaning {
    Uid,
    Name,
    App,
    Namespace,
    Node,
    NodeAddress,
    OwnAddress,
    OwnHex,
    OwnLetters,
    AppHex,
    AppLetters,
    Time,
    Microseconds,
}

impl Meaning {
    /// How such a text appears in an encoding.
    fn encode(self, text: &str, encoding: Encoding) -> Vec<u8> {
        match (self, encoding) {
            (Self::Time, Encoding::Protobuf) => {
                let since = parse_time(text).duration_since(SystemTime::UNIX_EPOCH);
                let seconds = since.expect("it is after 1970").as_secs();
                Message::new().with_number(1, seconds).0
            }
            (Self::Microseconds, Encoding::Protobuf) => {
                let microseconds: u64 = text.parse().expect("it is a number");
                Message::new().with_number(2, 1000 * microseconds).0
            }
            _ => text.into(),
        }
    }
}

fn parse_time(text: &str) -> SystemTime {
    humantime::parse_rfc3339_weak(text).expect("it is a time")
}

struct Varying {
    meaning: Meaning,
    text: String,
    /// Whether the stage before lacked it. Each write draws such a text anew.
    is_new: bool,
    /// Where it begins, in each encoding.
    places: [Vec<usize>; 2],
}

/// An object at one stage of its life.
struct Stage {
    encoded: [Vec<u8>; 2],
    varying: Vec<Varying>,
}

impl Stage {
    fn new(line: &Line, before: Option<&Line>) -> Self {
        let encoded = Encoding::ALL.map(|encoding| match encoding {
            Encoding::Json => line.json.as_bytes().to_vec(),
            Encoding::Protobuf => line.protobuf.chars().map(|byte| byte as u8).collect(),
        });
        let varying = line.varying.iter().map(|(text, &meaning)| Varying {
            meaning,
            text: text.clone(),
            is_new: before.is_some_and(|before| !before.varying.contains_key(text)),
            places: Encoding::ALL.map(|encoding| {
                let needle = meaning.encode(text, encoding);
                memmem::find_iter(&encoded[encoding as usize], &needle).collect()
            }),
        });
        let varying = varying.collect();
        Self { encoded, varying }
    }
}

/// The stages of one recorded object, by name.
struct Template(BTreeMap<String, Stage>);

impl Template {
    fn json_bytes(&self) -> usize {
        self.0["ready"].encoded[Encoding::Json as usize].len()
    }
}

/// By resource, with the smallest first.
static TEMPLATES: LazyLock<BTreeMap<String, Vec<Template>>> = LazyLock::new(|| {
    let text = zstd::decode_all(FILE).expect("the recording is zstd");
    let (header, lines) = text.split_at(memchr::memchr(b'\n', &text).expect("it has a header"));
    let header: serde_json::Value = serde_json::from_slice(header).expect("its header is JSON");
    assert_eq!(header["format"], FORMAT, "the recording's format");
    let lines = serde_json::Deserializer::from_slice(lines).into_iter::<Line>();
    let lines = lines.map(|line| line.expect("the recording is valid"));
    let lines = Vec::from_iter(lines.filter(|line| !line.varying.is_empty()));
    let mut templates = BTreeMap::<_, Vec<_>>::new();
    for life in lines.chunk_by(|one, next| one.key == next.key) {
        let before = std::iter::once(None).chain(life.iter().map(Some));
        let stage = |(line, before): (&Line, _)| (line.stage.clone(), Stage::new(line, before));
        let template = Template(life.iter().zip(before).map(stage).collect());
        let resource = life[0].resource.clone();
        templates.entry(resource).or_default().push(template);
    }
    for of_resource in templates.values_mut() {
        of_resource.sort_by_key(Template::json_bytes);
    }
    templates
});

fn templates(kind: Kind) -> &'static [Template] {
    match kind {
        Kind::Pod => &TEMPLATES["pods"],
        Kind::Lease => &TEMPLATES["leases"],
        _ => &[],
    }
}

/// How many of the smallest templates to leave out, so that the rest have at least this mean size in
/// JSON. `None` if the recording has nothing that large of this kind.
pub fn smallest_to_skip(kind: Kind, mean_bytes: u32) -> Option<usize> {
    let all = templates(kind);
    (0..all.len()).find(|&skipped| {
        let total: usize = all[skipped..].iter().map(Template::json_bytes).sum();
        total / (all.len() - skipped) >= mean_bytes as usize
    })
}

/// About the size of the largest object of a kind, in JSON.
pub fn largest_bytes(kind: Kind) -> u32 {
    (templates(kind).last()).map_or(0, |largest| largest.json_bytes() as u32)
}

pub struct Recorded<'a> {
    collection: &'a Collection,
    name: String,
    shard: u16,
    stage: &'static Stage,
    /// One for each of the stage's varying texts.
    replacements: Vec<String>,
}

impl<'a> Recorded<'a> {
    /// The object at `key` as write number `serial` leaves it. The write's number is in its newest
    /// times, which makes each version unique.
    pub fn new(
        collection: &'a Collection,
        seed: u64,
        key: KeyId,
        placement: Placement,
        serial: u64,
    ) -> Self {
        let (name, app) = (collection.object_name(key), key / OBJECTS_PER_APP);
        let skipped = collection.recorded.expect("the collection is recorded");
        let template = templates(collection.kind)[skipped..].choose(&mut generator(app, !seed));
        let of_write = XxHash3_64::oneshot_with_seed(seed, &serial.to_le_bytes());
        let stages = match collection.kind {
            Kind::Pod => &POD_STAGES[..],
            _ => &POD_STAGES[..1],
        };
        let stage = stages.choose_weighted(&mut generator(key, of_write), |(_, weight)| *weight);
        let stage = &template.expect("some are left").0[stage.expect("they have weights").0];
        let age = Duration::from_secs(generator(key, seed).random_range(0..OLDEST_SECONDS));
        let replace = |varying: &Varying| {
            let text = &varying.text;
            // Seeded by the recorded text, so that it has the same replacement at every stage.
            let draw = |number, seed| {
                generator(number, XxHash3_64::oneshot_with_seed(seed, text.as_bytes()))
            };
            let own = || draw(key, if varying.is_new { of_write } else { seed });
            match varying.meaning {
                Meaning::Uid => uid(seed, key),
                Meaning::Name | Meaning::App => name[..text.len()].to_owned(),
                Meaning::Namespace => namespace_name(collection.namespace_of(key)),
                Meaning::Node => node_name(placement.node),
                Meaning::NodeAddress => address(generator(placement.node, seed)),
                Meaning::OwnAddress => address(own()),
                Meaning::OwnHex => respell(text, HEX_DIGITS, own()),
                Meaning::OwnLetters => respell(text, LETTERS, own()),
                Meaning::AppHex => respell(text, HEX_DIGITS, draw(app, !seed)),
                Meaning::AppLetters => respell(text, LETTERS, draw(app, !seed)),
                Meaning::Microseconds => own().random_range(MICROSECONDS).to_string(),
                Meaning::Time => {
                    let time = match varying.is_new {
                        true => parse_time(text) + Duration::from_secs(serial),
                        false => parse_time(text) - age,
                    };
                    humantime::format_rfc3339_seconds(time).to_string()[..text.len()].to_owned()
                }
            }
        };
        Self {
            collection,
            replacements: stage.varying.iter().map(replace).collect(),
            name,
            shard: placement.shard,
            stage,
        }
    }

    pub fn encode(&self, encoding: Encoding) -> Vec<u8> {
        let mut value = self.stage.encoded[encoding as usize].clone();
        for (varying, text) in self.stage.varying.iter().zip(&self.replacements) {
            let bytes = varying.meaning.encode(text, encoding);
            for &place in &varying.places[encoding as usize] {
                value[place..][..bytes.len()].copy_from_slice(&bytes);
            }
        }
        let shard = self.shard.to_string();
        match encoding {
            Encoding::Json => json::with_name_and_shard(value, &self.name, &shard),
            Encoding::Protobuf => {
                protobuf::with_name_and_shard(self.collection, &value, &self.name, &shard)
            }
        }
    }
}

/// As long as the recorded ones.
fn address(mut random: SmallRng) -> String {
    let [b, c, d] = [(); 3].map(|()| random.random_range(100..255));
    format!("10.{b}.{c}.{d}")
}

/// Draws every character but the hyphens from `alphabet`.
fn respell(text: &str, alphabet: &[u8], mut random: SmallRng) -> String {
    let draw = |character| match character {
        '-' => '-',
        _ => char::from(alphabet[random.random_range(0..alphabet.len())]),
    };
    text.chars().map(draw).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use serde_json::Value;

    use super::*;
    use crate::objects::{Catalog, fingerprint, placement, uid_hash};
    use crate::workload;

    fn collection(name: &str, set: &[String]) -> Collection {
        let catalog = Catalog::new(&workload::load(name, set, 1.0).unwrap(), 1);
        catalog.collections[0].clone()
    }

    fn value(collection: &Collection, key: KeyId, serial: u64, encoding: Encoding) -> Vec<u8> {
        Recorded::new(collection, 1, key, Placement::default(), serial).encode(encoding)
    }

    /// Of one pod of each of many apps, in order.
    fn sizes(set: &[String], encoding: Encoding) -> Vec<usize> {
        let pods = collection("real-pods", set);
        let size = |app: u32| value(&pods, app * OBJECTS_PER_APP, app.into(), encoding).len();
        let mut sizes = Vec::from_iter((0..5000).map(size));
        sizes.sort_unstable();
        sizes
    }

    fn mean(sizes: &[usize]) -> usize {
        sizes.iter().sum::<usize>() / sizes.len()
    }

    #[test]
    fn pods_are_as_large_as_real_ones_and_a_higher_mean_keeps_to_the_largest() {
        let [json, protobuf] = Encoding::ALL.map(|encoding| sizes(&[], encoding));
        assert!((8800..10_000).contains(&mean(&json)), "{}", mean(&json));
        assert!((6100..6900).contains(&mean(&protobuf)));
        assert!((33_000..36_000).contains(protobuf.last().unwrap()));
        let large = sizes(
            &["collections.pods.mean_bytes=20000".into()],
            Encoding::Json,
        );
        assert!((19_500..23_000).contains(&mean(&large)), "{}", mean(&large));
    }

    #[test]
    fn readers_can_identify_and_place_every_pod_in_both_encodings() {
        let pods = collection("real-pods", &[]);
        for key in (0..20_000).step_by(19) {
            let placed = Placement {
                node: key / 3,
                shard: (key % 1000) as u16,
                uid_hash: uid_hash(uid(1, key).as_bytes()),
            };
            let pod = Recorded::new(&pods, 1, key, placed, key.into());
            for value in Encoding::ALL.map(|encoding| pod.encode(encoding)) {
                assert_eq!(fingerprint(&value).unwrap().key, key);
                assert_eq!(placement(&value), placed);
            }
        }
    }

    #[test]
    fn no_two_writes_of_an_object_are_equal() {
        for name in ["footprint", "footprint-leases"] {
            let collection = collection(name, &[]);
            for (key, encoding) in (0..2000).step_by(20).zip(Encoding::ALL.iter().cycle()) {
                let versions = (0..100).map(|serial| value(&collection, key, serial, *encoding));
                assert_eq!(BTreeSet::from_iter(versions).len(), 100, "{name} {key}");
            }
        }
    }

    #[test]
    fn a_write_changes_only_status_and_replicas_share_only_what_their_owner_gives_them() {
        let pods = collection("real-pods", &[]);
        let pod = |key, serial| -> Value {
            serde_json::from_slice(&value(&pods, key, serial, Encoding::Json)).unwrap()
        };
        for key in (0..4000).step_by(2 * OBJECTS_PER_APP as usize) {
            let (first, later) = (pod(key, 1), pod(key, key.into()));
            let (replica, stranger) = (pod(key + 1, 1), pod(key + OBJECTS_PER_APP, 1));
            for (field, replicas_share_it) in [
                ("/metadata/ownerReferences", true),
                ("/metadata/labels", true),
                ("/metadata/creationTimestamp", false),
                ("/metadata/uid", false),
                ("/spec", false),
            ] {
                let own = first.pointer(field);
                assert_eq!(own, later.pointer(field), "{field}");
                assert_eq!(own == replica.pointer(field), replicas_share_it, "{field}");
                assert_ne!(own, stranger.pointer(field), "{field}");
            }
        }
    }
}
