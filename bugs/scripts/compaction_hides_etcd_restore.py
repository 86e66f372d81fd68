"""Right: with only the API, a running cache starts over after a restore of etcd without a bump. A response equals the state at its revision,
and a watch has every change or fails with 410 (docs/managed-kubernetes.md).

etcd is restored from a backup that lacks the last update of a config map. Before the balancer leads to the new kube-apiserver, that map is
updated, another comes and goes, other writes pass the cache's revision, and the map is updated again. Then etcd is compacted.
CONTROL=1 does not compact.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    revision_of = lambda it: it["metadata"]["resourceVersion"]
    update = lambda value: revision_of(rig.write(f"{MAPS}/a", {"data": {"v": value}}, "PATCH"))
    values = lambda answer: {it["metadata"]["name"]: it["data"]["v"] for it in answer.json()["items"]}

    def write_others(count):
        for _ in range(count):
            rig.write(f"{DEFAULT}/secrets", {"metadata": {"generateName": "other"}})

    start_cluster(rig)
    rig.write(MAPS, {"metadata": {"name": "a"}, "data": {"v": "saved"}})
    servers = [API]
    Relay(BALANCER, lambda: servers)
    start_cache(rig, CACHE, BALANCER)
    watcher = Watcher(rig, CACHE, MAPS, revision_of(from_memory(rig, CACHE, MAPS)))
    rig.etcdctl("snapshot", "save", "backup")
    update("lost")
    write_others(40)
    reached = revision_of(from_memory(rig, CACHE, MAPS))

    servers.clear()
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    member = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *member)
    rig.start_etcd()
    start_api(rig, API)
    update("confirmed")
    listed = revision_of(rig.write(MAPS, {"metadata": {"name": "b"}, "data": {"v": "brief"}}))
    rig.write(f"{MAPS}/b", None, "DELETE")
    need(int(listed) + 1 < int(reached), "the restart has used up the lost revisions")
    write_others(60)
    latest = update("later")
    if not CONTROL:
        # kube-apiservers tell each other of their compactions by this key.
        rig.etcdctl("put", "compact_rev_key", latest)
        rig.etcdctl("compact", latest)
        compacted = f"{MAPS}?resourceVersionMatch=Exact&resourceVersion={reached}"
        need(until(lambda: read(rig, API, compacted).status == 410, 25), "kube-apiserver has not heard of the compaction")
    servers.append(API)
    from_memory(rig, CACHE, MAPS)
    until(lambda: watcher.error, 10)

    faults, exact = [], f"{MAPS}?resourceVersionMatch=Exact&resourceVersion={listed}"
    ours, written = read(rig, CACHE, exact), {"a": "confirmed", "b": "brief"}
    if ours.status == 200 and values(ours) != written:
        faults.append(f"the list at revision {listed} is {values(ours)} at the cache, and not {written}")
    events = resume(rig, CACHE, MAPS, listed)
    if not is_too_old(events) and not any(it["type"] == "DELETED" for it in events):
        faults.append(f"a watch from {listed}, a revision of the new history, never gets the deletion of b")
    if not watcher.error:
        faults.append(f"a watcher got {[it['object']['data']['v'] for it in watcher.events]} and no 410")
    return faults


main(check)
