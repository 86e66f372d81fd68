"""Right: after a restore "from a backup without the note, unseen by any cache", a cache "also refuses updates" (docs/guarantees.md).

A writer reads a config map. etcd is restored with etcdutl's defaults, from a backup that lacks that version and the note. Another writer's update gets
the lost version's number. A cache starts in front of kube-apiserver, and refuses resumes. The first writer sends its update there. It must be refused.
CONTROL=1 runs a cache before the backup, which so has the note.
"""

import json
import os
import shutil

from rig import API, CACHE, DEFAULT, PEER, TOOLS, main, need, until

MAPS = f"{DEFAULT}/configmaps"
PLAN = f"{MAPS}/plan"


def check(rig):
    def advance_to(revision):
        until(lambda: json.loads(rig.etcdctl("put", "/other", "v", "-w", "json"))["header"]["revision"] >= revision, 60, 0)

    version = lambda it: int(it["metadata"]["resourceVersion"])
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    if os.environ.get("CONTROL") == "1":
        rig.start_cache()
        rig.kill(rig.cache)
    first = rig.write(MAPS, {"metadata": {"name": "plan"}})
    rig.etcdctl("snapshot", "save", "backup")
    advance_to(version(first) + 20)
    held = rig.write(PLAN, {"data": {"lost": "1"}}, "PATCH")
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd()
    rig.start_api()
    advance_to(version(held) - 1)
    need(version(rig.write(PLAN, {"data": {"confirmed": "1"}}, "PATCH")) == version(held), "the revision was not reused")
    rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")))
    resume = f"{MAPS}?watch=1&timeoutSeconds=1&resourceVersion={version(held)}"
    need(until(lambda: b"accept-restore" in rig.call(CACHE, resume).body, 30), "the cache does not refuse resumes")
    status, ready = rig.call(CACHE, PLAN, "PUT", held).status, rig.call(CACHE, "/readyz").status
    now = rig.call(API, PLAN).json()["data"]
    print(f"  /readyz gives {ready}, and the update {status}")
    return [f"the cache refuses resumes, but passed on this update: the confirmed field is gone, and the data is {now}"] * (
        "confirmed" not in now
    )


main(check)
