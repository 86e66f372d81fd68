"""Right: when etcd is restored without a bump, a running cache with only the API starts over (docs/managed-kubernetes.md).

The kube-apiserver that has a cache's long watch freezes, as when its machine hangs. etcd is restored from a backup that lacks the config
map `lost`, and the balancer leads to a new kube-apiserver. `new` is written, and other writes pass the cache's revision. Within 30 s the
cache must refuse a consistent list or give kube-apiserver's. CONTROL=1 kills the first kube-apiserver, which closes its connections.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def names(port):
        answer = read(rig, port, MAPS)
        return [it["metadata"]["name"] for it in answer.json()["items"]] if answer.status == 200 else None

    def write_others(port, count):
        with contextlib.closing(rig.connect(port)) as conn:
            for _ in range(count):
                ask(conn, f"{DEFAULT}/secrets", "POST", {"metadata": {"generateName": "other-"}})

    servers, seconds = [API], int(os.environ.get("WAIT", "30"))
    start_cluster(rig)
    Relay(BALANCER, lambda: servers)
    start_cache(rig, CACHE, BALANCER)
    rig.write(MAPS, {"metadata": {"name": "kept"}})
    rig.etcdctl("snapshot", "save", "backup")
    write_others(API, 50)
    rig.write(MAPS, {"metadata": {"name": "lost"}})
    from_memory(rig, CACHE, MAPS)
    rig.api.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    servers.clear()
    rig.kill(rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    member = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *member)
    rig.start_etcd()
    start_api(rig, APIS[1])
    need(rig.call(APIS[1], MAPS, "POST", {"metadata": {"name": "new"}}).status == 201, "the restored cluster takes no write")
    write_others(APIS[1], 100)
    servers.append(APIS[1])
    from_memory(rig, CACHE, MAPS, 60)
    right = names(BALANCER)
    need(right == ["kept", "new"], f"the restored cluster lists {right}")
    if until(lambda: names(CACHE) == right, seconds, 1) or (ours := names(CACHE)) in (None, right):
        return []
    return [f"{seconds} s after the restore, a consistent list has {ours}, and kube-apiserver's {right}"]


main(check)
