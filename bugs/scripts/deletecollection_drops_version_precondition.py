"""Right: a deletecollection with no body and ?resourceVersion=OLD deletes no object that is newer. kube-apiserver 1.37 answers 409.

With no body, kube-apiserver reads the query as DeleteOptions too, so the version is each deletion's precondition.
Tidemark's own delete of one object refuses that option. CONTROL=1 sends the precondition in the body.
"""

from alone import FULL, main
from plain_use import CONTROL, call, must

MAPS = "/api/v1/namespaces/default/configmaps"


def check(rig):
    rig.store()
    rig.cache(FULL)
    seen = must("POST", MAPS, {"metadata": {"name": "a"}})["metadata"]["resourceVersion"]
    must("PUT", MAPS + "/a", {"metadata": {"name": "a"}, "data": {"new": "1"}})
    if CONTROL:
        status, _ = call("DELETE", MAPS, {"preconditions": {"resourceVersion": seen}})
    else:
        status, _ = call("DELETE", f"{MAPS}?resourceVersion={seen}")
    return [] if must("GET", MAPS)["items"] else [f"the answer is {status}, and the newer object is gone"]


main(check)
