"""Right: a cache never serves from a stray, so it confirms no renewal of a lease that the store has revoked.

The store grew from one member to three under 0.5.0 ($RELEASED), and a lease was revoked. The first member comes back with its disk from before both, while the
other two are paused, and serves alone. The cache compares its 5 MB with that fork, over a link of 1 MB a second.
CONTROL=1: the first member comes back with its own disk, and the others are not paused.
"""

import contextlib

from alone import *
from etcdrig import SIDE, Kv
from thin_link import thin_link

A, B, C, LINKS = STORE, STORE + 1, STORE + 2, [BASE + 12, BASE + 13, BASE + 14]
MEMBERS = f"a={url(A)},b={url(B)},c={url(C)}"


def check(rig):
    start = lambda port, who, members, **how: rig.spawn(port, "store", "--data-dir", who, "--name", who, "--members", members, **how)
    first = start(A, "a", f"a={url(A)}", is_released=True)
    rig.ready(A)
    Kv(A).put_all([(f"/registry/pods/d/p{i}", pod(f"p{i}", "n1", 5000)) for i in range(1000)])
    lease = Kv(A).call("Lease/LeaseGrant", f1=600)[2]
    first.terminate(), first.wait()
    shutil.copytree(rig.dir / "a", rig.dir / "old")
    first, others = start(A, "a", f"a={url(A)}", is_released=True), []
    rig.ready(A)
    for port, who in ((B, "b"), (C, "c")):
        rig.run("member", "add", who, url(port), "--endpoints", url(A))
        others.append(start(port, who, MEMBERS, is_released=True))
        need(until(lambda: rig.run("member", "list", "--endpoints", url(A)).count("voter") == len(others) + 1, 30, 0.2), "no vote")
    first, *others = rig.upgrade_together(first, *others, members=MEMBERS)
    need(Kv(A).call("Lease/LeaseRevoke", f1=lease), "the lease was not revoked")
    Kv(A).put("/registry/pods/d/z", pod("z"))
    for link, port in zip(LINKS, (A, B, C)):
        thin_link(link, port, 1e6)
    rig.stores = LINKS
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")

    def is_renewed():
        with contextlib.suppress(OSError):
            answer = Kv(SIDE, 1).call("Lease/LeaseKeepAlive", f1=lease)
            return answer and answer[3] > 0

    need(not is_renewed(), "the lease lives")
    cache.send_signal(signal.SIGSTOP)
    rig.kill(first)
    if os.environ.get("CONTROL") != "1":
        [it.send_signal(signal.SIGSTOP) for it in others]
        shutil.rmtree(rig.dir / "a"), (rig.dir / "old").rename(rig.dir / "a")
    rig.founder.order(start(A, "a", MEMBERS if os.environ.get("CONTROL") == "1" else f"a={url(A)}"), "found", "--from-disk"), rig.ready(A)
    # The member's own clients take it past the cache's revision.
    [Kv(A).put("/other", "") for _ in range(5)]
    cache.send_signal(signal.SIGCONT)
    has_judged = lambda: "is not the one" in (rig.dir / f"{FULL}.log").read_text() or get(FULL, "/api/v1/pods?limit=1", 0.2)[0] == 200
    outcome = until(lambda: "renewed" if is_renewed() else has_judged(), 60)
    need(outcome, "the cache has neither refused the member nor served again")
    return ["the cache confirmed the renewal of a lease that the store had revoked"] * (outcome == "renewed")


main(check)
