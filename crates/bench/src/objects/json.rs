//! Objects as JSON, written exactly as kube-apiserver would: Go's field order, sorted map keys and
//! every default spelt out. Decoding and encoding one changes nothing, so one digest serves all
//! servers. Readers search the text and never parse it.

use std::fmt::{self, Write};
use std::sync::LazyLock;

use memchr::memmem::Finder;

use super::cluster_kinds::{NODE_ENDING, SECRET_ENDING, SERVICE_ENDING, SLICE_ENDING};
use super::fingerprint::digest;
use super::object::{Body, CONDITIONS, Object, Pod};
use super::{Collection, Fingerprint, Placement, decimal, key_of, uid_hash};
use crate::workload::Kind;

pub(super) const TIME: &str = "2026-03-14T09:26:53Z";

macro_rules! finder {
    ($name:ident, $needle:literal) => {
        static $name: LazyLock<Finder> = LazyLock::new(|| Finder::new($needle));
    };
}

finder!(METADATA, r#""metadata":{"#);
finder!(NAME, r#""name":""#);
finder!(RESOURCE_VERSION, r#""resourceVersion":""#);
finder!(NODE, r#""nodeName":"node-"#);
finder!(SHARD, r#""shard":""#);
finder!(UID, r#""uid":""#);

/// How every object of a kind ends. This text occurs nowhere else, so it splits a list's items.
pub(super) const fn ending(kind: Kind) -> &'static str {
    match kind {
        Kind::Pod => r#""qosClass":"Burstable"}}"#,
        Kind::ConfigMap | Kind::Custom => r#""version":"stable"}}"#,
        Kind::Lease => r#""leaseDurationSeconds":40}}"#,
        Kind::Service => SERVICE_ENDING,
        Kind::EndpointSlice => SLICE_ENDING,
        Kind::Secret => SECRET_ENDING,
        Kind::Node => NODE_ENDING,
    }
}

/// A collection's objects end with the second text, where it first comes after the first.
pub fn ending_in_two_parts(collection: &Collection) -> [&'static str; 2] {
    match (collection.recorded, collection.kind) {
        (None, kind) => [ending(kind), ""],
        (Some(_), Kind::Pod) => [r#""qosClass":""#, r#""}}"#],
        (Some(_), _) => [r#""renewTime":""#, r#""}}"#],
    }
}

/// Replaces an object's name, and its label `shard` if it has one.
pub(super) fn with_name_and_shard(mut object: Vec<u8>, name: &str, shard: &str) -> Vec<u8> {
    for (finder, text) in [(&NAME, name), (&SHARD, shard)] {
        if let Some(span) = string_after(finder, &object) {
            object.splice(span, text.bytes());
        }
    }
    object
}

pub(super) fn encode(object: &Object) -> String {
    let mut text = String::with_capacity(2 * object.collection.mean_bytes as usize);
    write_object(&mut text, object).expect("writing to a string cannot fail");
    text
}

fn write_object(text: &mut String, object: &Object) -> fmt::Result {
    let Object {
        collection,
        name,
        namespace,
        uid,
        labels,
        applied,
        serial,
        body,
    } = object;
    let (kind, version) = (&collection.kind_name, collection.api_version());
    write!(
        text,
        r#"{{"kind":"{kind}","apiVersion":"{version}","metadata":{{"name":"{name}","#
    )?;
    if !namespace.is_empty() {
        write!(text, r#""namespace":"{namespace}","#)?;
    }
    write!(
        text,
        r#""uid":"{uid}","creationTimestamp":"{TIME}","labels":{{"#
    )?;
    for (name, value) in labels {
        write!(text, r#""{name}":"{value}","#)?;
    }
    text.pop();
    text.push_str(r#"},"annotations":{"#);
    if let Some(applied) = applied {
        write!(text, r#""applied":"{applied}","#)?;
    }
    write!(text, r#""write":"{serial}"}}"#)?;
    match body {
        Body::Pod(pod) => write_pod(text, pod)?,
        Body::Lease { holder } => write!(text, r#"}},"spec":{{"holderIdentity":"{holder}","#)?,
        Body::Settings(settings) => write!(text, r#"}},"data":{{"settings":"{settings}","#)?,
        Body::Other(body) => {
            text.push_str("},");
            body.write_json(text)?;
        }
    }
    text.write_str(ending(collection.kind))
}

fn write_pod(text: &mut String, pod: &Pod) -> fmt::Result {
    let Pod {
        app,
        owner_uid,
        image,
        image_id,
        container_id,
        environment,
        node,
        host_ip,
        pod_ip,
    } = pod;
    write!(
        text,
        r#","ownerReferences":[{{"apiVersion":"apps/v1","kind":"ReplicaSet","name":"{app}","uid":"{owner_uid}","controller":true,"blockOwnerDeletion":true}}]}},"spec":{{"volumes":[{{"name":"scratch","emptyDir":{{}}}}],"containers":[{{"name":"main","image":"{image}","ports":[{{"name":"http","containerPort":8080,"protocol":"TCP"}}],"env":["#
    )?;
    for (name, value) in environment {
        write!(text, r#"{{"name":"{name}","value":"{value}"}},"#)?;
    }
    text.pop();
    let conditions = CONDITIONS
        .map(|name| format!(r#"{{"type":"{name}","status":"True","lastProbeTime":null,"lastTransitionTime":"{TIME}"}}"#))
        .join(",");
    write!(
        text,
        r#"],"resources":{{"limits":{{"cpu":"2","memory":"1Gi"}},"requests":{{"cpu":"250m","memory":"256Mi"}}}},"volumeMounts":[{{"name":"scratch","mountPath":"/scratch"}}],"readinessProbe":{{"httpGet":{{"path":"/ready","port":8080,"scheme":"HTTP"}},"timeoutSeconds":1,"periodSeconds":10,"successThreshold":1,"failureThreshold":3}},"terminationMessagePath":"/dev/termination-log","terminationMessagePolicy":"File","imagePullPolicy":"IfNotPresent"}}],"restartPolicy":"Always","terminationGracePeriodSeconds":30,"dnsPolicy":"ClusterFirst","serviceAccountName":"{app}","serviceAccount":"{app}","nodeName":"{node}","securityContext":{{}},"schedulerName":"default-scheduler","tolerations":[{{"key":"node.kubernetes.io/not-ready","operator":"Exists","effect":"NoExecute","tolerationSeconds":300}}],"priority":0,"enableServiceLinks":true,"preemptionPolicy":"PreemptLowerPriority"}},"status":{{"phase":"Running","conditions":[{conditions}],"hostIP":"{host_ip}","hostIPs":[{{"ip":"{host_ip}"}}],"podIP":"{pod_ip}","podIPs":[{{"ip":"{pod_ip}"}}],"startTime":"{TIME}","containerStatuses":[{{"name":"main","state":{{"running":{{"startedAt":"{TIME}"}}}},"lastState":{{}},"ready":true,"restartCount":0,"image":"{image}","imageID":"{image_id}","containerID":"{container_id}","started":true}}],"#
    )
}

/// The digest covers every byte from `"metadata"` on, except the `resourceVersion` member. What
/// comes before is `kind` and `apiVersion`, which list items may omit.
pub fn fingerprint(object: &[u8]) -> Option<Fingerprint> {
    let object = &object[METADATA.find(object)?..];
    let key = key_of(&object[string_after(&NAME, object)?])?;
    let Some(digits) = string_after(&RESOURCE_VERSION, object) else {
        return Some(Fingerprint {
            key,
            revision: 0,
            digest: digest([object]),
        });
    };
    let (start, end) = (
        digits.start - RESOURCE_VERSION.needle().len(),
        digits.end + 1,
    );
    // The member goes with one comma, wherever in the metadata the server put it.
    let (start, end) = if object.get(end) == Some(&b',') {
        (start, end + 1)
    } else {
        (start - 1, end)
    };
    Some(Fingerprint {
        key,
        revision: decimal(&object[digits])?,
        digest: digest([&object[..start], &object[end..]]),
    })
}

pub(super) fn placement(object: &[u8]) -> Placement {
    let text = |finder| string_after(finder, object).map_or(&[][..], |span| &object[span]);
    Placement {
        node: decimal(text(&NODE)).unwrap_or(0),
        shard: decimal(text(&SHARD)).unwrap_or(0),
        uid_hash: uid_hash(text(&UID)),
    }
}

fn string_after(opening: &Finder, object: &[u8]) -> Option<std::ops::Range<usize>> {
    let start = opening.find(object)? + opening.needle().len();
    Some(start..start + memchr::memchr(b'"', &object[start..])?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(metadata: &str, spec: &str) -> Fingerprint {
        fingerprint(
            format!(r#"{{"kind":"Pod","metadata":{{{metadata}}},"spec":{spec}}}"#).as_bytes(),
        )
        .unwrap()
    }

    #[test]
    fn the_digest_ignores_where_the_resource_version_is_and_nothing_else() {
        let stored = of(r#""name":"a-00000007","uid":"u""#, "1");
        for served in [
            r#""resourceVersion":"12","name":"a-00000007","uid":"u""#,
            r#""name":"a-00000007","resourceVersion":"12","uid":"u""#,
            r#""name":"a-00000007","uid":"u","resourceVersion":"12""#,
        ] {
            assert_eq!(
                of(served, "1"),
                Fingerprint {
                    key: 7,
                    revision: 12,
                    digest: stored.digest
                }
            );
            assert_ne!(of(served, "2").digest, stored.digest);
            assert_ne!(
                of(&served.replace("\"u\"", "\"v\""), "1").digest,
                stored.digest
            );
        }
    }
}
