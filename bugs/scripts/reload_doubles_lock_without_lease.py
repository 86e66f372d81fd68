"""Right: a Lock with lease 0 gets the lock when its turn comes, and leaves no other key (etcd-api.md: Locks and elections).

A cache reaches etcd through HAProxy in `mode http`, which is reloaded while the Lock waits. Then the holder unlocks.
CONTROL=1 leaves the reload out.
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
    held = direct.call(LOCK, f1="/l", f2=direct.call("Lease/LeaseGrant", f1=600)[2])[2]
    waiting = ThreadPoolExecutor().submit(Kv(SIDE, 100).call, LOCK, f1="/l")
    need(until(lambda: keys() == 2, 10), "the call does not wait")
    if not os.environ.get("CONTROL"):
        launch(rig, PROXY, *haproxy, "-sf", first.pid)
    time.sleep(4)
    need(not waiting.done(), "the call ended before its turn")
    direct.call("/v3lockpb.Lock/Unlock", f1=held)
    if until(waiting.done, 15):
        return [] if waiting.result() else ["the Lock failed when its turn came"]
    return [f"15 s after its turn came the Lock still waits, behind its own first key: the line has {keys()} keys"]


main(check)
