"""Right: a member that has taken writes since an overrule stops and keeps them, although a clock is corrected meanwhile.

Three members; s1 started while its clock was a minute ahead. It is cut off and overruled, and s2 and s3 then confirm a write. s1 is
restarted with the right time, and the network heals. CONTROL=1: its clock was always right. It needs `cc`.
"""

import os
import subprocess
import time

from etcdrig import main, need, until
from histories import keep_own, pause_faults
from split_network import Network, listed, put, real, spawn, state, tm

CONTROL = os.environ.get("CONTROL") == "1"

AHEAD = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 60;
    return result;
}
"""


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", rig.dir / "ahead.so", "-"], input=AHEAD, text=True, check=True)
    everyone = {n: n for n in (1, 2, 3)}
    net = Network(everyone)
    if not CONTROL:
        os.environ["LD_PRELOAD"] = str(rig.dir / "ahead.so")
    s1 = spawn(rig, 1, everyone)
    os.environ.pop("LD_PRELOAD", None)
    [spawn(rig, n, everyone) for n in (2, 3)]
    [rig.ready(real(n)) for n in everyone]
    need(first := put(1, "first"), "no first write")
    time.sleep(0.5)
    net.split(1)
    time.sleep(3)
    need(
        until(lambda: tm(1, "overrule", "--accept-data-loss", "--revision", str(first.revision + 10**9)), 10, 1), "the overrule is refused"
    )
    time.sleep(2)
    need(until(lambda: put(3, "since"), 15), "the majority does not serve")
    s1.terminate()
    s1.wait(20)
    spawn(rig, 1, everyone)
    time.sleep(1)
    net.split()
    time.sleep(10)
    gave_up = []
    for n in everyone:
        shown = listed(n)
        print(f"s{n}: {state(n)}, lists {shown}")
        if n != 1 and shown and "since" not in shown:
            gave_up.append(f"s{n}")
    if gave_up:
        return [f"{', '.join(gave_up)} confirmed a write after the overrule, gave it up unasked, and serve without it"]
    if faults := pause_faults(rig, real(2), real(3)):
        return faults
    keep_own(real(2))
    return [] if until(lambda: listed(1) == ["first", "since"], 15) else [f"the write was kept, but s1 lists {listed(1)}"]


main(check)
