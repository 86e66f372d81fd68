"""Right: a refusal by a kube-apiserver that is not ready becomes 429, and a real one stays (docs/kubernetes-operations.md).

As starting_apiserver_forbids_reads, but for a user with a token, who also gets and writes. In one case the cache has only the API. In the
other it has etcd, and its balancer checks only kube-apiserver's port, so a ready and a starting one share an address. CONTROL=1 restarts none.
"""

import collections

import api_only
import bulk
from api_only import BALANCER, CONTROL, Relay, in_turn
from rig import *

MAPS = f"{DEFAULT}/configmaps"
ALICE, BOB = ([("Authorization", f"Bearer token-of-{name}")] for name in ("alice", "bob"))


def add_users(rig):
    with open(rig.dir / "tokens", "a") as tokens:
        tokens.write("token-of-alice,alice,3\ntoken-of-bob,bob,4\n")


def bind_alice_among_many(rig):
    def binding(name):
        role = {"apiGroup": "rbac.authorization.k8s.io", "kind": "ClusterRole", "name": "cluster-admin"}
        user = {"apiGroup": "rbac.authorization.k8s.io", "kind": "User", "name": name}
        metadata = {"name": name, "namespace": "default" if name == "alice" else "other", "uid": name}
        return {
            "apiVersion": "rbac.authorization.k8s.io/v1",
            "kind": "RoleBinding",
            "metadata": metadata,
            "roleRef": role,
            "subjects": [user],
        }

    bulk.fill(STORE, ((f"/registry/rolebindings/other/u{i}", json.dumps(binding(f"u{i}"))) for i in range(20_000)))
    rig.write(f"{RBAC}/namespaces/default/rolebindings", binding("alice"))
    rig.write(MAPS, {"metadata": {"name": "a"}})


def faults_of_restarts(rig, restart):
    def call(who, method, path):
        conn = api_only.connect(rig, CACHE)
        status = ask(conn, path, method, {"data": {"a": "b"}} if method == "PATCH" else None, who).status
        conn.close()
        return status

    def keep_calling(name):
        while not stop.wait(0.01):
            seen[name, call(*calls[name])] += 1

    calls = {"lists": (ALICE, "GET", MAPS), "gets": (ALICE, "GET", f"{MAPS}/a?pretty=true"), "writes": (ALICE, "PATCH", f"{MAPS}/a")}
    need(until(lambda: all(call(*it) == 200 for it in calls.values()), 40), "alice has not got her rights")
    calls["forbidden lists"] = (BOB, "GET", MAPS)
    seen, stop = collections.Counter(), threading.Event()
    callers = [threading.Thread(target=keep_calling, args=(name,), daemon=True) for name in [*calls] * 2]
    for caller in callers:
        caller.start()
    for _ in range(3):
        if not CONTROL:
            restart()
        time.sleep(2)
    stop.set()
    for caller in callers:
        caller.join()
    print(f"  {dict(sorted(seen.items()))}")
    right = {name: 403 if name == "forbidden lists" else 200 for name in calls}
    faults = [f"no {name} got {status}" for name, status in right.items() if not seen[name, status]]
    return faults + [f"{n} {name} got {status}" for (name, status), n in seen.items() if status in {200, 401, 403} - {right[name]}]


def only_api(rig):
    def restart():
        rig.kill(rig.api)
        rig.start_api()

    add_users(rig)
    api_only.start_cluster(rig)
    bind_alice_among_many(rig)
    api_only.start_cache(rig)
    return faults_of_restarts(rig, restart)


def balancer(rig):
    def restart():
        rig.kill(servers.pop())
        servers.append(api_only.start_api(rig, SPARE))

    add_users(rig)
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    bind_alice_among_many(rig)
    ports = [API]
    Relay(BALANCER, in_turn(ports))
    rig.cache = rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(BALANCER, "tidemark")))
    rig.wait_ready("cache", rig.cache, lambda: rig.call(CACHE, "/readyz"))
    servers = [api_only.start_api(rig, SPARE)]
    ports.append(SPARE)
    return faults_of_restarts(rig, restart)


main(only_api, balancer)
