"""Right: with only the API, a watch has every change or fails with 410. After a restore of etcd without a bump, only a new cache resumes
a client of the lost history (docs/managed-kubernetes.md).

Two caches run through a restore that loses a config map. The second reaches kube-apiserver again and starts over. Then the first does, and
is killed as soon as its watcher has had an event or an error. The watcher resumes at the second. CONTROL=1 kills the first cache before
it reaches kube-apiserver.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def write_others(count):
        for _ in range(count):
            rig.write(f"{DEFAULT}/secrets", {"metadata": {"generateName": "other"}})

    start_cluster(rig)
    for_first, for_second = [API], [API]
    Relay(BALANCER, lambda: for_first)
    Relay(SPARE, lambda: for_second)
    first = start_cache(rig, CACHE, BALANCER)
    start_cache(rig, CACHES[1], SPARE)
    rig.etcdctl("snapshot", "save", "backup")
    rig.write(MAPS, {"metadata": {"name": "lost"}})
    write_others(40)
    from_memory(rig, CACHES[1], MAPS)
    watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"])

    for_first.clear()
    for_second.clear()
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    member = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *member)
    rig.start_etcd()
    start_api(rig, API)
    write_others(60)
    for_second.append(API)
    need(not from_memory(rig, CACHES[1], MAPS)["items"], "the second cache has not started over")
    rig.write(MAPS, {"metadata": {"name": "new"}})
    if not CONTROL:
        for_first.append(API)
        need(until(lambda: watcher.events or watcher.error, 30, 0.005), "the watcher hears nothing")
    rig.kill(first)
    watcher.is_stopped = True
    if watcher.error or is_too_old(events := resume(rig, CACHES[1], MAPS, watcher.revision)):
        return []
    seen = [(it["type"], it["object"]["metadata"]["name"]) for it in watcher.events + events if it["type"] != "BOOKMARK"]
    return [f"a client that holds the lost config map got {seen} and no 410, and a cache that has started over resumes it"]


main(check)
