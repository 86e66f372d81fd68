"""A cache that has lost etcd, but not kube-apiserver, uses no more memory than its data and its window.

One config map of 200 KB is rewritten 1,500 times while the cache cannot reach etcd. `--window-bytes` is 16 MiB.
CONTROL=1 leaves the cache its etcd.
"""

import os
import socket
import threading
import time

from rig import API, CACHE, DEFAULT, SPARE, STORE, STORE_URL, ask, main, need, until

MAPS, WRITES, SIZE = f"{DEFAULT}/configmaps", 1500, 200_000
ONLY_METADATA = [("Accept", "application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1")]


def forward(listener, sockets):
    def pump(source, sink):
        try:
            while data := source.recv(1 << 18):
                sink.sendall(data)
        except OSError:
            pass

    try:
        while True:
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", STORE))
            sockets += pair
            for ends in (pair, pair[::-1]):
                threading.Thread(target=pump, args=ends, daemon=True).start()
    except OSError:
        pass


def megabytes(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmRSS")) // 1024


def cut_off_cache_hoards_events(rig):
    sockets = [socket.create_server(("127.0.0.1", SPARE))]
    threading.Thread(target=forward, args=(sockets[0], sockets), daemon=True).start()
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    argv = [f"http://127.0.0.1:{SPARE}" if word == STORE_URL else word for word in rig.cache_argv(rig.kubeconfig(API, "tidemark"))]
    cache = rig.spawn("cache", *argv, "--window-bytes", "16MiB")
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))
    rig.write(MAPS, {"metadata": {"name": "a"}})
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, MAPS).headers, 20), "config maps do not come from memory")
    if os.environ.get("CONTROL") != "1":
        for one in sockets:
            one.shutdown(socket.SHUT_RDWR)
        need(until(lambda: rig.call(CACHE, "/readyz").status == 503, 20), "the cache still has etcd")
    conn, sizes = rig.connect(API), [megabytes(cache)]
    for number in range(1, WRITES + 1):
        answer = ask(conn, f"{MAPS}/a", "PATCH", {"data": {"x": os.urandom(SIZE // 2).hex()}}, ONLY_METADATA)
        need(answer.status == 200, f"a write gave {answer.status}")
        if number % (WRITES // 3) == 0:
            sizes.append(megabytes(cache))
    time.sleep(5)
    sizes.append(megabytes(cache))
    print(f"  the cache's memory after each {WRITES // 3 * SIZE // 10**6} MB of writes, and 5 s later: {sizes} MB")
    grown = sizes[-1] - sizes[1]
    return [f"the cache grew from {sizes[0]} to {sizes[-1]} MB on 200 KB of live data"] if grown > 150 else []


main(cut_off_cache_hoards_events)
