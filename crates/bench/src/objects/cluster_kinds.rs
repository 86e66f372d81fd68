//! What a node reads besides its pods: services, endpoint slices, secrets and its own object.
//! Each is drawn here, and written in both encodings as kube-apiserver would write it.

use std::fmt::{self, Write};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

use super::json::TIME;
use super::node_name;
use super::object::{draw_sha256, draw_uid, word};
use super::protobuf::{one, pair, time};
use super::wire::Message;

/// Sizes in JSON: of each kind with none of its repeated part, and of one such part.
const BARE_SLICE_BYTES: u32 = 500;
const ENDPOINT_BYTES: u32 = 258;
const BARE_SECRET_BYTES: u32 = 290;
const BARE_NODE_BYTES: u32 = 1750;
const IMAGE_BYTES: u32 = 150;
const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];
/// Nodes of this many numbers host the endpoints.
const ENDPOINT_NODES: u32 = 8000;
const NODE_CONDITIONS: [[&str; 3]; 4] = [
    ["MemoryPressure", "False", "KubeletHasSufficientMemory"],
    ["DiskPressure", "False", "KubeletHasNoDiskPressure"],
    ["PIDPressure", "False", "KubeletHasSufficientPID"],
    ["Ready", "True", "KubeletReady"],
];
const NODE_RESOURCES: [[&str; 2]; 3] = [["cpu", "32"], ["memory", "128Gi"], ["pods", "110"]];
/// `NodeSystemInfo` from its fourth field on.
const NODE_SOFTWARE: [[&str; 2]; 7] = [
    ["kernelVersion", "6.12.0"],
    ["osImage", "Debian GNU/Linux 13"],
    ["containerRuntimeVersion", "containerd://2.1.4"],
    ["kubeletVersion", "v1.37.3"],
    ["kubeProxyVersion", ""],
    ["operatingSystem", "linux"],
    ["architecture", "amd64"],
];

pub const SERVICE_ENDING: &str = r#""status":{"loadBalancer":{}}}"#;
pub const SLICE_ENDING: &str = r#""ports":[{"name":"http","protocol":"TCP","port":8080}]}"#;
pub const SECRET_ENDING: &str = r#""type":"Opaque"}"#;
pub const NODE_ENDING: &str = r#"{"names":["registry.k8s.io/pause:3.10"],"sizeBytes":320368}]}}"#;

/// What follows an object's metadata. In JSON it stops short of the kind's ending.
pub(super) trait Body {
    fn write_json(&self, text: &mut String) -> fmt::Result;
    fn add_protobuf(&self, object: Message) -> Message;
}

fn draw_address(first: u8, random: &mut impl Rng) -> String {
    let [x, y, z] = random.random::<[u8; 3]>();
    format!("{first}.{x}.{y}.{z}")
}

pub(super) struct Service {
    app: &'static str,
    cluster_ip: String,
}

impl Service {
    pub fn draw(headless: bool, random: &mut impl Rng) -> Self {
        let (app, address) = (word(random), draw_address(172, random));
        Self {
            app,
            cluster_ip: if headless { "None".into() } else { address },
        }
    }
}

impl Body for Service {
    fn write_json(&self, text: &mut String) -> fmt::Result {
        let Self { app, cluster_ip } = self;
        write!(
            text,
            r#""spec":{{"ports":[{{"name":"http","protocol":"TCP","port":80,"targetPort":8080}}],"selector":{{"app":"{app}"}},"clusterIP":"{cluster_ip}","clusterIPs":["{cluster_ip}"],"type":"ClusterIP","sessionAffinity":"None","ipFamilies":["IPv4"],"ipFamilyPolicy":"SingleStack","internalTrafficPolicy":"Cluster"}},"#
        )
    }

    fn add_protobuf(&self, object: Message) -> Message {
        let target = Message::new()
            .with_number(1, 0)
            .with_number(2, 8080)
            .with(3, "");
        let port = pair("http", "TCP")
            .with_number(3, 80)
            .with(4, target)
            .with_number(5, 0);
        let spec = pair(port, pair("app", self.app))
            .with(3, &self.cluster_ip)
            .with(4, "ClusterIP")
            .with(7, "None")
            .with(8, "")
            .with(10, "")
            .with(11, "")
            .with_number(12, 0)
            .with_number(13, 0)
            .with(17, "SingleStack")
            .with(18, &self.cluster_ip)
            .with(19, "IPv4")
            .with(22, "Cluster");
        object.with(2, spec).with(3, one(""))
    }
}

struct Endpoint {
    address: String,
    pod: String,
    uid: String,
    node: String,
    zone: &'static str,
}

pub(super) struct EndpointSlice {
    namespace: String,
    endpoints: Vec<Endpoint>,
}

impl EndpointSlice {
    /// Each write replaces one endpoint.
    pub fn draw(namespace: &str, mean_bytes: u32, serial: u64, random: &mut SmallRng) -> Self {
        let mean = f64::from(mean_bytes.saturating_sub(BARE_SLICE_BYTES) / ENDPOINT_BYTES);
        let count = (mean * random.random_range(0.5..1.5)).round().max(1.0) as usize;
        let replicas = format!("{}-{:08x}", word(random), random.random::<u32>());
        let endpoint = |random: &mut SmallRng| Endpoint {
            address: draw_address(100, random),
            pod: format!("{replicas}-{:05x}", random.random_range(0..1 << 20)),
            uid: draw_uid(random),
            node: node_name(random.random_range(0..ENDPOINT_NODES)),
            zone: ZONES[random.random_range(0..ZONES.len())],
        };
        let mut endpoints: Vec<_> = (0..count).map(|_| endpoint(random)).collect();
        endpoints[serial as usize % count] = endpoint(&mut SmallRng::seed_from_u64(serial));
        Self {
            namespace: namespace.into(),
            endpoints,
        }
    }
}

impl Body for EndpointSlice {
    fn write_json(&self, text: &mut String) -> fmt::Result {
        text.push_str(r#""addressType":"IPv4","endpoints":["#);
        let namespace = &self.namespace;
        for endpoint in &self.endpoints {
            let Endpoint {
                address,
                pod,
                uid,
                node,
                zone,
            } = endpoint;
            write!(
                text,
                r#"{{"addresses":["{address}"],"conditions":{{"ready":true,"serving":true,"terminating":false}},"targetRef":{{"kind":"Pod","namespace":"{namespace}","name":"{pod}","uid":"{uid}"}},"nodeName":"{node}","zone":"{zone}"}},"#
            )?;
        }
        text.pop();
        text.write_str("],")
    }

    fn add_protobuf(&self, object: Message) -> Message {
        let endpoint = |endpoint: &Endpoint| {
            let conditions = Message::new()
                .with_number(1, 1)
                .with_number(2, 1)
                .with_number(3, 0);
            let target = pair("Pod", &self.namespace)
                .with(3, &endpoint.pod)
                .with(4, &endpoint.uid)
                .with(5, "")
                .with(6, "")
                .with(7, "");
            pair(&endpoint.address, conditions)
                .with(4, target)
                .with(6, &endpoint.node)
                .with(7, endpoint.zone)
        };
        object
            .with_each(2, self.endpoints.iter().map(endpoint))
            .with(3, pair("http", "TCP").with_number(3, 8080))
            .with(4, "IPv4")
    }
}

/// Its data is random, so it does not compress.
pub(super) struct Secret(Vec<u8>);

impl Secret {
    pub fn draw(mean_bytes: u32, random: &mut impl Rng) -> Self {
        let in_base64 = mean_bytes.saturating_sub(BARE_SECRET_BYTES).max(4) as usize;
        let mut data = vec![0; in_base64 * 3 / 4];
        random.fill_bytes(&mut data);
        Self(data)
    }
}

impl Body for Secret {
    fn write_json(&self, text: &mut String) -> fmt::Result {
        let data = BASE64_STANDARD.encode(&self.0);
        write!(text, r#""data":{{"key":"{data}"}},"#)
    }

    fn add_protobuf(&self, object: Message) -> Message {
        object.with(2, pair("key", &self.0)).with(3, "Opaque")
    }
}

pub(super) struct Node {
    address: String,
    /// The machine's, the system's and the boot's.
    ids: [String; 3],
    images: Vec<(String, u32)>,
}

impl Node {
    pub fn draw(mean_bytes: u32, random: &mut impl Rng) -> Self {
        let images = (0..mean_bytes.saturating_sub(BARE_NODE_BYTES) / IMAGE_BYTES).map(|_| {
            let (team, app, digest) = (word(random), word(random), draw_sha256(random));
            let name = format!("registry.example.com/{team}/{app}@sha256:{digest}");
            (name, random.random_range(1 << 20..1 << 30))
        });
        Self {
            images: images.collect(),
            address: draw_address(10, random),
            ids: [(); 3].map(|()| draw_uid(random)),
        }
    }
}

impl Body for Node {
    fn write_json(&self, text: &mut String) -> fmt::Result {
        let member = |[name, value]: [&str; 2]| format!(r#""{name}":"{value}""#);
        let resources = NODE_RESOURCES.map(member).join(",");
        let software = NODE_SOFTWARE.map(member).join(",");
        let conditions = NODE_CONDITIONS
            .map(|[name, status, reason]| format!(r#"{{"type":"{name}","status":"{status}","lastHeartbeatTime":"{TIME}","lastTransitionTime":"{TIME}","reason":"{reason}"}}"#))
            .join(",");
        let (address, [machine, system, boot]) = (&self.address, &self.ids);
        write!(
            text,
            r#""spec":{{"providerID":"bench://{machine}"}},"status":{{"capacity":{{{resources}}},"allocatable":{{{resources}}},"conditions":[{conditions}],"addresses":[{{"type":"InternalIP","address":"{address}"}}],"daemonEndpoints":{{"kubeletEndpoint":{{"Port":10250}}}},"nodeInfo":{{"machineID":"{machine}","systemUUID":"{system}","bootID":"{boot}",{software}}},"images":["#
        )?;
        for (name, bytes) in &self.images {
            write!(text, r#"{{"names":["{name}"],"sizeBytes":{bytes}}},"#)?;
        }
        Ok(())
    }

    fn add_protobuf(&self, object: Message) -> Message {
        let [machine, system, boot] = &self.ids;
        let spec = pair("", "")
            .with(3, format!("bench://{machine}"))
            .with_number(4, 0);
        let resources = || NODE_RESOURCES.map(|[name, amount]| pair(name, one(amount)));
        let conditions = NODE_CONDITIONS.map(|[name, status, reason]| {
            let times = pair(name, status).with(3, time()).with(4, time());
            times.with(5, reason).with(6, "")
        });
        let info = (4..).zip(NODE_SOFTWARE).fold(
            pair(machine, system).with(3, boot),
            |info, (number, [_, value])| info.with(number, value),
        );
        let image = |name: &str, bytes: u32| one(name).with_number(2, bytes.into());
        let images = self.images.iter().map(|(name, bytes)| image(name, *bytes));
        let status = Message::new()
            .with_each(1, resources())
            .with_each(2, resources())
            .with(3, "")
            .with_each(4, conditions)
            .with(5, pair("InternalIP", &self.address))
            .with(6, one(Message::new().with_number(1, 10250)))
            .with(7, info)
            .with_each(8, images)
            .with(8, image("registry.k8s.io/pause:3.10", 320_368));
        object.with(2, spec).with(3, status)
    }
}
