"""Right: a watch delivers every later change, or fails as "too old" (docs/guarantees.md).

A client holds a revision of pods. Config maps are deleted in one call, a pod is added, and a cache with a window of 10 s starts in front of etcd.
Nobody writes after that. The client resumes again and again, and must get the pod or 410 within 70 s.
etcd takes over 8 s to send a large deletion with its old values. So each fetch fails. A relay forces that for a small one.
The case `large` deletes 800,000 keys instead, and has no relay. CONTROL=1 has no such deletion.
"""

import contextlib
import socket
import sys
import time

from etcdrig import BASE, ETCDS, FULL, Kv, etcd, get, main, names, need, pb, pod
from plain_settings import CONTROL
from switched_relay import Relay

IS_LARGE = sys.argv[1:] == ["large"]


class LostDeletion(Relay):
    def carry(self, source, sink, _is_return):
        with contextlib.suppress(OSError):
            while (piece := source.recv(1 << 16)) and b"old value" not in piece:
                sink.sendall(piece)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def check(rig):
    etcd(rig, 1, "--max-txn-ops", "5000")
    kv = Kv(ETCDS[0], 120)
    if not CONTROL:
        kv.put("/registry/configmaps/d/one", '{"data":{"a":"old value"}}')
    for batch in range(160 * IS_LARGE):
        kv.call("KV/Txn", f2=[pb(f2=pb(f1=f"/registry/configmaps/d/{batch}-{n}", f2="{}")) for n in range(5000)])
    held = kv.put("/registry/pods/default/a", pod("a"))
    if not CONTROL:
        kv.call("KV/DeleteRange", f1="/registry/configmaps/", f2="/registry/configmaps0")
    kv.put("/registry/pods/default/b", pod("b"))
    if not IS_LARGE:
        LostDeletion(BASE + 50, ETCDS[0])
        rig.stores = [BASE + 50]
    rig.cache(FULL, "--window-age", "10s")
    answers, began = [], time.monotonic()
    while time.monotonic() - began < 70:
        status, body = get(FULL, f"/api/v1/pods?watch=true&timeoutSeconds=20&resourceVersion={held}", 40)
        if b"ADDED" in body or b"Expired" in body:
            print(f"after {answers} and {time.monotonic() - began:.0f} s: {body[:70]}")
            return []
        answers.append(status)
        time.sleep(2)
    need(names(FULL) == ["a", "b"], "a list would not have helped either")
    return [f"for 70 s the resume got only {answers}, while a list works"]


main(check)
