"""A client that lists and then only watches ends up with what a new list gives, or is told "too old". So does one that reads pages.

The clients are moved to another prefix, the caches restart in turn with it, and then all go back. CONTROL=1: the prefix stays the same.
"""

from alone import *
from informer import faults_of_resume, listed, move

PODS = "/api/v1/pods?fieldSelector=spec.nodeName=n1"
NEW = "/registry/" if os.environ.get("CONTROL") == "1" else "/moved/"


def check(rig):
    rig.store()
    for key in ("/registry/pods/a/one", "/registry/pods/a/two", "/moved/pods/a/three"):
        rig.put(key, pod(key.rpartition("/")[2]))
    full, edge = rig.cache(FULL), rig.cache(EDGE, "--edge")
    before, token = listed(FULL, PODS), json.loads(get(FULL, PODS + "&limit=1")[1])["metadata"]["continue"]
    need(before, "the first list was refused")

    rig.kill(full)
    if NEW != "/registry/":
        move(rig, "/registry/", NEW)
    full = rig.cache(FULL, "--prefix", NEW)
    faults = faults_of_resume("from before the change", FULL, PODS, before)
    status, body = get(FULL, f"{PODS}&limit=1&continue={token}")
    print(f"a later page got {status}")
    if status == 200 and b'"two"' not in body:
        faults.append(f"a later page came from the other prefix: {body[:200]}")
    rig.put("/registry/pods/a/four", pod("four"))
    faults += faults_of_resume("from an edge that has not restarted yet", FULL, PODS, listed(EDGE, PODS))

    moved = listed(FULL, PODS)
    need(moved, "the new prefix is not served")
    rig.kill(full, edge)
    if NEW != "/registry/":
        move(rig, NEW, "/registry/")
    rig.cache(EDGE, "--edge")
    return faults + faults_of_resume("after the change was undone", EDGE, PODS, moved)


main(check)
