"""Writes what a kubelet would: its node, its lease and its pods' status. No container runs."""

import hashlib
import random
import time
import uuid

from control_plane import ControlPlane, Json

AS_KUBELET = "?fieldManager=kubelet"
LEASES = "/apis/coordination.k8s.io/v1/namespaces/{}/leases"
# The stages of a pod's life that its kubelet reports, in order.
STAGES = ["starting", "running", "ready", "unready", "restarted"]
NODE_CONDITIONS = [
    ("MemoryPressure", "False", "KubeletHasSufficientMemory", "kubelet has sufficient memory available"),
    ("DiskPressure", "False", "KubeletHasNoDiskPressure", "kubelet has no disk pressure"),
    ("PIDPressure", "False", "KubeletHasSufficientPID", "kubelet has sufficient PID available"),
    ("Ready", "True", "KubeletReady", "kubelet is posting ready status"),
]


def now() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def address() -> str:
    """Always of one length, so that the simulator can put another in its place."""
    return "10." + ".".join(str(random.randrange(100, 255)) for _ in range(3))


def image_id(image: str) -> str:
    return f"{image.rpartition(':')[0]}@sha256:{hashlib.sha256(image.encode()).hexdigest()}"


def register(plane: ControlPlane, name: str, labels: Json, images: list[str]) -> Json:
    labels = {"kubernetes.io/hostname": name, "kubernetes.io/os": "linux", "kubernetes.io/arch": "amd64", **labels}
    annotations = {"node.alpha.kubernetes.io/ttl": "0", "volumes.kubernetes.io/controller-managed-attach-detach": "true"}
    plane.call("POST", f"/api/v1/nodes{AS_KUBELET}", {"metadata": {"name": name, "labels": labels, "annotations": annotations}})
    capacity = {"cpu": "960", "memory": "3963412480Ki", "pods": "250", "ephemeral-storage": "1048450120Ki", "nvidia.com/gpu": "64"}
    status = {
        "capacity": capacity,
        "allocatable": capacity,
        "addresses": [{"type": "InternalIP", "address": address()}, {"type": "Hostname", "address": name}],
        "daemonEndpoints": {"kubeletEndpoint": {"Port": 10250}},
        "conditions": [
            {"type": kind, "status": value, "reason": reason, "message": message, "lastHeartbeatTime": now(), "lastTransitionTime": now()}
            for kind, value, reason, message in NODE_CONDITIONS
        ],
        "nodeInfo": {
            "machineID": uuid.uuid4().hex,
            "systemUUID": str(uuid.uuid4()),
            "bootID": str(uuid.uuid4()),
            "kernelVersion": "6.12.0",
            "osImage": "Linux",
            "containerRuntimeVersion": "containerd://2.1.4",
            "kubeletVersion": plane.call("GET", "/version")["gitVersion"],
            "operatingSystem": "linux",
            "architecture": "amd64",
        },
        "images": [{"names": [image_id(image), image], "sizeBytes": random.getrandbits(28)} for image in random.sample(images, 25)],
    }
    plane.call("PATCH", f"/api/v1/nodes/{name}/status{AS_KUBELET}", {"status": status})
    return plane.call("PATCH", f"/api/v1/nodes/{name}?fieldManager=kube-controller-manager", {"spec": {"taints": None}})


def renew_time() -> str:
    """From 0.27 s on, protobuf's nanoseconds have one length, so that the simulator can put others in their place."""
    return f"{now()[:-1]}.{random.randrange(300_000, 1_000_000)}Z"


def take_lease(plane: ControlPlane, namespace: str, name: str, node: Json) -> None:
    owner = {"apiVersion": "v1", "kind": "Node", "name": name, "uid": node["metadata"]["uid"]}
    spec = {"holderIdentity": name, "leaseDurationSeconds": 40, "renewTime": renew_time()}
    plane.call("POST", LEASES.format(namespace) + AS_KUBELET, {"metadata": {"name": name, "ownerReferences": [owner]}, "spec": spec})


def renew_lease(plane: ControlPlane, path: str) -> None:
    plane.call("PATCH", path + AS_KUBELET, {"spec": {"renewTime": renew_time()}})


def container_status(container: Json, before: Json | None, stage: str, waiting: str, runs_once: bool, fails: bool) -> Json:
    """The status at this stage, given that at the stage before."""
    if before is None:
        read_only = {"readOnly": True, "recursiveReadOnly": "Disabled"}
        mounts = [
            {"name": mount["name"], "mountPath": mount["mountPath"], **(read_only if mount.get("readOnly") else {})}
            for mount in container.get("volumeMounts", [])
        ]
        status = {"name": container["name"], "image": container["image"], "volumeMounts": mounts}
        return status | {"ready": False, "started": False, "restartCount": 0, "state": {"waiting": {"reason": waiting}}}
    new_id = f"containerd://{random.randbytes(32).hex()}"
    running = {"running": {"startedAt": now()}}
    if stage == "running":
        user = container.get("securityContext", {}).get("runAsUser", 0)
        completed = {"terminated": {"exitCode": 0, "reason": "Completed", "startedAt": now(), "finishedAt": now(), "containerID": new_id}}
        return before | {
            "containerID": new_id,
            "imageID": image_id(container["image"]),
            "state": completed if runs_once else running,
            "started": not runs_once,
            "ready": runs_once,
            "resources": container["resources"],
            "allocatedResources": container["resources"].get("requests"),
            "user": {"linux": {"uid": user, "gid": user, "supplementalGroups": [user]}},
        }
    if stage == "restarted" and fails:
        ended = {"exitCode": 137, "reason": "OOMKilled", "finishedAt": now(), "containerID": before["containerID"]}
        last_state = {"terminated": before["state"]["running"] | ended}
        return before | {"ready": True, "restartCount": 1, "containerID": new_id, "state": running, "lastState": last_state}
    return before | {"ready": not (stage == "unready" and fails)}


def report(plane: ControlPlane, path: str, stage: str, host_ip: str) -> None:
    """Moves the pod at `path` on to this stage. It is the first container that fails and is restarted."""
    pod = plane.call("GET", path)
    spec, status = pod["spec"], pod["status"]
    waiting = "PodInitializing" if "initContainers" in spec else "ContainerCreating"
    for field, statuses in [("initContainers", "initContainerStatuses"), ("containers", "containerStatuses")]:
        before = {each["name"]: each for each in status.get(statuses, [])}
        status[statuses] = [
            container_status(
                container,
                before.get(container["name"]),
                stage,
                waiting,
                runs_once=field == "initContainers" and "restartPolicy" not in container,
                fails=container is spec["containers"][0],
            )
            for container in spec.get(field, [])
        ]
    unready = [each["name"] for each in status["containerStatuses"] if not each["ready"]]
    why = {"reason": "ContainersNotReady", "message": f"containers with unready status: [{' '.join(unready)}]"} if unready else {}
    conditions = {each["type"]: each for each in status["conditions"]}
    for kind, holds, more in [
        ("PodReadyToStartContainers", stage != "starting", {}),
        ("Initialized", True, {}),
        ("Ready", not unready, why),
        ("ContainersReady", not unready, why),
    ]:
        if conditions.get(kind, {}).get("status") != str(holds):
            conditions[kind] = {"type": kind, "status": str(holds), "observedGeneration": 1, "lastTransitionTime": now(), **more}
    # A kubelet lists this one last.
    conditions["PodScheduled"] = conditions.pop("PodScheduled")
    status |= {"observedGeneration": 1, "conditions": list(conditions.values()), "hostIP": host_ip, "hostIPs": [{"ip": host_ip}]}
    status.setdefault("startTime", now())
    if stage == "running":
        pod_ip = host_ip if spec.get("hostNetwork") else address()
        status |= {"phase": "Running", "podIP": pod_ip, "podIPs": [{"ip": pod_ip}]}
    # As in a kubelet's patch, no version is named, and the managed fields are left to the server.
    pod["metadata"] = {key: value for key, value in pod["metadata"].items() if key not in ("resourceVersion", "managedFields")}
    plane.call("PUT", f"{path}/status{AS_KUBELET}", pod)
