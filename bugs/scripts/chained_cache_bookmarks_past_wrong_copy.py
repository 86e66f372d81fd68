"""Right: after a wrong copy "all watchers relist" (docs/deployment.md), so no client keeps it.

A relay changes one key's name on its way from etcd to the giver, until the giver has its copy. The taker finds that, and the giver is frozen for 5 s. A client lists
at the giver as it wakes, and then watches at a cache that follows a third one, resuming as an informer does. A writer keeps etcd busy.
CONTROL=1 watches at the third cache itself.
"""

import contextlib
import json
import signal
import socket
import threading
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, SIDE, Kv, etcd, get, main, metric, names, need, pod, until, url
from plain_settings import CONTROL, listed

THIRD, CHAINED = BASE + 1, BASE + 2
RELAY, falsifies = BASE + 9, [True]


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                # The giver is to hear from the note alone, as if the finder could not write this key.
                data = data.replace(b"tidemark%wrong-copy", b"tidemark%wrong-copz")
                sink.sendall(data.replace(b"pod-real", b"pod-rear") if falsifies[0] else data)

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


def keep_writing():
    with contextlib.suppress(OSError):
        store = Kv(ETCDS[0])
        while store.put("/registry/pods/d/other", pod("other")):
            time.sleep(0.03)


def is_told_to_relist(port, revision):
    end = time.time() + 10
    while time.time() < end:
        status, body = get(port, f"/api/v1/pods?watch=1&allowWatchBookmarks=true&timeoutSeconds=4&resourceVersion={revision}")
        events = [json.loads(line) for line in body.splitlines()] if status == 200 else []
        print(f"  from {revision}: {status}, {len(events)} events, the last {[it['type'] for it in events[-1:]]}")
        if status == 410 or any(it["object"].get("code") == 410 for it in events):
            return True
        revision = [revision, *(it["object"]["metadata"]["resourceVersion"] for it in events if it["type"] != "ERROR")][-1]
        time.sleep(0.05)
    return False


def attempt(rig, number):
    falsifies[0], state = True, lambda who: ["--state-dir", f"{who}{number}"]
    giver = rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--peers", "always", *state("giver"))
    rig.ready(FULL)
    need(until(lambda: names(FULL), 20), "the giver has no copy")
    falsifies[0] = False
    others = [rig.cache(THIRD, "--peers", "never", "--etcd-listen", f"127.0.0.1:{SIDE}", *state("third"))]
    others.append(rig.spawn(CHAINED, "cache", "--upstream", url(SIDE), *state("chained")))
    rig.ready(CHAINED)
    time.sleep(3)
    others.append(rig.spawn(FULL2, "cache", "--upstream", url(ETCDS[0]), "--peers", "always", *state("taker")))
    need(until(lambda: metric(FULL2, "tidemark_cache_wrong_peer_copies_total"), 20, 0.005), "the wrong copy was not found")
    giver.send_signal(signal.SIGSTOP)
    time.sleep(5)
    giver.send_signal(signal.SIGCONT)
    held, faults = listed(FULL), None
    if held and "pod-rear" in held[0]:
        is_told = is_told_to_relist(THIRD if CONTROL else CHAINED, held[1])
        faults = [] if is_told else [f"with no 410, the client keeps {held[0]} from {held[1]}, and etcd has {names(THIRD)}"]
    rig.kill(giver, *others)
    return faults


def check(rig):
    etcd(rig)
    Kv(ETCDS[0]).put("/registry/pods/d/pod-real", pod("pod-real"))
    for work in (relay, keep_writing):
        threading.Thread(target=work, daemon=True).start()
    outcomes = []
    while len(outcomes) < 4 and not any(outcomes):
        outcomes.append(attempt(rig, len(outcomes)))
    need(outcomes != [None] * 4, "the giver had always heard already")
    return outcomes[-1] or []


main(check)
