"""Right: an overrule is refused if the member can reach one with a longer log, so a write that a running survivor holds is kept.

s1 is down while s2 and s3 take a write. Then s3 is lost for good, and s2 keeps running. A recovery script starts s1 and repeats
`tidemark overrule` there until it gets a verdict. That must be "s2 holds a longer log". CONTROL=1 waits a second after the start.
"""

import os
import subprocess
import time

from alone import *

CONTROL = os.environ.get("CONTROL") == "1"
ROUNDS = 60


def tidemark(*args):
    return subprocess.run([TIDEMARK, *args], capture_output=True, text=True, timeout=60)


def check(rig):
    ports = {"s1": BASE, "s2": BASE + 1, "s3": BASE + 2}
    members = ",".join(f"{name}={url(port)}" for name, port in ports.items())
    start = lambda name: rig.spawn(ports[name], "store", "--data-dir", name, "--name", name, "--members", members)
    running = {name: start(name) for name in ports}
    for port in ports.values():
        rig.ready(port)
    rig.kill(running["s1"])
    rig.stores = [ports["s2"]]
    rig.put("/confirmed", "held by s2 and s3")
    rig.kill(running["s3"])
    time.sleep(2)
    for attempt in range(1, ROUNDS + 1):
        s1 = start("s1")
        time.sleep(CONTROL)
        verdict = lambda it: it.returncode == 0 or "longer log" in it.stderr
        ask = lambda: it if verdict(it := tidemark("overrule", "--accept-data-loss", "--endpoints", url(BASE))) else None
        need(done := until(ask, 20, 0), "the overrule got no verdict")
        print(f"start {attempt}: {(done.stdout + done.stderr).strip()}")
        if done.returncode == 0:
            rig.ready(BASE), time.sleep(2), rig.ready(ports["s2"])
            read = tidemark("get", "/confirmed", "--endpoints", url(ports["s2"]))
            return [f"accepted at start {attempt} although s2 ran with a longer log; s2 now says: {(read.stdout + read.stderr).strip()}"]
        rig.kill(s1)
    return []


main(check)
