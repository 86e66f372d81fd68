"""Right: a Lock that an etcd member of the cluster grants is granted to its caller at the cache (etcd-api.md: Writes during a restart).

A Lock waits at a cache that names a TCP balancer over three etcd members (DIRECT=1: the members). The member that the call watches is sent
SIGTERM, on which etcd lets running calls finish, and the holder unlocks. CONTROL=1 leaves the signal out.
"""

from concurrent.futures import ThreadPoolExecutor

from alone import *
from etcdrig import SIDE, Kv, etcd, launch

PROXY, LOCK = BASE + 3, "/v3lockpb.Lock/Lock"


def watch_streams(port):
    lines = get(port, "/metrics")[1].decode().splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith('grpc_server_started_total{grpc_method="Watch"'))


def check(rig):
    members, ports = etcd(rig, 3), rig.stores
    if not os.environ.get("DIRECT"):
        (rig.dir / "haproxy.cfg").write_text(
            "global\n nbthread 1\n maxconn 500\ndefaults\n mode tcp\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
            f"listen etcd\n balance roundrobin\n bind 127.0.0.1:{PROXY}\n"
            + "".join(f" server s{it} 127.0.0.1:{it} check inter 200\n" for it in ports)
        )
        launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
        rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    first = Kv(ports[0])
    holder, waiter = (first.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    first.put(f"/l/{holder:x}", "", holder)
    before = {it: watch_streams(it) for it in ports}
    waiting = ThreadPoolExecutor().submit(Kv(SIDE).call, LOCK, f1="/l", f2=waiter)
    keys = lambda kv: kv.call("KV/Range", f1="/l/", f2="/l0")[4]
    need(until(lambda: keys(first) == 2, 10), "the call does not wait")
    watched = lambda: [it for it in ports if watch_streams(it) > before[it]]
    need(until(watched, 10), "the call watches no member")
    busy = watched()[0]
    other = Kv(next(it for it in ports if it != busy))
    if not os.environ.get("CONTROL"):
        members[ports.index(busy)].terminate()
    time.sleep(1.5)
    need(not waiting.done(), "the call ended before its turn")
    other.call("Lease/LeaseRevoke", f1=holder)
    if waiting.result():
        return []
    time.sleep(5)
    return [f"the Lock failed when its turn came, and 5 s later {keys(other)} key holds the lock, on its caller's lease"]


main(check)
