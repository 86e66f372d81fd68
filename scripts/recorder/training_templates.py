"""The templates that a compression base may be trained on: small services, with the fields that most charts set.

They share no code with workload_templates.py, and no names but those that Kubernetes itself defines or recommends.
"""

import random

from control_plane import Json

COUNT = 40
DOWNWARD = {"POD_NAME": "metadata.name", "POD_NAMESPACE": "metadata.namespace", "NODE_NAME": "spec.nodeName", "POD_IP": "status.podIP"}
REFERENCES: dict[str, Json] = {
    "PASSWORD": {"secretKeyRef": {"name": "credentials", "key": "password"}},
    "SETTING": {"configMapKeyRef": {"name": "config", "key": "setting"}},
    "GOMEMLIMIT": {"resourceFieldRef": {"resource": "limits.memory"}},
}
draw = random.Random(1)


def some(fields: Json, share: float = 0.6) -> Json:
    return {name: value for name, value in fields.items() if draw.random() < share}


def probe() -> Json:
    port = {"port": draw.choice([8080, "http"])}
    action = {"tcpSocket": port} if draw.random() < 0.25 else {"httpGet": port | {"path": draw.choice(["/healthz", "/readyz"])}}
    return action | {"initialDelaySeconds": draw.choice([5, 10, 30]), "periodSeconds": 10}


def container(name: str, number: int) -> Json:
    sources = some({variable: {"fieldRef": {"fieldPath": path}} for variable, path in DOWNWARD.items()}) | some(REFERENCES, 0.4)
    hardening = {"readOnlyRootFilesystem": True, "runAsNonRoot": True, "runAsUser": 1000, "runAsGroup": 1000}
    hardened = some(hardening | {"seccompProfile": {"type": "RuntimeDefault"}})
    optional = {
        "command": [f"/bin/{name}"],
        "args": ["--verbose"],
        "env": [{"name": "LOG_LEVEL", "value": "info"}, *({"name": name, "valueFrom": source} for name, source in sources.items())],
        "envFrom": [{"configMapRef": {"name": "config"}}],
        "resources": {"limits": {"cpu": "1", "memory": "512Mi"}, "requests": {"cpu": "100m", "memory": "128Mi"}},
        "securityContext": {"allowPrivilegeEscalation": False, "capabilities": {"drop": ["ALL"]}, **hardened},
        "volumeMounts": [{"name": "config", "mountPath": "/etc/config", "readOnly": True}, {"name": "tmp", "mountPath": "/tmp"}],
    }
    if name != "init":
        ports = [{"name": "http", "containerPort": 8080}, {"name": "metrics", "containerPort": 9090}]
        optional |= {"ports": ports, "livenessProbe": probe(), "readinessProbe": probe()}
    registry = draw.choice(["ghcr.io", "quay.io", "registry.k8s.io", "docker.io"])
    return {"name": name, "image": f"{registry}/example/{name}{number}:v1.{number}.0", **some(optional, 0.7)}


def template(number: int, name: str) -> tuple[str, Json]:
    """The kind of its owner, and the template of a pod."""
    recommended = {"instance": name, "component": "server", "part-of": "sample", "version": "1.0.0", "managed-by": "Helm"}
    labels = some({f"app.kubernetes.io/{key}": value for key, value in recommended.items()} | {"app": name, "helm.sh/chart": "sample-1"})
    annotations = {"prometheus.io/scrape": "true", "prometheus.io/port": "9090", "kubectl.kubernetes.io/default-container": "server"}
    config = draw.choice([{"configMap": {"name": "config"}}, {"secret": {"secretName": "tls"}}, {"hostPath": {"path": "/var/lib/sample"}}])
    usual = {
        "serviceAccountName": name,
        "securityContext": {"runAsNonRoot": True, "fsGroup": 1000, "seccompProfile": {"type": "RuntimeDefault"}},
        "nodeSelector": {"kubernetes.io/os": "linux"},
    }
    spec = {
        "containers": [container(each, number) for each in ["server", "sidecar"][: draw.choice([1, 1, 2])]],
        "volumes": [{"name": "config", **config}, {"name": "tmp", "emptyDir": {}}],
        **some(usual, 0.5),
        **some({"initContainers": [container("init", number)], "tolerations": [{"operator": "Exists"}]}, 0.25),
    }
    metadata = {"labels": {"app.kubernetes.io/name": name, **labels}, "annotations": some(annotations, 0.4)}
    return draw.choice(["Deployment"] * 5 + ["StatefulSet", "DaemonSet", "Job"]), {"metadata": metadata, "spec": spec}
