"""Right: etcd's clients do not retry a failed write, "so Tidemark does that for them whenever the last attempt certainly had no effect.
A write waits up to 10 s for a member" (docs/etcd-api.md).

Two of three members are down, and start 2 s after etcdctl has sent a put to the third. The put must wait and succeed,
as one through a cache does. With CONTROL=1 it is sent through a cache.
"""

import subprocess
import time

from etcdrig import FULL, SIDE, TOOLS, get, launch, main, need, until, url
from plain_settings import CONTROL


def check(rig):
    members, survivor = rig.three_stores(), rig.stores[0]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.kill(*members[1:])
    need(until(lambda: get(survivor, "/readyz")[0] != 200, 20), "the member stays ready")
    time.sleep(6)
    argv = [TOOLS / "bin/etcdctl", "--endpoints", url(SIDE if CONTROL else survivor), "--command-timeout", "20s", "put", "/key", "value"]
    began, put = time.monotonic(), subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until(lambda: put.poll() is not None, 2)
    took = time.monotonic() - began
    for port, member in zip(rig.stores[1:], members[1:]):
        launch(rig, port, *member.args)
    said = put.communicate()[0].splitlines()[-1]
    need(put.returncode == 0 or took < 2, f"the members took too long to start: {said}")
    return [f"the put failed after {took:.1f} s: {said}"] if put.returncode else []


main(check)
