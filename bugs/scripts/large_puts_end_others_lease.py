"""Right: a lease that is renewed on time never ends (docs/etcd-api.md, Leases), and leases are urgent at a busy server (docs/clients.md).

etcdctl renews a lease of 3 s through a cache, in a network of 100 Mbit/s. 64 other connections to that cache each put values of 1 MB, one at a
time. Nothing fails, and the lease's key must stay.
CONTROL=1 renews at the store itself, over the same link and beside the same load. It needs root, for a network of its own.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time

from etcdrig import FULL, SIDE, STORE, TOOLS, Kv, get, launch, main, need, until, url

CONTROL, VALUE = os.environ.get("CONTROL") == "1", os.urandom(1_000_000)
LINK = ["ip link set lo up mtu 9000", "tc qdisc add dev lo root tbf rate 100mbit burst 128k latency 20ms"]


def load() -> None:
    with contextlib.suppress(OSError):
        kv = Kv(SIDE)
        while True:
            kv.call("KV/Put", f1="/files/a", f2=VALUE)


def check(rig):
    for command in LINK:
        subprocess.run(command.split(), check=True)
    rig.store()
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    kv = Kv(STORE)
    lease = kv.call("Lease/LeaseGrant", f1=3)[2]
    kv.put("/services/app", "up", lease)
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", url(STORE if CONTROL else SIDE), "lease", "keep-alive", f"{lease:x}")

    def is_gone() -> bool:
        return not kv.call("KV/Range", f1="/services/app")[4]

    need(not until(is_gone, 5, 0.2), "the lease ends by itself")
    began = time.monotonic()
    for _ in range(64):
        threading.Thread(target=load, daemon=True).start()
    if not until(is_gone, 25, 0.2):
        return []
    print(f"/readyz gives {get(FULL, '/readyz')[0]}, and etcdctl last said: {(rig.dir / 'holder.log').read_text().splitlines()[-1]}")
    return [f"{time.monotonic() - began:.0f} s into other clients' puts, a renewed lease and its key were gone"]


if not os.environ.get("IS_ISOLATED"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"IS_ISOLATED": "1"})
main(check)
