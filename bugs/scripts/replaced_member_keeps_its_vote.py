"""Right: a member has one vote. Once an empty process has taken over its name, the earlier process never counts again, and no confirmed write is lost.

move (default): of five members, s5 hangs. It is replaced by an empty s5 at another address: --members is changed, and the others are restarted
  one at a time. Before the last one's turn the old s5 wakes up, and the network splits once. CONTROL=1: the old s5 stays hung.
back: of three members, s3 hangs, and is replaced by an empty s3 behind the same URL. s2 misses a write. Then s1 crashes, and the old s3
  wakes up and has its URL again. CONTROL=1: the old s3 is restarted from its disk instead.
"""

import os
import signal
import socket
import sys
import threading
import time

from alone import BROKEN
from etcdrig import BASE, Kv, get, main, names, need, pod, until, url

CONTROL, CASE = os.environ.get("CONTROL") == "1", (sys.argv[1:] or ["move"])[0]
CACHE = BASE + 19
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


def check(rig):
    count = 5 if CASE == "move" else 3
    old, new, processes = count, count + 1, {}
    net = Network(range(1, new + 1))

    def start(n, last_at):
        members = ",".join(f"s{m}={url(front(last_at if m == old else m))}" for m in range(1, count + 1))
        processes[n] = rig.spawn(
            real(n), "store", "--data-dir", f"m{n}", "--name", f"s{min(n, old)}", "--members", members, "--source-address", source(n)
        )

    def lead(n, leaders):
        def ask():
            own = call(n, "Maintenance/Status")
            if own and own[4] != own[1, 2]:
                [call(m, "Maintenance/MoveLeader", f1=own[1, 2]) for m in leaders if m != n]
            return own and own[4] == own[1, 2]

        need(until(ask, 20, 0.3), f"s{n} does not lead")

    for n in range(1, count + 1):
        start(n, old)
    [rig.ready(real(n)) for n in range(1, count + 1)]
    lead(1, range(1, new))
    history = put(1, "first")[1, 1]
    processes[old].send_signal(signal.SIGSTOP)
    confirmed, faults = {}, []

    if CASE == "move":
        start(new, new)
        for n in (1, 2, 3):
            processes[n].terminate(), processes[n].wait()
            start(n, new), rig.ready(real(n))
        rig.ready(real(new))
        lead(4, (1, 2, 3, new))
        if not CONTROL:
            processes[old].send_signal(signal.SIGCONT)
        time.sleep(4)
        rig.stores = [real(n) for n in (1, 2, 3, 4, new)]
        rig.cache(CACHE)
        net.split(1, 4, old)
        time.sleep(5)
        for n, name in ((4, "left"), (2, "right")):
            if answer := until(lambda: put(n, name), 6, 0.3):
                confirmed[name] = answer.revision
        print("confirmed during the split:", confirmed)
        need(confirmed, "nobody takes writes")
        if len(confirmed) == 2:
            faults.append(
                "both sides of one split confirm writes" + (", under the same revision" if len(set(confirmed.values())) == 1 else "")
            )
        if (shown := names(CACHE)) is not None and set(confirmed) - set(shown):
            faults.append(f"a consistent list at the cache is then {shown}")
        net.split()
        time.sleep(4)
    else:
        net.leads_to[old] = new
        start(new, old), rig.ready(real(new))
        net.split(2)
        time.sleep(0.5)
        confirmed["late"] = until(lambda: put(1, "late"), 10).revision
        rig.kill(processes[1], processes[new])
        net.leads_to[old] = old
        net.split()
        if CONTROL:
            rig.kill(processes[old]), start(old, old)
        else:
            processes[old].send_signal(signal.SIGCONT)
        until(lambda: listed(2), 10, 0.3)
        start(1, old)
        rig.stores = [real(n) for n in (1, 2, 3)]
        until(lambda: get(real(1), "/readyz", 2)[0] == 200, 10)
        rig.cache(CACHE)

    final = until(lambda: listed(2), 20, 0.3)
    need(final, "the store does not serve at the end")
    need(call(2, "Maintenance/Status")[1, 1] == history, "the history has changed")
    print("the store lists", final, "and the cache", names(CACHE))
    for n, process in processes.items():
        if process.poll() not in (None, -9):
            print(f"machine {n} exited with {process.poll()}:", (rig.dir / f"{real(n)}.log").read_text().splitlines()[-2:])
    if lost := sorted(set(confirmed) - set(final)):
        faults.append(f"the confirmed {lost} is gone, under the same cluster id")
    return faults


main(check)
