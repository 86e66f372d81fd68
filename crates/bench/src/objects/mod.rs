//! The simulated fleet's objects: which keys exist, what they hold, and how readers select them.

mod cluster_kinds;
mod fingerprint;
pub mod json;
mod object;
pub mod protobuf;
pub mod recorded;
pub mod wire;

use std::hash::Hasher;
use std::ops::Range;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::workload::{Class, Encoding, Kind, Select, Workload};
pub use fingerprint::{Contents, Fingerprint, fingerprint, placement};
pub use object::{Object, uid};
use recorded::Recorded;

/// Numbers every key of every collection. Within a collection, this is also the store's key order.
pub type KeyId = u32;
pub type Revision = i64;

/// Values of the `shard` label.
pub const SHARDS: u16 = 1000;
/// Every namespace that the simulator writes to begins with this.
pub const NAMESPACE_PREFIX: &str = "bench-";
/// As many as their five digits can name.
pub const NAMESPACES: u32 = 100_000;
const PODS_PER_NAMESPACE: u32 = 2000;
const OTHERS_PER_NAMESPACE: u32 = 200;
const OBJECTS_PER_APP: u32 = 20;
const CUSTOM_GROUP: &str = "bench.tidemark.dev";

/// What selectors can see of an object, besides its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub node: u32,
    /// The value of the label `shard`.
    pub shard: u16,
    pub uid_hash: u32,
}

impl Placement {
    /// For a service or an endpoint slice: whether it has no cluster IP. One in twenty is so.
    pub fn is_headless(self) -> bool {
        self.shard.is_multiple_of(20)
    }

    /// For a service: whether a label gives it to another proxy than kube-proxy.
    pub fn has_other_proxy(self) -> bool {
        self.shard % 100 == 1
    }
}

/// The upper half of the hash that Kubernetes' `shardSelector` goes by.
pub fn uid_hash(uid: &[u8]) -> u32 {
    let mut hasher = fnv::FnvHasher::default();
    hasher.write(uid);
    (hasher.finish() >> 32) as u32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selector {
    /// The collection's position in the catalog.
    pub collection: u16,
    pub filter: Filter,
    /// The encoding in which the objects arrive.
    pub encoding: Encoding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    All,
    Node(u32),
    Namespace(u32),
    Name(KeyId),
    ShardEquals(u16),
    ShardBelow(u16),
    ShardDiffers(u16),
    /// Services that have a cluster IP, or the endpoint slices of such.
    NotHeadless,
    /// Services that have a cluster IP and no other proxy.
    Proxied,
    /// Both ends are included.
    UidHash {
        first: u32,
        last: u32,
    },
}

impl Filter {
    /// The part of the filter that `Collection::keys_for` leaves undecided.
    pub fn admits(self, placement: Placement) -> bool {
        match self {
            Self::All | Self::Namespace(_) | Self::Name(_) => true,
            Self::Node(node) => placement.node == node,
            Self::ShardEquals(shard) => placement.shard == shard,
            Self::ShardBelow(shard) => placement.shard < shard,
            Self::ShardDiffers(shard) => placement.shard != shard,
            Self::NotHeadless => !placement.is_headless(),
            Self::Proxied => !placement.is_headless() && !placement.has_other_proxy(),
            Self::UidHash { first, last } => (first..=last).contains(&placement.uid_hash),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Collection {
    /// Its name in the workload, which copies share.
    pub name: String,
    pub kind: Kind,
    pub kind_name: String,
    pub group: String,
    pub plural: String,
    pub stored: Encoding,
    /// Whether some reader asks for the other encoding.
    pub converted: bool,
    /// Includes some spare keys, for creations.
    pub keys: Range<KeyId>,
    pub objects: u32,
    pub mean_bytes: u32,
    pub writes_per_second: f64,
    pub random: bool,
    /// If its objects are made from recorded ones, how many of the smallest are left out.
    pub recorded: Option<usize>,
}

impl Collection {
    /// Draws the object at `key` as write number `serial` leaves it, to be written in any encoding.
    pub fn draw(
        &self,
        seed: u64,
        key: KeyId,
        placement: Placement,
        serial: u64,
    ) -> Box<dyn Fn(Encoding) -> Vec<u8> + '_> {
        if self.recorded.is_some() {
            let object = Recorded::new(self, seed, key, placement, serial);
            Box::new(move |encoding| object.encode(encoding))
        } else {
            let object = Object::new(self, seed, key, placement, serial);
            Box::new(move |encoding| object.encode(encoding))
        }
    }

    pub fn api_version(&self) -> String {
        match self.group.as_str() {
            "" => "v1".into(),
            group => format!("{group}/v1"),
        }
    }

    pub fn key_prefix(&self) -> String {
        match self.kind {
            Kind::Custom => format!("/registry/{}/{}/", self.group, self.plural),
            Kind::Service => "/registry/services/specs/".into(),
            Kind::Node => "/registry/minions/".into(),
            _ => format!("/registry/{}/", self.plural),
        }
    }

    /// What a cache's `--collections` must say for it to be served, if anything.
    pub fn declaration(&self) -> Option<String> {
        let (group, kind, plural) = (&self.group, &self.kind_name, &self.plural);
        match self.kind {
            Kind::Secret => Some(format!("[[collection]]\nplural = {plural:?}\n")),
            Kind::Custom => Some(format!(
                "[[collection]]\ngroup = {group:?}\nversion = \"v1\"\nkind = {kind:?}\nplural = {plural:?}\nprefix = \"{group}/{plural}\"\n"
            )),
            _ => None,
        }
    }

    /// Such kinds are read within their one namespace, which keeps out the objects that
    /// kube-apiserver makes for itself.
    pub fn has_one_namespace(&self) -> bool {
        matches!(self.kind, Kind::ConfigMap | Kind::Lease | Kind::Custom)
    }

    /// Nodes have no namespace, and count as being in the first.
    pub fn namespace_of(&self, key: KeyId) -> u32 {
        (key - self.keys.start) / self.keys_per_namespace()
    }

    fn keys_per_namespace(&self) -> u32 {
        match self.kind {
            Kind::Pod => PODS_PER_NAMESPACE,
            Kind::Service | Kind::EndpointSlice | Kind::Secret => OTHERS_PER_NAMESPACE,
            _ => self.keys.len() as u32,
        }
    }

    pub fn object_name(&self, key: KeyId) -> String {
        match self.kind {
            Kind::Node => format!("{}-{key:08}", namespace_name(0)),
            _ => format!("app-{:07}-{key:08}", key / OBJECTS_PER_APP),
        }
    }

    /// What the storage keys of a namespace's objects begin with.
    pub fn namespace_prefix(&self, namespace: u32) -> String {
        let separator = if self.kind == Kind::Node { '-' } else { '/' };
        format!(
            "{}{}{separator}",
            self.key_prefix(),
            namespace_name(namespace)
        )
    }

    pub fn storage_key(&self, key: KeyId) -> String {
        let prefix = match self.kind {
            Kind::Node => self.key_prefix(),
            _ => self.namespace_prefix(self.namespace_of(key)),
        };
        prefix + &self.object_name(key)
    }

    /// The keys that could match.
    pub fn keys_for(&self, filter: Filter) -> Range<KeyId> {
        match filter {
            Filter::Name(key) => key..key + 1,
            Filter::Namespace(namespace) => {
                let start = self.keys.start + namespace * self.keys_per_namespace();
                start..self.keys.end.min(start + self.keys_per_namespace())
            }
            _ => self.keys.clone(),
        }
    }

    /// The store's key range that holds `keys_for(filter)`.
    pub fn storage_range(&self, filter: Filter) -> (String, String) {
        let keys = self.keys_for(filter);
        (
            self.storage_key(keys.start),
            self.storage_key(keys.end - 1) + "\0",
        )
    }
}

pub fn namespace_name(namespace: u32) -> String {
    format!("{NAMESPACE_PREFIX}{namespace:05}")
}

/// Reads the key's number from the end of its name or storage key.
pub fn key_of(name: &[u8]) -> Option<KeyId> {
    decimal(name.last_chunk::<8>()?)
}

pub fn node_name(node: u32) -> String {
    format!("node-{node:06}")
}

pub fn decimal<T: std::str::FromStr>(digits: &[u8]) -> Option<T> {
    std::str::from_utf8(digits).ok()?.parse().ok()
}

/// Every collection of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalog {
    pub collections: Vec<Collection>,
    pub nodes: u32,
    pub seed: u64,
}

impl Catalog {
    pub fn new(workload: &Workload, seed: u64) -> Self {
        let mut collections = Vec::new();
        let mut next_key = 0;
        for (name, spec) in workload
            .collections
            .iter()
            .filter(|(_, spec)| spec.objects > 0)
        {
            for copy in 0..spec.copies {
                let (kind_name, group, plural) = match spec.kind {
                    Kind::Pod => ("Pod".into(), "", "pods".into()),
                    Kind::ConfigMap => ("ConfigMap".into(), "", "configmaps".into()),
                    Kind::Lease => ("Lease".into(), "coordination.k8s.io", "leases".into()),
                    Kind::Service => ("Service".into(), "", "services".into()),
                    Kind::EndpointSlice => (
                        "EndpointSlice".into(),
                        "discovery.k8s.io",
                        "endpointslices".into(),
                    ),
                    Kind::Secret => ("Secret".into(), "", "secrets".into()),
                    Kind::Node => ("Node".into(), "", "nodes".into()),
                    Kind::Custom => (
                        format!("Widget{copy}"),
                        CUSTOM_GROUP,
                        format!("widget{copy}s"),
                    ),
                };
                let objects = spec.objects.div_ceil(spec.copies);
                let keys = next_key..next_key + objects + objects.div_ceil(100);
                next_key = keys.end;
                let stored = workload.encoding.for_kind(spec.kind);
                let converted = workload.phases[0].readers.values().any(|class| {
                    class.collection == *name && class.encoding.for_kind(spec.kind) != stored
                });
                collections.push(Collection {
                    stored,
                    converted,
                    name: name.clone(),
                    kind: spec.kind,
                    kind_name,
                    group: group.into(),
                    plural,
                    keys,
                    objects,
                    mean_bytes: spec.mean_bytes,
                    random: spec.random,
                    recorded: spec.recorded.then(|| {
                        recorded::smallest_to_skip(spec.kind, spec.mean_bytes)
                            .expect("the workload was validated")
                    }),
                    writes_per_second: spec.writes_per_second / f64::from(spec.copies),
                });
            }
        }
        Self {
            collections,
            nodes: workload.nodes,
            seed,
        }
    }

    /// A file for the caches' `--collections`. It is empty if they need none.
    pub fn declarations(&self) -> String {
        self.collections
            .iter()
            .filter_map(Collection::declaration)
            .collect()
    }

    /// How many objects are loaded.
    pub fn objects(&self) -> u32 {
        self.collections.iter().map(|each| each.objects).sum()
    }

    pub fn key_count(&self) -> usize {
        self.collections
            .last()
            .map_or(0, |last| last.keys.end as usize)
    }

    pub fn collection(&self, selector: Selector) -> &Collection {
        &self.collections[usize::from(selector.collection)]
    }

    /// The collection that `key` belongs to, if any does.
    pub fn owner(&self, key: KeyId) -> Option<&Collection> {
        self.collections.get(
            self.collections
                .partition_point(|collection| collection.keys.end <= key),
        )
    }

    /// What reader number `index` of a class asks for.
    pub fn selector(&self, class: &Class, index: u32) -> Selector {
        let named = |collection: &Collection| collection.name == class.collection;
        let first = self
            .collections
            .iter()
            .position(named)
            .expect("the workload was validated");
        let copies = self.collections[first..].partition_point(named) as u32;
        let position = first + (index % copies) as usize;
        let (collection, index) = (&self.collections[position], index / copies);
        let shard = (index % u32::from(SHARDS)) as u16;
        let filter = match class.select {
            Select::All => Filter::All,
            Select::Node => Filter::Node(index % self.nodes),
            Select::Namespace => {
                Filter::Namespace(index % (collection.namespace_of(collection.keys.end - 1) + 1))
            }
            Select::Name => {
                Filter::Name(collection.keys.start + index % collection.keys.len() as u32)
            }
            Select::LabelEquals => Filter::ShardEquals(shard),
            Select::LabelBelow => Filter::ShardBelow(1 + shard % 2),
            Select::LabelDiffers => Filter::ShardDiffers(shard % 4),
            Select::KubeProxy if collection.kind == Kind::Service => Filter::Proxied,
            Select::KubeProxy | Select::ClusterIp => Filter::NotHeadless,
            Select::UidRange => {
                let start = |part: u32| (u64::from(part) << 32) / u64::from(class.shards);
                let part = index % class.shards;
                Filter::UidHash {
                    first: start(part) as u32,
                    last: (start(part + 1) - 1) as u32,
                }
            }
        };
        Selector {
            collection: position as u16,
            filter,
            encoding: class.encoding.for_kind(collection.kind),
        }
    }

    pub fn random_selector(&self, class: &Class, random: &mut impl Rng) -> Selector {
        self.selector(class, random.random())
    }
}
