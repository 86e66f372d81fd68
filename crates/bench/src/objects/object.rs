//! Draws what an object holds, whichever encoding it is then written in.

use std::fmt::Write;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::{Distribution, LogNormal};
use twox_hash::XxHash3_64;

use super::cluster_kinds::{self, EndpointSlice, Node, Secret, Service};
use super::{
    Collection, KeyId, OBJECTS_PER_APP, Placement, json, namespace_name, node_name, protobuf,
};
use crate::workload::{Encoding, Kind};

/// The size in JSON of a pod with one environment variable, and of other kinds with no padding.
const SMALLEST_POD_BYTES: u32 = 2680;
const SMALLEST_OTHER_BYTES: u32 = 300;
/// What a service has beyond that.
const SERVICE_SPEC_BYTES: u32 = 370;
/// What JSON puts around an environment variable's name and value.
const VARIABLE_FRAME_BYTES: usize = 23;
const RANDOM_VALUE_BYTES: usize = 128;
const HALF_A_VARIABLE_BYTES: usize = 40;
/// With this, one pod in a thousand is seven times the mean size.
const SIZE_SIGMA: f64 = 0.9;
const LARGEST_TIMES_MEAN: f64 = 20.0;
/// Sets how well pods compress: the share of environment variables that differ between replicas.
const SECRET_SHARE: f64 = 0.45;
pub(super) const CONDITIONS: [&str; 4] =
    ["Initialized", "Ready", "ContainersReady", "PodScheduled"];
const WORDS: [&str; 16] = [
    "billing",
    "catalog",
    "checkout",
    "gateway",
    "identity",
    "inventory",
    "ledger",
    "media",
    "metrics",
    "orders",
    "payments",
    "profile",
    "ranking",
    "search",
    "session",
    "shipping",
];

pub struct Object<'a> {
    pub(super) collection: &'a Collection,
    pub(super) name: String,
    /// Empty for a node.
    pub(super) namespace: String,
    pub(super) uid: String,
    /// Sorted by name.
    pub(super) labels: Vec<(&'static str, String)>,
    /// An annotation that gives a service its size.
    pub(super) applied: Option<String>,
    /// The number of the write, which makes each version of an object unique.
    pub(super) serial: u64,
    pub(super) body: Body,
}

pub(super) enum Body {
    Pod(Box<Pod>),
    Lease { holder: String },
    Settings(String),
    Other(Box<dyn cluster_kinds::Body>),
}

pub(super) struct Pod {
    pub app: String,
    pub owner_uid: String,
    pub image: String,
    pub image_id: String,
    pub container_id: String,
    /// Never empty.
    pub environment: Vec<(String, String)>,
    pub node: String,
    pub host_ip: String,
    pub pod_ip: String,
}

pub(super) fn generator(number: u32, seed: u64) -> SmallRng {
    SmallRng::seed_from_u64(XxHash3_64::oneshot_with_seed(seed, &number.to_le_bytes()))
}

/// The uid that the object at `key` always has.
pub fn uid(seed: u64, key: KeyId) -> String {
    draw_uid(&mut generator(key, seed))
}

impl<'a> Object<'a> {
    /// The object at `key` as write number `serial` leaves it. A key keeps its size and most of its
    /// contents from write to write.
    pub fn new(
        collection: &'a Collection,
        seed: u64,
        key: KeyId,
        placement: Placement,
        serial: u64,
    ) -> Self {
        // One draws what is particular to this object, the other what all replicas of its app share.
        let (mut own, mut shared) = (
            generator(key, seed),
            generator(key / OBJECTS_PER_APP, !seed),
        );
        let (name, uid) = (collection.object_name(key), draw_uid(&mut own));
        let namespace = match collection.kind {
            Kind::Node => String::new(),
            _ => namespace_name(collection.namespace_of(key)),
        };
        let (bytes, random) = (collection.mean_bytes, collection.random);
        let (mut labels, mut applied) = (Vec::new(), None);
        let body = match collection.kind {
            Kind::Pod => {
                let (app, _) = name.rsplit_once('-').expect("a name ends in its key");
                labels.extend([
                    ("app", app.to_owned()),
                    ("owner", word(&mut shared).to_owned()),
                    (
                        "pod-template-hash",
                        format!("{:08x}", shared.random::<u32>()),
                    ),
                ]);
                let pod = Pod::draw(app, placement, collection, &mut own, &mut shared);
                Body::Pod(Box::new(pod))
            }
            Kind::Lease => Body::Lease {
                holder: padding(bytes, random, &mut own),
            },
            Kind::ConfigMap | Kind::Custom => Body::Settings(padding(bytes, random, &mut own)),
            Kind::Service => {
                if placement.has_other_proxy() {
                    labels.push(("service.kubernetes.io/service-proxy-name", "mesh".into()));
                }
                applied = Some(padding(
                    bytes.saturating_sub(SERVICE_SPEC_BYTES),
                    random,
                    &mut own,
                ));
                Body::Other(Box::new(Service::draw(placement.is_headless(), &mut own)))
            }
            Kind::EndpointSlice => {
                labels.extend([
                    (
                        "endpointslice.kubernetes.io/managed-by",
                        "endpointslice-controller.k8s.io".into(),
                    ),
                    ("kubernetes.io/service-name", name.clone()),
                ]);
                if placement.is_headless() {
                    labels.push(("service.kubernetes.io/headless", String::new()));
                }
                Body::Other(Box::new(EndpointSlice::draw(
                    &namespace, bytes, serial, &mut own,
                )))
            }
            Kind::Secret => Body::Other(Box::new(Secret::draw(bytes, &mut own))),
            Kind::Node => {
                labels.push(("kubernetes.io/hostname", name.clone()));
                Body::Other(Box::new(Node::draw(bytes, &mut own)))
            }
        };
        labels.push(("shard", placement.shard.to_string()));
        Self {
            collection,
            name,
            namespace,
            applied,
            uid,
            labels,
            serial,
            body,
        }
    }

    pub fn encode(&self, encoding: Encoding) -> Vec<u8> {
        match encoding {
            Encoding::Json => json::encode(self).into_bytes(),
            Encoding::Protobuf => protobuf::encode(self),
        }
    }
}

impl Pod {
    fn draw(
        app: &str,
        placement: Placement,
        collection: &Collection,
        own: &mut SmallRng,
        shared: &mut SmallRng,
    ) -> Self {
        let team = word(shared);
        let [_, a, b, c] = placement.node.to_be_bytes();
        let [x, y, z] = own.random::<[u8; 3]>();
        let spread =
            LogNormal::new(-SIZE_SIGMA * SIZE_SIGMA / 2.0, SIZE_SIGMA).expect("sigma is positive");
        let room = f64::from(collection.mean_bytes.saturating_sub(SMALLEST_POD_BYTES))
            * spread.sample(own).min(LARGEST_TIMES_MEAN);
        Self {
            app: app.to_owned(),
            owner_uid: draw_uid(shared),
            image: format!(
                "registry.example.com/{team}/{app}:1.{}",
                shared.random::<u8>()
            ),
            image_id: format!("sha256:{}", draw_sha256(shared)),
            container_id: format!("containerd://{}", draw_sha256(own)),
            environment: environment(team, room as usize, collection.random, own, shared),
            node: node_name(placement.node),
            host_ip: format!("10.{a}.{b}.{c}"),
            pod_ip: format!("100.{x}.{y}.{z}"),
        }
    }
}

/// One variable, and as many more as take `room` bytes in JSON.
fn environment(
    team: &str,
    room: usize,
    is_random: bool,
    own: &mut SmallRng,
    shared: &mut SmallRng,
) -> Vec<(String, String)> {
    let mut variables = vec![("TEAM".to_owned(), team.to_owned())];
    let mut used = 0;
    while used + HALF_A_VARIABLE_BYTES < room {
        let (service, team, number) = (word(shared), word(shared), variables.len());
        let (name, value) = if is_random {
            (
                format!("{service}_key_{number}"),
                random_text(RANDOM_VALUE_BYTES, own),
            )
        } else if shared.random_bool(SECRET_SHARE) {
            let token = own.random::<u128>();
            (format!("{service}_token_{number}"), format!("{token:032x}"))
        } else {
            let port = 8000 + shared.random_range(0..16);
            let url = format!("https://{service}.{team}.svc.cluster.local:{port}");
            (format!("{service}_url_{number}"), url)
        };
        used += name.len() + value.len() + VARIABLE_FRAME_BYTES;
        variables.push((name, value));
    }
    variables
}

/// Text that brings an object that is not a pod to about `object_bytes`.
fn padding(object_bytes: u32, is_random: bool, random: &mut impl Rng) -> String {
    let length = object_bytes.saturating_sub(SMALLEST_OTHER_BYTES).max(1) as usize;
    if is_random {
        return random_text(length, random);
    }
    let mut text = String::new();
    while text.len() < length {
        write!(text, "{}-{:x}.", word(random), random.random::<u8>())
            .expect("writing to a string cannot fail");
    }
    text.truncate(length);
    text
}

fn random_text(length: usize, random: &mut impl Rng) -> String {
    Alphanumeric.sample_string(random, length)
}

pub(super) fn word(random: &mut impl Rng) -> &'static str {
    WORDS[random.random_range(0..WORDS.len())]
}

pub(super) fn draw_uid(random: &mut impl Rng) -> String {
    let hex = format!("{:032x}", random.random::<u128>());
    [
        &hex[..8],
        &hex[8..12],
        &hex[12..16],
        &hex[16..20],
        &hex[20..],
    ]
    .join("-")
}

pub(super) fn draw_sha256(random: &mut impl Rng) -> String {
    let [high, low] = random.random::<[u128; 2]>();
    format!("{high:032x}{low:032x}")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::objects::{Catalog, fingerprint, placement, uid_hash};
    use crate::workload;

    #[test]
    fn pods_average_their_size_and_compress_about_fivefold() {
        let catalog = Catalog::new(&workload::load("tidewater", &[], 1.0).unwrap(), 1);
        let pod = |key| {
            let placed = Placement {
                node: key * 7,
                shard: 3,
                uid_hash: 0,
            };
            Object::new(&catalog.collections[0], 1, key, placed, key.into()).encode(Encoding::Json)
        };
        let all: Vec<u8> = (0..4000).flat_map(pod).collect();
        assert!(
            (4800..5200).contains(&(all.len() / 4000)),
            "{}",
            all.len() / 4000
        );
        let deflated = all.chunks(64 << 10).map(|block| {
            let mut encoder =
                flate2::write::DeflateEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(block).unwrap();
            encoder.finish().unwrap().len()
        });
        let ratio = all.len() as f64 / deflated.sum::<usize>() as f64;
        assert!((4.5..5.5).contains(&ratio), "{ratio}");
    }

    /// The mean size of a collection's objects, and that size in gzip.
    fn sizes(set: &[String], name: &str, encoding: Encoding) -> [usize; 2] {
        let catalog = Catalog::new(&workload::load("nodes", set, 1.0).unwrap(), 1);
        let collection = catalog
            .collections
            .iter()
            .find(|each| each.name == name)
            .unwrap();
        let object = |key| {
            let placed = Placement {
                shard: (key % 1000) as u16,
                ..Placement::default()
            };
            Object::new(collection, 1, key, placed, key.into()).encode(encoding)
        };
        let all: Vec<u8> = collection
            .keys
            .clone()
            .take(1000)
            .flat_map(object)
            .collect();
        let mut encoder =
            flate2::write::DeflateEncoder::new(Vec::new(), flate2::Compression::new(2));
        encoder.write_all(&all).unwrap();
        [all.len(), encoder.finish().unwrap().len()].map(|bytes| bytes / 1000)
    }

    #[test]
    fn a_node_copies_ten_megabytes_that_compress_less_than_fourfold() {
        let [services, slices] =
            ["services", "slices"].map(|name| sizes(&[], name, Encoding::Protobuf));
        let [plain, gzip] = [0, 1].map(|form| 2000 * (2 * services[form] + slices[form]));
        assert!(
            plain > 10_000_000 && gzip > 2_750_000,
            "{services:?} {slices:?}"
        );
    }

    #[test]
    fn every_kind_has_about_its_mean_bytes_in_json_and_random_ones_compress_poorly() {
        for name in ["pods", "services", "slices", "secrets", "settings", "nodes"] {
            let set =
                ["mean_bytes=9000", "random=true"].map(|key| format!("collections.{name}.{key}"));
            let [plain, gzip] = sizes(&set, name, Encoding::Json);
            assert!((8500..9500).contains(&plain), "{name} {plain}");
            // These have no filling: all their text has a meaning.
            assert!(
                matches!(name, "slices" | "nodes") || gzip > plain * 2 / 5,
                "{name} {gzip}"
            );
        }
    }

    #[test]
    fn readers_can_identify_and_place_every_kind_in_both_encodings() {
        let mut catalog = Catalog::new(&workload::load("tidewater", &[], 1.0).unwrap(), 1);
        use Kind::*;
        for kind in [
            Pod,
            ConfigMap,
            Lease,
            Custom,
            Service,
            EndpointSlice,
            Secret,
            Node,
        ] {
            catalog.collections[0].kind = kind;
            let placed = Placement {
                node: if kind == Kind::Pod { 17 } else { 0 },
                shard: 5,
                uid_hash: uid_hash(uid(1, 42).as_bytes()),
            };
            let object = Object::new(&catalog.collections[0], 1, 42, placed, 9);
            for value in [Encoding::Json, Encoding::Protobuf].map(|each| object.encode(each)) {
                assert_eq!(fingerprint(&value).unwrap().key, 42);
                // Only a pod is selected by its node.
                let node = if kind == Pod {
                    placement(&value).node
                } else {
                    0
                };
                assert_eq!(
                    Placement {
                        node,
                        ..placement(&value)
                    },
                    placed
                );
            }
            let (text, ending) = (json::encode(&object), json::ending(kind));
            serde_json::from_str::<serde_json::Value>(&text).unwrap();
            assert_eq!(text.find(ending), Some(text.len() - ending.len()));
        }
    }
}
