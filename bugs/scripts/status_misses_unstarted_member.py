"""Right: `tidemark status` finds all members from one, and exits with 1 unless all are ready (docs/runbook.md).

A member is added with a wrong URL, and never starts. That URL is another name of the first member, or a cache's etcd port.
CONTROL=1: nothing listens at it.
"""

import subprocess

from alone import *
from etcdrig import SIDE

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.three_stores()
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    faults = []
    for what, address in (("another member", f"http://localhost:{STORE}"), ("a cache", url(SIDE))):
        address = url(STORE + 3) if CONTROL else address
        rig.run("member", "add", "absent", address, "--endpoints", url(STORE))
        need("not started" in rig.run("member", "list", "--endpoints", url(STORE)), "the member is not listed")
        done = subprocess.run([TIDEMARK, "status", "--endpoints", url(STORE)], cwd=rig.dir, capture_output=True, text=True, timeout=30)
        print(done.stdout)
        if done.returncode == 0:
            faults.append(f"status exits with 0 although a member whose URL leads to {what} has never started")
        rig.run("member", "remove", address, "--endpoints", url(STORE))
    return faults


main(check)
