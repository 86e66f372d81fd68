"""Right: a write that etcd "answers after the trusted process has gone fails with `Unavailable`" (etcd-api.md), whatever the answer.

As proxy_delivers_write_to_stray_etcd.py, but the puts carry a lease and the member comes back on an empty disk as its own cluster.
CONTROL=1 restarts the member as it was.
"""

from concurrent.futures import ThreadPoolExecutor

from alone import *
from etcdrig import ETCDS, SIDE, Kv, etcd, etcdctl, healthy, launch, spawn_etcd

STRAY, GOOD, PROXY = ETCDS[0], ETCDS[1], BASE + 2


def check(rig):
    members = etcd(rig, 3)
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n retries 10\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen etcd\n bind 127.0.0.1:{PROXY} proto h2\n server one 127.0.0.1:{STRAY} proto h2\n"
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    lease = Kv(SIDE).call("Lease/LeaseGrant", f1=600)[2]

    def put(nth):
        time.sleep(0.015 * nth)
        return etcdctl(SIDE, "--command-timeout=20s", "put", f"--lease={lease:x}", f"/w/{nth}", "v").stderr

    puts = ThreadPoolExecutor(40).map(put, range(40))
    time.sleep(0.3)
    rig.kill(members[0])
    if os.environ.get("CONTROL"):
        spawn_etcd(rig, STRAY, ETCDS)
    else:
        shutil.rmtree(rig.dir / f"e{STRAY}")
        spawn_etcd(rig, STRAY, [STRAY], "--listen-peer-urls", url(BASE + 3))
    wrong = sum("lease not found" in it for it in puts)
    healthy(GOOD)
    left = Kv(GOOD).call("Lease/LeaseTimeToLive", f1=lease)[3]
    need(left > 500, "the lease has ended")
    return [f'{wrong} of 40 puts were told "requested lease not found", and the lease has {left} s left'] * bool(wrong)


main(check)
