"""A watch from a revision of a replaced history must fail as too old, also on a cache that started after etcd was restored.

A client lists `kept` and `lost`. etcd is restored, with default flags, from a backup that lacks `lost`, and takes writes until it has
passed the client's revision. The client resumes on a new cache. It must get a 410, or end with what etcd has.
CONTROL=1 gives the restore the three flags that the manual asks for.
"""

from etcdrig import ETCDS, TOOLS, Kv, etcd, etcdctl, names
from alone import *

PORT = ETCDS[0]


def check(rig):
    [server] = etcd(rig)
    put = lambda name: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))
    put("kept")
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    put("lost")
    cache = rig.cache(FULL)
    listed = json.loads(get(FULL, "/api/v1/pods")[1])
    held, seen = {item["metadata"]["name"] for item in listed["items"]}, listed["metadata"]["resourceVersion"]
    rig.kill(cache, server)
    shutil.rmtree(rig.dir / f"e{PORT}")
    flags = ["--bump-revision=1000000", "--mark-compacted", "--initial-cluster-token=new"] * bool(os.environ.get("CONTROL"))
    peers = ["--name", f"e{PORT}", "--initial-cluster", f"e{PORT}={url(PORT + 3)}", "--initial-advertise-peer-urls", url(PORT + 3)]
    subprocess.run(
        [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--data-dir", f"e{PORT}", *peers, *flags],
        cwd=rig.dir,
        check=True,
        capture_output=True,
    )
    etcd(rig)
    [put(name) for name in ("new1", "new2", "new3")]
    rig.cache(FULL)
    status, body = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=3&resourceVersion={seen}")
    events = [json.loads(line) for line in body.splitlines()] if status == 200 else []
    if status != 200 or any(event["type"] == "ERROR" for event in events):
        return []
    held |= {event["object"]["metadata"]["name"] for event in events}
    return [f"with no error, the client holds {sorted(held)}, and etcd has {names(FULL)}"] * (sorted(held) != names(FULL))


main(check)
