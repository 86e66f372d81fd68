"""Right: `collections move` "refuses a copy that is not exact" (docs/collections.md), so an object on a lease still ends with that lease.

A pod is on a lease. The keys are copied to /blue/ by a get and a put, as the manual's steps allow, and the clients are moved. The move may
refuse. Otherwise the pod must be gone once its lease is revoked. CONTROL=1 copies the lease too.
"""

from etcdrig import FULL, STORE, Kv, end_of, main, names, need, pod, url
from operator_rig import CONTROL, tool

BLUE = ["--prefix", "/blue/", "--tenant", "/blue/"]


def check(rig):
    rig.store()
    kv = Kv(STORE)
    lease = kv.call("Lease/LeaseGrant", f1=600)[2]
    kv.put("/registry/pods/default/lasting", pod("lasting"))
    kv.put("/registry/pods/default/leased", pod("leased"), lease)
    rig.run("collections", "apply", *BLUE, "--endpoints", url(STORE))
    for pair in kv.call("KV/Range", f1="/registry/pods/", f2=end_of("/registry/pods/")).each(2):
        kv.put(pair[1].replace(b"/registry/", b"/blue/"), pair[5], pair[6] if CONTROL else 0)
    if tool(rig, "collections", "move", "--from", "/registry/", "--to", "/blue/", "--endpoints", url(STORE))[0]:
        need(not CONTROL, "an exact copy was refused")
        return []
    rig.cache(FULL, "--prefix", "/blue/")
    need(names(FULL) == ["lasting", "leased"], "the new prefix does not serve the pods")
    need(kv.call("Lease/LeaseRevoke", f1=lease), "the revocation failed")
    need(listed := names(FULL), "the list failed")
    return [f"the move took the copy for exact, and a pod outlives its lease: {listed}"] if "leased" in listed else []


main(check)
