"""Right: "An open watch of quiet keys is not cancelled for its age" (docs/etcd-api.md).

A client watches the prefix `quiet`, which ends in no slash, at a follower. The follower is cut off for 6 s, while five other keys are written and
compacted, and catches up from the log. The watch must go on, and show the next change. With CONTROL=1 the prefix is `quiet/`.
"""

import time

from etcdrig import Kv, main, metric, need, until
from plain_settings import CONTROL
from split_network import Network, call, real, spawn

MEMBERS = [1, 2, 3]


def check(rig):
    network = Network(MEMBERS)
    for n in MEMBERS:
        spawn(rig, n, {m: m for m in MEMBERS})
    for n in MEMBERS:
        rig.ready(real(n))
    for _ in range(3):
        late = next(n for n in MEMBERS if not metric(real(n), "tidemark_raft_is_leader"))
        watch, good = Kv(real(late), 20), Kv(real(late % 3 + 1))
        need(watch.watch("quiet/" if CONTROL else "quiet")[3], "the watch was not created")
        good.put("quiet/key", "1")
        need(watch.receive()[11], "the watch shows no change")
        network.split(late)
        last = max(good.put(f"busy/{nth}", "x") for nth in range(5))
        need(good.call("KV/Compact", f1=last), "the compaction failed")
        time.sleep(6)
        network.split()
        need(until(lambda n=late: call(n, "KV/Range", f1="busy/0"), 20), "the follower did not catch up")
        need(b"fetching a snapshot" not in (rig.dir / f"{real(late)}.log").read_bytes(), "it caught up by a snapshot")
        good.put("quiet/key", "2")
        need(answer := watch.receive(), "the stream ended")
        if answer[4]:
            return [f"the watch of an unchanged prefix was cancelled as compacted at {answer[5]}"]
    return []


main(check)
