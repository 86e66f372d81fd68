"""Right: DELETE /api/v1/namespaces gets 405 and deletes nothing, as on kube-apiserver, where namespaces have no deletecollection.

CONTROL=1 names one namespace.
"""

from alone import FULL, main, need
from plain_use import CONTROL, apply, call, must, served

ALL = "/api/v1/namespaces"


def check(rig):
    rig.store()
    rig.cache(FULL)
    need(apply(rig, more='[[collection]]\nplural = "namespaces"\n').returncode == 0, "not declared")
    served(ALL + "?limit=1")
    for name in ("prod", "staging", "scratch"):
        must("POST", ALL, {"metadata": {"name": name, "labels": {"team": "a"}}})
    status, _ = call("DELETE", ALL + "/scratch" if CONTROL else ALL)
    if call("GET", ALL + "/prod")[1].get("metadata", {}).get("labels"):
        return []
    return [f"the answer is {status}, and {[it['metadata']['name'] for it in must('GET', ALL)['items']]} are left"]


main(check)
