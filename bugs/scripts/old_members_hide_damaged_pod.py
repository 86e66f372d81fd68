"""During an upgrade an edge treats a damaged pod as a full cache does: its node's list fails, and heals when the key is deleted.

The store runs 0.5.0 ($RELEASED), and the caches $TIDEMARK. A pod on n1 is overwritten with one whose spec is a string (encoded twice). Cases (both by default):
  hidden   an edge that first reads n1's pods afterwards must not answer 200 without it
  ghost    an edge that follows n1 must serve it again after the key is deleted
"""

from alone import *

OLD = Path(os.environ["RELEASED"]).resolve()
KEY = "/registry/pods/default/web"


def pods(port, node):
    status, body = get(port, f"/api/v1/pods?fieldSelector=spec.nodeName={node}")
    return status, [it["metadata"]["name"] for it in json.loads(body).get("items", [])]


def check(rig):
    rig.program_for_puts = os.environ["RELEASED"]
    cases = sys.argv[1:] or ["hidden", "ghost"]
    need(OLD.is_file(), f"there is no {OLD}")
    with open(rig.dir / f"{STORE}.log", "ab") as log:
        argv = [OLD, "store", "--data-dir", "store", "--listen", f"127.0.0.1:{STORE}"]
        rig.processes.append(subprocess.Popen(argv, cwd=rig.dir, stdout=log, stderr=log))
    rig.ready(STORE)
    rig.put(KEY, pod("web", "n1"))
    rig.put("/registry/pods/default/other", pod("other", "n2"))
    rig.cache(FULL)
    for port in EDGE, EDGE2:
        rig.cache(port, "--edge", "--full-caches", url(FULL))
    need(pods(EDGE2, "n1") == (200, ["web"]) and pods(EDGE2, "n2") == (200, ["other"]), "the good pods were not listed")
    rig.put(KEY, json.dumps({"kind": "Pod", "spec": json.dumps({"nodeName": "n1"})}))
    need(pods(FULL, "n1")[0] == 500, "the full cache took the value for a pod")
    faults = []
    if "hidden" in cases and (answer := pods(EDGE, "n1"))[0] != 500:
        faults.append(f"n1's list is {answer} at the edge, and a 500 at the full cache")
    pods(EDGE2, "n1")
    rig.client("delete", "--force", KEY)
    need(pods(FULL, "n1") == (200, []), "the full cache did not heal")
    seconds = int(os.environ.get("SECONDS_TO_HEAL", 30))
    lists = lambda: [pods(EDGE2, node)[0] for node in ("n1", "n2")]
    if "ghost" in cases and not until(lambda: lists() == [200, 200], seconds, 0.5):
        faults.append(f"{seconds} s after the key was deleted, the lists of n1 and n2 at the edge are still {lists()}")
    return faults


main(check)
