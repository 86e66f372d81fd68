"""Right: "An open watch of quiet keys is not cancelled for its age" (docs/etcd-api.md).

A client watches the prefix `quiet`, which ends in no slash, at a follower. The follower is paused while keys under `busy/` are written, one of
them is deleted, and all that is compacted. It catches up by a snapshot. The watch must go on, and show the next change.
CONTROL=1 deletes nothing.
"""

from etcdrig import Kv, pb
from alone import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    members = rig.three_stores("--snapshot-log-bytes", "1MiB")
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    at = next(at for at, it in enumerate(status) if it[4] != it[1, 2])
    port, good = rig.stores[at], Kv(rig.stores[at - 1])
    written = good.put("quiet", "1")
    watch = Kv(port, 20)
    watch.call("KV/Range", f1="quiet")
    watch.open("Watch/Watch")
    watch.send(pb(f1=pb(f1="quiet", f2="quieu", f3=written + 1)))
    need(watch.receive()[3], "the watch was not created")
    members[at].send_signal(signal.SIGSTOP)
    for i in range(400):
        last = good.put(f"busy/{i % 4}", os.urandom(100_000))
    if not CONTROL:
        need(good.call("KV/DeleteRange", f1="busy/0")[2] == 1, "nothing was deleted")
    last = good.put("busy/1", "last")
    need(good.call("KV/Compact", f1=last), "the compaction failed")
    time.sleep(4.5)
    members[at].send_signal(signal.SIGCONT)
    rig.ready(port)
    need(b"fetching a snapshot" in (rig.dir / f"{port}.log").read_bytes(), "it caught up from the log")
    good.put("quiet", "2")
    answer = watch.receive()
    need(answer, "the stream ended")
    return [f"the watch of an unchanged prefix was cancelled as compacted at {answer[5]}"] if answer[4] else []


main(check)
