"""A rolling restart of three members, each after the last one is ready, does not stop a cache's consistent reads.

docs/guarantees.md: "A cache goes on with a server process ... that ran beside one" that it has followed. The store has 24 MB, and each
link to the cache carries 4 MB a second. It has no control.
"""

import itertools
import threading
from alone import *
from etcdrig import Kv

RATE = [1e9]


def link(port, target):
    def pump(source, sink):
        try:
            while data := source.recv(1 << 15):
                time.sleep(len(data) / RATE[0])
                sink.sendall(data)
        except OSError:
            pass
        try:
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept(server):
        while True:
            near = server.accept()[0]
            try:
                pair = near, socket.create_connection(("127.0.0.1", target))
            except OSError:
                near.close()
                continue
            for ends in (pair, pair[::-1]):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True).start()
    return port


def check(rig):
    members, ports = rig.three_stores(), rig.stores
    Kv(STORE).put_all([(f"/registry/pods/a/p{i}", pod(f"p{i}", "n1", 5000)) for i in range(4800)])
    rig.stores = [link(BASE + 12 + at, port) for at, port in enumerate(ports)]
    rig.cache(FULL)
    RATE[0] = 4e6
    served, refused = [time.monotonic()], []

    def read():
        while True:
            status = get(FULL, "/api/v1/namespaces/a/pods/p0")[0]
            served.append(time.monotonic()) if status == 200 else refused.append(status)
            time.sleep(0.05)

    threading.Thread(target=read, daemon=True).start()
    # A cache looks at all members every 10 to 20 s, and stays on one that answers. So not every order shows it.
    for order in ((0, 1, 2), (1, 2, 0), (2, 0, 1)) * 3:
        for at in order:
            members[at].terminate()
            members[at].wait()
            members[at] = rig.spawn(ports[at], *members[at].args[1:-2])
            rig.ready(ports[at])
        ended = time.monotonic()
        need(until(lambda: served[-1] > ended + 0.5, 30), "the cache never served again")
        compared = "comparing its state" in (rig.dir / f"{FULL}.log").read_text()
        gap = max(b - a for a, b in itertools.pairwise(served))
        if refused:
            return [
                f"{len(refused)} reads were refused, and none was served for {gap:.1f} s; the cache compared its whole state: {compared}"
            ]
    print(f"the longest gap was {gap:.1f} s")
    return []


main(check)
