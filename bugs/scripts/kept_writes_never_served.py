"""Right: members that took writes since an overrule pause, and serve them again after the command that they give, although the new history
had a member that they do not list.

s1 is cut off and overruled, and gets a new member s4. s2 and s3 take a write, and stop when the network heals. The operator stops
s1 and s4, empties both, starts them again, and runs that command. CONTROL=1: no s4 is added.
"""

import os
import socket
import subprocess
import threading
import time

from alone import BROKEN, TIDEMARK
from etcdrig import BASE, Kv, get, launch, main, need, pod, until, url
from histories import keep_own, pause_faults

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
    need(put(1, "first"), "no first write")
    net.split(1, 4)
    time.sleep(3)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    new = {1: members}
    if not CONTROL:
        need(tm(1, "member", "add", "s4", url(front(4))), "s4 is not added")
        new[4] = members | {4: 4}
        processes[4] = spawn(rig, 4, new[4])
        rig.ready(real(4))
    need(until(lambda: put(2, "since"), 15), "the majority does not serve")
    net.split()
    if faults := pause_faults(rig, real(2), real(3)):
        return faults
    time.sleep(2)
    for n in new:
        processes[n].terminate(), processes[n].wait()
    for n, listed_members in new.items():
        subprocess.run(["rm", "-r", rig.dir / f"m{n}"], check=True)
        spawn(rig, n, listed_members)
    keep_own(real(2))
    final = until(lambda: listed(2), 20, 0.3)
    for n in sorted({*new, 2, 3}):
        print(f"s{n}: {state(n)}")
    if not final:
        return ["20 s after the members of the new history were stopped and emptied, the store still does not serve"]
    return [] if "since" in final else [f"the store lists {final}"]


main(check)
