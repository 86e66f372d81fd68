"""Stops a cache together with some of its clocks, as a machine that sleeps does. It needs a C compiler.

The program is unchanged. A preloaded library takes the time that it was stopped off what `clock_gettime` says.
"""

from __future__ import annotations

import struct

from alone import *
from informer import apply, faults_of_resume, listed

LIBRARY = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long long *lost;
__attribute__((constructor)) static void map(void) { lost = mmap(0, 128, PROT_READ, MAP_SHARED, open("lost", O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (status == 0 && lost && clock >= 0 && clock < 16) {
        long long nanos = time->tv_sec * 1000000000LL + time->tv_nsec - lost[clock];
        *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    }
    return status;
}
"""
KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "host"\npaths = {{ host = "{}.host" }}\n'
TASKS = "/apis/example.com/v1/tasks?fieldSelector=host=n1"


def change_definition_while_stopped(rig: Rig, clocks: list[int]) -> list[str]:
    """A client lists at the cache with the old file as that wakes, and resumes at one with the new. CONTROL=1 stops no clock."""
    rig.store()
    for part in ("spec", "status"):
        (rig.dir / f"{part}.toml").write_text(KIND.format(part))
    for name, spec, status in (("one", "n1", "n2"), ("two", "n2", "n1")):
        rig.put(f"/registry/example.com/tasks/a/{name}", json.dumps({"spec": {"host": spec}, "status": {"host": status}}))
    (rig.dir / "lost").write_bytes(bytes(128))
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "clocks.so"], input=LIBRARY, text=True, cwd=rig.dir, check=True)
    os.environ["LD_PRELOAD"] = str(rig.dir / "clocks.so")
    old = rig.spawn(FULL, "cache", "--upstream", url(STORE), "--collections", "spec.toml")
    del os.environ["LD_PRELOAD"]
    rig.ready(FULL)
    need(listed(FULL, TASKS), "the first list was refused")

    old.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    stopped = time.monotonic_ns()
    apply(rig, "status.toml")
    rig.cache(FULL2, "--collections", "status.toml")
    time.sleep(1.2)
    with open(rig.dir / "lost", "r+b") as lost:
        for clock in clocks * (os.environ.get("CONTROL") != "1"):
            os.pwrite(lost.fileno(), struct.pack("q", time.monotonic_ns() - stopped), 8 * clock)
    old.send_signal(signal.SIGCONT)
    stale, fresh = listed(FULL, TASKS + "&resourceVersion=0"), listed(FULL, TASKS)
    return faults_of_resume("from a stale list", FULL2, TASKS, stale) + faults_of_resume("after the wake", FULL2, TASKS, fresh)
