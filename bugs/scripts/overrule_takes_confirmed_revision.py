"""Right: `overrule --revision` refuses a revision that the surviving data has reached, and the survivor's status shows how far that is.

Three members confirm a write at revision L, and are all killed. The leader comes back alone and shows L-1, so the operator overrules
with --revision L. An etcd watcher that had seen L resumes. It must be told "compacted". CONTROL=1 gives the lower revision that the member shows, which is refused.
"""

from alone import *
from etcdrig import Kv

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    members = rig.three_stores()
    port = next(p for p in rig.stores if (status := Kv(p).call("Maintenance/Status"))[4] == status[1, 2])
    last = [Kv(port).put(f"/k/{n}", "v") for n in range(5)][-1]
    rig.kill(*members)
    rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", ",".join(f"s{p}={url(p)}" for p in rig.stores))
    need(until(lambda: b"waiting for" in get(port, "/readyz", 2)[1], 20), "the survivor does not wait")
    shown = Kv(port).call("Maintenance/Status").revision
    given = shown if CONTROL else last
    done = subprocess.run(
        [TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(port), "--revision", str(given)],
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(f"  confirmed {last}, shown {shown}, given {given}: exit {done.returncode} {(done.stdout + done.stderr).strip()}")
    if done.returncode:
        need("--revision" in done.stderr, done.stderr)
        return []
    rig.ready(port)
    kv = Kv(port, 3)
    kv.watch("/k/", last + 1)
    Kv(port).put("/k/new", "v")
    crossed = bool(kv.receive().each(11))
    return [
        f"--revision {given} is taken although the survivor had confirmed it"
        + ", and a watcher of the old history resumes in the new one" * crossed
    ]


main(check)
