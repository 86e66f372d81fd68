"""Right: after a restore of etcd without the bump, a cache lets no write go by a lost revision (docs/guarantees.md).

A session wins an election after a backup. etcd is restored, the cache notices, and the same session wins again at the same revision.
A Proclaim and a Resign with the lost leader key must not touch the new one. CONTROL=1 has the new campaign get another revision.
"""

import os
import shutil
import subprocess
import time

from etcdrig import (
    ETCDS,
    FULL,
    SIDE,
    TOOLS,
    Kv,
    Message,
    etcd,
    etcdctl,
    healthy,
    main,
    metric,
    names,
    need,
    pb,
    pod,
    spawn_etcd,
    until,
    url,
)

CONTROL = os.environ.get("CONTROL") == "1"


def election(method, **fields):
    return Kv(SIDE).call(f"/v3electionpb.Election/{method}", **fields)


def check(rig):
    (member,), port = etcd(rig), ETCDS[0]
    kv, name, peer = Kv(port), f"e{port}", url(port + 3)
    kv.put("/registry/pods/a/p", pod("p"))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    lease = Kv(SIDE).call("Lease/LeaseGrant", f1=600)[2]
    time.sleep(3)
    need(etcdctl(port, "snapshot", "save", rig.dir / "backup.db").returncode == 0, "no backup")
    for number in range(30):
        kv.put("/registry/pods/a/p", pod("p", number=str(number)))
    lost = election("Campaign", f1="election", f2=lease, f3="lost")[2]
    key, revision = Message(lost)[2], Message(lost)[3]
    need(names(FULL), "the cache does not serve")
    rig.kill(member)
    shutil.rmtree(rig.dir / name)
    flags = ["--data-dir", name, "--name", name, "--initial-cluster", f"{name}={peer}", "--initial-advertise-peer-urls", peer]
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup.db", *flags], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, port, [port])
    healthy(port)
    need(until(lambda: metric(FULL, "tidemark_cache_revisions_refused") and names(FULL), 40), "the cache did not follow the restore")
    time.sleep(2)
    kv = Kv(port)
    before = kv.put("/other", "x")
    step = election("Campaign", f1="trial", f2=lease, f3="x")[2, 3] - before
    while kv.put("/other", "x") < revision - step + CONTROL:
        pass
    new = election("Campaign", f1="election", f2=lease, f3="new")[2]
    need(CONTROL or Message(new)[3] == revision, f"the new campaign got {Message(new)[3]}, not {revision}")
    compare, put = pb(f2=1, f3=key, f5=revision), pb(f2=pb(f1="/proof", f2="x"))
    need(not Kv(SIDE).call("KV/Txn", f1=compare, f2=put), "the cache takes the same compare in a transaction")
    election("Proclaim", f1=lost, f2="from the lost term")
    faults = ["a Proclaim from the lost history replaced the new value"] * (kv.call("KV/Range", f1=key)[2, 5] != b"new")
    election("Resign", f1=lost)
    return faults + ["a Resign from the lost history deleted the new leader's key"] * (not kv.call("KV/Range", f1=key)[4])


main(check)
