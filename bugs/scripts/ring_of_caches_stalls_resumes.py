"""Right: a resume at an edge is served at once if the store has its events (docs/http-api.md, Resuming), also behind caches that name each other.

Two caches name each other and an inner cache, which follows the store. An edge follows the two. Nothing fails. Nodes resume at the edge, one at a
time, from before the caches' windows, which are short only to save time. CONTROL=1 has the two name only the inner cache.
"""

from etcdrig import SIDE, SIDE2, Kv
from alone import *

CONTROL = os.environ.get("CONTROL") == "1"
INNER, INNER_SIDE, NODES = BASE + 1, BASE + 2, 60


def check(rig):
    rig.store()
    kv = Kv(STORE)
    kv.put("/registry/pods/default/first", pod("first"))
    for port, side, upstream in (INNER, INNER_SIDE, [STORE]), (FULL, SIDE, [INNER_SIDE, SIDE2]), (FULL2, SIDE2, [INNER_SIDE, SIDE]):
        rig.stores = upstream[: 1 if CONTROL else 2]
        rig.cache(port, "--etcd-listen", f"127.0.0.1:{side}", "--window-age", "2s")
    rig.stores = [SIDE, SIDE2]
    rig.cache(EDGE, "--edge")
    revision = kv.put("/registry/pods/default/first", pod("first"))
    for node in range(NODES):
        kv.put(f"/registry/pods/default/missed{node}", pod(f"missed{node}", f"m{node}"))
    for _ in range(220):  # Until each has found the other running.
        kv.put("/registry/pods/default/first", pod("first"))
        time.sleep(0.1)

    def resume(node: int) -> tuple[float, bool]:
        began = time.monotonic()
        with begin(EDGE, f"/api/v1/pods?fieldSelector=spec.nodeName%3Dm{node}&watch=1&resourceVersion={revision}") as watch:
            is_served = b'"missed' in watch.readline()
        return time.monotonic() - began, is_served

    answers = [resume(node) for node in range(NODES)]
    if refused := sum(not is_served for _, is_served in answers):
        return [f"{refused} of {NODES} resumes were refused"]
    late = [took for took, _ in answers if took > 0.9]
    print(f"the longest wait was {max(answers)[0]:.1f} s")
    return [f"{len(late)} of {NODES} resumes stalled, for up to {max(late):.1f} s"] if sum(late) > 1.8 else []


main(check)
