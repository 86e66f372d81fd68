"""A watch from a revision of a replaced history is refused, also by a cache that started after etcd was restored.

A client lists `kept` and `lost`. etcd is restored, with default flags, from a backup that lacks `lost`, and takes writes until it has
passed the client's revision. The client resumes on a new cache. It must get a 410 if a cache ran before the backup, and otherwise a 429 from
a cache that is not ready. Each names `tidemark accept-restore`, after which a watch from a new list is served.
CONTROL=1 gives the restore the three flags that the manual asks for, and expects only a 410.
"""

from etcdrig import ETCDS, TOOLS, Kv, accept_restore, etcd, etcdctl, names
from alone import *

PORT, CONTROL = ETCDS[0], bool(os.environ.get("CONTROL"))
# Each cache is a new one, with no witness of the one before.
os.environ["TIDEMARK_STATELESS"] = "true"


def put(name):
    Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))


def listed_at():
    return json.loads(get(FULL, "/api/v1/pods")[1])["metadata"]["resourceVersion"]


def resume(revision):
    return get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=2&resourceVersion={revision}")[1]


def run(rig, is_noted):
    [server] = etcd(rig)
    put("kept")
    if is_noted:
        rig.kill(rig.cache(FULL))
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    put("lost")
    cache = rig.cache(FULL)
    seen = listed_at()
    rig.kill(cache, server)
    shutil.rmtree(rig.dir / f"e{PORT}")
    flags = ["--bump-revision=1000000000", "--mark-compacted", "--initial-cluster-token=new"] * CONTROL
    peers = ["--name", f"e{PORT}", "--initial-cluster", f"e{PORT}={url(PORT + 3)}", "--initial-advertise-peer-urls", url(PORT + 3)]
    restore = [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--data-dir", f"e{PORT}", *peers, *flags]
    subprocess.run(restore, cwd=rig.dir, check=True, capture_output=True)
    [server] = etcd(rig)
    new = [f"new{number}" for number in range(5)]
    [put(name) for name in new]
    cache = rig.spawn(FULL, "cache", "--upstream", url(PORT))
    need(until(lambda: names(FULL) == ["kept", *new], 30), "the new cache does not list what etcd has")
    answer, code = resume(seen), 410 if is_noted else 429
    if b'"code":%d' % code not in answer or not (CONTROL or b"tidemark accept-restore" in answer):
        faults = [f"the client keeps a lost pod, and got {answer[:120]!r} in place of a {code}"]
    else:
        need(until(lambda: (get(FULL, "/readyz")[0] == 200) == is_noted, 10), "/readyz is wrong")
        if not CONTROL:
            accept_restore(rig, FULL)
        rig.ready(FULL)
        revision = listed_at()
        put("last")
        faults = ["a watch from a new list is not served"] * (b'"name":"last"' not in resume(revision).replace(b" ", b""))
    rig.kill(cache, server)
    shutil.rmtree(rig.dir / f"e{PORT}")
    return faults


main(lambda rig: run(rig, True) + ([] if CONTROL else run(rig, False)))
