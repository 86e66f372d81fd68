"""Right: a read at a past revision equals etcd's snapshot there, and a key that was created comes as a creation.

One member of three is paused while a pod is deleted, etcd is compacted and the pod is created again. It goes on, and its snapshot takes
two seconds to arrive. Meanwhile a cache that has just started is asked for the revisions after the compaction. It may refuse them.
CONTROL=1 lets the snapshot arrive first. With the argument `defaults`, etcd has its default settings and takes 6,000 more writes.
"""

import json
import os
import signal
import socket
import sys
import threading
import time
from contextlib import suppress

from bulk import calls
from etcdrig import BASE, ETCD, ETCDS, FULL, SIDE, Kv, get, healthy, launch, main, need, pb, pod, url

CONTROL, DEFAULTS = os.environ.get("CONTROL") == "1", "defaults" in sys.argv[1:]
LATE, LINK, WEB = ETCDS[0], BASE + 18, "/registry/pods/default/web"
arrives, is_sent = threading.Event(), threading.Event()


def link(server):
    """The way to the late member, on which a snapshot waits for `arrives`."""

    def pump(near, far):
        with suppress(OSError):
            while data := near.recv(65536):
                if data.startswith(b"POST /raft/snapshot"):
                    is_sent.set(), arrives.wait()
                far.sendall(data)
        with suppress(OSError):
            far.shutdown(socket.SHUT_RDWR)

    while True:
        near, far = server.accept()[0], socket.socket()
        if far.connect_ex(("127.0.0.1", LATE + 3)):
            near.close()
            continue
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def start(rig, port):
    peer = lambda it: url(LINK if it == LATE else it + 3)
    return launch(
        rig, port, ETCD, "--name", f"e{port}", "--data-dir", f"e{port}", "--initial-cluster", ",".join(f"e{it}={peer(it)}" for it in ETCDS),
        "--listen-client-urls", url(port), "--advertise-client-urls", url(port), "--listen-peer-urls", url(port + 3),
        "--initial-advertise-peer-urls", peer(port), *([] if DEFAULTS else ["--snapshot-count", 20, "--snapshot-catchup-entries", 10]),
    )  # fmt: skip


def keys_at(port, revision):
    answer = Kv(port).call("KV/Range", f1="/registry/pods/", f2="/registry/pods0", f4=revision, f8=1)
    return answer and [it[1].decode() for it in answer.each(2)]


def check(rig):
    threading.Thread(target=link, args=(socket.create_server(("127.0.0.1", LINK)),), daemon=True).start()
    rig.stores, members = ETCDS, {port: start(rig, port) for port in ETCDS[1:]}
    healthy(ETCDS[1])
    members[LATE] = start(rig, LATE)
    healthy(LATE)
    kv = Kv(ETCDS[1])
    kv.put(WEB, pod("web", "n1"))
    need(keys_at(LATE, 0) == [WEB], "the member lacks the pod")
    members[LATE].send_signal(signal.SIGSTOP)
    time.sleep(3)
    for _ in range(20):  # More than its connections hold.
        kv.put("/padding", "x" * 1_000_000)
    time.sleep(7)
    kv.call("KV/DeleteRange", f1=WEB)
    kv.call("KV/Compact", f1=kv.put("/registry/other", "0"))
    empty = [kv.put("/registry/other", "1") for _ in range(3)][-1]
    kv.put(WEB, pod("web", "n3"))
    calls(ETCDS[1], "KV/Put", (pb(f1="/registry/other", f2="2") for _ in range(6_000 if DEFAULTS else 200)))
    need(keys_at(ETCDS[1], empty) == [], "etcd has pods after the deletion")
    members[LATE].send_signal(signal.SIGCONT)
    need(is_sent.wait(20), "no snapshot was sent")
    if CONTROL:
        arrives.set(), healthy(LATE)
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    threading.Timer(2, arrives.set).start()

    faults = []
    if keys := keys_at(SIDE, empty):
        faults.append(f"a Range at revision {empty}, where etcd has no pod, gives {keys}")
    status, body = get(FULL, f"/api/v1/pods?resourceVersion={empty}&resourceVersionMatch=Exact")
    print(f"the Range gives {keys}, and the exact list {status}")
    if status == 200 and (items := json.loads(body)["items"]):
        faults.append(f"the exact HTTP list there has {[it['metadata']['name'] for it in items]}")
    for selector, right in (("", ["ADDED"]), ("&fieldSelector=spec.nodeName%3Dn1", [])):
        lines = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={empty}{selector}")[1].splitlines()
        if (kinds := [json.loads(line)["type"] for line in lines]) not in (right, ["ERROR"]):
            faults.append(f"the HTTP watch{selector} from there gives {kinds} for {right}")
    return faults


main(check)
