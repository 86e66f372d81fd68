"""A cache whose --prefix holds no object, while the store has objects elsewhere, must refuse. It may not list nothing.

The pods lie under /zone/pods/ and the prefix is the default. 600 other keys lie directly in /zone/, and sort before the pods.
CONTROL=1 has 400 of those.
"""

from alone import *
from etcdrig import Kv, names


def check(rig):
    rig.store()
    store = Kv(STORE)
    store.put("/zone/pods/default/a", pod("a"))
    store.put_all([(f"/zone/lock-{i:04}", "") for i in range(400 if os.environ.get("CONTROL") == "1" else 600)])
    ports = {"cache": FULL, "edge": EDGE}
    for port in ports.values():
        rig.spawn(port, "cache", "--upstream", url(STORE), *["--edge"] * (port == EDGE))
        need(until(lambda: get(port, "/livez")[0] == 200, 20), "a cache did not start")
    time.sleep(3)
    path = "/api/v1/pods?fieldSelector=spec.nodeName=n1"
    return [f"the {name} lists no pods with a 200" for name, port in ports.items() if names(port, path, 5) == []]


main(check)
