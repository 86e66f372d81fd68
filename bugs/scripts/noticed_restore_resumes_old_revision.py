"""A running cache that has noticed a restore or a wipe of etcd refuses a resume from a revision that it served in the replaced history.

etcd is restored with no flags (or, with the argument `wipe`, emptied) under a running cache, which notices and starts over. A client that
listed at revision R of the old history, and was away meanwhile, resumes from R. By then the new history has passed R.
It must get 410, or end with etcd's pods. CONTROL=1 lets it come back while the new history is still below R.
"""

import json, os, shutil, subprocess, sys
from etcdrig import ETCDS, FULL, TOOLS, Kv, etcd, etcdctl, get, main, names, need, pod, until, url

PORT, WIPE = ETCDS[0], sys.argv[1:] == ["wipe"]


def put(*names: str) -> None:
    for name in names:
        Kv(PORT).put(f"/registry/pods/default/{name}", pod(name))


def check(rig):
    [member] = etcd(rig)
    put("kept")
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.cache(FULL)
    put(*(f"lost{i}" for i in range(5)))
    listed = json.loads(get(FULL, "/api/v1/pods")[1])
    held, revision = {item["metadata"]["name"] for item in listed["items"]}, listed["metadata"]["resourceVersion"]

    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{PORT}")
    if not WIPE:
        flags = (
            "--name",
            f"e{PORT}",
            "--data-dir",
            f"e{PORT}",
            "--initial-cluster",
            f"e{PORT}={url(PORT + 3)}",
            "--initial-advertise-peer-urls",
            url(PORT + 3),
        )
        subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *flags], cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)
    put("new0")
    need(until(lambda: "new0" in (names(FULL) or []), 30), "the cache did not follow")
    need("starting over" in (rig.dir / f"{FULL}.log").read_text(), "the cache did not notice")
    if os.environ.get("CONTROL") != "1":
        put(*(f"new{i}" for i in range(1, 8)))

    status, body = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=2&allowWatchBookmarks=true&resourceVersion={revision}")
    need(status == 200, f"the resume got {status}")
    for event in map(json.loads, body.splitlines()):
        if event["type"] == "ERROR":
            need(event["object"]["code"] == 410, f"the resume got {event}")
            return []
        if event["type"] != "BOOKMARK":
            (held.discard if event["type"] == "DELETED" else held.add)(event["object"]["metadata"]["name"])
    there = set(names(FULL))
    return [f"the resume from {revision} was served: the client keeps {sorted(held - there)}, and never gets {sorted(there - held)}"] * (
        held != there
    )


main(check)
