"""Right: an overrule is refused, or loses nothing, while the member can reach one with a longer log. That includes a removed member that is still waiting to be let go.

s3 stalls for a moment, a write is confirmed by s1 and s2, and s1 is removed. Then the power fails, and s2's machine is lost. s1 and s3 are started again, and hear each other.
s1 holds every confirmed write, and waits "until the others have recorded" its removal. The operator tries the overrule on both.
CONTROL=1: s1 is not removed.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import *
from alone import TIDEMARK


def check(rig):
    started = dict(zip((STORE, STORE + 1, STORE + 2), rig.three_stores()))
    status = lambda port: Kv(port).call("Maintenance/Status")
    s2 = next(port for port in started if status(port)[4] == status(port)[1, 2])  # The leader.
    s1, s3 = (port for port in started if port != s2)
    kv, id = Kv(s2), status(s1)[1, 2]
    # A removal waits 2 s since 0.5.0, and is refused once s3 has been silent for long. So it may have to be sent before the stall.
    for head_start in (0, 1.7):
        started[s3].send_signal(signal.SIGCONT)
        time.sleep(2)
        remove = lambda: os.environ.get("CONTROL") == "1" or Kv(s2).call("Cluster/MemberRemove", f1=id) is not None
        removal = ThreadPoolExecutor().submit(remove) if head_start else None
        time.sleep(head_start)
        started[s3].send_signal(signal.SIGSTOP)
        print("confirmed at", kv.put(f"/confirmed/{head_start}", "yes"))
        if is_removed := (removal.result() if removal else remove()) or "removed" in (rig.dir / f"{s1}.log").read_text():
            break
    need(is_removed, "the removal was refused")
    rig.kill(*started.values())
    for port in (s1, s3):
        rig.spawn(port, *started[port].args[1:-2])
    time.sleep(4)
    print(
        "s1:",
        status(s1).revision,
        get(s1, "/readyz")[1].decode().strip(),
        "\ns3:",
        status(s3).revision,
        get(s3, "/readyz")[1].decode().strip(),
    )
    for name, port in (("s3", s3), ("s1", s1)):
        done = subprocess.run([TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(port)], capture_output=True, text=True)
        print(f"overrule on {name}:", (done.stdout + done.stderr).strip())
        if not done.returncode:
            rig.ready(port)
            is_there = Kv(port).call("KV/Range", f1=f"/confirmed/{head_start}")[4]
            return [f"the overrule on {name} was accepted and dropped a confirmed write, which the running, reachable s1 held"] * (
                not is_there
            )
    return []


main(check)
