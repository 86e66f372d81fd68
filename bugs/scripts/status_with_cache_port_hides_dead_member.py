"""Right: given a member of etcd, `tidemark status` finds all the others, and fails if one is down.

One of three members is killed. --endpoints names a live member, and then a cache's etcd port. CONTROL=1 names them in the other order.
"""

import subprocess

from alone import TIDEMARK
from etcdrig import ETCDS, FULL, SIDE, etcd, healthy, main, need, url
from plain_settings import CONTROL


def check(rig):
    rig.kill(etcd(rig, 3)[2])
    rig.stores = ETCDS[:2]
    for port in rig.stores:
        healthy(port)
    rig.cache(FULL, f"--etcd-listen=127.0.0.1:{SIDE}")
    endpoints = url(SIDE, ETCDS[0]) if CONTROL else url(ETCDS[0], SIDE)
    argv = [TIDEMARK, "status", "--endpoints", endpoints, "--cache-urls", url(FULL)]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=20)
    print(done.stdout + done.stderr)
    need(url(ETCDS[0]) in done.stdout, "status has no row for the live member")
    return [f"status has no row for the dead member, and exits with {done.returncode}"] * (url(ETCDS[2]) not in done.stdout)


main(check)
