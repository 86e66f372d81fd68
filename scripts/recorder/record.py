#!/usr/bin/env python3
"""Records what a real control plane stores for one family of our templates, in crates/bench/recorded/FAMILY.jsonl.zst.

It needs the programs of compat/install, openssl and zstd. crates/bench/recorded/README.md describes the file.
"""

import argparse
import base64
import json
import random
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import control_plane
import played_kubelet
import training_templates
import workload_templates
from control_plane import ControlPlane, Json, wait_until

FORMAT = 1
OUTPUT = Path(__file__).resolve().parents[2] / "crates/bench/recorded"
# Each resource's API, and its directory in etcd.
RESOURCES = {
    "pods": ("/api/v1", "pods"),
    "nodes": ("/api/v1", "minions"),
    "services": ("/api/v1", "services/specs"),
    "configmaps": ("/api/v1", "configmaps"),
    "secrets": ("/api/v1", "secrets"),
    "leases": ("/apis/coordination.k8s.io/v1", "leases"),
    "endpointslices": ("/apis/discovery.k8s.io/v1", "endpointslices"),
    **{name: ("/apis/apps/v1", name) for name in ["deployments", "replicasets", "statefulsets", "daemonsets"]},
    "jobs": ("/apis/batch/v1", "jobs"),
}
# What differs between two pods or leases of one template. The simulator draws each anew, at the same length.
VARYING = {
    "uid": r'^[^\[]*?"uid":"([^"]+)"',
    "name": r"app-0{7}-0{8}",
    "app": r"app-0{7}",
    "namespace": r"bench-\d{5}",
    "node": r"node-\d{6}",
    "node-address": r'"hostIP":"([^"]+)"',
    "own-address": r'"podIP":"([^"]+)"',
    "own-hex": r'containerd://(\w{64})|"kind":"Node","name":"[^"]+","uid":"([^"]+)"',
    "own-letters": r"kube-api-access-(\w{5})",
    "app-hex": r"[0-9a-f]{64}|[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}",
    "app-letters": r'-hash":"(?:app-0{7}-)?(\w{6,10})"',
    "time": r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d",
    "microseconds": r":\d\d\.(\d{6})Z",
}


@dataclass
class Family:
    kubernetes: str
    count: int
    template: Callable[[int, str], tuple[str, Json]]
    # Formats, which take the template's number.
    app: str
    namespace: str
    node: str
    node_labels: Json
    lease_namespace: str
    lease: str


FAMILIES = {
    "training": Family(
        "1.37",
        training_templates.COUNT,
        training_templates.template,
        app="sample{}",
        namespace="team{}",
        node="worker-1.internal",
        node_labels={"topology.kubernetes.io/zone": "a", "topology.kubernetes.io/region": "one", "node.kubernetes.io/instance-type": "big"},
        lease_namespace="kube-node-lease",
        lease="worker-{}.internal",
    ),
    # These have the form of the simulator's own names. `scripts/compare peer` runs this version of kube-apiserver.
    "workloads": Family(
        "1.34",
        workload_templates.COUNT,
        workload_templates.template,
        app="app-0000000",
        namespace="bench-{:05}",
        node="node-000000",
        node_labels={"harbour.example/pool": "general"},
        lease_namespace="bench-{:05}",
        lease="app-0000000-00000000",
    ),
}


def deploy(plane: ControlPlane, namespace: str, name: str, kind: str, template: Json) -> None:
    """Creates one replica, with what a chart would put beside it."""
    labels = template["metadata"]["labels"]
    spec: Json = {"template": template}
    if kind == "Job":
        template["spec"]["restartPolicy"] = "OnFailure"
    else:
        spec["selector"] = {"matchLabels": labels}
    if kind == "StatefulSet":
        spec["serviceName"] = name
    settings = {each["name"]: each["value"] for each in template["spec"]["containers"][0].get("env", []) if "value" in each}
    manager = random.choice(["helm", "kubectl-create", "kustomize-controller"])
    plane.call("POST", "/api/v1/namespaces", {"metadata": {"name": namespace}})
    bodies: Json = {
        "serviceaccounts": {},
        "configmaps": {"data": settings},
        "secrets": {"data": {"value": base64.b64encode(random.randbytes(24).hex().encode()).decode()}},
        "services": {"spec": {"selector": labels, "ports": [{"name": "http", "port": 80, "targetPort": 8080}]}},
        f"{kind.lower()}s": {"spec": spec},
    }
    for resource, body in bodies.items():
        api = RESOURCES[resource][0] if resource in RESOURCES else "/api/v1"
        path = f"{api}/namespaces/{namespace}/{resource}?fieldManager={manager}"
        plane.call("POST", path, {"metadata": {"name": name, "labels": labels}, **body})


def places(plane: ControlPlane, resource: str) -> Iterator[tuple[str, str]]:
    """The path and the key of each object, but for those that the control plane makes for itself."""
    api, directory = RESOURCES[resource]
    for item in plane.call("GET", f"{api}/{resource}")["items"]:
        name, namespace = item["metadata"]["name"], item["metadata"].get("namespace")
        if namespace is None:
            yield f"{api}/{resource}/{name}", f"/registry/{directory}/{name}"
        elif namespace not in ("default", "kube-system") and name != "kube-root-ca.crt":
            yield f"{api}/namespaces/{namespace}/{resource}/{name}", f"/registry/{directory}/{namespace}/{name}"


def capture(plane: ControlPlane, resource: str, stage: str, path: str, key: str) -> Json:
    served = plane.request("GET", path).decode().rstrip("\n")
    revision = json.loads(served)["metadata"]["resourceVersion"]
    # kube-apiserver stores no version, in either encoding.
    text = served.replace(f'"resourceVersion":"{revision}",', "", 1)
    return {"resource": resource, "key": key, "stage": stage, "json": text, "protobuf": plane.stored(key, revision).decode("latin-1")}


def varying(text: str) -> dict[str, str]:
    """Says what each varying text is. The first pattern to match it decides."""
    found: dict[str, str] = {}
    for what, pattern in VARYING.items():
        for match in re.finditer(pattern, text):
            found.setdefault(match[match.lastindex or 0], what)
    return found


def record(plane: ControlPlane, family: Family) -> Iterator[Json]:
    templates = [family.template(number, family.app.format(number)) for number in range(family.count)]
    images = [each["image"] for _, template in templates for each in template["spec"]["containers"]]
    node = played_kubelet.register(plane, family.node, family.node_labels, images)
    for number, (kind, template) in enumerate(templates):
        deploy(plane, family.namespace.format(number), family.app.format(number), kind, template)
    for number in range(8):
        played_kubelet.take_lease(plane, family.lease_namespace.format(number), family.lease.format(number), node)
    bound = f"/api/v1/pods?fieldSelector=spec.nodeName={family.node}"
    wait_until("the pods to be scheduled", lambda: len(plane.call("GET", bound)["items"]) == family.count)
    yield from (capture(plane, "leases", "taken", *place) for place in places(plane, "leases"))
    pods = list(places(plane, "pods"))
    for stage in ["scheduled", *played_kubelet.STAGES, "terminating"]:
        # Times are in whole seconds, and each stage must have its own.
        time.sleep(1)
        for path, key in pods:
            if stage == "terminating":
                plane.call("DELETE", path)
            elif stage != "scheduled":
                played_kubelet.report(plane, path, stage, node["status"]["addresses"][0]["address"])
            yield capture(plane, "pods", stage, path, key)
        if stage == "ready":
            for path, _ in places(plane, "leases"):
                played_kubelet.renew_lease(plane, path)
            # The controllers follow with their own objects' status.
            time.sleep(5)
            others = [resource for resource in RESOURCES if resource != "pods"]
            yield from (capture(plane, resource, stage, *place) for resource in others for place in places(plane, resource))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", choices=FAMILIES)
    name = parser.parse_args().family
    with control_plane.running(FAMILIES[name].kubernetes) as plane:
        header = {"format": FORMAT, "kubernetes": plane.call("GET", "/version")["gitVersion"]}
        # The sort is stable, so the stages of each key stay in order.
        records = sorted(record(plane, FAMILIES[name]), key=lambda each: each["key"])
    for each in records:
        if name == "workloads" and each["resource"] in ("pods", "leases"):
            each["varying"] = varying(each["json"])
    lines = "".join(json.dumps(line) + "\n" for line in [header, *records])
    subprocess.run(["zstd", "-19", "--quiet", "--force", "-o", OUTPUT / f"{name}.jsonl.zst"], input=lines.encode(), check=True)


if __name__ == "__main__":
    main()
