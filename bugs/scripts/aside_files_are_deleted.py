"""Right: `aside-*` stays until the operator deletes it, because it can be the only copy of confirmed writes.

s2 and s3 confirm a write that s1 lacks. After a power cut s3 is lost and s2 is late, so s1 is overruled. s2 comes back, is told to join, and sets its
data aside. Before the operator has salvaged the write, a sector of s2's new snapshot goes bad, and s2 is restarted.
With the argument `killed`, s2 is instead killed once, just after it has set its data aside. CONTROL=1 only restarts s2.
"""

import os
import shutil
import sys
import threading
import time

from etcdrig import BASE, Kv, main, need, until, url
from histories import keep_other, pause_faults

CONTROL, KILLED = os.environ.get("CONTROL") == "1", "killed" in sys.argv[1:]
PORTS = S1, S2, S3 = [BASE, BASE + 1, BASE + 2]
MEMBERS = ",".join(f"s{port}={url(port)}" for port in PORTS)


def check(rig):
    start = lambda port: rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", MEMBERS)
    (s1, s2, s3), home = rig.three_stores(), rig.dir / f"s{S2}"
    Kv(S1).put("/early", "1")
    time.sleep(0.5)
    rig.kill(s1)
    need(until(lambda: Kv(S2).call("KV/Put", f1="/confirmed", f2=os.urandom(50_000)), 20), "no write")
    rig.kill(s2, s3)
    shutil.copytree(home, rig.dir / "before")
    start(S1)
    time.sleep(2)
    rig.run("overrule", "--accept-data-loss", "--endpoints", url(S1))
    rig.ready(S1)

    if KILLED and not CONTROL:
        for _ in range(30):
            s2 = start(S2)
            if faults := pause_faults(rig, S2):
                return faults
            threading.Thread(target=keep_other, args=(S2,), daemon=True).start()
            end = time.monotonic() + 10
            while time.monotonic() < end and not any(name.startswith("aside-") for name in os.listdir(home)):
                pass
            rig.kill(s2)
            if not any(home.glob("snapshot-*")):
                break
            shutil.rmtree(home), shutil.copytree(rig.dir / "before", home)
    else:
        s2 = start(S2)
        if faults := pause_faults(rig, S2):
            return faults
        keep_other(S2)
        rig.ready(S2)
        time.sleep(1)
        rig.kill(s2)
        if not CONTROL:
            with open(next(home.glob("snapshot-*")), "r+b") as snapshot:
                snapshot.seek(60), snapshot.write(bytes(16))
    only_copy = {it.read_bytes() for it in home.glob("aside-log-*")}
    need(only_copy and max(map(len, only_copy)) > 50_000, "s2 has set nothing aside")
    print("before the restart:", sorted(os.listdir(home)))
    start(S2)
    rig.ready(S2)
    print("after it:", sorted(os.listdir(home)))
    is_kept = only_copy <= {it.read_bytes() for it in home.rglob("*") if it.is_file()}
    return [] if is_kept else ["s2 has deleted the log that it had set aside, with the only copy of a confirmed write"]


main(check)
