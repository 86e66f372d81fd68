"""Right: a member that has taken writes since an overrule, or was overruled too, stops serving and keeps its data (docs/storage.md).

Three members, and right clocks. The leader F is cut off, and A and B go on, through a second election. B loses its disk, and F is overruled. The empty B learns
of F's history, and loses touch with F before it has any data. A is overruled too. F then confirms a write, and the network heals.
CONTROL=1: no second election, so A's log ends in a lower term than F's.
"""

import os
import shutil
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
        self.side, self.one_way, self.open, self.leads_to = set(), None, [], {n: n for n in machines}
        for n in machines:
            threading.Thread(target=self.accept, args=(n, socket.create_server(("127.0.0.1", front(n)))), daemon=True).start()

    def is_cut(self, a, b):
        return (a in self.side) != (b in self.side) and (a, b) != self.one_way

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


def leads(n):
    status = call(n, "Maintenance/Status")
    return status and status[4] == status[1, 2]


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    f, a, b = sorted(everyone, key=lambda n: not leads(n))
    net.split(f)
    need(until(lambda: leads(a) or leads(b), 15), "no new leader")
    if not CONTROL:
        old, new = (a, b) if leads(a) else (b, a)
        need(until(lambda: put(new, "first"), 10), "the majority does not serve")
        call(old, "Maintenance/MoveLeader", f1=call(new, "Maintenance/Status")[1, 2])
        need(until(lambda: leads(new), 5), "no second election")
    for _ in range(50):
        need(until(lambda: put(a, "first"), 10), "the majority does not serve")
    rig.kill(running[b])
    shutil.rmtree(rig.dir / f"m{b}")
    time.sleep(4)
    need(until(lambda: tm(f, "overrule", "--accept-data-loss"), 10, 1), "the first overrule is refused")
    net.one_way = (b, f)  # As good as a copy that is cut short.
    spawn(rig, b, everyone)
    need(until(lambda: (rig.dir / f"m{b}/member").exists(), 10), "the empty member does not start")
    net.one_way = None
    net.split(f)
    time.sleep(1)
    need(until(lambda: tm(a, "overrule", "--accept-data-loss"), 10, 1), "the second overrule is refused")
    need(until(lambda: listed(b), 15), "the empty member does not join")
    time.sleep(1)
    need(put(f, "since"), "the first overruled member does not serve")
    net.split()
    time.sleep(8)
    shown = {n: listed(n) for n in everyone}
    for name, n in zip("FAB", (f, a, b)):
        print(f"{name}: {state(n)}, lists {shown[n]}")
    gave_up = shown[f] and "since" not in shown[f]
    return ["F confirmed a write after both overrules, gave it up unasked, and serves without it"] * bool(gave_up)


main(check)
