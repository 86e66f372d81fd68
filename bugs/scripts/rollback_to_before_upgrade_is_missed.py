"""Right: "If all of etcd restarts, it may have gone back to older disks. Caches notice that" (docs/guarantees.md).

etcd's disk is copied with a note of 0.6.0, as before an upgrade. The cache is upgraded, and a client lists five more pods. etcd
starts from the copy and passes the client's revision, and only then does a cache start. The client's resume must be refused, or end with what etcd has.
That note is made from one of 0.7.0 ($RELEASED_0_7), which only has more fields. CONTROL=1 upgrades the cache before the copy.
"""

import json
import os
import shutil
from pathlib import Path

from alone import TIDEMARK
from etcdrig import ETCDS, FULL, Kv, etcd, launch, main, names, need, pod, url
from plain_settings import CONTROL, listed, resumed

PORT, NOTE = ETCDS[0], "tidemark_etcd_history"
FIELDS_OF_0_6 = ["mark", "highest", "is_reused", "is_renewed", "acceptances"]


def put(stem, count):
    for number in range(count):
        Kv(PORT).put(f"/registry/pods/ns/{stem}{number}", pod(f"{stem}{number}"))


def check(rig):
    [server], disk, copy = etcd(rig), rig.dir / f"e{PORT}", rig.dir / "copy"
    put("kept", 1)
    program = TIDEMARK if CONTROL else Path(os.environ["RELEASED_0_7"]).resolve()
    cache = launch(rig, FULL, program, "cache", "--upstream", url(PORT), "--listen", f"127.0.0.1:{FULL}")
    rig.ready(FULL)
    rig.kill(cache)
    if not CONTROL:
        note = json.loads(Kv(PORT).call("KV/Range", f1=NOTE)[2, 5])
        Kv(PORT).put(NOTE, json.dumps({name: note[name] for name in FIELDS_OF_0_6}))
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server], cache = etcd(rig), rig.cache(FULL)
    put("lost", 5)
    need(held := listed(FULL), "no list")
    rig.kill(server, cache)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    put("new", 9)
    rig.cache(FULL)
    holds = resumed(FULL, held)
    return [f"with no error, the client holds {holds}, and etcd has {names(FULL)}"] * (holds not in (None, names(FULL)))


main(check)
