"""Right: a value within the limits only takes longer on a slow link. A member that is being sent one is not taken for silent.

Every link between members carries RATE bytes a second (8 Mbit/s by default), and one member of three is stopped. One value of 3 MiB that
does not compress is written. Afterwards the two must take small writes again. With the argument `one` only the links of one follower
are slow, and the other follower is stopped after the write. With `all` no member is stopped.
CONTROL=1 writes the same bytes as twelve values of 256 KiB.
"""

import os
import socket
import sys
import threading
import time

from etcdrig import BASE, Kv, get, main, need, pb, until, url

CONTROL, CASE = os.environ.get("CONTROL") == "1", (sys.argv[1:] or ["down"])[0]
RATE, VALUES = int(os.environ.get("RATE", 1_000_000)), int(os.environ.get("VALUES", 1))
PORTS = [BASE, BASE + 1, BASE + 2]
slow, carried = set(), [0]


def link(listen, source, target):
    """Passes bytes on, at RATE in each direction if one of its ends is slow."""

    def pump(near, far):
        try:
            while data := near.recv(16384):
                time.sleep(len(data) / RATE * bool({source, target} & slow))
                far.sendall(data)
                carried[0] += len(data)
        except OSError:
            pass
        for end in (near, far):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def serve(server):
        while True:
            near, far = server.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
            if far.connect_ex(("127.0.0.1", target)):
                near.close()
                continue
            for one, other in ((near, far), (far, near)):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(one, other), daemon=True).start()

    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", listen)),), daemon=True).start()


def takes(port):
    try:
        return bool(Kv(port, 4).call("KV/Put", f1="/small", f2="x"))
    except OSError:
        return False


def check(rig):
    members = {}
    for n, own in enumerate(PORTS):
        route = {other: own if other == own else BASE + 5 + 3 * n + m for m, other in enumerate(PORTS)}
        for other in set(PORTS) - {own}:
            link(route[other], own, other)
        members[own] = rig.spawn(
            own, "store", "--data-dir", f"s{own}", "--name", f"s{own}", "--members", ",".join(f"s{it}={url(route[it])}" for it in PORTS)
        )
    for port in PORTS:
        rig.ready(port)
    status = {port: Kv(port).call("Maintenance/Status") for port in PORTS}
    leader, far, other = sorted(PORTS, key=lambda port: status[port][1, 2] != status[port][4])
    slow.update([far] if CASE == "one" else PORTS)
    stop = lambda: (members[other].terminate(), members.pop(other).wait())
    if CASE == "down":
        stop()
    need(all(map(takes, members)), "small writes fail from the start")

    began, size = time.monotonic(), 3 << 20
    if CONTROL:
        answers = [(Kv(leader).call("KV/Put", f1=f"/large/{n}", f2=os.urandom(size // 12)), time.sleep(0.3))[0] for n in range(12 * VALUES)]
    else:
        answers = [Kv(leader).call("KV/Txn", f2=[pb(f2=pb(f1=f"/large/{n}", f2=os.urandom(size - 1024))) for n in range(VALUES)])]
    print(f"the write {'was confirmed' if all(answers) else 'failed'} after {time.monotonic() - began:.1f} s")
    if CASE == "one":
        print("20 s later the slow member is", "ready" if until(lambda: get(far, "/readyz", 3)[0] == 200, 20) else "not ready")
        stop()
    if until(lambda: all(map(takes, members)), 60):
        print(f"all take small writes after {time.monotonic() - began:.0f} s")
        return []
    taking = sum(map(takes, members))
    silences = sum((rig.dir / f"{port}.log").read_text().count("gone silent") for port in PORTS)
    return [
        f"after {time.monotonic() - began:.0f} s, {taking} of {len(members)} running members take a small write; the links carried {carried[0] >> 20} MiB and were given up as silent {silences} times"
    ]


main(check)
