"""Right: a cache that has seen two histories of etcd passes on no update until a later `accept-restore` (docs/guarantees.md).

As old_acceptance_hides_second_rollback, in front of kube-apiserver. An acceptance is on etcd's disk. etcd starts from an older copy, and a client reads
a config map there. The first disk is put back, and the client's update must be refused. After a new acceptance, one from a fresh read must be served.
CONTROL=1 leaves the early acceptance out.
"""

import json
import os
import shutil
import time

from rig import API, CACHE, DEFAULT, STORE_URL, TIDEMARK, main, need, until

CONTROL, MAPS = os.environ.get("CONTROL") == "1", f"{DEFAULT}/configmaps"
PLAN = f"{MAPS}/plan"


def check(rig):
    def swap_disk(aside, back):
        rig.kill(rig.api)
        rig.etcd.terminate()
        rig.etcd.wait()
        shutil.copytree(rig.dir / "etcd", rig.dir / aside)
        if back:
            shutil.rmtree(rig.dir / "etcd")
            (rig.dir / back).rename(rig.dir / "etcd")
        rig.start_etcd()
        rig.start_api()

    def write_plan(text):
        until(lambda: json.loads(rig.etcdctl("put", "/other", "v", "-w", "json"))["header"]["revision"] >= first + 100, 120, 0)
        return version(rig.write(PLAN, {"data": {"plan": text}}, "PATCH"))

    version = lambda it: int(it["metadata"]["resourceVersion"])
    read = lambda: until(lambda: (it := rig.call(CACHE, PLAN)).status == 200 and it.json(), 60)
    rig.start()
    first = version(rig.write(MAPS, {"metadata": {"name": "plan"}}))
    swap_disk("copy", None)
    if not CONTROL:
        rig.run(TIDEMARK, "accept-restore", "--etcd-servers", STORE_URL)
    time.sleep(3)
    confirmed = write_plan("confirmed")
    need(read(), "the cache does not answer")
    swap_disk("aside", "copy")
    need(
        until(lambda: b"\ntidemark_cache_revisions_refused 1" in rig.call(CACHE, "/metrics").body, 30),
        "the cache has not noticed the rollback",
    )
    need(write_plan("lost") == confirmed, "the revision was not reused")
    held = read()
    time.sleep(2)
    swap_disk("discarded", "aside")
    need(read(), "the cache does not answer")
    time.sleep(3)
    status = rig.call(CACHE, PLAN, "PUT", held | {"data": {"plan": "lost, edited"}}).status
    if rig.call(API, PLAN).json()["data"]["plan"] != "confirmed":
        return [f"the update from the lost version got {status}, and replaced the confirmed one"]
    rig.accept_restore()
    is_served = until(lambda: rig.call(CACHE, PLAN, "PUT", read() | {"data": {"plan": "new"}}).status == 200, 30)
    return ["an update from a fresh read is refused after the acceptance"] * (not is_served)


main(check)
