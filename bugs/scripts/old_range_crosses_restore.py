"""A cache that has noticed a restore of etcd does not pass upstream a read at a revision of the replaced history (journal/bugs/pages_expire_behind_a_cache.md).

A client reads the first page of a list at revision R on the cache's etcd port, as kube-apiserver does. etcd is restored with no flags, and the cache notices.
The new history passes R, and R leaves the cache's window. The client asks for the rest at R. It must get the compaction error, or the rest of its list.
CONTROL=1 leaves the restore out.
"""

import os, shutil, subprocess
from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, end_of, etcd, etcdctl, main, metric, names, need, pod, until, url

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


def check(rig):
    [member] = etcd(rig)
    put("kept")
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", "--window-age", "1s")
    put(*(f"lost{i}" for i in range(8)))
    held, revision = read(Kv(SIDE))
    first = Kv(SIDE).call("KV/Range", f1=PODS, f2=end_of(PODS), f3=2, f4=revision).each(2)

    if not CONTROL:
        restore(rig, member)
    put("new0")
    need(until(lambda: "new0" in (names(FULL) or []), 30), "the cache did not follow")
    need(CONTROL or "starting over" in (rig.dir / f"{FULL}.log").read_text(), "the cache did not notice")
    need(put(*(f"new{i}" for i in range(1, 14))) > revision + 1, "etcd has not passed the old revision")
    need(until(lambda: metric(FULL, "tidemark_cache_window_floor") > revision, 20), "the window did not move on")

    rest = Kv(SIDE).call("KV/Range", f1=first[-1][1] + b"\0", f2=end_of(PODS), f4=revision)
    if rest is None:
        return []
    listed = [pair[1].decode().split("/")[-1] for pair in first + rest.each(2)]
    return [f"the list that began at {revision}, with {sorted(held)}, ended as {listed}"] * (set(listed) != held)


main(check)
