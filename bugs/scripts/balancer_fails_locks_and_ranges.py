"""Right: a cache whose --upstream is a TCP balancer in front of healthy caches passes on every call, as 0.4.0 does (E3).

One store, caches A and B behind HAProxy (`balance leastconn`), and a third cache behind that. B is stopped for a
moment, so the third cache and 40 idle clients sit on A. B is back, and every new connection goes to it. All servers are healthy.
CONTROL=1: B stays down. BALANCE=backup: B is the primary and A its backup, with no other clients.
"""

from alone import *
from etcdrig import SIDE, SIDE2, Kv, etcdctl, launch

PROXY, LAST, LAST_SIDE = BASE + 2, BASE + 10, BASE + 11
BACKUP = os.environ.get("BALANCE") == "backup"


def check(rig):
    rig.store()
    rig.put("/registry/pods/a/p", pod("p"))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    b = rig.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}")
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 1000\ndefaults\n mode tcp\n retries 3\n option redispatch 1\n timeout connect 1s\n timeout client 1h\n"
        f" timeout server 1h\nlisten caches\n bind 127.0.0.1:{PROXY}\n balance leastconn\n default-server check inter 200ms fall 1 rise 1\n"
        f" server a 127.0.0.1:{SIDE} {'backup' * BACKUP}\n server b 127.0.0.1:{SIDE2}\n"
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    rig.cache(LAST, "--etcd-listen", f"127.0.0.1:{LAST_SIDE}")
    b.terminate(), b.wait(), time.sleep(1)
    clients = [Kv(PROXY) for _ in range(0 if BACKUP else 40)]
    [it.call("KV/Range", f1="/registry/pods/a/p") for it in clients]
    need(until(lambda: get(LAST, "/api/v1/pods")[0] == 200, 20), "the third cache does not serve")
    rig.stores = [STORE]
    if not os.environ.get("CONTROL"):
        rig.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}")
    time.sleep(2)
    faults = []
    for call in ("put /w/a v", "get --prefix /w/", "get --prefix /registry/pods/", "del --prefix --prev-kv /w/"):
        began = time.monotonic()
        done = etcdctl(LAST_SIDE, "--command-timeout=15s", *call.split())
        error = done.stderr.splitlines()[-1] if done.returncode else ""
        print(f"{call}: {time.monotonic() - began:.2f} s {error}", flush=True)
        faults += [f"`{call}` fails"] * bool(error)
    lease = Kv(STORE).call("Lease/LeaseGrant", f1=600)[2]
    faults += ["Lock of a free lock fails"] * (not Kv(LAST_SIDE).call("/v3lockpb.Lock/Lock", f1="free", f2=lease))
    print("/readyz", [get(it, "/readyz")[0] for it in (STORE, FULL, FULL2, LAST)], "list", get(LAST, "/api/v1/pods")[0])
    return faults


main(check)
