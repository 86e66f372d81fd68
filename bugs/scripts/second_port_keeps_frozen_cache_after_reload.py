"""Right: port 6444 cuts a leader's connection to a frozen cache, also if that connection is older than a reload of the balancer.

It follows step 4 of docs/kubernetes.md with a stock kube-scheduler on the second port, and then freezes the cache for 25 s.
The scheduler must go on through kube-apiserver, and not exit. CONTROL=1 leaves out `tidemark balancer reload`.
"""

import re

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
FOR_NODES, SECOND_PORT = BASE + 6, BASE + 7
LEASE = "/apis/coordination.k8s.io/v1/namespaces/kube-system/leases/kube-scheduler"


def check(rig):
    rig.start()
    listen, lua = f"127.0.0.1:{FOR_NODES}", Path("deploy/haproxy.lua").resolve()
    first = rig.run(TIDEMARK, "balancer", "config", "--listen", listen, "--caches", f"127.0.0.1:{CACHE}", "--lua", lua).decode()
    second = re.sub(r".*10\.0\.0\.[23]:.*\n", "", Path("deploy/kubernetes/haproxy-control-plane.cfg").read_text())
    for shipped, port in (("10.0.0.10:6444", SECOND_PORT), ("10.0.0.1:7443", CACHE), ("10.0.0.1:6443", API)):
        second = second.replace(shipped, f"127.0.0.1:{port}")
    (rig.dir / "haproxy.cfg").write_text("global\n    nbthread 2\n" + first + second)
    master = rig.spawn("haproxy", "haproxy", "-W", "-db", "-n", "1000", "-f", "haproxy.cfg", "-S", rig.dir / "master.sock")
    try:
        time.sleep(3)
        need(until(lambda: rig.call(SECOND_PORT, f"{DEFAULT}/pods").headers["Tidemark-Revision"], 30), "the port leads to no cache")
        argv = [APISERVER.with_name("kube-scheduler"), "--kubeconfig", rig.kubeconfig(SECOND_PORT), "--secure-port", 0]
        scheduler = rig.spawn("scheduler", *argv)
        need(until(lambda: rig.call(API, LEASE).status == 200, 60), "the scheduler does not lead")
        if not CONTROL:
            rig.run(TIDEMARK, "balancer", "reload", "--listen", listen, "--master-socket", "master.sock")
        time.sleep(5)
        need(scheduler.poll() is None, "the scheduler has exited too early")
        rig.cache.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        if not until(lambda: scheduler.poll() is not None, 25):
            return []
        took, last = time.monotonic() - began, (rig.dir / "scheduler.log").read_text().splitlines()[-1]
        need(rig.call(SECOND_PORT, LEASE).status == 200, "the port serves no new client either")
        return [f"the scheduler exited {took:.0f} s after the freeze, while new connections were served: {last[-80:]}"]
    finally:
        master.terminate()
        master.wait()


main(check)
