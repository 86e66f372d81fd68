"""While a restored etcd uses lost revisions again, a cache that noticed resumes a watch from one of them "only on the connection that read it" (guarantees.md).

A client reads at revision R on the cache's etcd port, and goes away. etcd is restored with no flags, and the cache notices. The client connects again
and grants itself a lease, as a session does. It reads nothing. When etcd has passed R, it watches from R + 1. That must be cancelled, or be right.
CONTROL=1 leaves the lease out.
"""

import os, shutil, subprocess
from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, end_of, etcd, etcdctl, main, names, need, pod, until, url

PORT, PODS, CONTROL = ETCDS[0], "/registry/pods/", os.environ.get("CONTROL") == "1"


def put(*names: str) -> int:
    return [Kv(PORT).put(f"{PODS}default/{name}", pod(name)) for name in names][-1]


def read(kv: Kv) -> tuple[set[str], int]:
    answer = kv.call("KV/Range", f1=PODS, f2=end_of(PODS))
    return {pair[1].decode().split("/")[-1] for pair in answer.each(2)}, answer.revision


def restore(rig, member) -> None:
    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{PORT}")
    flags = f"--name e{PORT} --data-dir e{PORT} --initial-cluster e{PORT}={url(PORT + 3)} --initial-advertise-peer-urls {url(PORT + 3)}"
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *flags.split()], cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)


def resume(kv: Kv, held: set[str], revision: int) -> list[str]:
    """Follows the changes after `revision` up to the pod "last", unless the watch is cancelled."""
    kv.watch(PODS, revision + 1)
    put("last")
    while "last" not in held:
        if (answer := kv.receive()) is None or answer[4]:
            return []
        for event in answer.each(11):
            (held.discard if event[1] else held.add)(event[2, 1].decode().split("/")[-1])
    there = read(Kv(PORT))[0]
    return [
        f"the etcd watch after {revision} was served: its client keeps {sorted(held - there)}, and never gets {sorted(there - held)}"
    ] * (held != there)


def check(rig):
    [member] = etcd(rig)
    put("kept")
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    put(*(f"lost{i}" for i in range(8)))
    held, revision = read(Kv(SIDE))

    restore(rig, member)
    put("new0")
    need(until(lambda: "new0" in (names(FULL) or []), 30), "the cache did not follow")
    need("starting over" in (rig.dir / f"{FULL}.log").read_text(), "the cache did not notice")
    client = Kv(SIDE)
    if not CONTROL:
        need(client.call("Lease/LeaseGrant", f1=60), "no lease")
    need(put(*(f"new{i}" for i in range(1, 12))) > revision, "etcd has not passed the old revision")
    need("new11" in names(FULL), "the cache did not follow")
    return resume(client, held, revision)


main(check)
