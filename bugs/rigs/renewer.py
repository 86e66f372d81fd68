"""One client that renews 4,000 leases of 3 s once a second on one stream, as etcd's clients do.

It is a process of its own, so that the script's other work does not hold it up, and it records how late it was. A lease that ends is
the server's fault unless the client itself left it unrenewed for 3 s. Time in which the server did not read the stream is the server's.
"""

import contextlib
import multiprocessing
import select
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import Kv, need, pb

LEASES, GRANTERS, TTL = range(1, 4001), 16, 3
RENEWALS_PER_WRITE = 500


def write_of(stream: int, leases: range) -> tuple[bytes, int]:
    """A frame for each renewal, and the flow-control credit that they take."""
    messages = [struct.pack(">BI", 0, len(it)) + it for it in (pb(f1=lease) for lease in leases)]
    return b"".join(struct.pack(">xHBBI", len(it), 0, 0, stream) + it for it in messages), sum(map(len, messages))


def renew(port: int, longest_silence) -> None:
    kv = Kv(port)
    kv.open("Lease/LeaseKeepAlive")
    writes = [write_of(kv.stream, LEASES[at : at + RENEWALS_PER_WRITE]) for at in range(0, len(LEASES), RENEWALS_PER_WRITE)]
    held_up, sent_at = 0.0, [time.monotonic()] * len(writes)
    with contextlib.suppress(OSError):
        while True:
            next_round = time.monotonic() + 1
            for nth, (frames, credit) in enumerate(writes):
                while min(kv.credit.values()) < credit or not select.select([], [kv.socket], [], 0)[1]:
                    began = time.monotonic()
                    select.select([kv.socket], [], [], 0 if kv.pending else 0.01)
                    held_up += time.monotonic() - began
                    if kv.pending or select.select([kv.socket], [], [], 0)[0]:
                        kv.pump()
                kv.socket.sendall(frames)
                kv.credit = {stream: left - credit for stream, left in kv.credit.items()}
                now = time.monotonic() - held_up
                longest_silence.value, sent_at[nth] = max(longest_silence.value, now - sent_at[nth]), now
            # It reads the answers as they come, and does not wait for late ones.
            while (left := next_round - time.monotonic()) > 0:
                if kv.pending or select.select([kv.socket], [], [], left)[0]:
                    kv.pump()
            kv.body.clear()


def grant(port: int, leases: range) -> None:
    kv = Kv(port)
    for lease in leases:
        kv.call("Lease/LeaseGrant", f1=TTL, f2=lease)
        kv.put(f"/held/{lease}", "", lease)


class Renewer:
    def __init__(self, port: int, leader: int) -> None:
        """Grants the leases at `leader`, each with a key, and shows that renewing them at `port` keeps them."""
        processes = multiprocessing.get_context("fork")
        self.leader, self.longest_silence = leader, processes.Value("d", lock=False)
        processes.Process(target=renew, args=(port, self.longest_silence), daemon=True).start()
        with ThreadPoolExecutor(GRANTERS) as pool:
            list(pool.map(lambda n: grant(leader, LEASES[n::GRANTERS]), range(GRANTERS)))
        time.sleep(4)
        need(not self.ended(), "the machine is too busy: leases ended with no fault")

    def ended(self) -> int:
        return len(LEASES) - Kv(self.leader).call("KV/Range", f1="/held/", f2="/held0", f9=1)[4]

    def faults(self) -> list[str]:
        ended, silence = self.ended(), self.longest_silence.value
        paused = f"the client paused for at most {silence:.1f} s between two renewals of a lease"
        need(not ended or silence < TTL, f"the machine is too busy: {paused}")
        return [f"{ended} of {len(LEASES)} renewed leases have ended, with their keys, and {paused}"] * bool(ended)
