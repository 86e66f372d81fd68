"""Right: in a move "caches, kube-apiserver and its clients can keep running", and there is a way back (docs/migration.md, Going back).

A lone etcd is imported into three members, one of which takes over its address. A running cache follows them. The operator goes back as documented,
and the cache must then list a new pod. CONTROL=1 restarts the cache whether or not the manual asks for that.
"""

import subprocess
import time
from pathlib import Path

from etcdrig import BASE, ETCDS, FULL, TOOLS, Kv, etcdctl, get, healthy, main, names, need, pod, spawn_etcd, until, url
from operator_rig import CONTROL, Members

PORT = ETCDS[0]


def restore(rig, source):
    name, peer = f"e{PORT}", url(PORT + 3)
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "source.db").returncode == 0, "no snapshot")
    bump = time.time_ns() // 1000 - Kv(PORT).call("KV/Range", f1="x").revision
    rig.kill(source)
    (rig.dir / name).rename(rig.dir / "unused")
    flags = ["--data-dir", name, "--name", name, "--initial-cluster", f"{name}={peer}", "--initial-advertise-peer-urls", peer]
    flags += ["--mark-compacted", "--bump-revision", str(bump), "--initial-cluster-token", "new"]
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "source.db", *flags], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)


def check(rig):
    source, rig.stores = spawn_etcd(rig, PORT, [PORT]), [PORT]
    healthy(PORT)
    cache = rig.cache(FULL)
    Kv(PORT).put("/registry/pods/default/a", pod("a"))
    need(until(lambda: names(FULL) == ["a"], 10), "the cache does not follow etcd")

    members = Members(rig, [BASE + 1, BASE + 2, PORT])
    rig.run("import", "--etcd-servers", url(PORT), *members.own(BASE + 1))
    rig.kill(source)
    members.start(*members.ports)
    members.ready()
    need(until(lambda: names(FULL) == ["a"], 30), "the cache does not follow the store")
    time.sleep(5)

    members.kill(*members.ports)
    source, rig.stores = spawn_etcd(rig, PORT, [PORT]), [PORT]
    need(until(lambda: etcdctl(PORT, "alarm", "disarm").returncode == 0, 20), "the alarm stays")
    restore(rig, source)
    Kv(PORT).put("/registry/pods/default/b", pod("b"))
    if CONTROL or "restart the caches" in Path("docs/migration.md").read_text().partition("## Going back")[2]:
        rig.kill(cache)
        rig.cache(FULL)
    if until(lambda: names(FULL) == ["a", "b"], 35, 0.5):
        return []
    return [f"35 s after the way back, a list gets {get(FULL, '/api/v1/pods')[0]}, and /readyz says {get(FULL, '/readyz')[1]!r}"]


main(check)
