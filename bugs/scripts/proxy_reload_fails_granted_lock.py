"""Right: a Lock that etcd grants is granted to its caller at the cache, if no server has failed (etcd-api.md: Locks and elections).

A cache reaches etcd through HAProxy in `mode http`. While a Lock waits at the cache, HAProxy is reloaded in the usual way (-sf), which
lets running calls finish. Then the holder unlocks. etcd runs throughout. CONTROL=1 leaves the reload out.
"""

from concurrent.futures import ThreadPoolExecutor

from alone import *
from etcdrig import ETCDS, SIDE, Kv, etcd, launch

PROXY, LOCK = BASE + 3, "/v3lockpb.Lock/Lock"


def check(rig):
    etcd(rig)
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen etcd\n bind 127.0.0.1:{PROXY} proto h2\n server one 127.0.0.1:{ETCDS[0]} proto h2\n"
    )
    haproxy = [os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg"]
    first = launch(rig, PROXY, *haproxy)
    rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    direct = Kv(ETCDS[0])
    keys = lambda: direct.call("KV/Range", f1="/l/", f2="/l0")[4]
    holder, waiter = (direct.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    held = direct.call(LOCK, f1="/l", f2=holder)[2]
    waiting = ThreadPoolExecutor().submit(Kv(SIDE).call, LOCK, f1="/l", f2=waiter)
    need(until(lambda: keys() == 2, 10), "the call does not wait")
    if not os.environ.get("CONTROL"):
        launch(rig, PROXY, *haproxy, "-sf", first.pid)
    time.sleep(4)
    need(not waiting.done(), "the call ended before its turn")
    direct.call("/v3lockpb.Lock/Unlock", f1=held)
    if waiting.result():
        return []
    time.sleep(5)
    return [f"the Lock failed when its turn came, and 5 s later {keys()} key holds the lock, on its caller's lease"]


main(check)
