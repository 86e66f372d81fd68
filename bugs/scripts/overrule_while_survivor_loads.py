"""Right: an overrule is refused while a member with a longer log can be reached, also while that member is still loading its disk.

s1 misses a write that s2 and s3 confirm. The power fails, and s3 is lost. s1 comes back first, and `status` shows it with the highest
revision, because s2 shows 1 until it has loaded. The overrule at s1 must be refused. CONTROL=1 waits until s2 has loaded.
"""

import os
import subprocess
import time

from alone import *
from etcdrig import Kv

CONTROL = os.environ.get("CONTROL") == "1"


def tidemark(*args):
    return subprocess.run([TIDEMARK, *args], capture_output=True, text=True, timeout=60)


def check(rig):
    ports = {"s1": BASE, "s2": BASE + 1, "s3": BASE + 2}
    members = ",".join(f"{name}={url(port)}" for name, port in ports.items())
    start = lambda name: rig.spawn(ports[name], "store", "--data-dir", name, "--name", name, "--members", members)
    running = {name: start(name) for name in ports}
    for port in ports.values():
        rig.ready(port)
    kv = Kv(ports["s2"])
    for batch in range(20):
        kv.put_all([(f"/data/{batch}/{i}", f"{i} " * 300) for i in range(7680)])
    rig.kill(running["s1"])
    rig.stores = [ports["s2"]]
    time.sleep(1.5)
    rig.put("/confirmed", "held by s2 and s3")
    rig.kill(running["s2"], running["s3"])

    start("s1")
    need(until(lambda: b"waiting for" in get(BASE, "/readyz")[1], 60), "s1 does not wait")
    time.sleep(2)
    start("s2")
    said = b"waiting for" if CONTROL else b"loading"
    need(until(lambda: said in get(ports["s2"], "/readyz")[1], 60, 0.002), f"s2 never said {said}")
    time.sleep(CONTROL)
    done = tidemark("overrule", "--accept-data-loss", "--endpoints", url(BASE))
    print((done.stdout + done.stderr).strip())
    if done.returncode:
        return []
    rig.ready(BASE), time.sleep(2), rig.ready(ports["s2"])
    read = tidemark("get", "/confirmed", "--endpoints", url(ports["s2"]))
    return [f"accepted while s2 was up and loading a longer log; s2 now says: {(read.stdout + read.stderr).strip()}"]


main(check)
