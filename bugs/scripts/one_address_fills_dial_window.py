"""Right: a cache that has nothing to do answers a node's dials promptly, however many dials another address leaves stalled.

One address opens 8,000 connections through the shipped HAProxy, and sends nothing on them. Then 20 nodes dial 8 times each, as a kubelet
does for its watches. Each node must have a first answer within 2 s. CONTROL=1 stalls only 1,000, which is less than the window.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from trial import BASE, CONTROL, Finding, main, need


def dial(source):
    return socket.create_connection(("127.0.0.1", BASE), 10, (source, 0))


def stalled(cluster):
    def read(node):
        began = time.monotonic()
        try:
            with cluster.tls.wrap_socket(dial(f"127.1.0.{node}"), server_hostname="127.0.0.1") as conn:
                conn.sendall(b"GET /api/v1/pods HTTP/1.1\r\nHost: cache\r\n\r\n")
                return time.monotonic() - began if b" 200 " in conn.recv(100) else 10
        except OSError:
            return 10

    cluster.start(balancer=True, keys="p256")
    time.sleep(2)
    need(read(200) < 1, "the machine is too busy to judge")
    held = [dial("127.1.1.1") for _ in range(1000 if CONTROL else 8000)]
    with ThreadPoolExecutor(160) as pool:
        took = list(pool.map(read, [node for node in range(1, 21) for _ in range(8)]))
    first = sorted(min(took[at : at + 8]) for at in range(0, 160, 8))
    text = (
        f"beside {len(held)} stalled dials, nodes had their first answer after {first[0]:.1f} to {first[-1]:.1f} s (median {first[10]:.1f})"
    )
    return [Finding(first[-1] < 2, text)]


main(stalled)
