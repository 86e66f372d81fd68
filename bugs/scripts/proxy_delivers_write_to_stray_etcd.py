"""Right: a write that a cache confirms is in the cluster that the cache follows, also in front of etcd and behind an HTTP/2 proxy.

The cache reaches one etcd member of three through HAProxy ($HAPROXY), which dials again for up to 10 s. That member is killed, and a
put goes to the cache at once. The member is started with --force-new-cluster, while the two others go on. CONTROL=1 uses `mode tcp`.
"""

import threading

from alone import *
from etcdrig import ETCDS, SIDE, Kv, etcd, healthy, launch, spawn_etcd

STRAY, GOOD, PROXY = ETCDS[0], ETCDS[1], BASE + 2


def check(rig):
    members = etcd(rig, 3)
    mode, h2 = ("tcp", "") if os.environ.get("CONTROL") else ("http", "proto h2")
    (rig.dir / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 100\ndefaults\n mode {mode}\n retries 10\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen etcd\n bind 127.0.0.1:{PROXY} {h2}\n server one 127.0.0.1:{STRAY} {h2}\n"
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    clients, confirmed, is_over = [Kv(SIDE) for _ in range(32)], [], threading.Event()

    def write(nth, kv):
        for count in range(10**9):
            if is_over.wait(0.005 * nth):
                return
            if kv.call("KV/Put", f1=f"/w/{nth}-{count}"):
                confirmed.append(f"/w/{nth}-{count}")

    writers = [threading.Thread(target=write, args=it, daemon=True) for it in enumerate(clients, 1)]
    [it.start() for it in writers]
    need(until(lambda: len(confirmed) > 100, 30), "the cache takes no writes")
    rig.kill(members[0])
    spawn_etcd(rig, STRAY, [STRAY], "--force-new-cluster", "--listen-peer-urls", url(BASE + 3))
    healthy(STRAY), time.sleep(4)
    is_over.set(), [it.join() for it in writers]
    healthy(GOOD)
    lost = set(confirmed) - {it[1].decode() for it in Kv(GOOD).call("KV/Range", f1="/w/", f2="/w0").each(2)}
    return [f"the cluster lacks {len(lost)} of {len(confirmed)} confirmed puts"] * bool(lost)


main(check)
