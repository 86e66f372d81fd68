"""A cache that has noticed a restore of etcd refuses a resume from the replaced history, also from a revision that it never saw.

The cache is paused, etcd restarts and takes a last write, and a client lists elsewhere. etcd is restored with default flags, which the cache
notices, and takes writes until it has passed the client's revision. CONTROL=1 lets the cache see the last write.
"""

import signal

from alone import *
from etcdrig import ETCDS, TOOLS, Kv, etcd, etcdctl, names

PORT = ETCDS[0]


def check(rig):
    def listed():
        answer = json.loads(get(FULL2, "/api/v1/pods")[1])
        return {item["metadata"]["name"] for item in answer["items"]}, answer["metadata"]["resourceVersion"]

    [server] = etcd(rig)
    put = lambda *names: [Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name)) for name in names]
    put("kept")
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    put("lost1", "lost2")
    cache = rig.cache(FULL)
    if os.environ.get("CONTROL") != "1":
        cache.send_signal(signal.SIGSTOP)
        rig.kill(server)
        [server] = etcd(rig)
    put("unseen")
    other = rig.cache(FULL2)
    held, revision = listed()
    rig.kill(other, server)
    shutil.rmtree(rig.dir / f"e{PORT}")
    peers = ["--name", f"e{PORT}", "--initial-cluster", f"e{PORT}={url(PORT + 3)}", "--initial-advertise-peer-urls", url(PORT + 3)]
    restore = [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--data-dir", f"e{PORT}", *peers]
    subprocess.run(restore, cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)
    cache.send_signal(signal.SIGCONT)
    need(until(lambda: names(FULL) == ["kept"], 40), "the cache did not notice the restore")
    put(*(f"new{number}" for number in range(8)))
    status, body = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=3&resourceVersion={revision}")
    events = [json.loads(line) for line in body.splitlines()] if status == 200 else []
    if status != 200 or any(event["type"] == "ERROR" for event in events):
        return []
    held |= {event["object"]["metadata"]["name"] for event in events}
    return [f"with no error, the client holds {sorted(held)}, and etcd has {names(FULL)}"] * (sorted(held) != names(FULL))


main(check)
