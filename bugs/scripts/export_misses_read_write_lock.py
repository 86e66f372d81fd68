"""Right: etcd's locks rest on their keys' revisions, "so an export refuses while any has a key" (docs/migration.md). No lock has two holders.

Two writers follow the protocol of `RWMutex` in etcd's Go client (client/v3/experimental/recipes). One holds the lock, and the other waits.
After the export the waiter looks again for an older key, as it does whenever its watch ends. CONTROL=1 names the keys as `concurrency.Mutex` does.
"""

import re
import subprocess
import time

from etcdrig import ETCDS, STORE, TOOLS, Kv, etcdctl, healthy, main, need, spawn_etcd, url
from operator_rig import CONTROL, tool

PORT = ETCDS[0]
EXPORT = ["export", "--endpoints", url(STORE), "--etcd-servers", url(PORT)]


def bumped_etcd(rig):
    """Steps 1 and 2 of the manual."""
    first, name, peer = spawn_etcd(rig, PORT, [PORT]), f"e{PORT}", url(PORT + 3)
    healthy(PORT)
    bump = re.search(r"--bump-revision (\d+)", tool(rig, *EXPORT)[1])[1]
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(first)
    (rig.dir / name).rename(rig.dir / "unused")
    flags = ["--data-dir", name, "--name", name, "--initial-cluster", f"{name}={peer}", "--initial-advertise-peer-urls", peer]
    argv = [TOOLS / "bin/etcdutl", "snapshot", "restore", "empty.db", "--mark-compacted", "--bump-revision", bump, *flags]
    subprocess.run(argv, cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)


def join(kv):
    lease = kv.call("Lease/LeaseGrant", f1=60)[2]
    key = f"lock/{lease:x}" if CONTROL else f"lock/write/{time.time_ns()}"
    return key, kv.put(key, "", lease)


def holds(kv, revision):
    return not kv.call("KV/Range", f1="lock/", f2="lock0", f11=revision - 1).each(2)


def check(rig):
    rig.store()
    bumped_etcd(rig)
    store = Kv(STORE)
    (held_key, holder), (_, waiter) = join(store), join(store)
    need(holds(store, holder) and not holds(store, waiter), "the lock does not work at the store")
    status, said = tool(rig, *EXPORT)
    if status != 0:
        need("lock" in said, "the export failed for another reason")
        return []
    etcd = Kv(PORT)
    need(etcd.call("KV/Range", f1=held_key).each(2), "the holder's key has gone")
    return ["after 'exported and verified', the waiting writer gets the lock while the holder's key is there"] * holds(etcd, waiter)


main(check)
