"""Right: a cache with only the API lists both objects of a transaction, or has its watchers list again.

A program changes two config maps in one transaction at etcd. The second takes kube-apiserver a moment to decode, in which the cache's
watch comes back after a broken connection. Other writes go on. CONTROL=1 lets that watch come back a few seconds later.
"""

from api_only import *
from etcdrig import Kv

MAPS = f"{DEFAULT}/configmaps"


def stored(name, number, keys=0):
    metadata = {"name": name, "namespace": "default", "labels": {"n": str(number)}}
    value = {"apiVersion": "v1", "kind": "ConfigMap", "metadata": metadata, "data": {f"{it:x}": "" for it in range(keys)}}
    return f"/registry/configmaps/default/{name}", json.dumps(value, separators=(",", ":"))


def labels(listed):
    return {it["metadata"]["name"]: it["metadata"]["labels"]["n"] for it in listed["items"]}


def check(rig):
    start_cluster(rig)
    etcd, is_open, generation = Kv(STORE), threading.Event(), [0]

    def hold():
        is_open.wait()
        born = generation[0]

        def step(_):
            if born != generation[0]:
                raise ConnectionResetError

        return step, step

    is_open.set()
    Relay(BALANCER, lambda: [API], hold)
    for name in ("a", "b"):
        etcd.put(*stored(name, 0))
    keep_writing(rig, pause=0.5)
    end = time.monotonic() + 60
    for number in itertools.count(1):
        cache = start_cache(rig, CACHE, BALANCER)
        watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"])
        pairs = [stored("a", number), stored("b", number, 130_000)]
        is_open.clear()
        generation[0] += 1
        etcd.put(*stored("c", number))  # Its event breaks the cache's watch.
        time.sleep(0.6)
        etcd.put_all(pairs)
        time.sleep(4 if CONTROL else 0.01)
        is_open.set()
        time.sleep(3)
        etcd.put(*stored("c", -number))
        listed = from_memory(rig, CACHE, MAPS)
        if labels(listed)["b"] != str(number):
            time.sleep(10)
            late, direct = from_memory(rig, CACHE, MAPS), rig.call(API, MAPS).json()
            seen = [it["object"]["metadata"]["name"] for it in watcher.events]
            if labels(late)["b"] != str(number):
                lists = f"in try {number}, after 13 s the cache lists {labels(late)} and kube-apiserver {labels(direct)}"
                return [f"{lists}; a watcher saw {seen}, and its error is {watcher.error}"]
        watcher.is_stopped = True
        rig.kill(cache)
        etcd.put(*stored("b", 0))
        time.sleep(1)
        if time.monotonic() > end:
            return []


main(check)
