"""A watch with bookmarks gets a revision of several events together with a later point, so a break between two writes costs no relist.

A controller follows all pods, through an edge and directly, while one write in ten is a transaction of three pods of 5 KB. A short pause
of the cache makes a burst. The cache sends that in chunks, and serves its other clients between them. A cache that dies there leaves all
its controllers at the same chunk's end. So no chunk may end where a resume gets 410. CONTROL=1 makes no transactions.
"""

import random
import threading

from bulk import calls, field
from alone import *


def chunk_ends(port, revision, ends):
    """Adds the revision that the client would resume from after each HTTP chunk."""
    conn = socket.create_connection(("127.0.0.1", port))
    conn.sendall(
        f"GET /api/v1/pods?watch=true&allowWatchBookmarks=true&timeoutSeconds=4&resourceVersion={revision} HTTP/1.1\r\nHost: a\r\n\r\n".encode()
    )
    stream, rest = conn.makefile("rb"), b""
    while stream.readline().strip():
        pass
    while size := int(stream.readline(), 16):
        *lines, rest = (rest + stream.read(size + 2)[:-2]).split(b"\n")
        if lines:
            ends.append(json.loads(lines[-1])["object"]["metadata"]["resourceVersion"])


def check(rig):
    rig.store()
    rig.make_pods_wide()
    cache = rig.cache(FULL)
    rig.cache(EDGE, "--edge", "--full-caches", url(FULL))
    revision = rig.put("/registry/pods/default/first", pod("first"))
    ends = {port: [] for port in (FULL, EDGE)}
    readers = [threading.Thread(target=chunk_ends, args=(port, revision, ends[port])) for port in ends]
    for reader in readers:
        reader.start()
    need(until(lambda: all(ends.values()), 3), "the watches did not begin")
    put = lambda name: field(2, field(2, field(1, f"/registry/pods/default/{name}") + field(2, pod(name, pad=5000))))
    dice = random.Random(1)
    size = lambda: 3 if dice.random() < 0.1 and not os.environ.get("CONTROL") else 1
    cache.send_signal(signal.SIGSTOP)
    calls(STORE, "KV/Txn", (b"".join(put(f"p{i}-{k}") for k in range(size())) for i in range(600)))
    cache.send_signal(signal.SIGCONT)
    for reader in readers:
        reader.join()

    def is_refused(revision):
        with begin(FULL, f"/api/v1/pods?watch=true&allowWatchBookmarks=true&resourceVersion={revision}") as answer:
            return b'"code":410' in answer.readline()

    faults = []
    for port, name in ((FULL, "from the cache"), (EDGE, "through the edge")):
        need(len(ends[port]) > 5, f"only {len(ends[port])} chunks came {name}")
        refused = sum(map(is_refused, ends[port]))
        faults += [f"{name}, a break after {refused} of {len(ends[port])} chunks would cost a relist"] * (refused > 0)
    return faults


main(check)
