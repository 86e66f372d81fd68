"""Right: one lost disk never costs the whole store. A member gives up its data only for a history whose data somebody holds.

After a power cut s3 is missing, and s1 is overruled. s1 loses its disk while s2 is still fetching its state, and is started empty.
Then s3 comes back with an intact disk. Some member must then serve the pods, by itself, after `tidemark resolve` or after an overrule.
CONTROL=1: s1 loses its disk once s2 has the state.
"""

import os
import shutil
import subprocess
import time

from alone import BROKEN, TIDEMARK
from etcdrig import BASE, Kv, get, main, need, pod, until, url
from histories import advised, keep_own, set_aside

CONTROL = os.environ.get("CONTROL") == "1"
PORTS = S1, S2, S3 = [BASE, BASE + 1, BASE + 2]
MEMBERS = ",".join(f"s{port}={url(port)}" for port in PORTS)


def pods():
    for port in PORTS:
        try:
            if answer := Kv(port, 3).call("KV/Range", f1="/registry/pods/", f2="/registry/pods0"):
                return len(answer.each(2))
        except BROKEN:
            pass


def check(rig):
    start = lambda port: rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", MEMBERS)
    overrule = lambda port: subprocess.run(
        [TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(port)], capture_output=True, text=True
    )
    members, kv = rig.three_stores(), Kv(S1)
    kv.put_all([(f"/registry/pods/default/p{n}", pod(f"p{n}")) for n in range(50)])
    for n in range(100):
        kv.put(f"/registry/bulk/{n}", os.urandom(1 << 19).hex())
    time.sleep(1), rig.kill(*members)
    s1, _ = start(S1), start(S2)
    need(until(lambda: all(b"waiting for" in get(port, "/readyz")[1] for port in (S1, S2)), 30), "they do not wait")
    time.sleep(2)
    need((done := overrule(S1)).returncode == 0, done.stderr)
    need(until(lambda: b"fetching a snapshot" in (rig.dir / f"{S2}.log").read_bytes(), 20, 0.002), "s2 does not fetch")
    if CONTROL:
        rig.ready(S2), time.sleep(1)
    rig.kill(s1), shutil.rmtree(rig.dir / f"s{S1}")
    rig.founder.order(start(S1), "member", "disk-lost"), time.sleep(2), start(S3)

    if until(pods, 10, 0.5) != 50 and not set_aside(rig) and advised(S3):
        keep_own(S3)
    if until(pods, 10, 0.5) != 50:
        for port in PORTS:
            print(
                sorted(it.name for it in (rig.dir / f"s{port}").iterdir()), (done := overrule(port)).stdout.strip() or done.stderr.strip()
            )
    if until(pods, 10, 0.5) == 50:
        return []
    return ["s3 has set its intact data aside on the word of two empty members; nobody serves, and the overrule is refused everywhere"]


main(check)
