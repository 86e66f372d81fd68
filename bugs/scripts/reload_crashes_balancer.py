"""Right: a reload of the shipped HAProxy cuts nobody, and the old process exits once its last client has left.

A client watches through the balancer, which is then reloaded by a second `haproxy -sf PID`, as init scripts do it.
CONTROL=1 reloads as `systemctl reload haproxy` does: SIGUSR2 to a master. $DEPLOY_ROOT is another checkout, whose deploy/ is used.
"""

import os
import signal
import subprocess
import time

from alone import BROKEN, begin
from etcdrig import BASE, FULL, Kv, STORE, get, launch, main, need, pod, until
from plain_settings import CONTROL

BALANCER = BASE + 9


def check(rig):
    rig.store()
    rig.cache(FULL, "--proxy-protocol-from", "127.0.0.1")
    argv = [os.environ.get("DEPLOY_ROOT", ".") + "/scripts/haproxy-config", f"127.0.0.1:{BALANCER}", f"127.0.0.1:{FULL}"]
    (rig.dir / "haproxy.cfg").write_bytes(subprocess.run(argv, capture_output=True, check=True).stdout)
    haproxy = ["haproxy", *["-W"] * CONTROL, "-db", "-n", "1000", "-f", "haproxy.cfg"]
    master = launch(rig, "haproxy", *haproxy)
    log = (rig.dir / "haproxy.log").read_text
    try:
        need(until(lambda: get(BALANCER, "/api/v1/pods", 2)[0] == 200, 20), "the balancer does not serve")
        time.sleep(2)
        watch = begin(BALANCER, "/api/v1/pods?watch=1")
        if CONTROL:
            master.send_signal(signal.SIGUSR2)
        else:
            launch(rig, "haproxy", *haproxy, "-sf", master.pid)
        time.sleep(8)
        Kv(STORE).put("/registry/pods/ns/a", pod("a"))
        try:
            event = watch.readline()
        except BROKEN:
            event = b""
        watch.close()
        has_exited = until(lambda: master.poll() is not None or "exited with" in log(), 20)
        exits = [line for line in log().splitlines() if "exited with" in line or "FATAL" in line]
        faults = ["the reload ended the watch"] * (b"ADDED" not in event) + ["the old process stays"] * (not has_exited)
        return faults + [line for line in exits if "code 0" not in line]
    finally:
        master.terminate()
        master.wait()


main(check)
