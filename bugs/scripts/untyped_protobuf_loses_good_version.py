"""Right: the store keeps the last good version of a damaged pod through compaction, so that only its own node's list fails.

Pods are stored as protobuf whose envelope names no apiVersion, which the manual allows. n2's pod is overwritten with one whose spec is malformed.
The store is compacted, and a cache starts. n1's list must be served. CONTROL=1 names the apiVersion in the envelope.
The store refuses such a value, so it is written to one of 0.5.0 ($RELEASED), whose data this build takes over.
"""

from alone import *
from damage import old_data
from etcdrig import Kv, pb

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    with old_data(rig):
        kv = Kv(STORE)
        value = lambda name, spec: b"k8s\0" + pb(f1=pb(f1="v1" * CONTROL, f2="Pod"), f2=pb(f1=pb(f1=name), f2=spec))
        kv.put("/registry/pods/default/a", value("a", pb(f10="n1")))
        kv.put("/registry/pods/default/b", value("b", pb(f10="n2")))
        kv.put("/registry/pods/default/b", value("b", pb(f10="n2")[:-1]))
        kv.put("/other", "x")
        need(kv.call("KV/Compact", f1=kv.put("/other", "x")), "no compaction")
    rig.cache(FULL)
    own, other = (get(FULL, f"/api/v1/pods?fieldSelector=spec.nodeName%3D{node}") for node in ("n2", "n1"))
    need(own[0] == 500, f"the value is not damaged: {own}")
    print(f"  n1: {other[0]} {other[1][:300]}")
    return [f"n1's list gets {other[0]} because of n2's pod"] * (other[0] != 200)


main(check)
