"""Right: with only the Kubernetes API, a consistent list comes from memory within a few seconds (docs/managed-kubernetes.md).

A client writes a config map in an otherwise idle cluster, and then lists them, four times. CONTROL=1 writes another kind in between.
"""

import os

os.environ["KUBE"] = "1.37"
from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    start_cluster(rig)
    start_cache(rig)
    from_memory(rig, CACHE, MAPS)
    for number in range(4):
        # The last list may have passed by kube-apiserver's own write, which recurs every 10 s.
        time.sleep(11)
        rig.write(MAPS, {"metadata": {"name": f"m{number}"}})
        if CONTROL:
            rig.write(f"{DEFAULT}/serviceaccounts", {"metadata": {"name": f"s{number}"}})
        began, answer = time.monotonic(), read(rig, CACHE, MAPS)
        need(answer.status == 200, f"the list got {answer.status}")
        if not answer.headers["Tidemark-Revision"]:
            return [f"a list after etcd's last write was forwarded after {time.monotonic() - began:.1f} s"]
    return []


main(check)
