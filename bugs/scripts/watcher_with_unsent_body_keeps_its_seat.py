"""Right: a watcher that has closed its connection gives back its seat and its file (docs/limits.md, "Dead and stalled peers").

20 watchers over HTTP/1.0 announce a body, do not send it, and leave. The cache must count none of them 30 s later.
With CONTROL=1 they send the body.
"""

from alone import *

BODY = b"x" if os.environ.get("CONTROL") == "1" else b""
REQUEST = b"GET /api/v1/pods?watch=1 HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Length: 1\r\n\r\n" + BODY


def check(rig):
    def watchers():
        return round(metric(FULL, "tidemark_cache_watchers"))

    def files():
        return len(os.listdir(f"/proc/{cache.pid}/fd"))

    rig.store()
    cache = rig.cache(FULL)
    before, clients = files(), [socket.create_connection(("127.0.0.1", FULL), 20) for _ in range(20)]
    for client in clients:
        client.sendall(REQUEST)
        need(client.recv(1 << 16), "a watch got no answer")
    time.sleep(1)
    for client in clients:
        client.close()
    until(lambda: watchers() == 0, 30, 0.5)
    print(f"  the cache had {before} files, and has {files()}")
    return [f"30 s after they left, the cache still has {watchers()} watchers"] * (watchers() > 0)


main(check)
