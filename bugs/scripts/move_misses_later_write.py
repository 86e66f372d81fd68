"""Right: once `tidemark import` or `export` has said "verified", its source confirms no write that the copy lacks.

An etcd is imported, and that store is exported into a second etcd. After each move, a forgotten client puts a key, deletes one and
revokes a lease at the source. Each must be refused or be in the copy. CONTROL=1 leaves that client out.
"""

import os
import subprocess

from etcdrig import ETCDS, STORE, TOOLS, Kv, etcd, etcdctl, healthy, main, need, spawn_etcd, url

CONTROL = os.environ.get("CONTROL") == "1"


def keys(port):
    return [pair[1].decode() for pair in Kv(port).call("KV/Range", f1="/", f2="0").each(2)]


def forgotten_client(source, copy, command):
    if not CONTROL:
        Kv(source).call("KV/Put", f1=f"/after-{command}", f2="x")
        Kv(source).call("KV/DeleteRange", f1=f"/{command}")
        Kv(source).call("Lease/LeaseRevoke", f1=7)
    return [f"after the {command}, the source has {keys(source)} and the copy {keys(copy)}"] * (keys(source) != keys(copy))


def bumped_etcd(rig, port, revision):
    empty = spawn_etcd(rig, port, [port])
    healthy(port)
    need(etcdctl(port, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(empty)
    restore = ["snapshot", "restore", "empty.db", "--mark-compacted", "--bump-revision", str(revision), "--data-dir", "bumped"]
    subprocess.run([TOOLS / "bin/etcdutl", *restore], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, port, [port], "--data-dir", "bumped")
    healthy(port)


def check(rig):
    etcd(rig)
    old, new, kv = ETCDS[0], ETCDS[1], Kv(ETCDS[0])
    kv.put_all([("/import", "x"), ("/export", "x")])
    kv.put("/lock", "held", kv.call("Lease/LeaseGrant", f1=600, f2=7)[2])
    rig.run("import", "--data-dir", "store", "--members", f"store-1={url(STORE)}", "--etcd-servers", url(old))
    rig.store()
    faults = forgotten_client(old, STORE, "import")

    bumped_etcd(rig, new, Kv(STORE).put("/between", "x") + 10**9)
    rig.run("export", "--no-locks-under=/lock", "--endpoints", url(STORE), "--etcd-servers", url(new))
    return faults + forgotten_client(STORE, new, "export")


main(check)
