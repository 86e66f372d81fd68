"""Right: callers that wait for a lock at a cache hold up no other write, and end no lease that is being renewed.

A cache reaches the store through HAProxy in `mode http`, which by default allows 100 streams on a connection. One client holds
a lock at the cache and renews its lease of 5 s there. 60 others wait for the lock. Nothing fails.
UPSTREAM=etcd takes etcd with `--max-concurrent-streams 100`, and no proxy. CONTROL=1 has 40 wait. WAITERS sets their number.
"""

import threading
from concurrent.futures import ThreadPoolExecutor, wait as await_all

from alone import *
from etcdrig import SIDE, Kv, etcd, launch

PROXY, LOCK = BASE + 3, "/v3lockpb.Lock/Lock"
WAITERS = int(os.environ.get("WAITERS", 40 if os.environ.get("CONTROL") == "1" else 60))
threading.excepthook = lambda _: None  # Calls that are still under way break at the end.


def check(rig):
    if os.environ.get("UPSTREAM") == "etcd":
        etcd(rig, 1, "--max-concurrent-streams", 100)
        direct = rig.stores[0]
    else:
        rig.store()
        (rig.dir / "haproxy.cfg").write_text(
            "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
            f"listen store\n bind 127.0.0.1:{PROXY} proto h2\n server one 127.0.0.1:{STORE} proto h2\n"
        )
        launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
        rig.stores, direct = [PROXY], STORE
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    leases = [Kv(direct).call("Lease/LeaseGrant", f1=600)[2] for _ in range(WAITERS)]
    holder = Kv(SIDE).call("Lease/LeaseGrant", f1=5)[2]
    key = Kv(SIDE).call(LOCK, f1="/l", f2=holder)[2]

    def renew():
        Kv(SIDE).call("Lease/LeaseKeepAlive", f1=holder)

    def keep_renewing():
        while True:
            threading.Thread(target=renew, daemon=True).start()
            time.sleep(0.5)

    def wait(lease):
        Kv(SIDE).call(LOCK, f1="/l", f2=lease)

    threading.Thread(target=keep_renewing, daemon=True).start()
    for lease in leases:
        threading.Thread(target=wait, args=[lease], daemon=True).start()
    time.sleep(3)
    need(Kv(direct).call("KV/Range", f1="/l/", f2="/l0")[4] > min(WAITERS, 90), "the calls do not wait")
    began, faults = time.monotonic(), []
    put = ThreadPoolExecutor().submit(Kv(SIDE).call, "KV/Put", f1="/registry/other", f2="v")
    answer = await_all([put], 15).done and put.result()
    took = time.monotonic() - began
    if not answer or took > 3:
        faults.append(f"a put at the cache {'took' if answer else 'had no success after'} {took:.0f} s")
    time.sleep(max(0, 8 - took))
    if not Kv(direct).call("KV/Range", f1=key)[4]:
        faults.append("the holder lost its lease and its lock, although it sent a renewal twice a second")
    if faults:
        print(f"  the cache's /readyz says {get(FULL, '/readyz')[0]}")
    return faults


main(check)
