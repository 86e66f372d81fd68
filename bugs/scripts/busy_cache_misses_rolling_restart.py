"""Right: a rolling restart makes no cache compare its state, however late the cache dials the restarted members.

The cache is paused while three members are restarted in turn, each once the last is ready. The store has 5 MB, and each link to the
cache carries 0.5 MB a second. Case `kill`: the members are killed, and not stopped. CONTROL=1: the cache is not paused.
"""

from alone import *
from etcdrig import Kv
from thin_link import thin_link

POD = "/api/v1/namespaces/a/pods/p0"


def check(rig):
    members, ports = rig.three_stores(), rig.stores
    Kv(STORE).put_all([(f"/registry/pods/a/p{i}", pod(f"p{i}", "n1", 5000)) for i in range(1000)])
    rig.stores = [BASE + 12, BASE + 13, BASE + 14]
    for link, port in zip(rig.stores, ports):
        thin_link(link, port, 5e5)
    cache = rig.cache(FULL)
    need(until(lambda: get(FULL, POD)[0] == 200, 30), "the cache does not serve")
    if os.environ.get("CONTROL") != "1":
        cache.send_signal(signal.SIGSTOP)
    for at in (0, 1, 2, 2, 1, 0):
        members[at].kill() if sys.argv[1:] == ["kill"] else members[at].terminate()
        members[at].wait()
        members[at] = rig.spawn(ports[at], *members[at].args[1:-2])
        rig.ready(ports[at])
    cache.send_signal(signal.SIGCONT)
    began = time.monotonic()
    need(until(lambda: get(FULL, POD)[0] == 200, 60), "the cache never served again")
    outage = f"served no consistent read for {time.monotonic() - began:.1f} s"
    print(f"the cache {outage}")
    return [f"the cache compared its whole state, and {outage}"] * ("comparing its state" in (rig.dir / f"{FULL}.log").read_text())


main(check)
