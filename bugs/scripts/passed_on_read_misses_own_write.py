"""Right: a serializable read at a cache includes every write that this cache has acknowledged.

Clients put a key outside the cache's prefix, and read it back at once. One of three members hears the others 30 ms late.
Members stand still for 0.15 s in turn, so that the cache moves between them. CONTROL=1 takes keys under the prefix.
"""

import queue
import threading

from etcdrig import SIDE, Kv
from alone import *

PREFIX = "/registry/x/" if os.environ.get("CONTROL") == "1" else "/other/"
threading.excepthook = lambda _: None  # Connections break at the end.


def start(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def delay(listener, port):
    def copy(source, target, seconds):
        late = queue.SimpleQueue()

        def send():
            while (item := late.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                target.sendall(item[1])
            target.shutdown(socket.SHUT_RDWR)

        start(send)
        while piece := source.recv(1 << 16):
            late.put((time.monotonic() + seconds, piece))
        late.put((0, b""))

    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        [it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for it in (near, far)]
        start(copy, near, far, 0)
        start(copy, far, near, 0.03)


def check(rig):
    rig.stores, slow = [STORE, STORE + 1, STORE + 2], {STORE: STORE + 3, STORE + 1: STORE + 4}
    for port, proxy in slow.items():
        start(delay, socket.create_server(("127.0.0.1", proxy)), port)
    members = []
    for port in rig.stores:
        listed = ",".join(f"s{it}={url(it if port in slow else slow.get(it, it))}" for it in rig.stores)
        members.append(rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", listed))
    [rig.ready(port) for port in rig.stores]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", "--allow-empty-prefix")
    stale, reads = [], []

    def client(key):
        kv = Kv(SIDE)
        while True:
            put = kv.call("KV/Put", f1=key, f2="v")
            read = put and kv.call("KV/Range", f1=key, f7=1)
            if read:
                reads.append(key)
                if read[2, 3] < put.revision:
                    stale.append(key)

    for i in range(4):
        start(client, f"{PREFIX}{i}")
    for member in members * 35:
        if stale:
            break
        member.send_signal(signal.SIGSTOP)
        time.sleep(0.15)
        member.send_signal(signal.SIGCONT)
        time.sleep(0.25)
    need(stale or len(reads) > 100, "too few reads were answered")
    return [f"{len(stale)} of {len(reads)} reads lacked the put that the cache had just acknowledged"] if stale else []


main(check)
