"""Right: an upgraded member that has taken writes since an overrule on an upgraded member stops and keeps them, during an upgrade too.

s1 and s2 are upgraded, and s3 still runs $RELEASED_0_7. s1 is cut off and overruled. s2 and s3 confirm a write, and the network heals.
CONTROL=1: s3 is upgraded too.
"""

import os
import socket
import subprocess
import threading
import time

from alone import BROKEN, TIDEMARK
from etcdrig import BASE, Kv, get, launch, main, need, pod, until, url

CONTROL = os.environ.get("CONTROL") == "1"
real, front, source = (lambda n: BASE + n), (lambda n: BASE + 10 + n), (lambda n: f"127.0.1.{n}")


class Network:
    """Machine n listens on real(n). Members reach it through front(n), and are known by their source address."""

    def __init__(self, machines):
        self.side, self.open, self.leads_to = set(), [], {n: n for n in machines}
        for n in machines:
            threading.Thread(target=self.accept, args=(n, socket.create_server(("127.0.0.1", front(n)))), daemon=True).start()

    def is_cut(self, a, b):
        return (a in self.side) != (b in self.side)

    def accept(self, n, listener):
        while True:
            near, (address, _) = listener.accept()
            a, b = int(address.split(".")[3]), self.leads_to[n]
            try:
                need(not self.is_cut(a, b), "cut")
                far = socket.create_connection(("127.0.0.1", real(b)))
            except (OSError, RuntimeError):
                near.close()
                continue
            self.open.append((a, b, near, far))
            for pair in ((near, far), (far, near)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=pair, daemon=True).start()

    def copy(self, one, other):
        try:
            while data := one.recv(1 << 16):
                other.sendall(data)
        except OSError:
            pass
        self.end(one, other)

    def end(self, *sockets):
        for it in sockets:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def split(self, *side):
        self.side = set(side)
        for a, b, *sockets in list(self.open):
            if self.is_cut(a, b):
                self.end(*sockets)


def call(n, method, **fields):
    try:
        return Kv(real(n), 3).call(method, **fields)
    except BROKEN:
        return None


def put(n, name):
    return call(n, "KV/Put", f1=f"/registry/pods/default/{name}", f2=pod(name))


def listed(n):
    answer = call(n, "KV/Range", f1="/registry/pods/", f2="/registry/pods0")
    return answer and [it[1].decode().split("/")[-1] for it in answer.each(2)]


def tm(n, *args):
    done = subprocess.run([TIDEMARK, *args, "--endpoints", url(real(n))], capture_output=True, text=True, timeout=40)
    print(f"tidemark {' '.join(args)} at {n}: exit {done.returncode}: {(done.stdout + done.stderr).strip()[:500]}")
    return done.returncode == 0


def state(n):
    status, body = get(real(n), "/readyz", 2)
    return f"{status} {body.decode().strip()[:260]}"


def spawn(rig, n, members, name=None, binary=TIDEMARK):
    listed = ",".join(f"s{m}={url(front(at))}" for m, at in members.items())
    return launch(
        rig,
        real(n),
        binary,
        "store",
        "--listen",
        f"127.0.0.1:{real(n)}",
        "--data-dir",
        f"m{n}",
        "--name",
        f"s{name or n}",
        "--members",
        listed,
        "--source-address",
        source(n),
    )


def check(rig):
    members = {1: 1, 2: 2, 3: 3}
    net = Network(members)
    processes = {n: spawn(rig, n, members, binary=os.environ["RELEASED_0_7"]) for n in members}
    [rig.ready(real(n)) for n in members]
    for n in (1, 2, 3) if CONTROL else (1, 2):
        processes[n].terminate(), processes[n].wait()
        spawn(rig, n, members), rig.ready(real(n))
    need(until(lambda: put(1, "first"), 10), "no first write")
    net.split(1)
    time.sleep(3)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(until(lambda: put(2, "since"), 15), "the majority does not serve")
    net.split()
    time.sleep(8)
    shown = listed(2)
    print(f"s2: {state(2)}, lists {shown}")
    return ["the upgraded s2 confirmed a write after the overrule, gave it up unasked, and serves without it"] * bool(
        shown and "since" not in shown
    )


main(check)
