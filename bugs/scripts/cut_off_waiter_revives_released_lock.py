"""Right: a Lock call that fails or is cancelled loses its place, and calling again cleans up after it (docs/etcd-api.md, Locks and elections).

Ten clients wait for ten locks at a follower, which the network then cuts off from everybody. A second later each gives its call up, calls again on
the same lease at another member, gets the lock, and unlocks it. The cut heals after 4.7 s. All locks must be free afterwards.
CONTROL=1 cuts nothing. It needs root, for a network of its own.
"""

import os
import subprocess
import sys
import time

from alone import TIDEMARK
from etcdrig import BASE, Kv, launch, main, need, pb, until, url

CONTROL, LOCKS = os.environ.get("CONTROL") == "1", [f"/locks/{number}" for number in range(10)]
SOURCES = {BASE + number: f"127.0.1.{number + 1}" for number in range(3)}
LOCK, UNLOCK = "/v3lockpb.Lock/Lock", "/v3lockpb.Lock/Unlock"


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def leads(port: int) -> bool:
    status = Kv(port).call("Maintenance/Status")
    return status[4] == status[1, 2]


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nft("add table ip cut\nadd chain ip cut in { type filter hook input priority 0; }\n")
    members = ",".join(f"s{port}={url(port)}" for port in SOURCES)
    for port, source in SOURCES.items():
        own = ["--listen", f"127.0.0.1:{port}", "--data-dir", f"s{port}", "--name", f"s{port}", "--source-address", source]
        launch(rig, port, TIDEMARK, "store", "--members", members, *own)
    for port in SOURCES:
        rig.ready(port)
    far, _, near = sorted(SOURCES, key=leads)
    kv = Kv(near)

    def line(name: str) -> list[bytes]:
        return [it[1] for it in kv.call("KV/Range", f1=f"{name}/", f2=f"{name}0").each(2)]

    holder, session = (kv.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    held = [kv.call(LOCK, f1=name, f2=holder)[2] for name in LOCKS]
    waiters = [Kv(far) for _ in LOCKS]
    for name, waiter in zip(LOCKS, waiters):
        waiter.open(LOCK)
        waiter.send(pb(f1=name, f2=session), last=True)
        waiter.pump()
    need(until(lambda: all(len(line(name)) == 2 for name in LOCKS), 10), "the calls do not wait")
    if not CONTROL:
        nft(
            "".join(
                f"add rule ip cut in {it} drop\n"
                for it in (f"tcp dport {far}", f"tcp sport {far}", f"ip saddr {SOURCES[far]}", f"ip daddr {SOURCES[far]}")
            )
        )
    began = time.monotonic()
    time.sleep(1)
    for name, key, waiter in zip(LOCKS, held, waiters):
        waiter.frame(3, 0, waiter.stream, (8).to_bytes(4, "big"))  # RST_STREAM with CANCEL, as gRPC sends.
        need(kv.call(UNLOCK, f1=key), "the holder could not unlock")
        need(kv.call(UNLOCK, f1=kv.call(LOCK, f1=name, f2=session)[2]), "the second call could not unlock")
    need(not any(map(line, LOCKS)), "a lock is not free")
    time.sleep(max(0, began + 4.7 - time.monotonic()))
    nft("flush chain ip cut in\n")
    rig.ready(far)
    time.sleep(15)  # Members remove an abandoned key within 6 s.
    if not (revived := [name for name in LOCKS if line(name)]):
        return []
    try:
        Kv(near, 8).call(LOCK, f1=revived[0], f2=holder)
    except TimeoutError:
        return [
            f"{len(revived)} of {len(LOCKS)} locks that were unlocked are held again by cancelled calls, and a new caller still waits 23 s after the cut"
        ]
    return []


if not os.environ.get("IS_ISOLATED"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"IS_ISOLATED": "1"})
main(check)
