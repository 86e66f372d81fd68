"""A cache that has noticed a restore of etcd "refuses older resumes" (guarantees.md), also of keys that it passes upstream.

A client reads keys outside --prefix at revision R on the cache's etcd port. etcd is restored with no flags, and passes R before the cache is back in touch (it is paused).
The cache notices. The client's watch from R + 1 must be cancelled, or be right. CONTROL=1 puts those keys inside --prefix.
"""

import os, shutil, signal, subprocess
from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, end_of, etcd, etcdctl, main, names, need, pod, until, url

PORT, CONTROL = ETCDS[0], os.environ.get("CONTROL") == "1"
PODS = "/registry/things/" if CONTROL else "/things/"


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
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    put("lost0", "lost1", "lost2")
    held, revision = read(Kv(SIDE))
    put(*(f"lost{i}" for i in range(3, 20)))
    Kv(PORT).put("/registry/pods/default/p", pod("p"))
    need(names(FULL) == ["p"], "the cache did not follow")
    read(Kv(SIDE))

    cache.send_signal(signal.SIGSTOP)
    restore(rig, member)
    need(put(*(f"new{i}" for i in range(8))) > revision, "etcd has not passed the old revision")
    cache.send_signal(signal.SIGCONT)
    log = (rig.dir / f"{FULL}.log").read_text
    need(until(lambda: "starting over" in log() and log().count("filled") >= 2, 30), "the cache did not notice")
    return resume(Kv(SIDE), held, revision)


main(check)
