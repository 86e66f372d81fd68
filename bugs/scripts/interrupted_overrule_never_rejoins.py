"""Right: "An overrule that is interrupted before the member serves ends nothing. The member rejoins the others when they return"
(docs/storage.md).

After a power cut only s1 runs. It is overruled, and the command is stopped while s1 writes its snapshot. Then s2 and s3 return.
longer (default): s1 holds one entry more than they do, which nobody confirmed. CONTROL=1: it does not.
twice: the command is run and interrupted twice. CONTROL=1: once.
mixed: s2 and s3 still run $RELEASED_0_7. CONTROL=1: they are upgraded.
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
    import sys

    case, members = (sys.argv[1:] or ["longer"])[0], {1: 1, 2: 2, 3: 3}
    trigger = None if CONTROL else case
    Network(members)
    others = os.environ["RELEASED_0_7"] if trigger == "mixed" else TIDEMARK
    processes = {n: spawn(rig, n, members, binary=others) for n in members}
    [rig.ready(real(n)) for n in members]
    if trigger == "mixed":
        processes[1].terminate(), processes[1].wait()
        processes[1] = spawn(rig, 1, members)
        rig.ready(real(1))
    kv = Kv(real(1))
    for n in range(40):
        kv.put(f"/registry/bulk/{n}", os.urandom(1 << 19).hex())

    def lead():
        own = call(1, "Maintenance/Status")
        if own and own[4] != own[1, 2]:
            [call(m, "Maintenance/MoveLeader", f1=own[1, 2]) for m in (2, 3)]
        return own and own[4] == own[1, 2]

    need(until(lead, 20, 0.3), "s1 does not lead")
    need(put(1, "first") and listed(2) and listed(3), "no first write")
    if trigger == "longer":
        [processes[n].send_signal(signal.SIGSTOP) for n in (2, 3)]
        put(1, "unconfirmed")
    rig.kill(*processes.values())
    spawn(rig, 1, members)
    need(until(lambda: "waiting for s2" in state(1), 20), "s1 does not wait")
    log = rig.dir / f"{real(1)}.log"
    for attempt in range(2 if trigger == "twice" else 1):
        command = subprocess.Popen([TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(real(1))])
        rig.processes.append(command)
        need(until(lambda: log.read_bytes().count(b"overruled: starting") > attempt, 10, 0.001), "the overrule was not taken")
        command.terminate()
        need(command.wait() != 0, "the command was not interrupted in time")
        time.sleep(2)
        need(until(lambda: "did not finish" in state(1) or listed(1), 10), "s1 does not settle")
    [spawn(rig, n, members, binary=others) for n in (2, 3)]
    final = until(lambda: listed(2), 20, 0.3)
    for n in members:
        print(f"s{n}: {state(n)}; files set aside: {len(list((rig.dir / f'm{n}').glob('aside-*')))}")
    if not final:
        return [f"[{case}] all three members run on their own disks, and 20 s later the store does not serve"]
    return [] if "first" in final else [f"the store lists {final}"]


main(check)
