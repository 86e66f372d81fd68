"""Right: callers without a certificate cannot make a cache give its clients away.

Two caches have 16 clients each. For 8 s, 20 callers a second send the first a TLS hello, and acknowledge nothing of its answer. It must keep
its weight. CONTROL=1: their kernels acknowledge as usual.
"""

import ctypes
import http.client
import socket
import ssl
import struct
import time
from contextlib import suppress

from trial import CONTROL, Finding, main, need

SO_ATTACH_FILTER = 26
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))


def client(cluster, cache):
    conn = http.client.HTTPSConnection(cache.host, cache.port, context=cluster.tls)
    conn.request("GET", "/api/v1/pods?watch=1")
    answer = conn.getresponse()
    need(answer.status == 200, f"a watch got {answer.status}")
    return conn, answer


def hello():
    sent = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="cache").do_handshake()
    return sent.read()


def stranger(cache, greeting):
    dialled = socket.create_connection((cache.host, cache.port))
    if not CONTROL:
        dialled.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
    dialled.sendall(greeting)
    return dialled


def deaf(cluster):
    cluster.start(caches=2, machines=True, keys="p256")
    held = [client(cluster, cache) for _ in range(16) for cache in cluster.caches]
    cache, greeting = cluster.caches[0], hello()
    time.sleep(3)
    for _ in range(160):
        held.append(stranger(cache, greeting))
        time.sleep(0.05)
    weight = cache.metric("tidemark_cache_weight")
    return [Finding(weight == 1, f"the cache's weight is {weight}")]


main(deaf)
