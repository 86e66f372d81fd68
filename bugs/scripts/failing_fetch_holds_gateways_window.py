"""Right: a watch delivers every later change, or fails as "too old" (docs/guarantees.md).

A config map changes while a cache in front of kube-apiserver is down. The cache starts with a window of 10 s, and a relay makes each fetch of
that change from etcd fail, as a very large deletion can. Three clients keep resuming, while others write. They must get the change or 410
within 60 s. With CONTROL=1 no fetch fails.
"""

import contextlib
import os
import socket
import threading
import time

from rig import BASE, BROKEN, CACHE, DEFAULT, STORE, STORE_URL, main
from switched_relay import Relay

MAPS, RELAY = f"{DEFAULT}/configmaps", BASE + 50


class LostChange(Relay):
    def carry(self, source, sink, _is_return):
        with contextlib.suppress(OSError):
            while (piece := source.recv(1 << 16)) and b"never arrives" not in piece:
                sink.sendall(piece)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def check(rig):
    LostChange(RELAY, STORE)
    argv = [f"http://127.0.0.1:{RELAY}" if word == STORE_URL else word for word in rig.lone_cache_argv()]
    rig.lone_cache_argv = lambda: [*argv, "--window-age", "10s"]
    rig.start()
    version = lambda value: {"metadata": {"name": "a"}, "data": {"a": value}}
    rig.write(MAPS, version("first"))
    rig.settle(MAPS)
    held = rig.write(f"{MAPS}/a", version("held"), "PUT")["metadata"]["resourceVersion"]
    rig.kill(rig.cache)
    for value in "arrives" if os.environ.get("CONTROL") == "1" else "never arrives", "last":
        rig.write(f"{MAPS}/a", version(value), "PUT")
    rig.start_cache()
    refusals, ends, began = [], [], time.monotonic()

    def resume():
        with contextlib.suppress(*BROKEN):
            while not ends:
                answer = rig.call(CACHE, f"{MAPS}?watch=true&timeoutSeconds=20&resourceVersion={held}")
                if b"MODIFIED" in answer.body or b"Expired" in answer.body:
                    ends.append(f"after {time.monotonic() - began:.0f} s: {answer.body[:70]}")
                else:
                    refusals.append(answer.status)
                time.sleep(2)

    for delay in 0, 4, 8:
        timer = threading.Timer(delay, resume)
        timer.daemon = True
        timer.start()
    while not ends and time.monotonic() - began < 60:
        rig.write(f"{DEFAULT}/serviceaccounts", {"metadata": {"generateName": "other-"}})
        time.sleep(0.2)
    print(*ends)
    return [] if ends else [f"for 60 s the resumes got only {refusals}, while a list gets {rig.call(CACHE, MAPS).status}"]


main(check)
