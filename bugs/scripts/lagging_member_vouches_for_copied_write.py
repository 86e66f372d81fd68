"""Right: "A consistent read includes every write that was acknowledged before it started", and "caches refuse a lost history's revisions as soon
as one that saw any of its writes under --prefix has reached etcd again" (docs/guarantees.md).

As lagging_member_vouches_for_rollback: one of etcd's three members is cut off, the others take the write `lost`, start from older disks, and the third
rejoins without a restart. Nothing is compacted, and the cache's feed is not on the third member.
  By default the cache starts after `lost` was written, so it has that from its copy and not from its feed.
  With the argument `same-term` the cache sees `lost` in its feed, but the disks are from before the last election, so the two reach the third's term again.
CONTROL=1 leaves the trigger out: the cache starts before `lost`, and there is no such election. AWAKE=1 does not pause the cache. It needs root and nft.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

from etcdrig import BASE, ETCD, ETCDS, FULL, Kv, etcdctl, healthy, launch, main, metric, names, need, pod, spawn_etcd, until, url
from plain_settings import CONTROL, listed, resumed

CASE, AWAKE = "" if CONTROL else "".join(sys.argv[1:]) or "copied", os.environ.get("AWAKE")
PORT, TWO, THIRD = ETCDS[0], ETCDS[:2], ETCDS[2]
CUT = f"""table inet cut{BASE} {{ chain out {{ type filter hook output priority 0;
    tcp dport {THIRD + 3} reject with tcp reset; tcp sport {THIRD + 3} reject with tcp reset;
    meta skgid {BASE} tcp dport {{ {TWO[0] + 3}, {TWO[1] + 3} }} reject with tcp reset; }}; }}"""


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    put = lambda name: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))
    in_etcd = lambda port: [
        it[1].decode().rpartition("/")[2] for it in Kv(port).call("KV/Range", f1="/registry/pods/", f2="/registry/pods0").each(2)
    ]
    status = lambda port: json.loads(etcdctl(port, "endpoint", "status", "-w", "json").stdout)[0]["Status"]
    copy_disks = lambda: [shutil.copytree(rig.dir / f"e{port}", rig.dir / f"copy{port}") for port in TWO]
    rig.stores, two = [*TWO, THIRD], [spawn_etcd(rig, port, ETCDS) for port in TWO]
    [healthy(port) for port in TWO]
    third = launch(
        rig, THIRD, "setpriv", "--regid", BASE, "--clear-groups", ETCD, "--name", f"e{THIRD}", "--data-dir", f"e{THIRD}",
        "--initial-cluster", ",".join(f"e{p}={url(p + 3)}" for p in ETCDS), "--listen-client-urls", url(THIRD), "--advertise-client-urls", url(THIRD),
        "--listen-peer-urls", url(THIRD + 3), "--initial-advertise-peer-urls", url(THIRD + 3),
    )  # fmt: skip
    healthy(THIRD)
    put("kept")
    if CASE != "copied":
        cache = rig.cache(FULL)
        time.sleep(4)
    if CASE == "same-term":
        copy_disks()
        ids = {status(port)["header"]["member_id"]: port for port in TWO}
        leader = ids.pop(status(PORT)["leader"])
        need(etcdctl(leader, "move-leader", f"{next(iter(ids)):x}").returncode == 0, "the leader did not move")
        time.sleep(float(os.environ.get("SURVEY", 12)))
    subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    time.sleep(float(os.environ.get("LAG", 2)))
    if CASE != "same-term":
        copy_disks()
    put("lost")
    if CASE == "copied":
        cache = rig.cache(FULL)
    need(until(lambda: names(FULL) == ["kept", "lost"], 30), "the cache did not follow")
    held = listed(FULL)
    time.sleep(4)
    print("terms before:", [status(port)["raftTerm"] for port in ETCDS])
    if not AWAKE:
        cache.send_signal(signal.SIGSTOP)
    rig.kill(*two)
    heal = lambda: subprocess.run(["nft", "delete", "table", "inet", f"cut{BASE}"], check=True)
    if CASE != "same-term":
        heal()
    for port in TWO:
        shutil.rmtree(rig.dir / f"e{port}")
        (rig.dir / f"copy{port}").rename(rig.dir / f"e{port}")
        spawn_etcd(rig, port, ETCDS)
    [healthy(port) for port in TWO]
    [put(f"new{number}") for number in range(3)]
    if CASE == "same-term":
        heal()
    healthy(THIRD)
    print("terms after:", [status(port)["raftTerm"] for port in ETCDS])
    cache.send_signal(signal.SIGCONT)
    first = until(lambda: names(FULL), 40)
    need(first, "the cache does not list")
    time.sleep(float(os.environ.get("SETTLE", 8)))
    need(third.poll() is None, "the third member has stopped")
    served, holds, truth = names(FULL), resumed(FULL, held), in_etcd(PORT)
    need(all(in_etcd(port) == truth for port in ETCDS), f"etcd's members differ: {[in_etcd(port) for port in ETCDS]}")
    print(f"etcd has {truth}; the cache lists {served}; refuses revisions: {metric(FULL, 'tidemark_cache_revisions_refused')}")
    faults = [f"the first consistent list gives {first}"] * (first != truth)
    faults += [f"a later consistent list gives {served}, and etcd has {truth}"] * (served not in (None, truth))
    return faults + [f"with no error, the client holds {holds}, and etcd has {truth}"] * (holds not in (None, truth))


if os.environ.get("IS_ISOLATED"):
    main(check)
# It shows only if the third member is the first to answer the woken cache, whose order of members is random.
for _ in range(int(os.environ.get("TRIES", 4))):
    code = subprocess.run(["unshare", "--net", sys.executable, "-B", *sys.argv], env=os.environ | {"IS_ISOLATED": "1"}).returncode
    if code:
        break
sys.exit(code)
