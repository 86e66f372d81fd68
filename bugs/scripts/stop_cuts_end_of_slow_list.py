"""Right: after SIGTERM a cache finishes the lists that it has taken, for up to 65 s. Their last bytes arrive too.

kubectl lists through a slow link, and the cache gets SIGTERM just after the list has begun. In the case `drain` it is 600 KB at 60 KB/s over
HTTP/1.1, and in `linger` 200 KB at 15 KB/s over HTTP/2. It runs from the project's root. CONTROL=1 sends no signal. HTTP1=1 makes both use HTTP/1.1.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from rig import CACHE, DEFAULT, SPARE, main, need, until

CONTROL = os.environ.get("CONTROL") == "1"
carried = [0]


def pump(near, far, rate):
    with suppress(OSError):
        while data := near.recv(4096):
            time.sleep(len(data) / rate if rate else 0)
            far.sendall(data)
            carried[0] += len(data) if rate else 0
    with suppress(OSError):
        far.shutdown(socket.SHUT_WR)


def link(server, rate):
    while True:
        try:
            near, far = server.accept()[0], socket.socket()
        except OSError:
            return
        # A link holds little.
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        if far.connect_ex(("127.0.0.1", CACHE)):
            near.close()
            continue
        for args in ((near, far, 0), (far, near, rate)):
            threading.Thread(target=pump, args=args, daemon=True).start()


def observe(rig, objects, rate, is_http1):
    rig.start()
    for n in range(objects):
        rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": f"c{n}"}, "data": {"v": os.urandom(50_000).hex()}})
    rig.settle(f"{DEFAULT}/configmaps")
    server, carried[0] = socket.create_server(("127.0.0.1", SPARE)), 0
    threading.Thread(target=link, args=(server, rate), daemon=True).start()
    argv = [*rig.kubectl_argv(rig.kubeconfig(SPARE)), "--disable-compression", "get", "--raw", f"{DEFAULT}/configmaps"]
    with open(rig.dir / "list", "wb") as out:
        client = rig.spawn(
            "kubectl", *argv, stdout=out, env={**os.environ, **({"DISABLE_HTTP2": "1"} if is_http1 or os.environ.get("HTTP1") else {})}
        )
    need(until(lambda: carried[0] > 30_000, 20), "the list did not begin")
    server.shutdown(socket.SHUT_RDWR), server.close()
    began = time.monotonic()
    if not CONTROL:
        rig.cache.terminate()
    code, size = client.wait(100), (rig.dir / "list").stat().st_size
    print(
        f"after {time.monotonic() - began:.0f} s kubectl exits with {code} and has {size} bytes; the cache's exit code is {rig.cache.poll()}"
    )
    print("it logged a cut-off" if "cutting off" in (rig.dir / "cache.log").read_text() else "it logged no cut-off")
    return (
        []
        if code == 0
        else [
            f"the list was cut after {size} of over {objects}00,000 bytes: {(rig.dir / 'kubectl.log').read_text().strip().splitlines()[-1]}"
        ]
    )


def drain(rig):
    return observe(rig, 6, 60_000, True)


def linger(rig):
    return observe(rig, 2, 15_000, False)


main(drain, linger)
