"""Right: an edge whose link to the store carries 4 Mbit/s takes in one pod of 1.4 MB within 25 s, and serves again.

A full cache on an equal link takes 8 s. The fault: the edge drops the transfer after 1.5 s and starts it again, for about 50 s.
Meanwhile no node of that edge gets a consistent answer. CONTROL=1: the pod has 200 KB.
"""

import contextlib
import base64
import json
import os
import threading
import time

from alone import BASE, EDGE, FULL, STORE, begin, main, need, pod, until
from etcdrig import Kv, names
from thin_link import thin_link

SIZE = 200_000 if os.environ.get("CONTROL") == "1" else int(os.environ.get("SIZE", 1_400_000))
RATE = int(os.environ.get("RATE", 500_000))
OF = "/api/v1/pods?fieldSelector=spec.nodeName="


def agent(port: int, node: str) -> None:
    """Keeps asking for its pods, as an informer does."""
    while True:
        with contextlib.suppress(Exception):
            begin(port, f"{OF}{node}&watch=true&allowWatchBookmarks=true", 120).read()
        time.sleep(1)


def check(rig):
    rig.store()
    kv = Kv(STORE)
    for node in ("n1", "n2"):
        kv.put(f"/registry/pods/a/on-{node}", pod(f"on-{node}", node))
    moved = {}
    for port, link, flags in ((FULL, BASE + 1, ()), (EDGE, BASE + 2, ("--edge",))):
        moved[port], rig.stores = thin_link(link, STORE, RATE), [link]
        rig.cache(port, *flags)
        for node in ("n1", "n2"):
            need(names(port, OF + node) == [f"on-{node}"], "the first list failed")
            threading.Thread(target=agent, args=(port, node), daemon=True).start()
    time.sleep(1)
    noise = base64.b64encode(os.urandom(SIZE * 3 // 4)).decode()
    kv.put("/registry/pods/a/large", json.dumps({"metadata": {"annotations": {"a": noise}}, "spec": {"nodeName": "n1"}}))
    began = time.monotonic()
    need(until(lambda: names(FULL, OF + "n1") == ["large", "on-n1"], 40), "the full cache did not get the pod either")
    print(f"the full cache served the pod after {time.monotonic() - began:.1f} s")
    refused = 0
    while names(EDGE, OF + "n1") != ["large", "on-n1"] and time.monotonic() < began + 100:
        refused += names(EDGE, OF + "n2") is None
        time.sleep(0.5)
    took = time.monotonic() - began
    said = (
        f"the edge was without the pod for {took:.0f} s, fetched {moved[EDGE][0] / 1e6:.0f} MB, and refused {refused} lists of another node"
    )
    print(said)
    return [said] if took > 25 else []


main(check)
