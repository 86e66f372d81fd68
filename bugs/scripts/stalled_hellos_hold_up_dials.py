"""Right: a cache that has nothing to do answers a node's dials promptly, however many handshakes other addresses leave stalled.

250 addresses open 8,000 connections through the shipped HAProxy, and send only a TLS hello on each. Then 20 nodes dial.
Each must have an answer within 1 s, as it has before. CONTROL=1 stalls only 500, which is less than the window.
"""

import contextlib
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from trial import BASE, CONTROL, Finding, main, need


def dial(source):
    return socket.create_connection(("127.0.0.1", BASE), 10, (source, 0))


def hello_of(context):
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="127.0.0.1").do_handshake()
    return sent.read()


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
    need(read(200) < 0.3, "the machine is too busy to judge")
    hello, held = hello_of(cluster.tls), []
    for number in range(500 if CONTROL else 8000):
        held.append(dial(f"127.1.1.{1 + number % 250}"))
        held[-1].sendall(hello)
    with ThreadPoolExecutor(20) as pool:
        took = sorted(pool.map(read, range(1, 21)))
    return [Finding(took[-1] < 1, f"beside {len(held)} stalled hellos, nodes had their answer after {took[0]:.1f} to {took[-1]:.1f} s")]


main(stalled)
