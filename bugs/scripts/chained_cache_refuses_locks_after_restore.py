"""Right: after a restore without the bump, a cache refuses only requests that name a revision (docs/guarantees.md). A Lock names none.

A second cache follows one in front of etcd, which is restored without the bump. The first cache then grants a free lock, and so must
the second. CONTROL=1 accepts the restore first.
"""

import os
import shutil
import subprocess
import time

from etcdrig import *


def check(rig):
    (member,), port = etcd(rig), ETCDS[0]
    kv, name, peer = Kv(port), f"e{port}", url(port + 3)
    kv.put("/registry/pods/a/p", pod("p"))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.spawn(FULL2, "cache", "--upstream", url(SIDE), "--etcd-listen", f"127.0.0.1:{SIDE2}")
    rig.ready(FULL2)
    time.sleep(3)
    need(etcdctl(port, "snapshot", "save", rig.dir / "backup.db").returncode == 0, "no backup")
    for number in range(30):
        kv.put("/registry/pods/a/p", pod("p", number=str(number)))
    need(names(FULL2), "the second cache does not serve")
    rig.kill(member)
    shutil.rmtree(rig.dir / name)
    flags = ["--data-dir", name, "--name", name, "--initial-cluster", f"{name}={peer}", "--initial-advertise-peer-urls", peer]
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup.db", *flags], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, port, [port])
    healthy(port)
    refuses = lambda cache: metric(cache, "tidemark_cache_revisions_refused")
    need(until(lambda: refuses(FULL) and refuses(FULL2) and names(FULL2), 40), "the caches did not follow the restore")
    if os.environ.get("CONTROL") == "1":
        accept_restore(rig, FULL, FULL2)

    def lock(side):
        client = Kv(side)
        return client.call("/v3lockpb.Lock/Lock", f1=f"lock{side}", f2=client.call("Lease/LeaseGrant", f1=600)[2])

    need(lock(SIDE), "the first cache refused the lock")
    need(Kv(SIDE2).put("key", "value"), "the second cache takes no put")
    return [] if lock(SIDE2) else ["the second cache refuses a free lock, though it takes puts and the first cache grants locks"]


main(check)
