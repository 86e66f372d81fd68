"""Right: a cache confirms no write of a stray etcd, whatever stands between them.

A cache reaches three etcd members through one address of HAProxy, which sends new work to the first member that is up. The first is
killed, the cache moves to the second, and the first comes back with --force-new-cluster. EMPTY=1 gives it an empty disk instead, and
CONTROL=1 restarts it as it was. With `mode tcp` only new connections reach it, such as those of large answers. HTTP=1 uses `mode http`,
with which all new calls do.
"""

import threading

from alone import *
from etcdrig import SIDE, Kv, etcd, healthy, launch, pb, spawn_etcd

PROXY = BASE + 3
MODE, PROTO = ("http", "proto h2") if os.environ.get("HTTP") else ("tcp", "")


def check(rig):
    members = etcd(rig, 3, "--advertise-client-urls", url(PROXY))
    stray, good, _ = ports = rig.stores
    (rig.dir / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 500\ndefaults\n mode {MODE}\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen etcd\n bind 127.0.0.1:{PROXY} {PROTO}\n"
        + "".join(f" server s{it} 127.0.0.1:{it} {PROTO} check inter 200 {'backup' * (it != stray)}\n" for it in ports)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    confirmed, is_over = set(), threading.Event()

    def write(nth):
        kv = Kv(SIDE)
        for count in range(10**9):
            if is_over.wait(0.02):
                return
            key = f"/w/{nth}-{count}"
            # A transaction that also reads a range gets a connection of its own.
            steps = [pb(f2=pb(f1=key))] + [pb(f1=pb(f1="/x/", f2="/x0"))] * (nth % 2)
            if kv.call("KV/Txn", f2=steps):
                confirmed.add(key)

    writers = [threading.Thread(target=write, args=[it], daemon=True) for it in range(8)]
    [it.start() for it in writers]
    need(until(lambda: len(confirmed) > 100, 30), "the cache takes no writes")
    rig.kill(members[0])
    before = len(confirmed)
    need(until(lambda: len(confirmed) > before + 200, 30), "the cache takes no writes without the first member")
    if os.environ.get("CONTROL"):
        spawn_etcd(rig, stray, ports)
    elif os.environ.get("EMPTY"):
        shutil.rmtree(rig.dir / f"e{stray}")
        spawn_etcd(rig, stray, [stray], "--listen-peer-urls", url(BASE + 4))
    else:
        spawn_etcd(rig, stray, [stray], "--force-new-cluster", "--listen-peer-urls", url(BASE + 4))
    healthy(stray)
    before = len(confirmed)
    time.sleep(5)
    is_over.set(), [it.join() for it in writers]
    lost = confirmed - {it[1].decode() for it in Kv(good).call("KV/Range", f1="/w/", f2="/w0").each(2)}
    print(len(confirmed) - before, "writes were confirmed after the member's return")
    return [f"the cluster lacks {len(lost)} of {len(confirmed)} confirmed writes"] * bool(lost)


main(check)
