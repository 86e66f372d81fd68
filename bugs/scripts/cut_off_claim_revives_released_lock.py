"""Right: a Lock call that fails or is cancelled loses its place, and calling again cleans up after it (docs/etcd-api.md, Locks and elections).

200 clients wait for 200 locks at a follower. Just as their turns come, the network cuts it off from everybody. Each client that has no answer a second
later gives its call up, calls again on the same lease at another member, gets the lock, and unlocks it. The cut heals after 4.7 s. Those locks must be
free afterwards. That is tried up to four times. CONTROL=1 cuts nothing. It needs root, for a network of its own.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from alone import TIDEMARK
from etcdrig import BASE, Kv, launch, main, need, pb, until, url

CONTROL = os.environ.get("CONTROL") == "1"
SOURCES = {BASE + number: f"127.0.1.{number + 1}" for number in range(3)}
LOCK, UNLOCK = "/v3lockpb.Lock/Lock", "/v3lockpb.Lock/Unlock"


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def leads(port: int) -> bool:
    status = Kv(port).call("Maintenance/Status")
    return status[4] == status[1, 2]


def is_answered(waiter: Kv) -> bool:
    waiter.socket.settimeout(0.001)
    try:
        return bool(waiter.receive())
    except TimeoutError:
        return False


def attempt(rig, number):
    far, _, near = sorted(SOURCES, key=leads)
    kv, waiters = Kv(near), {f"/locks/{number}-{at}": Kv(far) for at in range(200)}
    line = lambda name: kv.call("KV/Range", f1=f"{name}/", f2=f"{name}0").each(2)
    holder, session, other = (kv.call("Lease/LeaseGrant", f1=600)[2] for _ in range(3))
    for name, waiter in waiters.items():
        need(kv.call(LOCK, f1=name, f2=holder), "the holder got no lock")
        waiter.open(LOCK)
        waiter.send(pb(f1=name, f2=session), last=True)
        waiter.pump()
    need(until(lambda: all(len(line(name)) == 2 for name in waiters), 10), "the calls do not wait")
    matches = (f"tcp dport {far}", f"tcp sport {far}", f"ip saddr {SOURCES[far]}", f"ip daddr {SOURCES[far]}")
    with ThreadPoolExecutor(8) as pool:
        unlocks = [pool.submit(lambda it: Kv(near).call(UNLOCK, f1=f"{it}/{holder:x}"), name) for name in waiters]
        unlocks[10].result()
        nft("".join(f"add rule ip cut in {it} drop\n" for it in matches if not CONTROL))
        began = time.monotonic()
        need(all(it.result() for it in unlocks), "the holder could not unlock")
        time.sleep(max(0, began + 0.8 - time.monotonic()))
        unanswered = [name for name, waiter in waiters.items() if not is_answered(waiter)]
        for name in unanswered:
            waiters[name].frame(3, 0, waiters[name].stream, (8).to_bytes(4, "big"))  # RST_STREAM with CANCEL, as gRPC sends.
        again = lambda name: (it := Kv(near)).call(UNLOCK, f1=it.call(LOCK, f1=name, f2=session)[2])
        need(all(pool.map(again, unanswered)), "a second call could not unlock")
    need(not any(map(line, unanswered)), "a lock is not free")
    time.sleep(max(0, began + 4.7 - time.monotonic()))
    nft("flush chain ip cut in\n")
    rig.ready(far)
    time.sleep(4)
    revived = [name for name in unanswered if line(name)]
    print(f"  round {number}: {len(unanswered)} calls were repeated, and {len(revived)} keys came back", flush=True)
    try:
        if revived:
            Kv(near, 15).call(LOCK, f1=revived[0], f2=other)
    except TimeoutError:
        return [
            f"{len(revived)} locks that were unlocked are held again by cancelled calls, and a new caller still waits 19 s after the cut"
        ]
    return []


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nft("add table ip cut\nadd chain ip cut in { type filter hook input priority 0; }\n")
    members = ",".join(f"s{port}={url(port)}" for port in SOURCES)
    for port, source in SOURCES.items():
        own = ["--listen", f"127.0.0.1:{port}", "--data-dir", f"s{port}", "--name", f"s{port}", "--source-address", source]
        launch(rig, port, TIDEMARK, "store", "--members", members, *own)
    for port in SOURCES:
        rig.ready(port)
    for number in range(4):
        if faults := attempt(rig, number):
            return faults
    return []


if not os.environ.get("IS_ISOLATED"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"IS_ISOLATED": "1"})
main(check)
