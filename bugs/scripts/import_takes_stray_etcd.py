"""Right: given the addresses of all three members, `tidemark import` copies the etcd that the majority serves, or fails (migration.md; CHANGELOG.md 0.5.0).

The etcd grew from one member, as kubeadm's does, so the first one's flags name only itself. That machine is removed, loses its disk, and starts
with its usual flags: an empty cluster of its own, with the same cluster id. The other two serve all 50 pods, and a cache follows them.
CONTROL=1: that machine stays off.
"""

import os
import re
import shutil

from alone import TIDEMARK
from etcdrig import *

CONTROL, RUNS = os.environ.get("CONTROL") == "1", 20


def check(rig):
    first, good, _ = rig.stores = ETCDS
    founder = spawn_etcd(rig, first, [first])
    healthy(first)
    for count, port in ((2, ETCDS[1]), (3, ETCDS[2])):
        added = until(lambda: etcdctl(first, "member", "add", f"e{port}", "--peer-urls", url(port + 3)).returncode == 0, 30, 0.5)
        need(added, "etcd did not add a member")
        spawn_etcd(rig, port, ETCDS[:count], "--initial-cluster-state", "existing"), healthy(port)
    own_id = Kv(first).call("KV/Put", f1="/registry/pods/d/p0", f2=pod("p0"))[1, 2] % 2**64
    founder.terminate(), founder.wait(), healthy(good)
    need(until(lambda: etcdctl(good, "member", "remove", f"{own_id:x}").returncode == 0, 30, 0.5), "etcd did not remove it")
    Kv(good).put_all([(f"/registry/pods/d/p{i}", pod(f"p{i}")) for i in range(1, 50)])
    shutil.rmtree(rig.dir / f"e{first}")
    if not CONTROL:
        spawn_etcd(rig, first, [first]), healthy(first)
    rig.cache(FULL)
    need(len(until(lambda: names(FULL), 10) or []) == 50, "a cache with the same three addresses does not list the pods")
    held = []
    for run in range(RUNS):
        flags = ["--data-dir", f"trial{run}", "--members", f"store-1={url(STORE)}", "--etcd-servers", url(*ETCDS)]
        done = subprocess.run([TIDEMARK, "import", *flags], cwd=rig.dir, capture_output=True, text=True, timeout=60)
        need(done.returncode == 0 or not CONTROL, done.stderr[-300:])
        held += map(int, re.findall(r"imported and verified (\d+) keys", done.stdout))
    print("keys in each import:", held)
    wrong = [count for count in held if count < 50]
    return [f"{len(wrong)} of {RUNS} imports exit 0 and say 'verified', with {wrong[0]} of the 50 confirmed pods"] if wrong else []


main(check)
