"""Right: "caches refuse a lost history's revisions as soon as one that saw any of it has reached etcd again" (docs/guarantees.md).

A client lists `kept` and `lost` at a cache. The cache and two of etcd's three members die, and those start from older copies of their disks. The third
is cut off from its peers, and keeps running with no quorum. The cache starts again with its witness. The client's resume must be refused, or end with
what etcd has, and its write "if unchanged" must fail. CONTROL=1 stops the third member too. PAUSE=1 pauses the cache in place of restarting it.
It needs root and nft.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from etcdrig import BASE, ETCD, ETCDS, FULL, SIDE, Kv, healthy, launch, main, names, need, pb, pod, spawn_etcd, until, url
from plain_settings import CONTROL, listed, resumed

KEY, ETCD_SIDE, PAUSE = "/registry/pods/ns/kept", f"--etcd-listen=127.0.0.1:{SIDE}", os.environ.get("PAUSE")
PORT, TWO, THIRD = ETCDS[0], ETCDS[:2], ETCDS[2]
# The third member runs in the group BASE, by which the firewall knows its packets.
CUT = f"""table inet cut{BASE} {{ chain out {{ type filter hook output priority 0;
    tcp dport {THIRD + 3} reject with tcp reset; meta skgid {BASE} tcp dport {{ {TWO[0] + 3}, {TWO[1] + 3} }} reject with tcp reset; }}; }}"""


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    put = lambda name, **notes: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name, **notes))
    rig.stores, two = ETCDS, [spawn_etcd(rig, port, ETCDS) for port in TWO]
    third = launch(
        rig, THIRD, "setpriv", "--regid", BASE, "--clear-groups", ETCD, "--name", f"e{THIRD}", "--data-dir", f"e{THIRD}",
        "--initial-cluster", ",".join(f"e{p}={url(p + 3)}" for p in ETCDS), "--listen-client-urls", url(THIRD), "--advertise-client-urls", url(THIRD),
        "--listen-peer-urls", url(THIRD + 3), "--initial-advertise-peer-urls", url(THIRD + 3),
    )  # fmt: skip
    [healthy(port) for port in ETCDS]
    put("kept")
    cache = rig.cache(FULL, ETCD_SIDE)
    time.sleep(3)
    for port in TWO:  # Snapshots of quiet volumes.
        shutil.copytree(rig.dir / f"e{port}", rig.dir / f"copy{port}")
    [put("lost") for _ in range(3)]
    need(until(lambda: names(FULL) == ["kept", "lost"], 30), "the cache did not follow")
    held = listed(FULL)
    time.sleep(2)
    cache.send_signal(signal.SIGSTOP) if PAUSE else rig.kill(cache)
    rig.kill(*two, *[third] * CONTROL)
    subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    try:
        for port in TWO:
            shutil.rmtree(rig.dir / f"e{port}")
            (rig.dir / f"copy{port}").rename(rig.dir / f"e{port}")
            spawn_etcd(rig, port, ETCDS)
        [healthy(port) for port in TWO]
        put("kept", state="confirmed")
        [put(f"new{number}") for number in range(6)]
        cache.send_signal(signal.SIGCONT) if PAUSE else rig.cache(FULL, ETCD_SIDE)
        need(until(lambda: "new5" in (names(FULL) or []), 40), "the cache does not list")
        time.sleep(3)
        need(CONTROL or third.poll() is None, "the third member has stopped")
        holds = resumed(FULL, held)
        Kv(SIDE).call("KV/Txn", f1=pb(f1=2, f2=2, f3=KEY, f6=int(held[1]) + 1), f2=pb(f2=pb(f1=KEY, f2=pod("kept", state="late"))))
        is_gone = b"confirmed" not in Kv(PORT).call("KV/Range", f1=KEY)[2, 5]
        faults = [f"with no error, the client holds {holds}, and etcd has {names(FULL)}"] * (holds not in (None, names(FULL)))
        return faults + [f"a write if unchanged since the lost revision {held[1]} replaced a confirmed version"] * is_gone
    finally:
        subprocess.run(["nft", "delete", "table", "inet", f"cut{BASE}"], check=True)


if not os.environ.get("IS_ISOLATED"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"IS_ISOLATED": "1"})
main(check)
