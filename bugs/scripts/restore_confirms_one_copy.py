"""Right: a write that a restored cluster of three has confirmed survives one member's coming back with an empty disk.

The restore follows the manual, and a client that kept running writes as soon as it can. Right after that confirmation the restored member
loses its disk and starts again. CONTROL=1 writes only once all three vote.
"""

import os
import shutil
import subprocess

from etcdrig import *
from alone import BROKEN, TIDEMARK

CONTROL = os.environ.get("CONTROL") == "1"


def tidemark(*args):
    done = subprocess.run([TIDEMARK, *args], capture_output=True, text=True, timeout=60)
    return (done.stdout + done.stderr).strip()


def check(rig):
    alone = rig.store()
    kv = Kv(STORE)
    for batch in range(30):
        kv.put_all([(f"/data/{batch}/{i}", os.urandom(2500).hex()) for i in range(1024)])
    rig.client("backup", "b")
    rig.kill(alone)
    ports = {"s1": BASE, "s2": BASE + 1, "s3": BASE + 2}
    flags = lambda name: ("--data-dir", name, "--name", name, "--members", ",".join(f"{n}={url(p)}" for n, p in ports.items()))
    rig.run("restore", "b", *flags("s1"))
    running = {name: rig.spawn(port, "store", *flags(name)) for name, port in ports.items()}
    if CONTROL:
        need(until(lambda: tidemark("member", "list", "--endpoints", url(BASE)).count("voter") == 3, 60), "not all vote")

    def write():
        try:
            return Kv(BASE).call("KV/Put", f1="/confirmed", f2="yes")
        except BROKEN:
            return None

    need(until(write, 60, 0.01), "no write")
    rig.kill(running["s1"])
    shutil.rmtree(rig.dir / "s1")
    rig.founder.order(rig.spawn(BASE, "store", *flags("s1")), "member", "disk-lost")
    if until(lambda: tidemark("get", "/confirmed", "--endpoints", url(*ports.values())) == "yes", 30, 0.5):
        return []
    print(*(f"{name}: {get(port, '/readyz')[1].decode().strip()}" for name, port in ports.items()), sep="\n")
    copies = [tidemark("overrule", "--accept-data-loss", "--endpoints", url(port)) for port in (BASE + 1, BASE + 2)]
    print(*copies, sep="\n")
    return [f"the confirmed write had one copy, and is gone: {tidemark('get', '/confirmed', '--endpoints', url(*ports.values()))[:150]}"]


main(check)
