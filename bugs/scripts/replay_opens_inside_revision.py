"""Right: "A watch delivers every later change once and in order, or fails as too old", also with only the API and Kubernetes 1.29.

A program changes two config maps in one transaction at etcd. The second takes kube-apiserver a moment to decode, and is written again at once.
Meanwhile a client resumes from before that, at a cache that has yet to follow config maps. It must get both changes, or 410.
CONTROL=1 has it resume a few seconds later.
"""

from api_only import *
from etcdrig import Kv

MAPS = f"{DEFAULT}/configmaps"


def stored(name, number, keys=0):
    metadata = {"name": name, "namespace": "default", "labels": {"n": str(number)}}
    value = {"apiVersion": "v1", "kind": "ConfigMap", "metadata": metadata, "data": {f"{it:x}": "" for it in range(keys)}}
    return f"/registry/configmaps/default/{name}", json.dumps(value, separators=(",", ":"))


def check(rig):
    start_cluster(rig)
    rig.kill(rig.api)
    start_api(rig, API, program=TOOLS / "kubernetes-1.29/kube-apiserver")
    etcd = Kv(STORE)
    keep_writing(rig, pause=0.02)
    for number in range(1, 7):
        for name in ("a", "b"):
            etcd.put(*stored(name, 0))
        cache = start_cache(rig)
        from_memory(rig, CACHE, f"{DEFAULT}/pods?resourceVersion=0")
        revision = rig.call(API, MAPS).json()["metadata"]["resourceVersion"]
        etcd.put_all([stored("a", number), stored("b", number, 130_000)])
        etcd.put(*stored("b", number + 1000))
        time.sleep(4 if CONTROL else 0)
        events = resume(rig, CACHE, MAPS, revision, 4)
        seen = [
            f"{it['object']['metadata']['name']}={it['object']['metadata']['labels']['n']}" for it in events if it["type"] == "MODIFIED"
        ]
        print(f"  try {number}: {seen}, too old: {is_too_old(events)}")
        if f"b={number + 1000}" in seen and f"b={number}" not in seen:
            return [f"in try {number}, a watcher saw {seen}, and not b={number}"]
        rig.kill(cache)
    return []


main(check)
