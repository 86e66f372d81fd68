"""A cache that has noticed a restore of etcd does not answer a read at a revision of the replaced history from the new one.

A client reads the first page of a list at revision R on the cache's etcd port, as kube-apiserver does. etcd is restored with no flags, the
cache notices, and the new history passes R. The client asks for the rest at R, in each way there is, for keys in and outside the cache's
prefix. It must get the compaction error, or the rest of its list. Once the restore is accepted, a new list must get all its pages.
CONTROL=1 leaves the restore out.
"""

import os
import shutil
import subprocess

from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, accept_restore, end_of, etcd, etcdctl, main, names, need, pb, pod, until, url

PORT, PREFIXES, CONTROL = ETCDS[0], ["/registry/pods/default/", "/other/"], os.environ.get("CONTROL") == "1"


def put(*names: str) -> int:
    return [Kv(PORT).put(prefix + name, pod(name)) for name in names for prefix in PREFIXES][-1]


def keys(answer) -> list[str]:
    return [pair[1].decode() for pair in answer.each(2)]


def rests(kv: Kv, prefix: str, first) -> dict:
    """The pages after `first`, by each call. None is a refusal."""
    rest = {"f1": keys(first)[-1] + "\0", "f2": end_of(prefix), "f4": first.revision}
    stream, txn = kv.call("KV/RangeStream", **rest), kv.call("KV/Txn", f2=pb(f1=pb(**rest)))
    return {"Range": kv.call("KV/Range", **rest), "RangeStream": stream and stream.each(1)[0], "Txn": txn and txn.each(3)[0].each(1)[0]}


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
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    put(*(f"lost{i}" for i in range(8)))
    old, new, faults = Kv(SIDE), Kv(SIDE), []
    begin = lambda kv: {prefix: kv.call("KV/Range", f1=prefix, f2=end_of(prefix), f3=1) for prefix in PREFIXES}
    firsts = begin(old)
    put(*(f"later{i}" for i in range(20)))
    need(until(lambda: "later19" in (names(FULL) or []), 30), "the cache did not follow")

    if not CONTROL:
        restore(rig, member)
    put("new0")
    need(until(lambda: "new0" in (names(FULL) or []), 30), "the cache did not follow")
    need(CONTROL or "starting over" in (rig.dir / f"{FULL}.log").read_text(), "the cache did not notice")
    put(*(f"new{i}" for i in range(1, 14)))

    for prefix, first in firsts.items():
        for call, rest in rests(old, prefix, first).items():
            if rest is not None and keys(rest) != [f"{prefix}lost{i}" for i in range(8)]:
                faults.append(f"{call} went on with {keys(rest)[0]}")
    if not CONTROL:
        accept_restore(rig, FULL)
    for prefix, first in begin(new).items():
        faults += [f"{call} refused a new list of {prefix}" for call, rest in rests(new, prefix, first).items() if rest is None]
    return faults


main(check)
