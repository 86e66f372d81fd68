"""The templates that the simulator's real pods are made from: an invented company's services, databases, agents and jobs.

Nothing may be trained on them. They share no code with training_templates.py, and no names but those that Kubernetes itself defines
or recommends.

They hold no &, < or >. Go escapes those in JSON and Tidemark does not. Both are right, but the simulator compares bytes.
"""

# Lists of words are shorter and easier to read as text.
# ruff: noqa: SIM905

import json
import random
from collections.abc import Callable

from control_plane import Json

COUNT = 60
TOPICS = """
    basket courier invoice refund voucher tariff depot parcel pallet customs freight berth manifest quota ledger payroll roster
    loyalty survey fraud sanction consent locale gazette weather harbour timetable fleet telemetry forecast auction catalogue
    warranty supplier recall barcode thumbnail subtitle playlist podcast geofence mileage insurance broker treasury dividend
""".split()
BACKENDS = "postgres mysql kafka rabbitmq redis memcached cassandra opensearch clickhouse minio vault ldap smtp otlp nats".split()
SETTINGS: dict[str, list[str]] = {
    "timeout_ms": ["250", "1500", "30000"],
    "pool_size": ["8", "24", "64"],
    "max_retries": ["3", "7"],
    "backoff": ["exponential", "linear"],
    "enabled": ["true", "false"],
    "batch_bytes": ["65536", "1048576"],
    "compression": ["snappy", "lz4", "none"],
    "ssl_mode": ["verify-full", "prefer"],
    "sample_ratio": ["0.05", "0.125"],
    "refresh_cron": ["*/15 * * * *", "7 3 * * MON-FRI"],
    "region": ["north-2", "coast-1"],
    "consistency": ["LOCAL_QUORUM", "ONE"],
    "ttl": ["PT45M", "86400", "12h"],
    "client_rack": ["r14", "r27"],
}
JVM = """
    -XX:+UseG1GC -XX:MaxRAMPercentage=72.5 -XX:+ExitOnOutOfMemoryError -Xss512k -Dfile.encoding=UTF-8 -XX:MaxGCPauseMillis=120
    -Djava.security.egd=file:/dev/./urandom -Duser.timezone=Europe/Lisbon -javaagent:/opt/tracing/agent.jar -Xlog:gc*:stdout
""".split()
SHELL = [
    'until nc -z -w 2 "{backend}-{topic}.storage.svc" 5432; do echo "still waiting for {backend}"; sleep 3; done',
    '[ -d /srv/{topic}/wal ] || mkdir -p /srv/{topic}/wal; chown -R 10017:10017 "/srv/{topic}"',
    'ordinal="${{HOSTNAME##*-}}"; sed "s/@ID@/$((ordinal + 100))/" /opt/{backend}/node.tmpl | tee /run/{topic}/node.conf',
    'trap \'kill -TERM "$child"; wait "$child"\' TERM INT',
    'if grep -qs "^read_only" /srv/{topic}/state; then logger --stderr "replica of {topic}"; fi',
    "openssl pkcs12 -export -in /certs/{backend}.crt -inkey /certs/{backend}.key -out /run/{topic}/store.p12 -passout env:STORE_PIN",
    "find /srv/{topic}/spool -name '*.partial' -mmin +90 -print -delete | wc -l",
    'ulimit -n 65535; exec /opt/{backend}/bin/launch --cluster "{topic}" --advertise "$(hostname -f)" "$@"',
]
draw = random.Random(2)


def chance(share: float) -> bool:
    return draw.random() < share


def script(lines: int) -> str:
    chosen = [line.format(topic=draw.choice(TOPICS), backend=draw.choice(BACKENDS)) for line in draw.sample(SHELL, lines)]
    return "\n".join(["set -eu", *chosen, ""])


def variable() -> Json:
    topic, backend, (setting, values) = draw.choice(TOPICS), draw.choice(BACKENDS), draw.choice(list(SETTINGS.items()))
    if chance(0.15):
        return {"name": f"{topic}_{backend}_token".upper(), "valueFrom": {"secretKeyRef": {"name": f"{topic}-{backend}", "key": "token"}}}
    if chance(0.3):
        url = f"{backend}://{topic}-{draw.choice(TOPICS)}.{draw.choice(['storage', 'shared', 'edge'])}.svc:{draw.randrange(1024, 20000)}"
        return {"name": f"{topic}_{backend}_url".upper(), "value": url}
    return {"name": f"{draw.choice([topic, backend])}_{setting}".upper(), "value": draw.choice(values)}


def environment(count: int) -> list[Json]:
    variables = [variable() for _ in range(count)]
    if count and chance(0.4):
        variables.append({"name": "OWN_ADDRESS", "valueFrom": {"fieldRef": {"fieldPath": draw.choice(["status.hostIP", "metadata.uid"])}}})
    return list({each["name"]: each for each in variables}.values())


def flags(count: int) -> list[str]:
    settings = draw.choices(list(SETTINGS.items()), k=count)
    return [f"--{draw.choice(TOPICS + BACKENDS)}.{name.replace('_', '-')}={draw.choice(values)}" for name, values in settings]


def container(name: str, variables: int, arguments: int = 0) -> Json:
    registry = draw.choice(["images.harbour.example", "artifacts.north-2.example:5443", "mirror.example/library"])
    tag = draw.choice([f"{draw.randrange(1, 19)}.{draw.randrange(30)}.{draw.randrange(9)}", f"build-{draw.getrandbits(28):07x}"])
    result: Json = {"name": name, "image": f"{registry}/{draw.choice(TOPICS)}/{name}:{tag}"}
    result |= {"env": environment(variables), "args": flags(arguments)}
    if chance(0.7):
        memory = draw.choice(["96Mi", "300Mi", "768Mi", "2Gi", "6Gi"])
        result["resources"] = {"requests": {"cpu": draw.choice(["20m", "150m", "750m", "2"]), "memory": memory}}
        result["resources"] |= {"limits": {"memory": memory}} if chance(0.7) else {}
    if chance(0.4):
        result["securityContext"] = {"runAsUser": draw.choice([101, 10017, 65532]), "allowPrivilegeEscalation": False, "privileged": False}
    return result


def serving(plain: Json) -> Json:
    port = draw.randrange(3000, 16000)
    plain["ports"] = [{"name": draw.choice(["web", "grpc", "admin", "wire"]), "containerPort": port}]
    for probe, share in [("readinessProbe", 0.7), ("livenessProbe", 0.55), ("startupProbe", 0.15)]:
        if chance(share):
            path = draw.choice(["/-/alive", "/actuator/health", "/status/ping", "/internal/up"])
            actions: list[Json] = [{"httpGet": {"path": path, "port": port}}] * 3
            actions += [{"grpc": {"port": port}}, {"exec": {"command": ["/opt/check", "--quiet", f"--port={port}"]}}]
            plain[probe] = draw.choice(actions) | {"timeoutSeconds": draw.randrange(1, 9), "failureThreshold": draw.randrange(2, 30)}
    return plain


def mount(spec: Json, count: int, from_host: bool = False) -> None:
    """Adds volumes, which the first container and some of the others mount."""
    containers = spec["containers"] + spec.get("initContainers", [])
    for topic in draw.sample(TOPICS, count):
        name = f"{topic}-{draw.choice(['certs', 'rules', 'spool', 'keys'])}"
        sources: list[Json] = [{"configMap": {"name": name}}, {"secret": {"secretName": name}}, {"emptyDir": {"sizeLimit": "2Gi"}}]
        source = {"hostPath": {"path": f"/run/{topic}", "type": "DirectoryOrCreate"}} if from_host else draw.choice(sources)
        spec.setdefault("volumes", []).append({"name": name, **source})
        for each in [containers[0], *(other for other in containers[1:] if chance(0.3))]:
            place = f"{draw.choice(['/srv', '/opt', '/mnt'])}/{name.replace('-', '/')}"
            each.setdefault("volumeMounts", []).append({"name": name, "mountPath": place, "readOnly": "emptyDir" not in source})


def small_service() -> tuple[str, Json]:
    spec = {"containers": [serving(container(draw.choice(TOPICS), draw.randrange(5), draw.randrange(4)))]}
    mount(spec, draw.randrange(2))
    return "Deployment", spec


def java_service() -> tuple[str, Json]:
    main = serving(container(f"{draw.choice(TOPICS)}-api", draw.randrange(6, 24)))
    main["env"].append({"name": "JAVA_TOOL_OPTIONS", "value": " ".join(draw.sample(JVM, 5))})
    main["lifecycle"] = {"preStop": {"exec": {"command": ["sleep", "12"]}}}
    spec = {"containers": [main]}
    mount(spec, draw.randrange(1, 3))
    return "Deployment", spec


def meshed_service() -> tuple[str, Json]:
    """With the two containers that a service mesh injects."""
    kind, spec = small_service()
    routing = {topic: {"weight": draw.randrange(100), "via": draw.choice(BACKENDS)} for topic in draw.sample(TOPICS, 6)}
    proxy = serving(container("mesh-proxy", 16, 5)) | {"restartPolicy": "Always"}
    proxy["env"].append({"name": "MESH_ROUTING", "value": json.dumps(routing, indent=1)})
    redirect = container("mesh-redirect", 0, 8) | {"securityContext": {"capabilities": {"add": ["NET_ADMIN", "NET_RAW"]}}}
    spec |= {"initContainers": [redirect, proxy], "volumes": []}
    spec["containers"][0].pop("volumeMounts", None)
    mount(spec, 4)
    return kind, spec


def database() -> tuple[str, Json]:
    backend = draw.choice(BACKENDS)
    spec: Json = {"containers": [serving(container(backend, draw.randrange(4, 16))) | {"command": ["bash", "-c", script(3)]}]}
    if chance(0.5):
        spec["containers"].append(serving(container(f"{backend}-exporter", 2, 2)))
    if chance(0.5):
        spec["initContainers"] = [container("prepare", 1) | {"command": ["sh", "-c", script(3)]}]
    mount(spec, draw.randrange(2, 4))
    return "StatefulSet", spec | {"securityContext": {"fsGroup": 10017, "fsGroupChangePolicy": "OnRootMismatch"}}


def node_agent() -> tuple[str, Json]:
    spec: Json = {"containers": [container(f"{draw.choice(BACKENDS)}-shipper", draw.randrange(6), draw.randrange(6))]}
    mount(spec, draw.randrange(2, 6), from_host=True)
    return "DaemonSet", spec | {"hostNetwork": chance(0.5), "priorityClassName": "system-node-critical"}


def batch_job() -> tuple[str, Json]:
    return "Job", {"containers": [container(f"{draw.choice(TOPICS)}-report", draw.randrange(8)) | {"command": ["sh", "-c", script(2)]}]}


def pipeline(steps: int) -> tuple[str, Json]:
    """A container for each step, all with the pipeline's environment. Such pods are a cluster's largest."""
    shared = environment(14)
    names = draw.sample(TOPICS, steps)
    spec = {"containers": [container(f"step-{name}", 0) | {"command": ["sh", "-c", script(4)], "env": shared} for name in names]}
    spec["containers"][0]["resources"] = {"limits": {"nvidia.com/gpu": "2"}}
    mount(spec, 5)
    return "Job", spec


SHAPES: list[Callable[[], tuple[str, Json]]] = [
    *[small_service] * 28,
    *[java_service] * 10,
    *[database] * 6,
    *[node_agent] * 6,
    *[batch_job] * 4,
    *[meshed_service] * 4,
    lambda: pipeline(4),
    lambda: pipeline(9),
]


def template(number: int, name: str) -> tuple[str, Json]:
    """The kind of its owner, and the template of a pod."""
    kind, spec = SHAPES[number]()
    # The simulator selects by `shard`, and puts each pod's own value there.
    labels = {"app.kubernetes.io/name": name, "shard": "0"}
    optional = {"harbour.example/squad": draw.choice(TOPICS), "cost-centre": str(draw.randrange(9999)), "track": "stable", "tier": "back"}
    labels |= {key: value for key, value in optional.items() if chance(0.4)}
    notes = {
        f"checksum/{draw.choice(TOPICS)}": draw.randbytes(32).hex(),
        "harbour.example/runbook": f"https://wiki.harbour.example/{draw.choice(TOPICS)}/on-call?view=short#lang-pt",
        "logs.harbour.example/parse": json.dumps([{"source": draw.choice(BACKENDS), "multiline": "^\\d{4}-"}]),
    }
    if chance(0.4):
        spec["serviceAccountName"] = name
    if chance(0.2):
        spec["imagePullSecrets"] = [{"name": "harbour-pull"}]
    if kind != "DaemonSet" and chance(0.2):
        term = {"labelSelector": {"matchLabels": {"app.kubernetes.io/name": name}}, "topologyKey": "kubernetes.io/hostname"}
        spec["affinity"] = {
            "podAntiAffinity": {"preferredDuringSchedulingIgnoredDuringExecution": [{"weight": 50, "podAffinityTerm": term}]}
        }
    return kind, {"metadata": {"labels": labels, "annotations": {key: value for key, value in notes.items() if chance(0.2)}}, "spec": spec}
