"""Right: two members that can reach each other never both confirm writes. A second overrule is refused, or one history gives way.

After a power cut s3 is gone, and s1 and s2 wait for it. s1 is overruled. While it writes its snapshot, s2 is overruled too.
No link is cut and nobody is paused. CONTROL=1 sends the second overrule after the first has answered.
"""

import os
import subprocess
import time

from alone import TIDEMARK
from etcdrig import BASE, FULL, FULL2, Kv, get, main, names, need, pod, until, url

CONTROL = os.environ.get("CONTROL") == "1"
PORTS = S1, S2, S3 = [BASE, BASE + 1, BASE + 2]
MEMBERS = ",".join(f"s{port}={url(port)}" for port in PORTS)


def check(rig):
    start = lambda port: rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", MEMBERS)
    run = lambda *args: subprocess.Popen([TIDEMARK, *args], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    overrule = lambda port: run("overrule", "--accept-data-loss", "--endpoints", url(port))
    members, kv = rig.three_stores(), Kv(S1)
    for n in range(int(os.environ.get("MEGABYTES", 120))):
        kv.put(f"/registry/bulk/{n}", os.urandom(1 << 19).hex())
    kv.put("/registry/pods/default/old", pod("old"))
    rig.cache(FULL), rig.cache(FULL2)
    rig.kill(*members)
    start(S1), start(S2)
    need(until(lambda: all(b"waiting for" in get(port, "/readyz")[1] for port in (S1, S2)), 30), "they do not wait")
    time.sleep(2)

    began, first = time.monotonic(), overrule(S1)
    need(until(lambda: b"overruled" in (rig.dir / f"{S1}.log").read_bytes(), 10, 0.002), "the first overrule was not taken")
    if CONTROL:
        first.wait(), rig.ready(S1), time.sleep(1)
    second = overrule(S2)
    for command in (first, second):
        print(f"exit {command.wait(60)} after {time.monotonic() - began:.1f} s: {command.stdout.read().strip()}")
    start(S3)
    until(lambda: all(get(port, "/readyz", 2)[0] == 200 for port in PORTS), 20)
    time.sleep(15)

    answers = {port: Kv(port).call("KV/Put", f1=f"/registry/pods/default/at{port}", f2=pod(f"at{port}")) for port in (S1, S2)}
    confirmed, faults = [f"at{port}" for port, answer in answers.items() if answer], []
    need(confirmed, "nobody takes writes")
    if len(histories := {answer[1, 1] for answer in answers.values() if answer}) > 1:
        faults.append(f"15 s later both members confirm writes, in {len(histories)} histories")
    for port in (FULL, FULL2):
        if (listed := names(port)) is not None and set(confirmed) - set(listed):
            faults.append(f"a consistent list at {port} is {listed}, after {confirmed} were confirmed")
    status = run("status", "--endpoints", url(*PORTS))
    print(status.stdout.read().strip(), f"\nstatus exits with {status.wait()}")
    return faults


main(check)
