"""Behind the shipped HAProxy, a kubelet learns within 12 s that its cache's machine has died, as it did with 0.6.0's file.

A kubelet renews its lease every 10 s on the connection of its watches. So it nearly always sends something before the keepalives
give up after 9 s, and TCP then stops sending them. 20 clients do that, evenly spread. CONTROL=1 lets them stay silent.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from trial import BASE, CONTROL, Finding, main, need

REQUEST, CLIENTS = b"GET /livez HTTP/1.1\r\nHost: cache\r\n\r\n", 20


def check(cluster):
    cluster.start(caches=1, machines=True, balancer=True)
    clients = [socket.create_connection(("127.0.0.1", BASE), 60) for _ in range(CLIENTS)]
    for client in clients:
        client.sendall(REQUEST)
        need(client.recv(1000).endswith(b"ok\n"), "the cache did not answer")
    cluster.caches[0].lose(100)
    died = time.monotonic()

    def seconds_until_told(nth):
        client, renewal = clients[nth], died + 10 * (nth + 0.5) / CLIENTS
        while time.monotonic() - died < 60:
            client.settimeout(max(renewal - time.monotonic(), 0.01))
            try:
                if not client.recv(1000):
                    break
            except TimeoutError:
                client.sendall(b"" if CONTROL else REQUEST)
                renewal += 10
            except ConnectionError:
                break
        return time.monotonic() - died

    with ThreadPoolExecutor(CLIENTS) as pool:
        times = sorted(pool.map(seconds_until_told, range(CLIENTS)))
    late = sum(it > 12 for it in times)
    return [
        Finding(
            not late, f"{late} of {CLIENTS} took over 12 s: first {times[0]:.1f}, median {times[CLIENTS // 2]:.1f}, last {times[-1]:.1f}"
        )
    ]


main(check)
