"""An edge leaves a silent member after 1 s, however often that has happened before.

The members of a store of three are frozen in turn, each for a few seconds and never two at once, while a writer goes on.
Clients list the pods of nodes that the edge does not hold yet. No list may take over 4 s.
CONTROL=1 restarts the edge before each freeze, so that each is its first.
"""

import itertools
import threading

from etcdrig import Kv
from alone import *


def check(rig):
    members = rig.three_stores()
    rig.put("/registry/pods/default/a", pod("a"))
    edge, nodes, worst = rig.cache(EDGE, "--edge"), itertools.count(), []

    def read(end, seen):
        while time.monotonic() < end[0]:
            began = time.monotonic()
            status, _ = get(EDGE, f"/api/v1/pods?fieldSelector=spec.nodeName=n{next(nodes)}")
            seen.append((round(time.monotonic() - began, 1), status))
            time.sleep(0.05)

    def write(port, done):
        kv = Kv(port, 20)
        while not done.wait(0.05):
            kv.call("KV/Put", f1="/registry/pods/default/a", f2=pod("a"))

    for turn in range(12):
        if os.environ.get("CONTROL"):
            rig.kill(edge)
            edge = rig.cache(EDGE, "--edge")
        frozen, end, seen, done = turn % 3, [time.monotonic() + 60], [], threading.Event()
        # The frozen member is never the leader, so the store itself does not pause.
        other = rig.stores[(frozen + 1) % 3]
        if metric(rig.stores[frozen], "tidemark_raft_is_leader"):
            members[frozen].send_signal(signal.SIGSTOP)
            need(until(lambda: get(other, "/readyz", 2)[0] == 200, 20), "no other leader was elected")
            members[frozen].send_signal(signal.SIGCONT)
            rig.ready(rig.stores[frozen])
        writer = threading.Thread(target=write, args=(other, done), daemon=True)
        readers = [threading.Thread(target=read, args=(end, seen), daemon=True) for _ in range(8)]
        [it.start() for it in (writer, *readers)]
        time.sleep(1)
        members[frozen].send_signal(signal.SIGSTOP)
        end[0] = time.monotonic() + 2
        [it.join() for it in readers]
        members[frozen].send_signal(signal.SIGCONT)
        done.set()
        writer.join()
        rig.ready(rig.stores[frozen])
        worst.append(max(seen)[0])
        print(
            f"freeze {turn + 1}: the slowest list took {worst[-1]} s; refused: {sum(it[1] != 200 for it in seen)} of {len(seen)}",
            flush=True,
        )
    return [f"with one follower of three frozen, the slowest lists took {worst} s"] * (max(worst) > 4)


main(check)
