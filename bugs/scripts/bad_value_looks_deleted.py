"""A pod is rewritten with a trailing comma. Its node's next list fails and names the key. Without the pod, the node would stop it.

Nor may the bad value fail the list of pods that have no node, which it was never among. The same holds for caches that start after a compaction.
The store refuses such a value, so it is written to one of 0.5.0 ($RELEASED), whose data this build takes over.
A cache and an edge are asked afterwards. This build must refuse the same write, and keep the pod.
"""

from alone import EDGE, FULL, STORE, get, main, need, pod
from damage import old_data
from etcdrig import Kv, names

PODS = "/api/v1/pods?fieldSelector=spec.nodeName="
BAD = '{"spec": {"nodeName": "n1",}}'


def faults_at(name, port):
    faults = []
    status, body = get(port, PODS + "n1")
    if status != 500 or b"web/shop" not in body:
        faults.append(f"{name} answers the node with {status}, and {'with' if b'shop' in body else 'without'} its pod")
    if (status := get(port, PODS)[0]) != 200:
        faults.append(f"{name} answers the scheduler with {status}")
    return faults


def check(rig):
    with old_data(rig):
        rig.put("/registry/pods/web/shop", pod("shop"))
        rig.put("/registry/pods/web/waiting", pod("waiting", ""))
        rig.put("/registry/pods/web/shop", BAD)
        need(Kv(STORE).call("KV/Compact", f1=rig.put("/registry/pods/web/other", pod("other", "n2")), f2=1), "no compaction")
    rig.cache(FULL)
    rig.cache(EDGE, "--edge")
    faults = faults_at("a new cache", FULL) + faults_at("an edge", EDGE)
    rig.put("/registry/pods/web/shop", pod("shop"))
    if Kv(STORE).call("KV/Put", f1="/registry/pods/web/shop", f2=BAD) or names(FULL, PODS + "n1") != ["shop"]:
        faults.append("the store has taken the value, or lost the pod")
    return faults


main(check)
