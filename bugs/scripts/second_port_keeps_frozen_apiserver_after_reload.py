"""Right: port 6444 cuts a connection to a frozen kube-apiserver within a leader's 10 s, also if it is older than a reload of the balancer.

No cache runs, so a watcher falls back to kube-apiserver. HAProxy is reloaded, and the watch must outlast that. Then kube-apiserver
is frozen. CONTROL=1 leaves out the reload.
"""

import re

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
FOR_NODES, SECOND_PORT = BASE + 6, BASE + 7


def is_closed_within(conn, seconds):
    conn.settimeout(seconds)
    try:
        while conn.recv(4000):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


def check(rig):
    rig.start_etcd()
    rig.start_api()
    first = rig.run(Path("scripts/haproxy-config").resolve(), f"127.0.0.1:{FOR_NODES}", f"127.0.0.1:{CACHE}").decode()
    second = re.sub(r".*10\.0\.0\.[23]:.*\n", "", Path("deploy/kubernetes/haproxy-control-plane.cfg").read_text())
    for shipped, port in (("10.0.0.10:6444", SECOND_PORT), ("10.0.0.1:7443", CACHE), ("10.0.0.1:6443", API)):
        second = second.replace(shipped, f"127.0.0.1:{port}")
    (rig.dir / "haproxy.cfg").write_text("global\n    nbthread 2\n" + first + second)
    master = rig.spawn("haproxy", "haproxy", "-W", "-db", "-n", "1000", "-f", "haproxy.cfg")
    try:
        need(until(lambda: rig.call(SECOND_PORT, f"{DEFAULT}/pods").status == 200, 30), "the port leads to no kube-apiserver")
        watcher = http.client.HTTPSConnection("127.0.0.1", SECOND_PORT, context=rig.tls(), timeout=10)
        watcher.request("GET", f"{DEFAULT}/pods?watch=1")
        need(b" 200 " in watcher.sock.recv(4000), "the watch was refused")
        if not CONTROL:
            master.send_signal(signal.SIGUSR2)
        if is_closed_within(watcher.sock, 8):
            return ["the connection to a healthy kube-apiserver was closed"]
        rig.api.send_signal(signal.SIGSTOP)
        return [] if is_closed_within(watcher.sock, 8) else ["the connection was still open 8 s after the freeze"]
    finally:
        master.terminate()
        master.wait()


main(check)
