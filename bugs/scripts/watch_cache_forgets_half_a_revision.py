"""Right: "A watch delivers every later change once and in order, or fails as too old", and a list is a snapshot, also with only the API.

A program changes two config maps in one transaction at etcd. kube-apiserver remembers 100 changes, and more only for 75 s. So after that
time and 99 more changes, it has forgotten the first of the two, and still accepts a watch from just before them. In one case a cache has
been cut off since then. In the other, a client resumes from there at a new cache. CONTROL=1 makes only 98 more changes.
"""

from api_only import *
from etcdrig import Kv

MAPS = f"{DEFAULT}/configmaps"


def stored(name, number):
    metadata = {"name": name, "namespace": "default", "labels": {"n": str(number)}}
    return f"/registry/configmaps/default/{name}", json.dumps({"apiVersion": "v1", "kind": "ConfigMap", "metadata": metadata})


def brief(item):
    return f"{item['metadata']['name']}={item['metadata']['labels']['n']}"


def half_forget(rig, etcd, before):
    """Writes "c", calls `before` for its revision, and returns that. The transaction must take the very next one."""
    etcd.put(*stored("c", 0))
    revision = before()
    etcd.put_all([stored("a", 1), stored("b", 1)])
    is_next = int(rig.call(API, f"{MAPS}/a").json()["metadata"]["resourceVersion"]) == revision + 1
    need(is_next, "another write came before the transaction")
    time.sleep(77)
    for number in range(98 if CONTROL else 99):
        etcd.put(*stored("c", number + 1))
    keep_writing(rig)
    return revision


def faults_at_cache(rig, revision):
    listed = {brief(it) for it in from_memory(rig, CACHE, MAPS)["items"]}
    events = resume(rig, CACHE, MAPS, revision, 8)
    seen = [brief(it["object"]) for it in events if it["type"] == "MODIFIED"]
    print(f"  a list has {sorted(listed)}, and a watch begins with {seen[:3]}, too old: {is_too_old(events)}")
    faults = [f"a consistent list has {sorted(listed)}"] * (not listed > {"a=1", "b=1"})
    return faults + [f"a watch begins with {seen[:3]}"] * (bool(seen) and not {"a=1", "b=1"} <= set(seen))


def start(rig):
    start_cluster(rig)
    etcd = Kv(STORE)
    for name in ("a", "b"):
        etcd.put(*stored(name, 0))
    return etcd


def revision_of_c(rig):
    return int(rig.call(API, f"{MAPS}/c").json()["metadata"]["resourceVersion"])


def moved(rig):
    etcd, servers, links = start(rig), [API], []

    class Balancer(Relay):
        def serve(self, client, ports):
            links.append(client)
            super().serve(client, ports)

    def cut_off():
        revision = revision_of_c(rig)
        need(until(lambda: int(watcher.revision) >= revision, 20, 0.005), "the cache lacks a change")
        servers.clear()
        for link in links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
        return revision

    Balancer(BALANCER, lambda: servers)
    start_cache(rig, CACHE, BALANCER)
    watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"])
    revision = half_forget(rig, etcd, cut_off)
    servers.append(API)
    return faults_at_cache(rig, revision)


def replayed(rig):
    revision = half_forget(rig, start(rig), lambda: revision_of_c(rig))
    start_cache(rig)
    return faults_at_cache(rig, revision)


main(replayed, moved)
