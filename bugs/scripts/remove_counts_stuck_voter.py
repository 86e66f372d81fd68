"""Right: `member remove` refuses a change that leaves too few healthy voters, so the store serves on.

s3 was paused, needs a snapshot, and has no room for it: it is not ready, and `status` says so. Removing s2 leaves s1 and s3.
That must be refused. CONTROL=1 leaves s3 room, so that the removal is right and the store serves on.
"""

import os
import resource
import signal
import subprocess
import time

from etcdrig import *
from alone import TIDEMARK

CONTROL = os.environ.get("CONTROL") == "1"


def tidemark(*args):
    done = subprocess.run([TIDEMARK, *args, "--endpoints", url(BASE)], capture_output=True, text=True, timeout=60)
    return done.returncode, (done.stdout + done.stderr).strip()


def check(rig):
    stuck = rig.three_stores("--snapshot-log-bytes", "1MiB")[2]
    stuck.send_signal(signal.SIGSTOP)
    time.sleep(3)
    kv = Kv(BASE)
    for i in range(60):
        kv.put(f"/data/{i % 20}", os.urandom(1 << 20))
        time.sleep(0.05)
    time.sleep(2)
    if not CONTROL:
        resource.prlimit(stuck.pid, resource.RLIMIT_FSIZE, (16 << 20, 16 << 20))
    stuck.send_signal(signal.SIGCONT)
    time.sleep(8)
    need((get(BASE + 2, "/readyz")[0] == 200) == CONTROL, "s3 is not as planned")
    print(tidemark("status")[1].splitlines()[0])
    code, text = tidemark("member", "remove", f"s{BASE + 1}")
    print(text)
    if until(lambda: tidemark("put", "/a", "1")[0] == 0, 30, 0.5):
        return []
    return [f"the removal exits with {code}, and from then on: {tidemark('put', '/a', '1')[1]}"]


main(check)
