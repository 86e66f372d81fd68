"""Right: in front of etcd, a cache assumes a restore only if etcd has compacted what it could compare. A cache that has
just started resumes watches, and serves continue tokens for as long as etcd keeps their revision.

A cache starts in front of a quiet etcd that is never compacted or restarted. While it copies the keys, its connections
are reset once. Afterwards a client resumes a watch from two revisions back, and another reads a list in two pages.
CONTROL=1 resets the connections only after the copy.
"""

import json
import os
import socket
import threading
import time

from etcdrig import BASE, ETCDS, FULL, Kv, etcd, get, main, need, pod, until, url

PROXY = BASE + 2


class SlowLink:
    """Carries about 4 MB a second on each connection."""

    def __init__(self):
        self.sockets, self.bytes = [], 0
        self.server = socket.create_server(("127.0.0.1", PROXY))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.server.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
            self.sockets += [near, far]
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
                self.bytes += len(data)
                time.sleep(len(data) / 4e6)
        except OSError:
            pass

    def reset(self):
        for each in self.sockets[:]:
            try:
                each.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def check(rig):
    etcd(rig, 1, "--advertise-client-urls", url(PROXY))
    kv = Kv(ETCDS[0])
    kv.put_all([(f"/registry/pods/big/p{i}", pod(f"p{i}", pad=8000)) for i in range(3000)])
    held = [kv.put(f"/registry/pods/n/{name}", pod(name)) for name in "abcd"][1]

    link = SlowLink()
    rig.spawn(FULL, "cache", "--upstream", url(PROXY), "--window-age", "10s")
    need(until(lambda: link.bytes > 1e6, 30, 0.005), "the copy did not begin")
    if os.environ.get("CONTROL"):
        rig.ready(FULL)
    link.reset()
    time.sleep(1)
    rig.ready(FULL)

    faults, path = [], "/api/v1/namespaces/n/pods"
    status, body = get(FULL, f"{path}?watch=true&timeoutSeconds=1&resourceVersion={held}")
    events = [json.loads(line) for line in body.splitlines()]
    said = [event["object"].get("code") or event["object"]["metadata"]["name"] for event in events]
    print(f"a resume from {held}: {status} {said}")
    if said != ["c", "d"]:
        faults.append(f"a resume from two revisions back got {said}")

    status, body = get(FULL, f"{path}?limit=2")
    need(status == 200, f"the first page got {status}")
    for _ in range(26):
        kv.put("/registry/pods/n/a", pod("a"))
        time.sleep(0.5)
    status, _ = get(FULL, f"{path}?limit=2&continue={json.loads(body)['metadata']['continue']}")
    print(f"page 2 of a list that began after the reset, once it has left the window: {status}")
    if status != 200:
        faults.append(f"a later token got {status}")
    print(
        *(line[28:170] for line in (rig.dir / f"{FULL}.log").read_text().splitlines() if "restore" in line or "starting over" in line),
        sep="\n",
    )
    return faults


main(check)
