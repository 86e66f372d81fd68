"""An expired token gets a 410 with a token that goes on from the same key (http-api.md, Pages), also after a restore of etcd.

A client has the first page of a list. etcd is restored with no flags, and the cache notices. The client asks for the next page, and must get a 410 with no token,
which could not work. Once the restore is accepted, a token that has expired gets one with a new token, which must work.
CONTROL=1 has etcd pass the old history's last revision first.
"""

import http.client, json, os, shutil, subprocess
from etcdrig import ETCDS, FULL, TOOLS, Kv, accept_restore, etcd, etcdctl, get, main, metric, names, need, pod, until, url
from rig import ask

PORT, PODS, CONTROL = ETCDS[0], "/registry/pods/", os.environ.get("CONTROL") == "1"


def put(*names: str) -> int:
    return [Kv(PORT).put(f"{PODS}default/{name}", pod(name)) for name in names][-1]


def restore(rig, member) -> None:
    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{PORT}")
    flags = f"--name e{PORT} --data-dir e{PORT} --initial-cluster e{PORT}={url(PORT + 3)} --initial-advertise-peer-urls {url(PORT + 3)}"
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *flags.split()], cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)


def check(rig):
    [member] = etcd(rig)
    put("a", "b", "c")
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.cache(FULL, "--window-age", "1s")
    put(*(f"lost{i}" for i in range(20)))
    token = json.loads(get(FULL, "/api/v1/pods?limit=1")[1])["metadata"]["continue"]

    restore(rig, member)
    put("new0")
    need(until(lambda: "new0" in (names(FULL) or []), 30), "the cache did not follow")
    put(*(f"new{i}" for i in range(1, 30 if CONTROL else 3)))
    need(names(FULL), "no list")
    if CONTROL:
        need(until(lambda: metric(FULL, "tidemark_cache_window_floor") > 28, 20), "the window did not move on")

    connection = http.client.HTTPConnection("127.0.0.1", FULL, timeout=30)
    refusal = ask(connection, f"/api/v1/pods?limit=1&continue={token}")
    if refusal.status != 410 or refusal.json()["metadata"].get("continue"):
        return [f"before the acceptance, the old token got {refusal.status} {refusal.body[:200]!r}"]
    accept_restore(rig, FULL)
    if CONTROL:
        etcdctl(PORT, "compact", put("last"))
    first = ask(connection, f"/api/v1/pods?limit=1&continue={token}")
    need(first.status == 410, f"the old token got {first.status}")
    if not (token := first.json()["metadata"].get("continue")):
        return [f"the 410 has no token: {first.json()['message']}"]
    second = ask(connection, f"/api/v1/pods?limit=1&continue={token}")
    return [] if second.status == 200 else [f"the token in the 410 got {second.status}: {second.json()['message']}"]


main(check)
