"""Right: "If a member hangs and another process takes over its name, the first no longer counts. Should it wake, it is treated as
an old disk" (docs/storage.md), and no confirmed write is lost.

Of three members s3 hangs, and an empty s3 takes over behind the same URL. Then s1 and s2 lose power, and the URL leads to the first
s3 again, which wakes. s2 misses a write. s1 and the first s3 crash, and the URL leads to the second s3, which has run all along.
No disk is ever put back. CONTROL=1: s1 and s2 do not lose power.
"""

import os
import signal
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
    net = Network(range(1, 5))
    processes = {n: spawn(rig, n, members) for n in members}
    [rig.ready(real(n)) for n in members]

    def lead(n, leaders):
        def ask():
            own = call(n, "Maintenance/Status")
            if own and own[4] != own[1, 2]:
                [call(m, "Maintenance/MoveLeader", f1=own[1, 2]) for m in leaders]
            return own and own[4] == own[1, 2]

        need(until(ask, 20, 0.3), f"s{n} does not lead")

    lead(1, (2, 3))
    history = put(1, "first")[1, 1]
    processes[3].send_signal(signal.SIGSTOP)
    net.leads_to[3] = 4
    processes[4] = spawn(rig, 4, members, 3)
    rig.ready(real(4))

    net.split(4)
    if not CONTROL:
        rig.kill(processes[1], processes[2])
    net.leads_to[3] = 3
    processes[3].send_signal(signal.SIGCONT)
    if not CONTROL:
        processes[1], processes[2] = spawn(rig, 1, members), spawn(rig, 2, members)
    [rig.ready(real(n)) for n in members]
    print("the first s3 was treated as an old disk:", b"another process has run" in (rig.dir / f"{real(3)}.log").read_bytes())
    lead(1, (2, 3))

    net.split(2, 4)
    net.is_cut = lambda a, b: a != b and bool({a, b} & {2, 4})
    time.sleep(0.5)
    need(until(lambda: put(1, "late"), 10), "the write is not confirmed")
    rig.kill(processes[1], processes[3])
    net.leads_to[3] = 4
    del net.is_cut
    net.split()
    print("without s1, s2 lists", until(lambda: listed(2), 8, 0.3))
    spawn(rig, 1, members)
    final = until(lambda: listed(1), 20, 0.3)
    need(final, "the store does not serve at the end")
    need(call(1, "Maintenance/Status")[1, 1] == history, "the history has changed")
    print("with s1 back, it lists", final)
    return ["a confirmed write is gone, under the same cluster id"] * ("late" not in final)


main(check)
