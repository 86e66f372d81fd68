"""When an edge moves to a member that refuses one of its slices, it goes on serving the others.

Here the member's 256 indexes are in use, so it refuses one kind's owner slice. One prefix may declare only 16, so those are other tenants'.
"""

import signal
import time

from alone import BASE, EDGE, STORE, begin, get, main, metric, need, until, url

KIND = '[[collection]]\ngroup = "e.com"\nversion = "v1"\nkind = "K{0}"\nplural = "k{0}s"\nowner = "spec.host"\n'
OWN = "/apis/e.com/v1/k{}s?fieldSelector=spec.host=n1"
FLAGS = ("--edge", "--collections", "kinds.toml")
TENANT = ("--edge", "--collections", "others.toml", "--allow-empty-prefix")


def check(rig):
    (rig.dir / "kinds.toml").write_text(KIND.format(0))
    (rig.dir / "others.toml").write_text("".join(KIND.format(i) for i in range(1, 16)))
    first, second, _ = rig.three_stores()
    tenants = range(BASE + 30, BASE + 46)
    for port in tenants:
        rig.spawn(port, "cache", "--upstream", url(STORE + 1), *TENANT, "--prefix", f"/t{port}/", "--tenant", f"/t{port}/")
        rig.ready(port)
    paths = [*map(OWN.format, range(1, 16)), "/api/v1/pods?fieldSelector=spec.nodeName=n1"]
    others = [begin(port, f"/tenants/t{port}{path}&watch=true", 200) for port in tenants for path in paths]
    need(all(watch.status == 200 for watch in others), "the other edge's watches failed")
    second.send_signal(signal.SIGSTOP)  # So that the edge follows the first member.
    rig.spawn(EDGE, "cache", "--upstream", url(STORE, STORE + 1), *FLAGS)
    rig.ready(EDGE)
    need(until(lambda: get(EDGE, OWN.format(0))[0] == 200, 20), "the edge does not serve")
    second.send_signal(signal.SIGCONT)
    rig.ready(STORE + 1)
    time.sleep(1)
    need(metric(STORE, "tidemark_etcd_slices") > 0, "the edge does not follow the first member")
    rig.kill(first)
    rig.ready(STORE + 1)
    rig.put("/registry/other", "1")
    began = time.monotonic()
    until(lambda: get(EDGE, "/api/v1/nodes/n1")[0] == 404, 60, 0.5)
    took = round(time.monotonic() - began)
    print(f"  with a healthy store, the edge answered a get of an unrelated node after {took} s")
    need(took > 10 or get(EDGE, OWN.format(0))[0] == 421, "the member did not refuse the slice")
    return [f"one refused slice kept the edge from serving anybody for {took} s"] * (took > 10)


main(check)
