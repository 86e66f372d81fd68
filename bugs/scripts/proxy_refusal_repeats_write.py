"""Right: a cache never sends a write twice if the first attempt may have arrived (etcd-api.md: Writes during a restart).

The cache reaches three members through HAProxy in `mode http`. Clients put each key once, while one member at a time is killed.
CONTROL=1 kills nobody. MODE=tcp has HAProxy pass TCP through. DIRECT=1 puts the clients on HAProxy, and counts its resets.
"""

import itertools
import threading
from collections import Counter

from alone import *
from etcdrig import Kv, launch

PROXY, PORT = BASE + 3, BASE + 4
MODE, DIRECT = os.environ.get("MODE", "http"), os.environ.get("DIRECT")
resets = Counter()


class Client(Kv):
    def __init__(self, port):
        super().__init__(port, 12)
        self.reset = None

    def pump(self):
        if not self.pending:
            self.pending += self.socket.recv(1 << 20)
        if self.pending[3:4] == b"\3" and len(self.pending) >= 13:
            self.reset = int.from_bytes(self.pending[9:13], "big")
        super().pump()


def check(rig):
    members, ports = rig.three_stores(), rig.stores
    proto = "proto h2" * (MODE == "http")
    (rig.dir / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 900\ndefaults\n mode {MODE}\n retries 0\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen store\n balance roundrobin\n bind 127.0.0.1:{PROXY} {proto}\n"
        + "".join(f" server s{it} 127.0.0.1:{it} {proto} check inter 200\n" for it in ports)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.spawn(PORT, "cache", "--upstream", url(PROXY), "--etcd-listen", f"127.0.0.1:{PORT + 1}")
    rig.ready(PORT)
    confirmed, refused, numbers, done = set(), set(), itertools.count(), threading.Event()

    def write():
        client = None
        while not done.is_set():
            key = f"/w/{next(numbers)}"
            try:
                client = client or Client(PROXY if DIRECT else PORT + 1)
                if client.call("KV/Put", f1=key, f2="v"):
                    confirmed.add(key)
                    continue
                resets[client.reset] += 1
                if client.reset == 7:  # REFUSED_STREAM
                    refused.add(key)
            except OSError:
                pass
            client = time.sleep(0.05)

    for _ in range(24):
        threading.Thread(target=write, daemon=True).start()
    for turn in range(6):
        time.sleep(2)
        if not os.environ.get("CONTROL"):
            rig.kill(members[turn % 3]), time.sleep(0.5)
            members[turn % 3] = launch(rig, ports[turn % 3], *members[turn % 3].args)
            rig.ready(ports[turn % 3])
    done.set(), time.sleep(1)
    versions = {it[1].decode(): it[4] for it in Kv(ports[0]).call("KV/Range", f1="/w/", f2="/w0").each(2)}
    need(len(confirmed) > 100, "too few puts were confirmed")
    print(
        f"{len(confirmed)} confirmed. Failures by HTTP/2 reset: {dict(resets)}. Applied despite REFUSED_STREAM: {len(refused & set(versions))}"
    )
    twice = [key for key, version in versions.items() if version > 1]
    return [
        f"{len(twice)} keys that were put once have a version above 1, and {len(confirmed & set(twice))} of those puts were confirmed"
    ] * bool(twice)


main(check)
