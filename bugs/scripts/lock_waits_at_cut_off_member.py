"""A Lock call at a cache returns when its turn comes, or fails, although one member of three is cut off from the others.

A client waits for a lock at a cache. The follower to which the cache passed the call is cut off from its peers, and the cache moves
to another. The holder unlocks, and a second client asks for the lock at the leader. CONTROL=1 cuts off the other follower.
"""

import os
import socket
import threading
import time

from etcdrig import BASE, FULL, SIDE, STORE, Kv, main, need, until, url

PORTS, PATIENCE = [STORE, STORE + 1, STORE + 2], 40
cut, links = set(), []


def copy(source, target):
    try:
        while piece := source.recv(1 << 16):
            target.sendall(piece)
    except OSError:
        pass
    close(source, target)


def close(*sockets):
    for it in sockets:
        try:
            it.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def proxy(to):
    """Members reach each other through these. Member N dials from 127.0.0.(N + 2)."""
    listener = socket.create_server(("127.0.0.1", BASE + 12 + to))
    while True:
        near, (address, _) = listener.accept()
        ends = {to, int(address.split(".")[3]) - 2}
        try:
            need(not ends & cut, "cut off")
            far = socket.create_connection(("127.0.0.1", PORTS[to]))
        except (OSError, RuntimeError):
            near.close()
            continue
        links.append((ends, near, far))
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy, args=pair, daemon=True).start()


def lock(port, lease):
    """Returns a list that gets the outcome."""
    outcome = []

    def call():
        try:
            outcome.append(Kv(port, 300).call("/v3lockpb.Lock/Lock", f1="/registry/lock", f2=lease))
        except OSError:
            pass

    threading.Thread(target=call, daemon=True).start()
    return outcome


def check(rig):
    members = ",".join(f"s{n}={url(BASE + 12 + n)}" for n in range(3))
    for n, port in enumerate(PORTS):
        threading.Thread(target=proxy, args=(n,), daemon=True).start()
        rig.spawn(port, "store", "--data-dir", f"s{n}", "--name", f"s{n}", "--members", members, "--source-address", f"127.0.0.{n + 2}")
    rig.stores = PORTS
    for port in PORTS:
        rig.ready(port)
    status = [Kv(port).call("Maintenance/Status") for port in PORTS]
    ids = [it[1, 2] for it in status]
    leader = ids.index(status[0][4])
    kv = Kv(PORTS[leader])
    kv.put("/registry/lock/holder", "")
    for lease in (1, 2):
        kv.call("Lease/LeaseGrant", f1=300, f2=lease)
    for _ in range(20):
        cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
        if (used := ids.index(Kv(SIDE).call("Maintenance/Status")[1, 2])) != leader:
            break
        rig.kill(cache)
    first = lock(SIDE, 1)
    need(until(lambda: kv.call("KV/Range", f1="/registry/lock/1")[4], 10), "the call did not join the line")
    need(ids.index(Kv(SIDE).call("Maintenance/Status")[1, 2]) == used != leader, "the cache does not stay with a follower")
    cut.add(3 - used - leader if os.environ.get("CONTROL") else used)
    for ends, *sockets in links:
        close(*(sockets if ends & cut else ()))
    time.sleep(5)
    need(Kv(SIDE).call("KV/DeleteRange", f1="/registry/lock/holder")[2] == 1, "the holder could not unlock at the cache")
    second = lock(PORTS[leader], 2)
    if until(lambda: first or second, PATIENCE):
        return []
    return [f"{PATIENCE} s after the unlock the first call has neither returned nor failed, and its key keeps the second from the lock"]


main(check)
