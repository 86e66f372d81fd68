"""Right: a member that has taken writes since an overrule stops and keeps them, whatever its clock said at the time.

All three members start with clocks that are a minute behind. s1 is cut off, restarted with the right time, and overruled. s2 and s3 then
confirm a write, and are restarted with the right time too. CONTROL=1: all clocks were always right. It needs `cc`.
With the argument `right_founder`, the clock of s1 was always right, and s1 is not restarted.
"""

import os
import subprocess
import sys

from etcdrig import main, need, until
from histories import keep_own, pause_faults
from split_network import Network, listed, put, real, spawn, state, tm

CONTROL, RIGHT_FOUNDER = os.environ.get("CONTROL") == "1", "right_founder" in sys.argv

BEHIND = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec -= 60;
    return result;
}
"""


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", rig.dir / "behind.so", "-"], input=BEHIND, text=True, check=True)
    everyone = {n: n for n in (1, 2, 3)}
    net = Network(everyone)
    processes = {1: spawn(rig, 1, everyone)} if RIGHT_FOUNDER else {}
    if not CONTROL:
        os.environ["LD_PRELOAD"] = str(rig.dir / "behind.so")
    processes |= {n: spawn(rig, n, everyone) for n in everyone if n not in processes}
    os.environ.pop("LD_PRELOAD", None)
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    net.split(1)
    RIGHT_FOUNDER or (rig.kill(processes[1]), spawn(rig, 1, everyone))
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 20, 1), "the overrule is refused")
    need(until(lambda: put(3, "since"), 15), "the majority does not serve")
    rig.kill(processes[2], processes[3]), spawn(rig, 2, everyone), spawn(rig, 3, everyone)
    net.split()
    until(lambda: listed(2) and listed(3), 8)
    print(f"s2: {state(2)}")
    gave_up = [f"s{n}" for n in (2, 3) if (shown := listed(n)) and "since" not in shown]
    if gave_up:
        return [f"{', '.join(gave_up)} confirmed a write after the overrule, and moved it to aside-* unasked"]
    if faults := pause_faults(rig, real(2), real(3)):
        return faults
    keep_own(real(2))
    return [] if until(lambda: listed(1) == ["first", "since"], 15) else [f"the write was kept, but s1 lists {listed(1)}"]


main(check)
