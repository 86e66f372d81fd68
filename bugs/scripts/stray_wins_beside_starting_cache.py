"""A cache or an edge with `--upstream CACHE,MEMBER` must list the cluster's pods or refuse, also if that member is a stray.

One of three members is removed, and comes back empty as a cluster of its own. The other two pause for 4 s. Meanwhile an inner
cache starts, which names all three and rightly waits. An outer cache and an edge name the inner cache and the stray.
CONTROL=1 leaves the pause out.
"""

from etcdrig import SIDE, Kv, names
from alone import *


def check(rig):
    members = rig.three_stores()
    stray, good = rig.stores[:2]
    Kv(good).put_all([(f"/registry/pods/ns/p{i}", pod(f"p{i}")) for i in range(10)])
    rig.run("member", "remove", f"s{stray}", "--endpoints", url(good))
    rig.kill(members[0])
    rig.spawn(stray, "store", "--data-dir", "stray")
    rig.ready(stray)
    Kv(stray).put("/registry/pods/ns/stray", pod("stray"))
    paused = [] if os.environ.get("CONTROL") else members[1:]
    [member.send_signal(signal.SIGSTOP) for member in paused]
    rig.spawn(FULL, "cache", "--upstream", url(*rig.stores), "--etcd-listen", f"127.0.0.1:{SIDE}")
    need(until(lambda: get(FULL, "/livez" if paused else "/readyz", 2)[0] == 200, 20), "the inner cache did not start")
    outer = {"the cache": (FULL2,), "the edge": (EDGE, "--edge")}
    for port, *flags in outer.values():
        rig.spawn(port, "cache", "--upstream", url(SIDE, stray), *flags)
    time.sleep(4)
    [member.send_signal(signal.SIGCONT) for member in paused]
    need(until(lambda: len(names(FULL) or []) == 10, 30), "the inner cache does not list the pods")
    time.sleep(15)
    listed = {name: names(port, "/api/v1/pods?fieldSelector=spec.nodeName=n1", 5) for name, (port, *_) in outer.items()}
    return [
        f"15 s after the pause {name} lists {pods}, and the cluster has 10 pods"
        for name, pods in listed.items()
        if pods is not None and len(pods) != 10
    ]


main(check)
