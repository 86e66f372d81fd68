"""A cache with `--upstream CACHE,MEMBER` must not take a stray's history from that cache, against a healthy member of the real cluster.

The inner cache names one address, where a removed member has come back empty. Four outer caches name it and a healthy member,
whose first answers are 1 s late. Each must list the cluster's pods, or refuse. CONTROL=1 points the inner cache at a healthy member.
"""

from etcdrig import SIDE, Kv, names
from alone import *

OUTER = range(BASE + 10, BASE + 14)


def check(rig):
    members = rig.three_stores()
    stray, good, other = rig.stores
    Kv(good).put_all([(f"/registry/pods/ns/p{i}", pod(f"p{i}")) for i in range(10)])
    rig.run("member", "remove", f"s{stray}", "--endpoints", url(good))
    rig.kill(members[0])
    rig.spawn(stray, "store", "--data-dir", "stray")
    rig.ready(stray)
    Kv(stray).put("/registry/pods/ns/stray", pod("stray"))
    rig.stores = [other if os.environ.get("CONTROL") else stray]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    members[1].send_signal(signal.SIGSTOP)
    for port in OUTER:
        rig.spawn(port, "cache", "--upstream", url(SIDE, good))
    time.sleep(1)
    members[1].send_signal(signal.SIGCONT)
    time.sleep(15)
    listed = [names(port, timeout=4) for port in OUTER]
    print("  pods listed by each:", [pods and len(pods) for pods in listed])
    wrong = [pods for pods in listed if pods is not None and len(pods) != 10]
    return (
        [f"{len(wrong)} of {len(OUTER)} caches answer a consistent list with {wrong[0]}, and their healthy member has 10 pods"]
        if wrong
        else []
    )


main(check)
