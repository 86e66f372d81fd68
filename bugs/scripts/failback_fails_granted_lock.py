"""Right: a Lock that a healthy etcd member grants is granted to its caller at the cache (etcd-api.md: Writes during a restart).

A cache reaches three etcd members through HAProxy in `mode http`, which sends all calls to the first member that is up. While the first
is down, a Lock begins to wait at the second. The first comes back as it was, and then the holder unlocks. CONTROL=1 leaves it down.
"""

from concurrent.futures import ThreadPoolExecutor

from alone import *
from etcdrig import SIDE, Kv, etcd, healthy, launch, spawn_etcd

PROXY, LOCK = BASE + 3, "/v3lockpb.Lock/Lock"


def check(rig):
    members = etcd(rig, 3, "--advertise-client-urls", url(PROXY))
    first, _, third = ports = rig.stores
    rig.kill(members[0])
    healthy(third)
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen etcd\n bind 127.0.0.1:{PROXY} proto h2\n"
        + "".join(f" server s{it} 127.0.0.1:{it} proto h2 check inter 200 {'backup' * (it != first)}\n" for it in ports)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    direct = Kv(third)
    keys = lambda: direct.call("KV/Range", f1="/l/", f2="/l0")[4]
    holder, waiter = (direct.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    held = direct.call(LOCK, f1="/l", f2=holder)[2]
    waiting = ThreadPoolExecutor().submit(Kv(SIDE).call, LOCK, f1="/l", f2=waiter)
    need(until(lambda: keys() == 2, 10), "the call does not wait")
    if not os.environ.get("CONTROL"):
        spawn_etcd(rig, first, ports, "--advertise-client-urls", url(PROXY))
        healthy(first)
    time.sleep(4)
    rig.ready(FULL)
    need(not waiting.done(), "the call ended before its turn")
    direct.call("/v3lockpb.Lock/Unlock", f1=held)
    if waiting.result():
        return []
    time.sleep(5)
    return [f"the Lock failed when its turn came, and 5 s later {keys()} key holds the lock, on its caller's lease"]


main(check)
