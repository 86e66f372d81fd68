"""Right: a member that has taken writes since an overrule "stops serving and keeps its data" (docs/storage.md), also during an upgrade.

Of five members s1 and s2 still run $RELEASED_0_7. They are cut off, and s1 is overruled. s2 joins it, s1 is upgraded, and s2 comes to lead.
The operator removes s5 there. The other three confirm a write, and the network heals. CONTROL=1: s1 leads.
"""

import os
import socket
import subprocess
import threading
import time

from alone import BROKEN, TIDEMARK
from etcdrig import BASE, Kv, Message, get, launch, main, need, pod, until, url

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
    members = {n: n for n in range(1, 6)}
    net = Network(members)
    released = {1, 2}
    processes = {n: spawn(rig, n, members, binary=os.environ["RELEASED_0_7"] if n in released else TIDEMARK) for n in members}
    [rig.ready(real(n)) for n in members]
    need(put(1, "first") and listed(2), "no first write")
    net.split(1, 2)
    time.sleep(3)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    voters = lambda: [m for m in (call(1, "Cluster/MemberList", f1=1) or Message(b"")).each(2) if not m[5]]
    need(until(lambda: len(voters()) == 2 and listed(2), 15), "s2 does not join")
    rig.kill(processes[1])
    spawn(rig, 1, members)
    rig.ready(real(1))
    leader = call(1 if CONTROL else 2, "Maintenance/Status")[1, 2]
    leads = lambda: (status := call(1, "Maintenance/Status")) and status[4] == leader
    move = lambda: [call(n, "Maintenance/MoveLeader", f1=leader) for n in (1, 2)]
    need(until(lambda: move() and leads(), 10, 0.5), "the leadership has not moved")
    need(until(lambda: tm(1, "member", "remove", "s5"), 10, 1), "s5 is not removed")
    need(leads(), "the leader has changed")
    need(until(lambda: put(3, "since"), 15), "the majority does not serve")
    time.sleep(1)
    net.split()
    time.sleep(6)
    for n in members:
        print(f"s{n}: {state(n)}; files set aside: {len(list((rig.dir / f'm{n}').glob('aside-*')))}")
    lost = [f"s{n}" for n in (3, 4) if (final := listed(n)) and "since" not in final]
    return [f"{' and '.join(lost)} set aside a write that they confirmed after the overrule, and serve without it"] * bool(lost)


main(check)
