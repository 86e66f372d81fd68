"""Right: a lease that nobody renews ends soon after its time, whatever other leases do (docs/etcd-api.md, "Leases").

Each sync of a lone store takes 60 ms. One lease of 5 s holds 4,100 keys, and its holder is gone. Other clients take 100 leases a second, with one key
and a TTL of 2 to 6 s each, and let them run out. The large lease must end within 20 s of its time. Needs cc. CONTROL=1 leaves the other clients out.
"""

import os
import random
import subprocess
import time

from bulk import call, h2lite
from etcdrig import SETTINGS, STORE, Kv, main, need, pb

CONTROL = os.environ.get("CONTROL") == "1"
KEYS, TTL, LARGE, PATIENCE = 4100, 5, 1, 20
SLOW_DISK = "#include <unistd.h>\nint fdatasync(int fd) { return usleep(60000); }"


def count(kv: Kv, prefix: str) -> int:
    return kv.call("KV/Range", f1=f"/{prefix}/", f2=f"/{prefix}0", f8=1, f9=1)[4]


def check(rig) -> list[str]:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "slow.so", "-xc", "-"], input=SLOW_DISK, text=True, check=True)
    SETTINGS["LD_PRELOAD"] = str(rig.dir / "slow.so")
    rig.store()
    kv, others, lease = Kv(STORE), h2lite.Client(STORE), LARGE

    def renew() -> None:
        need(kv.call("Lease/LeaseKeepAlive", f1=LARGE)[3] == TTL, "the large lease has ended too soon")

    def take_small_leases(seconds: float, is_over=lambda: False) -> None:
        nonlocal lease
        end, granting = time.monotonic() + seconds, []
        while time.monotonic() < end and not is_over():
            if not CONTROL:
                lease += 1
                granting.append((lease, call(others, "Lease/LeaseGrant", pb(f1=random.randint(2, 6), f2=lease))))
                while granting and granting[0][1].ending:
                    granted = granting.pop(0)[0]
                    call(others, "KV/Put", pb(f1=f"/small/{granted}", f3=granted))
            time.sleep(0.01)

    kv.call("Lease/LeaseGrant", f1=TTL, f2=LARGE)
    for first in range(0, KEYS, 1024):
        kv.put_all([(f"/large/{nth}", "") for nth in range(first, min(KEYS, first + 1024))], LARGE)
        renew()
    take_small_leases(3)
    renew()
    due = time.monotonic() + TTL
    take_small_leases(TTL + PATIENCE, lambda: lease % 10 == 1 and not count(kv, "large"))
    late, left = time.monotonic() - due, count(kv, "large")
    print(f"  {late:.1f} s after its time, the large lease has {left} keys; {count(kv, 'small')} of {lease - 1} small leases are left")
    return [f"{late:.0f} s after its time, a lease of {TTL} s still holds its {left} keys, while smaller ones end"] * bool(left)


main(check)
