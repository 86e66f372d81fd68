"""A collection that was small when an edge fetched it, and has grown since, does not take the room of the nodes' slices.

Clients list all pods on an edge, and each begins before the last has read its answer. Meanwhile the pods grow from one to eight times the
edge's --slice-bytes. Then a node asks for its own pods. CONTROL=1 reads each list at once.
"""

from alone import *
from etcdrig import Kv


def check(rig):
    rig.store()
    kv, unread = Kv(STORE), []
    kv.put("/registry/pods/a/first", pod("first"))
    rig.cache(FULL)
    rig.cache(EDGE, "--edge", "--full-caches", url(FULL), "--slice-bytes", "8MiB")
    get(EDGE, "/api/v1/pods")
    for step in range(16):
        for i in range(4):
            kv.put(f"/registry/pods/a/p{step}-{i}", pod(f"p{step}-{i}", "elsewhere", 1 << 20))
        unread.append(begin(EDGE, "/api/v1/pods"))
        while len(unread) > (0 if os.environ.get("CONTROL") else 1):
            unread.pop(0).read()
    time.sleep(1)
    status, held = get(EDGE, "/api/v1/pods?fieldSelector=spec.nodeName=n1")[0], metric(EDGE, "tidemark_cache_slice_bytes")
    print(f"  the edge holds {held / 2**20:.1f} MiB of slices, and the node got {status}")
    return [f"the edge holds {held / 2**20:.0f} MiB, and a node's list got {status}"] * (status != 200 or held > 16 << 20)


main(check)
