"""Right: deploy/haproxy.cfg holds every connection that comes while no cache listens, and hands it to a cache that starts within 10 s.

Three caches are killed at once. 200 nodes, each with an address of its own, dial straight away, and the caches are back after 3 s.
CONTROL=1 has the nodes wait for a second, by when the balancer's checks have noticed. Run it from the project's root. It needs haproxy.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from alone import *
from etcdrig import launch

CACHES, BALANCER, NODES = [BASE + 5, BASE + 6, BASE + 7], BASE + 9, 200


def dial(node):
    conn, began = http.client.HTTPConnection("127.0.0.1", BALANCER, timeout=30, source_address=(f"127.0.1.{node}", 0)), time.monotonic()
    try:
        conn.request("GET", "/api/v1/pods")
        status = conn.getresponse().status
    except BROKEN:
        status = "closed"
    return status, round(time.monotonic() - began)


def check(rig):
    addresses = [f"127.0.0.1:{port}" for port in (BALANCER, *CACHES)]
    (rig.dir / "haproxy.cfg").write_bytes(subprocess.check_output(["scripts/haproxy-config", *addresses]))
    rig.store()
    rig.put("/registry/pods/default/a", pod("a"))
    caches = [rig.cache(port) for port in CACHES]
    launch(rig, "haproxy", "haproxy", "-db", "-n", "1000", "-f", "haproxy.cfg")
    outcomes = []
    for _ in range(3):
        time.sleep(2.5)
        need(dial(1)[0] == 200, "the balancer does not serve")
        rig.kill(*caches)
        time.sleep(os.environ.get("CONTROL") == "1")
        with ThreadPoolExecutor(NODES) as nodes:
            dials = [nodes.submit(dial, node) for node in range(1, NODES + 1)]
            time.sleep(3)
            caches = [rig.spawn(port, "cache", "--upstream", url(STORE)) for port in CACHES]
            outcomes += [it.result() for it in dials]
    print("(answer, seconds):", sorted(collections.Counter(outcomes).items(), key=str))
    closed = sum(status == "closed" for status, _ in outcomes)
    return [f"{closed} of {len(outcomes)} connections were closed in an outage of 3 s"] * (closed > 0)


main(check)
