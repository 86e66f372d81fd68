"""Right: once all members are healthy again, a cache passes writes on, also if its --upstream is a TCP balancer in front of them.

Three members, HAProxy in `mode tcp`, and three caches with its address. Two members are killed together and started again. They begin
a new run of the cluster, while the third keeps the old one for good. The caches are then started up to three times.
CONTROL=1 restarts the two in turn. UPGRADE=1 starts the members with $RELEASED_0_7 and upgrades one, in place of that fault.
"""

from concurrent.futures import ThreadPoolExecutor

import alone
from alone import *
from etcdrig import etcdctl, launch

PROXY, CACHES = BASE + 3, [BASE + 5, BASE + 7, BASE + 9]


def check(rig):
    if os.environ.get("UPGRADE"):
        alone.TIDEMARK = os.environ["RELEASED_0_7"]
    ports, members = [STORE, STORE + 1, STORE + 2], rig.three_stores()
    alone.TIDEMARK = TIDEMARK
    rig.put("/registry/pods/a/p", pod("p"))
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode tcp\n retries 3\n option redispatch 1\n timeout connect 1s\n timeout client 1h\n"
        f" timeout server 1h\nlisten store\n bind 127.0.0.1:{PROXY}\n balance leastconn\n"
        + "".join(f" server s{it} 127.0.0.1:{it}\n" for it in ports)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    names = ",".join(f"s{it}={url(it)}" for it in ports)
    start_caches = lambda: [rig.cache(it, "--etcd-listen", f"127.0.0.1:{it + 1}") for it in CACHES]

    def failures(cache):
        puts = (etcdctl(cache + 1, "--command-timeout=15s", "put", f"/w/{nth}", "v") for nth in range(2))
        return [it.stderr.splitlines()[-1] for it in puts if it.returncode]

    caches = start_caches()
    for group in [[1]] if os.environ.get("UPGRADE") else [[1], [2]] if os.environ.get("CONTROL") else [[1, 2]]:
        rig.kill(*(members[it] for it in group))
        for port in (ports[it] for it in group):
            rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", names)
        [rig.ready(it) for it in ports + CACHES], time.sleep(3)
    for start in range(4):
        failed = list(ThreadPoolExecutor().map(failures, CACHES))
        ready = [get(it, "/readyz")[0] for it in ports + CACHES]
        print(f"after {start} restarts of the caches: failed puts {list(map(len, failed))}, /readyz {ready}", flush=True)
        if stuck := [it for it in failed if len(it) == 2]:
            return [f"{len(stuck)} of 3 caches fail every put while all members are healthy: {stuck[0][0]}"]
        rig.kill(*caches)
        caches = start_caches()
    return []


main(check)
