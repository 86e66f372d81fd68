"""A node cannot learn whether another node's object exists, or when it changed.

Cases, each on an edge, with a node's certificate only:
  status    the node gets two names that are not its own, one of which exists. --slice-bytes is 1MiB, the pod 100 KB
  metrics   default settings: it reads /metrics around those gets, and then again while the pod changes
CONTROL=1 asks a full cache in place of the edge.
"""

import os, time
from rig import BASE, TIDEMARK, Rig, json, main, need

STORE, CACHE = BASE, BASE + 3
KIND = [] if os.environ.get("CONTROL") == "1" else ["--edge"]
NODE, PODS = "node", "/api/v1/namespaces/default/pods"


def tls(name: str) -> list[str]:
    return ["--ca", "ca.crt", "--cert", f"{name}.crt", "--key", f"{name}.key"]


def put(rig: Rig, name: str, size: int) -> None:
    pod = {"metadata": {"name": name, "annotations": {"pad": os.urandom(size // 2).hex()}}, "spec": {"nodeName": "other"}}
    rig.run(
        TIDEMARK,
        "put",
        "--endpoints",
        f"https://127.0.0.1:{STORE}",
        *tls("admin"),
        f"/registry/pods/default/{name}",
        stdin=json.dumps(pod).encode(),
    )


def start(rig: Rig, *flags: str) -> None:
    rig.issue("member", "/O=tidemark:members/CN=member")
    rig.issue(NODE, "/CN=system:node:n1")
    store = rig.spawn("store", TIDEMARK, "store", "--data-dir", "store", "--listen", f"127.0.0.1:{STORE}", *tls("member"))
    rig.wait_ready("store", store, lambda: rig.call(STORE, "/readyz"))
    put(rig, "first", 10)
    cache = rig.spawn(
        "cache",
        TIDEMARK,
        "cache",
        *KIND,
        "--upstream",
        f"https://127.0.0.1:{STORE}",
        "--listen",
        f"127.0.0.1:{CACHE}",
        *tls("admin"),
        *flags,
    )
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))


def status(rig: Rig) -> list[str]:
    start(rig, "--slice-bytes", "1MiB")
    put(rig, "there", 100_000)
    there, absent = (rig.call(CACHE, f"{PODS}/{name}", user=NODE).status for name in ("there", "absent"))
    need(absent == 403, f"an absent name gave {absent}")
    return [] if there == absent else [f"another node's pod gave {there}, and a name that does not exist {absent}"]


def metrics(rig: Rig) -> list[str]:
    start(rig)
    put(rig, "there", 4000)

    def held() -> int:
        time.sleep(0.3)
        lines = rig.call(CACHE, "/metrics", user=NODE).body.decode().splitlines()
        return sum(int(float(line.split()[-1])) for line in lines if line.split()[0].endswith("slice_bytes"))

    def growth(step) -> int:
        before = held()
        step()
        return held() - before

    def get(name: str):
        return lambda: need(rig.call(CACHE, f"{PODS}/{name}", user=NODE).status == 403, f"{name} was not refused")

    growth(get("start"))
    absent, there = growth(get("other")), growth(get("there"))
    unasked, changed = growth(lambda: put(rig, "first", 4000)), growth(lambda: put(rig, "there", 6000))
    faults = []
    if there - absent > 2000:
        faults.append(
            f"after a 403, slice_bytes grew by {there} for another node's pod of 4 KB, and by {absent} for a name that does not exist"
        )
    if changed - unasked > 1000:
        faults.append(f"it then grew by {changed} when that pod changed, and by {unasked} when another did")
    return faults


main(status, metrics)
