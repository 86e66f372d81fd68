"""Right: a cache that has nothing to do answers a lone dial promptly, whatever other clients' links are like.

An idle cache stands behind the shipped HAProxy. At each of 12 addresses one client has stalled after its TLS hello, as on a link that has
just lost packets. Then another program at each address dials once, as a leader does to renew its lease, with client-go's 5 s for an attempt.
It must have its answer within 2 s. CONTROL=1 has only 6 such addresses.
"""

import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from trial import BASE, CONTROL, Finding, main, need


def dial(node):
    return socket.create_connection(("127.0.0.1", BASE), 20, (f"127.1.0.{node}", 0))


def stall(node):
    sent = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="cache").do_handshake()
    dialled = dial(node)
    dialled.sendall(sent.read())
    return dialled


def stalled(cluster):
    def read(node):
        began = time.monotonic()
        with cluster.tls.wrap_socket(dial(node), server_hostname="127.0.0.1") as conn:
            conn.sendall(b"GET /api/v1/pods HTTP/1.1\r\nHost: cache\r\n\r\n")
            need(b" 200 " in conn.recv(100), "a list was refused")
        return time.monotonic() - began

    cluster.start(balancer=True, keys="p256")
    time.sleep(2)
    need(read(200) < 1, "the machine is too busy to judge")
    nodes = range(1, 7 if CONTROL else 13)
    held = [stall(node) for node in nodes]
    time.sleep(0.2)
    with ThreadPoolExecutor(len(held)) as pool:
        took = sorted(pool.map(read, nodes))
    return [Finding(took[len(took) // 2] < 2, f"lone dials at an idle cache took {took[0]:.1f} to {took[-1]:.1f} s")]


main(stalled)
