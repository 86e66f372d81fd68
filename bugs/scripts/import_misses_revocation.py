"""Right: `tidemark import` fails, and names the key, if that key's lease is revoked meanwhile (migration.md; CHANGELOG.md 0.5.0).

A proxy in front of etcd counts the bytes that the import has read, and so times a revocation that releases a lock.
Case `early` (default): the lease has 600 s, and is revoked halfway through the copy.
Case `short`: the lease has 5 s, is renewed until it is revoked halfway through the comparison, and the import takes 5 s more.
CONTROL=1 revokes a lease of 600 s halfway through the comparison.
"""

import os
import socket
import subprocess
import sys
import threading
import time

from alone import TIDEMARK
from etcdrig import *

CONTROL, SHORT = bool(os.environ.get("CONTROL")), "short" in sys.argv[1:]
KEYS, SIZE, PROXY = 2000, 10_000, BASE + 9
AT = KEYS * SIZE * (1.5 if CONTROL or SHORT else 0.5)
passed, revoked = [0], []


def copy(source, target, counts):
    try:
        while piece := source.recv(1 << 16):
            passed[0] += len(piece) * counts
            if counts and passed[0] > AT and not revoked:
                revoked.append(Kv(ETCDS[0]).call("Lease/LeaseRevoke", f1=7))
                time.sleep(5 if SHORT else 0)
            target.sendall(piece)
    except OSError:
        pass


def proxy(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
        for ends in ((near, far, False), (far, near, True)):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def renew(kv):
    while not revoked:
        kv.call("Lease/LeaseKeepAlive", f1=7)
        time.sleep(0.5)


def check(rig):
    etcd(rig)
    kv = Kv(ETCDS[0])
    kv.put_all([(f"/data/{i}", "x" * SIZE) for i in range(KEYS)])
    kv.call("Lease/LeaseGrant", f1=5 if SHORT and not CONTROL else 600, f2=7)
    kv.put("/zone/lock", "held", 7)
    threading.Thread(target=renew, args=(kv,), daemon=True).start()
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PROXY)),), daemon=True).start()
    flags = ["--data-dir", "store", "--members", f"store-1={url(STORE)}", "--etcd-servers", url(PROXY)]
    done = subprocess.run([TIDEMARK, "import", *flags], cwd=rig.dir, capture_output=True, text=True, timeout=50)
    print(done.stdout.strip(), done.stderr.strip().splitlines()[-1:])
    need(revoked and revoked[0], "the lease was not revoked")
    if done.returncode:
        need("/zone/lock" in done.stderr, "the import failed for another reason")
        return []
    rig.stores = [STORE]
    rig.store()
    store, began = Kv(STORE), time.monotonic()
    is_held = lambda: store.call("KV/Range", f1="/zone/lock")[4]
    if not is_held():
        return []
    until(lambda: not is_held(), 15)
    return [f"the import says 'verified', and the released lock is held again in the store, for {time.monotonic() - began:.1f} s"]


main(check)
