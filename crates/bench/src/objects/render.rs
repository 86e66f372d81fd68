//! Writes objects exactly as kube-apiserver would: Go's field order, sorted map keys and every
//! default spelt out. Decoding and encoding one changes nothing, so one digest serves all servers.

use std::fmt::{self, Display, Write};

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::{Distribution, LogNormal};
use twox_hash::XxHash3_64;

use super::{
    Collection, KeyId, OBJECTS_PER_APP, Placement, namespace_name, node_name, object_name,
};
use crate::workload::Kind;

const TIME: &str = "2026-03-14T09:26:53Z";
/// With this, one pod in a thousand is seven times the mean size.
const SIZE_SIGMA: f64 = 0.9;
const LARGEST_TIMES_MEAN: f64 = 20.0;
/// Sets how well pods compress: the share of environment variables that differ between replicas.
const SECRET_SHARE: f64 = 0.45;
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

/// How every object of a kind ends. This text occurs nowhere else, so it splits a list's items.
pub const fn ending(kind: Kind) -> &'static str {
    match kind {
        Kind::Pod => r#""qosClass":"Burstable"}}"#,
        Kind::ConfigMap | Kind::Custom => r#""version":"stable"}}"#,
        Kind::Lease => r#""leaseDurationSeconds":40}}"#,
    }
}

/// The object at `key` as write number `serial` leaves it. A key keeps its size and most of its
/// contents from write to write.
pub fn render(
    collection: &Collection,
    seed: u64,
    key: KeyId,
    placement: Placement,
    serial: u64,
) -> String {
    let generator = |number: u32, seed| {
        SmallRng::seed_from_u64(XxHash3_64::oneshot_with_seed(seed, &number.to_le_bytes()))
    };
    let mut object = Object {
        text: String::with_capacity(2 * collection.mean_bytes as usize),
        collection,
        key,
        placement,
        own: generator(key, seed),
        app: generator(key / OBJECTS_PER_APP, !seed),
    };
    object
        .write(serial)
        .expect("writing to a string cannot fail");
    object.text
}

struct Object<'a> {
    text: String,
    collection: &'a Collection,
    key: KeyId,
    placement: Placement,
    /// Draws what is particular to this object.
    own: SmallRng,
    /// Draws what it shares with the other replicas of its application.
    app: SmallRng,
}

impl Object<'_> {
    fn write(&mut self, serial: u64) -> fmt::Result {
        let (kind, version) = (&self.collection.kind_name, self.collection.api_version());
        let (name, namespace) = (
            object_name(self.key),
            namespace_name(self.collection.namespace_of(self.key)),
        );
        let (uid, shard) = (Uid(self.own.random()), self.placement.shard);
        write!(
            self.text,
            r#"{{"kind":"{kind}","apiVersion":"{version}","metadata":{{"name":"{name}","namespace":"{namespace}","uid":"{uid}","creationTimestamp":"{TIME}","labels":{{"#
        )?;
        let app = &name[..name.len() - 9];
        if self.collection.kind == Kind::Pod {
            let (hash, team) = (self.app.random::<u32>(), word(&mut self.app));
            write!(
                self.text,
                r#""app":"{app}","owner":"{team}","pod-template-hash":"{hash:08x}","#
            )?;
        }
        write!(
            self.text,
            r#""shard":"{shard}"}},"annotations":{{"write":"{serial}"}}"#
        )?;
        match self.collection.kind {
            Kind::Pod => self.pod(app)?,
            Kind::Lease => self.padded(r#"},"spec":{"holderIdentity":""#)?,
            Kind::ConfigMap | Kind::Custom => self.padded(r#"},"data":{"settings":""#)?,
        }
        self.text.write_str(ending(self.collection.kind))
    }

    fn padded(&mut self, opening: &str) -> fmt::Result {
        self.text.push_str(opening);
        let end = (self.collection.mean_bytes as usize)
            .saturating_sub(ending(self.collection.kind).len() + 2);
        let end = end.max(self.text.len() + 1);
        while self.text.len() < end {
            write!(
                self.text,
                "{}-{:x}.",
                word(&mut self.own),
                self.own.random::<u8>()
            )?;
        }
        self.text.truncate(end);
        self.text.write_str("\",")
    }

    fn pod(&mut self, app: &str) -> fmt::Result {
        let (owner, team) = (Uid(self.app.random()), word(&mut self.app));
        let image = format!(
            "registry.example.com/{team}/{app}:1.{}",
            self.app.random::<u8>()
        );
        write!(
            self.text,
            r#","ownerReferences":[{{"apiVersion":"apps/v1","kind":"ReplicaSet","name":"{app}","uid":"{owner}","controller":true,"blockOwnerDeletion":true}}]}},"spec":{{"volumes":[{{"name":"scratch","emptyDir":{{}}}}],"containers":[{{"name":"main","image":"{image}","ports":[{{"name":"http","containerPort":8080,"protocol":"TCP"}}],"env":[{{"name":"TEAM","value":"{team}"}}"#
        )?;
        let rest = self.after_environment(app, &image);
        let fixed = self.text.len() + rest.len() + ending(Kind::Pod).len();
        let mean = (f64::from(self.collection.mean_bytes) - fixed as f64).max(1.0);
        let spread =
            LogNormal::new(-SIZE_SIGMA * SIZE_SIGMA / 2.0, SIZE_SIGMA).expect("sigma is positive");
        let room = mean * spread.sample(&mut self.own).min(LARGEST_TIMES_MEAN);
        self.environment(self.text.len() + room as usize)?;
        self.text.write_str(&rest)
    }

    fn environment(&mut self, end: usize) -> fmt::Result {
        const HALF_A_VARIABLE: usize = 40;
        let mut number = 0;
        while self.text.len() + HALF_A_VARIABLE < end {
            number += 1;
            let (service, team) = (word(&mut self.app), word(&mut self.app));
            if self.app.random_bool(SECRET_SHARE) {
                let token = self.own.random::<u128>();
                write!(
                    self.text,
                    r#",{{"name":"{service}_token_{number}","value":"{token:032x}"}}"#
                )?;
            } else {
                let port = 8000 + self.app.random_range(0..16);
                write!(
                    self.text,
                    r#",{{"name":"{service}_url_{number}","value":"https://{service}.{team}.svc.cluster.local:{port}"}}"#
                )?;
            }
        }
        Ok(())
    }

    fn after_environment(&mut self, app: &str, image: &str) -> String {
        let node = node_name(self.placement.node);
        let [_, a, b, c] = self.placement.node.to_be_bytes();
        let [x, y, z] = self.own.random::<[u8; 3]>();
        let image_digest = Sha256(self.app.random());
        let container = Sha256(self.own.random());
        let conditions = ["Initialized", "Ready", "ContainersReady", "PodScheduled"]
            .map(|name| format!(r#"{{"type":"{name}","status":"True","lastProbeTime":null,"lastTransitionTime":"{TIME}"}}"#))
            .join(",");
        format!(
            r#"],"resources":{{"limits":{{"cpu":"2","memory":"1Gi"}},"requests":{{"cpu":"250m","memory":"256Mi"}}}},"volumeMounts":[{{"name":"scratch","mountPath":"/scratch"}}],"readinessProbe":{{"httpGet":{{"path":"/ready","port":8080,"scheme":"HTTP"}},"timeoutSeconds":1,"periodSeconds":10,"successThreshold":1,"failureThreshold":3}},"terminationMessagePath":"/dev/termination-log","terminationMessagePolicy":"File","imagePullPolicy":"IfNotPresent"}}],"restartPolicy":"Always","terminationGracePeriodSeconds":30,"dnsPolicy":"ClusterFirst","serviceAccountName":"{app}","serviceAccount":"{app}","nodeName":"{node}","securityContext":{{}},"schedulerName":"default-scheduler","tolerations":[{{"key":"node.kubernetes.io/not-ready","operator":"Exists","effect":"NoExecute","tolerationSeconds":300}}],"priority":0,"enableServiceLinks":true,"preemptionPolicy":"PreemptLowerPriority"}},"status":{{"phase":"Running","conditions":[{conditions}],"hostIP":"10.{a}.{b}.{c}","hostIPs":[{{"ip":"10.{a}.{b}.{c}"}}],"podIP":"100.{x}.{y}.{z}","podIPs":[{{"ip":"100.{x}.{y}.{z}"}}],"startTime":"{TIME}","containerStatuses":[{{"name":"main","state":{{"running":{{"startedAt":"{TIME}"}}}},"lastState":{{}},"ready":true,"restartCount":0,"image":"{image}","imageID":"sha256:{image_digest}","containerID":"containerd://{container}","started":true}}],"#
        )
    }
}

fn word(random: &mut impl Rng) -> &'static str {
    WORDS[random.random_range(0..WORDS.len())]
}

struct Uid(u128);

impl Display for Uid {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let hex = format!("{:032x}", self.0);
        write!(
            f,
            "{}-{}-{}-{}-{}",
            &hex[..8],
            &hex[8..12],
            &hex[12..16],
            &hex[16..20],
            &hex[20..]
        )
    }
}

struct Sha256([u128; 2]);

impl Display for Sha256 {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}{:032x}", self.0[0], self.0[1])
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::objects::{Catalog, fingerprint, placement};
    use crate::workload;

    #[test]
    fn pods_average_their_size_and_compress_about_fivefold() {
        let catalog = Catalog::new(&workload::load("tidewater", &[], 1.0).unwrap(), 1);
        let pod = |key| {
            render(
                &catalog.collections[0],
                1,
                key,
                Placement {
                    node: key * 7,
                    shard: 3,
                },
                key.into(),
            )
        };
        let all: String = (0..4000).map(pod).collect();
        assert!(
            (4800..5200).contains(&(all.len() / 4000)),
            "{}",
            all.len() / 4000
        );
        let deflated = all.as_bytes().chunks(64 << 10).map(|block| {
            let mut encoder =
                flate2::write::DeflateEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(block).unwrap();
            encoder.finish().unwrap().len()
        });
        let ratio = all.len() as f64 / deflated.sum::<usize>() as f64;
        assert!((4.5..5.5).contains(&ratio), "{ratio}");
    }

    #[test]
    fn every_kind_is_json_that_readers_can_identify_and_split() {
        let mut catalog = Catalog::new(&workload::load("tidewater", &[], 1.0).unwrap(), 1);
        for kind in [Kind::Pod, Kind::ConfigMap, Kind::Lease, Kind::Custom] {
            catalog.collections[0].kind = kind;
            let placed = Placement {
                node: if kind == Kind::Pod { 17 } else { 0 },
                shard: 5,
            };
            let text = render(&catalog.collections[0], 1, 42, placed, 9);
            serde_json::from_str::<serde_json::Value>(&text).unwrap();
            assert_eq!(fingerprint(text.as_bytes()).unwrap().key, 42);
            assert_eq!(placement(text.as_bytes()), placed);
            assert_eq!(
                text.find(ending(kind)),
                Some(text.len() - ending(kind).len())
            );
        }
    }
}
