//! The reads that kube-apiserver's node authorizer allows a kubelet.
//!
//! Only a yes is relied on. Rarer grounds for one, such as a secret that is reached through a
//! persistent volume, are left to a review.

use crate::State;
use crate::attributes::{Attributes, Verb};
use crate::caller::User;
use crate::protobuf::{contains, fields, unwrap_envelope};

/// Where a pod names the objects of one kind that it uses, as paths of field numbers.
struct References {
    /// From the pod's spec.
    in_spec: &'static [&'static [u32]],
    /// From each container.
    in_container: &'static [&'static [u32]],
}

const SECRETS: References = References {
    in_spec: &[
        &[1, 2, 6, 1],           // volumes.secret.secretName
        &[1, 2, 26, 1, 1, 1, 1], // volumes.projected.sources.secret.name
        &[15, 1],                // imagePullSecrets.name
    ],
    in_container: &[
        &[7, 3, 4, 1, 1], // env.valueFrom.secretKeyRef.name
        &[19, 3, 1, 1],   // envFrom.secretRef.name
    ],
};

const CONFIG_MAPS: References = References {
    in_spec: &[
        &[1, 2, 19, 1, 1],       // volumes.configMap.name
        &[1, 2, 26, 1, 3, 1, 1], // volumes.projected.sources.configMap.name
    ],
    in_container: &[
        &[7, 3, 3, 1, 1], // env.valueFrom.configMapKeyRef.name
        &[19, 2, 1, 1],   // envFrom.configMapRef.name
    ],
};

const SPEC: u32 = 2;
const CONTAINERS: u32 = 2;
const INIT_CONTAINERS: u32 = 20;
const NODE_NAME: &[u32] = &[SPEC, 10];
const ANNOTATION_KEYS: &[u32] = &[1, 12, 1];
/// Marks a pod that the kubelet made up itself, and that therefore entitles it to nothing.
const MIRROR: &str = "kubernetes.io/config.mirror";

/// The node that `user` is the kubelet of.
pub fn node_of(user: &User) -> Option<&str> {
    let name = user.name.strip_prefix("system:node:")?;
    let is_in_group = user.groups.iter().any(|group| group == "system:nodes");
    (is_in_group && !name.is_empty()).then_some(name)
}

/// Whether [`allows`] would look at pods.
pub fn needs_pods(read: &Attributes) -> bool {
    matches!(
        (&*read.group, &*read.plural, read.verb),
        ("", "pods", Verb::Get) | ("", "secrets" | "configmaps", _)
    )
}

pub fn allows(state: &dyn State, node: &str, read: &Attributes) -> bool {
    let (namespace, name, is_get) = (&read.namespace, &read.name, read.verb == Verb::Get);
    let names_one = !namespace.is_empty() && !name.is_empty();
    let selects_own = || read.required("spec.nodeName").any(|value| value == node);
    let is_used = |references: &References| {
        let entitles = |pod: &[u8]| is_on(pod, node) && uses(pod, references, name);
        names_one && state.any_pod(node, namespace, &entitles)
    };
    match (&*read.group, &*read.plural) {
        ("", "pods") if is_get => {
            let pod = state
                .value(&format!("pods/{namespace}/{name}"))
                .unwrap_or_default();
            is_on(&pod, node)
        }
        ("", "pods")
        | ("resource.k8s.io", "resourceslices")
        | ("certificates.k8s.io", "podcertificaterequests") => selects_own(),
        ("", "nodes") => name == node,
        ("", "secrets") => is_used(&SECRETS),
        ("", "configmaps") => is_used(&CONFIG_MAPS),
        ("coordination.k8s.io", "leases") => {
            is_get && namespace == "kube-node-lease" && name == node
        }
        ("storage.k8s.io", "csinodes") => is_get && name == node,
        ("", "services")
        | ("storage.k8s.io", "csidrivers")
        | ("node.k8s.io", "runtimeclasses")
        | ("certificates.k8s.io", "clustertrustbundles" | "certificatesigningrequests") => true,
        _ => false,
    }
}

fn is_on(pod: &[u8], node: &str) -> bool {
    unwrap_envelope(pod).is_some_and(|pod| contains(pod, NODE_NAME, node))
}

fn uses(pod: &[u8], references: &References, name: &str) -> bool {
    let pod = unwrap_envelope(pod).unwrap_or_default();
    let spec = fields(pod, SPEC).next().unwrap_or_default();
    let names = |message, paths: &[&[u32]]| paths.iter().any(|path| contains(message, path, name));
    let mut containers = fields(spec, CONTAINERS).chain(fields(spec, INIT_CONTAINERS));
    let is_named = names(spec, references.in_spec)
        || containers.any(|container| names(container, references.in_container));
    is_named && !contains(pod, ANNOTATION_KEYS, MIRROR)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protobuf::{envelope, nest};

    #[test]
    fn a_pod_entitles_its_node_to_what_it_names_unless_it_is_a_mirror() {
        let secret_volume = nest(&[SPEC, 1, 2, 6, 1], "tls");
        let pod = envelope(std::slice::from_ref(&secret_volume));
        assert!(uses(&pod, &SECRETS, "tls"));
        assert!(!uses(&pod, &SECRETS, "other"));
        assert!(!uses(&pod, &CONFIG_MAPS, "tls"));
        let mirror = envelope(&[nest(ANNOTATION_KEYS, MIRROR), secret_volume]);
        assert!(!uses(&mirror, &SECRETS, "tls"));
        assert!(!uses(b"k8s:enc:aescbc:v1:tls", &SECRETS, "tls"));
    }
}
