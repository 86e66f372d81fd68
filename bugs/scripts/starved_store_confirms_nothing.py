"""A store that is short of processor time confirms most of the writes that it commits.

Three members share one core with four busy loops for 30 s. They are offered 4,000 writes a second, by clients that give up after 2 s
and try again. In the last 20 s, at least half as many writes must be confirmed as were committed.
CONTROL=1 leaves the members alone.
"""

import os
import subprocess
import time

from trial import CONTROL, Finding, Fleet, main, need, phase, workload

WRITES = 4000


def check(cluster):
    cluster.start(stores=3)
    phases = phase("grace", 10), phase("starved", 21), phase("end", 60)
    fleet = Fleet(cluster, workload(pods=20_000, writes=WRITES, agents=50), *phases)
    core = str(max(os.sched_getaffinity(0)))

    def counts():
        confirmed = sum(member.metric("tidemark_store_write_seconds_count") for member in cluster.stores)
        return cluster.stores[0].metric("tidemark_store_revision"), confirmed, time.monotonic()

    fleet.wait_for("grace")
    if not CONTROL:
        for member in cluster.stores:
            subprocess.run(["taskset", "--all-tasks", "--pid", "--cpu-list", core, str(member.process.pid)], capture_output=True)
        for _ in range(4):
            cluster.spawn("loop", "taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done")
    fleet.wait_for("starved")
    first = counts()
    time.sleep(20)
    committed, confirmed, seconds = (new - old for old, new in zip(first, counts()))
    is_right = confirmed >= max(committed / 2, 1000)
    need(CONTROL or not is_right or committed < 0.9 * WRITES * seconds, "this machine is too fast to be overloaded")
    return [Finding(is_right, f"it committed {committed / seconds:.0f} writes a second, and confirmed {confirmed / seconds:.0f}")]


main(check)
