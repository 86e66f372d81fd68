"""Right: a lease never ends early, and "its time counts only while the store could take a renewal" (docs/etcd-api.md).

One client renews 30,000 leases of 10 s twice in that time, on one stream, as etcd's clients do. Each sync of a lone store takes 1 s, for up
to 45 s. Every lease must keep its key. Needs cc. It takes a free core.
CONTROL=1 leaves the disk quick, and CONTROL=2 slows it under only 12,000 leases.
"""

import os
import select
import subprocess
import time
from pathlib import Path

from etcdrig import SETTINGS, STORE, Kv, main, need, pb
from renewer import write_of

CONTROL = os.environ.get("CONTROL")
LEASES, TTL, BATCH = range(1, 12_001 if CONTROL == "2" else 30_001), 10, 250
BATCHES = [LEASES[at : at + BATCH] for at in range(0, len(LEASES), BATCH)]
SECONDS = 45
SLOW_DISK = """
#include <unistd.h>
int fdatasync(int fd) {
    return usleep(access("slow", F_OK) == 0 ? 1000000 : 200);
}
"""


def grant(kv: Kv, leases: range) -> None:
    """Sends the grants together, and then gives each lease a key."""
    for lease in leases[:-1]:
        kv.open("Lease/LeaseGrant")
        kv.is_write = False
        kv.send(pb(f1=TTL, f2=lease), last=True)
    kv.call("Lease/LeaseGrant", f1=TTL, f2=leases[-1])
    puts = [pb(f2=pb(f1=f"/held/{lease}", f3=lease)) for lease in leases]
    need(any(kv.call("KV/Txn", f2=puts) for _ in range(50)), "a lease was not granted")


def ended() -> int:
    return len(LEASES) - Kv(STORE).call("KV/Range", f1="/held/", f2="/held0", f8=1, f9=1)[4]


def wanted_seconds(store: subprocess.Popen) -> dict[Path, float]:
    """For how long each of its threads has run, or waited for a core."""
    return {it: sum(map(int, it.read_text().split()[:2])) / 1e9 for it in Path(f"/proc/{store.pid}/task").glob("*/schedstat")}


class Client:
    """It sends each renewal on time, unless the server leaves the stream unread. That does not count as its own pause."""

    def __init__(self) -> None:
        self.kv, self.answers, self.refusals, self.longest_pause = Kv(STORE), 0, 0, 0.0
        self.kv.open("Lease/LeaseKeepAlive")

    def read(self) -> None:
        kv = self.kv
        if kv.pending or select.select([kv.socket], [], [], 0.01)[0]:
            kv.pump()
        need(not kv.ended, "the stream has ended")
        while len(kv.body) >= (size := 5 + int.from_bytes(kv.body[1:5], "big")):
            self.answers, self.refusals = self.answers + 1, self.refusals + (kv.body[size - 2 : size] != pb(f3=TTL))
            del kv.body[:size]

    def renew(self) -> None:
        """Until a renewal is told that its lease has ended."""
        kv, began, held_up, sent_at = self.kv, time.monotonic(), 0.0, {}
        writes = [write_of(kv.stream, leases) for leases in BATCHES]
        for turn in range(SECONDS * 2 * len(writes) // TTL):
            frames, credit = writes[nth := turn % len(writes)]
            while time.monotonic() < began + turn * TTL / 2 / len(writes):
                self.read()
            waits_since = time.monotonic()
            while min(kv.credit.values()) < credit or not select.select([], [kv.socket], [], 0)[1]:
                self.read()
            kv.socket.sendall(frames)
            kv.credit = {stream: left - credit for stream, left in kv.credit.items()}
            held_up += time.monotonic() - waits_since
            now = time.monotonic() - held_up
            self.longest_pause, sent_at[nth] = max(self.longest_pause, now - sent_at.get(nth, began)), now
            if self.refusals or time.monotonic() > began + SECONDS:
                return


def check(rig) -> list[str]:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "slow.so", "-xc", "-"], input=SLOW_DISK, text=True, check=True)
    SETTINGS["LD_PRELOAD"] = str(rig.dir / "slow.so")
    # Each restart starts the leases afresh, so that none needs a renewal before all are granted.
    waiting = list(BATCHES)
    while waiting:
        store = rig.store("--max-txn-ops", BATCH)
        kv, until = Kv(STORE), time.monotonic() + TTL / 2
        while waiting and time.monotonic() < until:
            grant(kv, waiting.pop())
        rig.kill(store)
    store = rig.store()
    need(not ended(), "the machine is too busy: leases ended as they were granted")
    if CONTROL != "1":
        (rig.dir / "slow").touch()
    client, began, before = Client(), time.monotonic(), wanted_seconds(store)
    client.renew()
    took, lost = time.monotonic() - began, ended()
    busy = max((seconds - before.get(thread, 0) for thread, seconds in wanted_seconds(store).items()), default=0) / took
    pace = f"the store answered {client.answers / took:.0f} renewals a second"
    print(f"  {pace} for {took:.0f} s, and the client paused for at most {client.longest_pause:.1f} s between two of one lease")
    print(f"  its busiest thread wanted a core for {busy:.0%} of that time")
    need(not lost or busy < 0.9, "the machine is too busy: the store was starved")
    need(not lost or client.longest_pause < 0.8 * TTL, "the machine is too busy: the client was late")
    return [f"{lost} of {len(LEASES)} leases that were renewed on time have ended, with their keys: {pace}"] * bool(lost)


main(check)
