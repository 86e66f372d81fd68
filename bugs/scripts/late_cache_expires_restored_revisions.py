"""Right: after etcd is restored as the manual says, a revision of the new history resumes at any cache.

Two caches run through the restore, and the second is paused until a client has listed at the first and two more pods are written.
The client then resumes at the second. CONTROL=1 restarts the second cache, where it would have woken it.
"""

from rig import *

PODS, OTHER = "/api/v1/pods", BASE + 6


def check(rig):
    def start_cache(port):
        process = rig.spawn(f"cache-{port}", *rig.lone_cache_argv(port))
        rig.wait_ready(f"cache-{port}", process, lambda: plain(port, "/readyz"))
        return process

    def put(name):
        pod = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": name, "namespace": "default"}}
        rig.etcdctl("put", f"/registry/pods/default/{name}", json.dumps(pod, separators=(",", ":")))

    def listed(port, name):
        answer = until(lambda: (it := plain(port, PODS)).status == 200 and f'"name":"{name}"'.encode() in it.body and it, 40)
        need(answer, f"the cache at port {port} does not list {name}")
        return int(answer.json()["metadata"]["resourceVersion"])

    def resume(port, revision):
        answer = until(lambda: (it := plain(port, f"{PODS}?watch=1&timeoutSeconds=2&resourceVersion={revision}")).status == 200 and it, 30)
        need(answer, f"the cache at port {port} takes no watch")
        return answer.body

    rig.start_etcd()
    put("old")
    start_cache(CACHE)
    late = start_cache(OTHER)
    time.sleep(3)
    rig.etcdctl("snapshot", "save", "backup")
    late.send_signal(signal.SIGSTOP)
    rig.kill(rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    saved = json.loads(rig.run(TOOLS / "bin/etcdutl", "snapshot", "status", "backup", "-w", "json"))["revision"]
    bump, peer = int(time.time()) * 1000000 - saved, f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    apart = ("--bump-revision", bump, "--mark-compacted", "--initial-cluster-token", "restored")
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *apart)
    rig.start_etcd()
    put("first")
    listed(CACHE, "first")
    put("second")
    revision = listed(CACHE, "second")
    need(revision > bump, "the list is not of the new history")
    put("third")
    put("fourth")
    need(b'"name":"fourth"' in resume(CACHE, revision), "the first cache does not resume from its own list")
    if os.environ.get("CONTROL") == "1":
        rig.kill(late)
        start_cache(OTHER)
    else:
        late.send_signal(signal.SIGCONT)
    listed(OTHER, "fourth")
    events = resume(OTHER, revision)
    return [f"a resume from {revision}, which is after the restore, got {events[-200:]!r}"] * (b'"name":"fourth"' not in events)


main(check)
