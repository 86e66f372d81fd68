"""Right: an empty member that the others reach before it has founded a cluster recovers as any empty member does: it waits for all the other voters.

The store grew from s1 alone under 0.5.0 ($RELEASED). Its --members still names only itself. s1 and s2 confirm a write that s3 misses. s1 loses its disk, and s2 hangs.
s3 reaches the empty s1 in the tick between its decision to found a cluster and its election. A longer --election-timeout at s1 makes that tick
easy to hit; TICK=0.06 is the default timeout. CONTROL=1: s3 reaches it five ticks sooner.
"""

import os
import shutil
import signal
import time

from alone import BROKEN
from etcdrig import BASE, FULL, Kv, main, names, need, pod, until, url

CONTROL, TICK = os.environ.get("CONTROL") == "1", float(os.environ.get("TICK", 0.5))
S1, S2, S3 = range(BASE, BASE + 3)


def call(port, method, **fields):
    try:
        return Kv(port, 3).call(method, **fields)
    except BROKEN:
        return None


def check(rig):
    def start(port, *members, flags=(), **how):
        return rig.spawn(
            port,
            "store",
            "--data-dir",
            f"s{port}",
            "--name",
            f"s{port}",
            "--members",
            ",".join(f"s{p}={url(p)}" for p in members),
            *flags,
            **how,
        )

    put = lambda name, value: call(S1, "KV/Put", f1=name, f2=value)
    processes = {S1: start(S1, S1, is_released=True)}
    rig.ready(S1)
    for port in (S2, S3):
        rig.run("member", "add", f"s{port}", url(port), "--endpoints", url(S1))
        processes[port] = start(port, *range(S1, port + 1), is_released=True)
        need(until(lambda: sum(not it[5] for it in call(S1, "Cluster/MemberList").each(2)) == port - S1 + 1, 20), "it has no vote")
    everyone = ",".join(f"s{port}={url(port)}" for port in processes)
    processes = dict(zip(processes, rig.upgrade_together(*processes.values(), members=everyone)))
    history = put("/registry/pods/default/first", pod("first"))[1, 1]
    rig.ready(S3)

    processes[S3].send_signal(signal.SIGSTOP)
    for n in range(16):  # More than the sockets of a member that hangs can hold.
        put(f"/bulk/{n}", os.urandom(1 << 20).hex())
    need(put("/registry/pods/default/late", pod("late")), "the write was not confirmed")
    rig.kill(processes[S1])
    processes[S2].send_signal(signal.SIGSTOP)
    shutil.rmtree(rig.dir / f"s{S1}")
    processes[S3].send_signal(signal.SIGCONT), time.sleep(3), processes[S3].send_signal(signal.SIGSTOP)

    log = rig.dir / f"{S1}.log"
    log.write_bytes(b"")
    emptied = start(S1, S1, flags=["--election-timeout", f"{round(TICK * 14000)}ms"])
    rig.founder.order(emptied, "found")  # The operator is wrong.
    need(until(lambda: (b"asking the other" if CONTROL else b"catching up") in log.read_bytes(), 20, 0.001), "s1 does not start")
    processes[S3].send_signal(signal.SIGCONT)
    # As soon as it has saved the cluster's members, it refuses its flags.
    if until(lambda: emptied.poll() is not None, 10):
        need(b"names only itself" in log.read_bytes(), "s1 has exited for another reason")
        start(S1, S1, S2, S3)
    served = until(lambda: call(S3, "KV/Range", f1="/registry/pods/", f2="/registry/pods0"), 12, 0.3)
    need(call(S1, "Maintenance/Status")[1, 1] in (0, history), "s1 was reached too late, and has founded its own cluster")
    print("while s2 hangs, s3", "lists " + str([it[1].decode() for it in served.each(2)]) if served else "waits")
    processes[S2].send_signal(signal.SIGCONT)
    time.sleep(8)
    rig.stores = [S1, S2, S3]
    rig.cache(FULL)
    need(call(S3, "Maintenance/Status")[1, 1] == history, "the history has changed")
    if processes[S2].poll() is not None:
        print(f"s2 exited with {processes[S2].poll()}:", (rig.dir / f"{S2}.log").read_text().splitlines()[-3:])
    return (
        []
        if "late" in (listed := names(FULL))
        else [f"a consistent list is {listed}, without the confirmed pod, under the same cluster id"]
    )


main(check)
