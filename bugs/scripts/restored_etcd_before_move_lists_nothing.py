"""Right: a cache returns 429 while its prefix has no objects and another has (docs/collections.md).

etcd is restored as documented, from a backup in which the pod lies only under /registry/. The cache of /blue/ keeps running.
With CONTROL=1 it is restarted after the restore.
"""

import shutil
import subprocess
import time

from etcdrig import ETCDS, FULL, FULL2, TOOLS, Kv, etcd, etcdctl, get, main, names, need, pod, until, url
from operator_rig import CONTROL

BLUE = ["--prefix", "/blue/", "--tenant", "/blue/"]
PODS = "/tenants/blue/api/v1/pods"


def check(rig):
    servers, port = etcd(rig), ETCDS[0]
    kv, name, peer = Kv(port), f"e{port}", url(port + 3)
    kv.put("/registry/pods/d/web", pod("web"))
    rig.cache(FULL2)
    rig.run("collections", "apply", "--endpoints", url(port), *BLUE)
    need(until(lambda: kv.call("KV/Range", f1="tidemark_etcd_history")[4], 20), "etcd has no note")
    need(etcdctl(port, "snapshot", "save", rig.dir / "backup.db").returncode == 0, "no backup")
    kv.put("/blue/pods/d/web", pod("web"))
    cache = rig.cache(FULL, *BLUE)
    need(names(FULL, PODS) == ["web"], "the pod is not listed")

    rig.kill(*servers)
    shutil.rmtree(rig.dir / name)
    flags = ["--data-dir", name, "--name", name, "--initial-cluster", f"{name}={peer}", "--initial-advertise-peer-urls", peer]
    flags += ["--bump-revision", "1000000000", "--mark-compacted", "--initial-cluster-token", "restored"]
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup.db", *flags], cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)
    if CONTROL:
        rig.kill(cache)
        rig.spawn(FULL, "cache", "--upstream", url(port), *BLUE)
    if not until(lambda: names(FULL, PODS) == [], 8):
        need(until(lambda: b"--prefix" in get(FULL, PODS)[1], 20), "the cache refuses for another reason")
        return []
    time.sleep(3)
    return [f"the cache listed no pods, and 3 s later gave {names(FULL, PODS)}, with /readyz {get(FULL, '/readyz')[0]}"]


main(check)
