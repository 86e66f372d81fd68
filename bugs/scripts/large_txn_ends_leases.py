"""A transaction within --max-txn-ops may cost time, but must not end a lease that is renewed on time.

Three members have --max-txn-ops=10000. For 15 s, 48 clients of a follower each replace 5,000 keys by 5,000 others in one transaction,
deletions first. Another client renews 20 leases of 3 s there, once a second. CONTROL=1 sends the same operations with the puts first.
"""

import contextlib
import multiprocessing
import os
import select
import time

from etcdrig import BASE, Kv, main, metric, need, pb
from plain_settings import CONTROL

PORTS, LEASES, TTL, CLIENTS = [BASE, BASE + 1, BASE + 2], range(1, 21), 3, int(os.environ.get("CLIENTS", "48"))


def renew(port, longest_silence):
    kv, last = Kv(port), time.monotonic()
    kv.open("Lease/LeaseKeepAlive")
    with contextlib.suppress(OSError):
        while True:
            for lease in LEASES:
                kv.send(pb(f1=lease))
            longest_silence.value, last = max(longest_silence.value, time.monotonic() - last), time.monotonic()
            while (left := last + 1 - time.monotonic()) > 0:
                if kv.pending or select.select([kv.socket], [], [], left)[0]:
                    kv.pump()
            if kv.ended:
                kv.open("Lease/LeaseKeepAlive")


def replace(port, client, done):
    key = lambda age, n: f"/app/inventory/production/{client}/{age}-{n:05}"
    deletions = [pb(f3=pb(f1=key("old", n))) for n in range(5000)]
    puts = [pb(f2=pb(f1=key("new", n), f2="v")) for n in range(5000)]
    request, kv = pb(f2=puts + deletions if CONTROL else deletions + puts), Kv(port)
    while True:
        kv.open("KV/Txn")
        kv.is_write = False
        kv.send(request, last=True)
        if kv.receive():
            done.value += 1
        time.sleep(1)


def check(rig) -> list[str]:
    rig.three_stores("--max-txn-ops=10000")
    own, other, leader = sorted(PORTS, key=lambda port: metric(port, "tidemark_raft_is_leader"))
    own = leader if os.environ.get("AT_LEADER") else own
    processes = multiprocessing.get_context("fork")
    silence, done, kv = processes.Value("d"), processes.Value("i", lock=False), Kv(leader)
    clients = [processes.Process(target=renew, args=(own, silence), daemon=True)]
    clients += [processes.Process(target=replace, args=(own, n, done), daemon=True) for n in range(CLIENTS)]
    held = lambda: Kv(other).call("KV/Range", f1="/held/", f2="/held0", f9=1)
    try:
        clients[0].start()
        for lease in LEASES:
            kv.call("Lease/LeaseGrant", f1=TTL, f2=lease)
            kv.put(f"/held/{lease}", "", lease)
        time.sleep(4)
        need((before := held())[4] == len(LEASES), "the machine is too busy: leases ended with no fault")
        for client in clients[1:]:
            client.start()
        time.sleep(15)
        after = held()
    finally:
        for client in clients:
            if client.pid:
                client.kill()
    ended, elections = len(LEASES) - after[4], after[1, 4] - before[1, 4]
    print(f"{done.value} transactions, {elections} elections, and at most {silence.value:.1f} s between the client's renewals")
    need(done.value and silence.value < TTL, "the machine is too busy")
    return [f"{ended} of {len(LEASES)} renewed leases have ended, with their keys"] * bool(ended)


main(check)
