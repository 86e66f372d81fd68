"""Right: deploy/haproxy.cfg holds connections while no cache listens, and hands them to a cache that starts within 10 s.

90 nodes, each with an address of its own, dial during an outage. After 2 s one of the three caches is back. CONTROL=1 starts all three.
Run it from the project's root. It needs haproxy.
"""

import collections
import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import *
from alone import BROKEN

CACHES, BALANCER = [BASE + 5, BASE + 6, BASE + 7], BASE + 9
BACK = CACHES if os.environ.get("CONTROL") == "1" else CACHES[1:2]


def dial(node):
    conn, began = http.client.HTTPConnection("127.0.0.1", BALANCER, timeout=30, source_address=(f"127.0.1.{node}", 0)), time.monotonic()
    try:
        conn.request("GET", "/api/v1/pods")
        status = conn.getresponse().status
    except BROKEN:
        status = "closed"
    return status, round(time.monotonic() - began)


def check(rig):
    config = (
        Path("deploy/haproxy.cfg")
        .read_text()
        .replace("/etc/haproxy", str(Path("deploy").resolve()))
        .replace("10.0.0.10:7420", f"127.0.0.1:{BALANCER}")
        .replace("127.64.0.1:7420", f"127.64.0.1:{BALANCER}")
        .replace("127.64.0.2:7420", f"127.64.0.2:{BALANCER}")
    )
    for i, port in enumerate(CACHES):
        config = config.replace(f"10.0.0.{4 + i}:7420", f"127.0.0.1:{port}")
    (rig.dir / "haproxy.cfg").write_text(config)
    rig.store()
    rig.put("/registry/pods/default/a", pod("a"))
    launch(rig, "haproxy", "haproxy", "-db", "-n", "1000", "-f", "haproxy.cfg")
    time.sleep(2)
    with ThreadPoolExecutor(90) as nodes:
        dials = [nodes.submit(dial, node) for node in range(1, 91)]
        time.sleep(2)
        [rig.cache(port) for port in BACK]
        outcomes = [it.result() for it in dials]
    print("(answer, seconds):", sorted(collections.Counter(outcomes).items(), key=str))
    failed = sum(status != 200 for status, _ in outcomes)
    return [f"{failed} of 90 held connections never reached the cache that was back after 2 s"] * (failed > 1)


main(check)
