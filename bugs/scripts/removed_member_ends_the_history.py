"""Right: a removed member serves nothing and stops nobody, whatever its disk holds, and exits with 3 once its history is discarded.
The members keep their confirmed writes.

s2 and s3 hang, and s1 is overruled. s1 crashes before anybody has heard of that, and s2 and s3 wake up with all data. The operator
goes on with them: s1 is replaced by s4, and the three confirm writes. Later the machine of s1 boots again. CONTROL=1 leaves the overrule out.
"""

import os
import signal
import time

from alone import BROKEN
from etcdrig import BASE, FULL, Kv, get, main, names, need, pod, until, url
from histories import run_resolve

CONTROL = os.environ.get("CONTROL") == "1"
S1, S2, S3, S4 = range(BASE, BASE + 4)


def check(rig):
    def start(port, *members):
        return rig.spawn(
            port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", ",".join(f"s{p}={url(p)}" for p in members)
        )

    def put(port, name):
        try:
            return Kv(port, 3).call("KV/Put", f1=f"/registry/pods/default/{name}", f2=pod(name))
        except BROKEN:
            return None

    s1, s2, s3 = rig.three_stores()
    put(S1, "first")
    for process in (s2, s3):
        process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    if not CONTROL:
        print(overruled := rig.run("overrule", "--accept-data-loss", "--endpoints", url(S1)).strip())
    rig.kill(s1)
    for process in (s2, s3):
        process.send_signal(signal.SIGCONT)
    rig.stores = [S2, S3]
    rig.ready(S2), rig.ready(S3), time.sleep(2)
    rig.run("member", "replace", f"s{S1}", f"s{S4}", url(S4), "--endpoints", url(S2, S3))
    s4 = start(S4, S2, S3, S4)
    need(until(lambda: sum(not it[5] for it in Kv(S2).call("Cluster/MemberList").each(2)) == 3, 20), "s4 has no vote")
    rig.stores = [S2, S3, S4]
    rig.cache(FULL)
    confirmed = [f"p{n}" for n in range(20) if put(S2, f"p{n}")]
    need(len(confirmed) == 20 and len(names(FULL)) == 21, "the store takes no writes")

    s1 = start(S1, S1, S2, S3)
    faults = []
    if until(lambda: s1.poll() is None and get(S1, "/readyz", 2)[0] == 200 or not put(S2, "first"), 10, 0.2):
        faults.append("the removed member serves, or has stopped the others")
    if not CONTROL:
        run_resolve(f"{put(S2, 'first')[1, 1] % 2**64:x}", overruled.split("history ")[1].split(",")[0], S1, S2)
    until(lambda: s1.poll() is not None, 10)
    if s1.poll() != 3:
        faults.append(f"the removed member runs on, and its /readyz is {get(S1, '/readyz', 2)[0]}")
    if aside := [f"s{n + 1}" for n in (1, 2) if list((rig.dir / f"s{BASE + n}").glob("aside-*"))]:
        faults.append(f"{aside} have set their data aside")
    if s4.poll() is not None:
        faults.append(f"s4 has exited with {s4.poll()}")
    listed = until(lambda: names(FULL), 20, 0.5)
    need(listed is not None or faults, "the cache does not serve")
    if listed is not None and (lost := set(confirmed) - set(listed)):
        faults.append(f"a consistent list is {listed}, without {len(lost)} confirmed pods")
    return faults


main(check)
