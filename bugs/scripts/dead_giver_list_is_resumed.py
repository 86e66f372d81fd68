"""Right: after a wrong copy "all watchers relist" (docs/deployment.md), so no client keeps it.

A relay changes one key's name on its way from etcd to the giver, until the giver has its copy. The taker finds that. A client lists at the giver, which has not heard yet.
The case `both` kills giver and taker then. The case `frozen` has the giver frozen for 5 s before that list, and killed after it. The client resumes at a third cache.
It is right too if the giver lists nothing wrong in any of eight tries. CONTROL=1 kills nobody.
"""

import contextlib
import signal
import socket
import sys
import threading
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, Kv, etcd, main, metric, names, need, pod, until, url
from plain_settings import CONTROL, listed, resumed

RELAY, falsifies = BASE + 9, [True]


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                sink.sendall(data.replace(b"pod-real", b"pod-rear") if falsifies[0] else data)

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


THIRD, CASE = BASE + 1, [*sys.argv, "frozen"][1]


def attempt(rig, number):
    store, falsifies[0], state = Kv(ETCDS[0]), True, lambda who: ["--state-dir", f"{who}{number}"]
    giver = rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--peers", "always", *state("giver"))
    need(until(lambda: names(FULL), 20), "the giver has no copy")
    falsifies[0] = False
    third = rig.cache(THIRD, "--peers", "never", *state("third"))
    time.sleep(3)
    taker = rig.spawn(FULL2, "cache", "--upstream", url(ETCDS[0]), "--peers", "always", *state("taker"))
    need(until(lambda: metric(FULL2, "tidemark_cache_wrong_peer_copies_total"), 20, 0.005), "the wrong copy was not found")
    if CASE == "frozen":
        giver.send_signal(signal.SIGSTOP)
    need(
        until(lambda: (rig.dir / f"{THIRD}.log").read_text().count("another cache has found") > number, 5, 0.005),
        "the third cache has not heard",
    )
    end = time.time() + (5 if CASE == "frozen" else 0.1)
    while time.time() < end:
        store.put("/registry/pods/d/other", pod("other"))
        time.sleep(0.02)
    giver.send_signal(signal.SIGCONT)
    held, faults = listed(FULL), None
    if not held or "pod-rear" not in held[0]:
        need(until(lambda: "pod-real" in (names(FULL) or []), 20), "the giver did not copy etcd")
    else:
        if not CONTROL:
            rig.kill(giver, *[taker] * (CASE == "both"))
        time.sleep(6)
        store.put("/registry/pods/d/other", pod("other"))
        holds, truth = resumed(THIRD, held), names(THIRD)
        print("listed", held, "holds", holds)
        faults = [f"after a resume the client holds {holds}, and etcd has {truth}"] * (holds not in (None, truth))
    rig.kill(giver, taker, third)
    return faults


def check(rig):
    etcd(rig)
    Kv(ETCDS[0]).put("/registry/pods/d/pod-real", pod("pod-real"))
    threading.Thread(target=relay, daemon=True).start()
    outcomes = []
    while len(outcomes) < 8 and not any(outcomes):
        outcomes.append(attempt(rig, len(outcomes)))
    return outcomes[-1] or []


main(check)
