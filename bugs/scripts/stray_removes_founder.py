"""Right: founders whose first boot was interrupted wait for each other, also while one of them runs with a wrong command line.

Three founders talk over slow links, and are killed in their first election. The third is then started by mistake as a store of its own,
in another directory, and later as it should be. CONTROL=1 leaves the mistake out.
"""

import contextlib
import os
import socket
import threading
import time

from etcdrig import BASE, get, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
A, B, C = PORTS = [BASE, BASE + 1, BASE + 2]
LINK = 5  # A member's URL is this far above its port.


def in_background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def carry(source, sink):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 20):
            time.sleep(0.1), sink.sendall(piece)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def slow_link(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
        else:
            in_background(carry, near, far), in_background(carry, far, near)


def check(rig):
    for port in PORTS:
        in_background(slow_link, socket.create_server(("127.0.0.1", port + LINK)), port)

    def start(port, directory, listed):
        members = ",".join(f"s{it}={url(it + LINK)}" for it in listed)
        return rig.spawn(port, "store", "--data-dir", directory, "--name", f"s{port}", "--members", members)

    first = [start(port, f"s{port}", PORTS) for port in PORTS]
    need(until(lambda: any(any((rig.dir / f"s{port}").glob("log-*")) for port in (A, B)), 30, 0.005), "nobody voted")
    time.sleep(0.05), rig.kill(*first)
    strays = [] if CONTROL else [start(C, "elsewhere", [C])]
    CONTROL or rig.ready(C)
    founders = {port: start(port, f"s{port}", PORTS) for port in (A, B)}
    until(lambda: any(it.poll() is not None for it in founders.values()), 6)
    rig.kill(*strays), start(C, f"s{C}", PORTS)
    if faults := [f"s{port} exited with {it.poll()}, as removed" for port, it in founders.items() if it.poll() is not None]:
        return faults
    # A founder that was killed before it wrote anything has lost its order, and asks for it again.
    for port in (A, B):
        if until(lambda: b"tidemark found" in get(port, "/readyz", 2)[1], 3):
            rig.run("found", "--endpoints", url(port))
    return [] if until(lambda: all(get(port, "/readyz", 2)[0] == 200 for port in PORTS), 30) else ["the founders never served"]


main(check)
