"""Right: a kind that lies in the cache's etcd is not said to lie in another, and its continue tokens work at a restarted cache.

A program writes 100 config maps to etcd in each transaction, and the cache in front of kube-apiserver 1.37 is restarted up to 40 times.
CONTROL=1 writes the same config maps one at a time.
"""

import contextlib
import itertools
import os
from urllib.parse import quote

os.environ["KUBE"] = "1.37"
from etcdrig import Kv
from rig import *

MAPS = f"{DEFAULT}/configmaps"
VERDICT = 'resource="configmaps" why=kube-apiserver keeps it in another etcd'


def check(rig):
    rig.start()
    stop = threading.Event()

    def write():
        etcd = Kv(STORE)
        for number in itertools.count():
            values = [
                {"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": f"m{it}", "namespace": "default"}} for it in range(100)
            ]
            pairs = [(f"/registry/configmaps/default/m{at}", json.dumps(it | {"data": {"n": str(number)}})) for at, it in enumerate(values)]
            for batch in [[it] for it in pairs] if os.environ.get("CONTROL") == "1" else [pairs]:
                etcd.put_all(batch)
            if stop.wait(0.02):
                return

    threading.Thread(target=write, daemon=True).start()
    with contextlib.ExitStack() as stack:
        stack.callback(stop.set)
        end = time.monotonic() + 60
        for restarts in range(1, 41):
            first = until(
                lambda: (it := rig.call(CACHE, f"{MAPS}?limit=10")).headers["Tidemark-Revision"] and it.json()["items"] and it, 30
            )
            need(first, "the cache does not list from memory")
            rig.kill(rig.cache)
            rig.start_cache()
            rig.call(CACHE, MAPS)
            page = rig.call(CACHE, f"{MAPS}?limit=10&continue={quote(first.json()['metadata']['continue'])}")
            if VERDICT in (rig.dir / "cache.log").read_text():
                return [
                    f"after {restarts} restarts the cache says that config maps lie in another etcd, and a second page got {page.status}"
                ]
            if time.monotonic() > end:
                break
    return []


main(check)
