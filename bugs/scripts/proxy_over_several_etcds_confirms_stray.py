"""Right: behind an HTTP/2 proxy, a cache confirms no write of a stray. In front of etcd it may refuse the proxy at its start.

A cache reaches three etcd members through one address of HAProxy in `mode http`, which deals the calls out to all three. One member is
killed, and comes back on an empty disk as a cluster of its own. V (0 to 2) says which. It must not be the one that has
the cache's sentinel watch. CONTROL=1 restarts it as it was. FORCE=1 uses its disk and --force-new-cluster. STORE=1 uses Tidemark's store.
"""

import threading

from alone import *
from etcdrig import SIDE, Kv, etcd, healthy, launch, spawn_etcd

PROXY, IS_OURS = BASE + 3, os.environ.get("STORE")
HIDE = ["--advertise-client-urls", url(PROXY)] * bool(os.environ.get("HIDE"))
V = int(os.environ.get("V", 1))


def check(rig):
    members = rig.three_stores() if IS_OURS else etcd(rig, 3, *HIDE)
    ports = rig.stores
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n retries 3\n option redispatch 1\n timeout connect 1s\n timeout client 1h\n"
        f" timeout server 1h\nlisten etcd\n bind 127.0.0.1:{PROXY} proto h2\n balance roundrobin\n"
        + "".join(f" server s{it} 127.0.0.1:{it} proto h2\n" for it in ports)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    cache = rig.spawn(FULL, "cache", "--upstream", url(PROXY), "--etcd-listen", f"127.0.0.1:{SIDE}")
    need(until(lambda: cache.poll() is not None or get(FULL, "/readyz", 2)[0] == 200, 60), "the cache did not get ready")
    if cache.poll() is not None:
        need(not IS_OURS and "to several etcd members" in (rig.dir / f"{FULL}.log").read_text(), "the cache failed for another reason")
        print("the cache refused the proxy before it took any write")
        return []
    confirmed, is_over = {}, threading.Event()

    def write(nth):
        kv = Kv(SIDE)
        for count in range(10**9):
            if is_over.wait(0.02):
                return
            if answer := kv.call("KV/Put", f1=f"/w/{nth}-{count}"):
                confirmed[f"/w/{nth}-{count}"] = answer[1, 1]

    writers = [threading.Thread(target=write, args=[it], daemon=True) for it in range(8)]
    [it.start() for it in writers]
    need(until(lambda: len(confirmed) > 100, 30), "the cache takes no writes")
    stray, good = ports[V], ports[V - 1]
    if IS_OURS:
        rig.run("member", "remove", "--endpoints", url(good), f"s{stray}")
    rig.kill(members[V])
    time.sleep(3)
    if IS_OURS:
        rig.spawn(stray, "store", "--data-dir", "empty"), rig.ready(stray)
    elif os.environ.get("CONTROL"):
        spawn_etcd(rig, stray, ports), healthy(stray)
    elif os.environ.get("FORCE"):
        spawn_etcd(rig, stray, [stray], "--force-new-cluster", "--listen-peer-urls", url(BASE + 4)), healthy(stray)
    else:
        shutil.rmtree(rig.dir / f"e{stray}")
        spawn_etcd(rig, stray, [stray], "--listen-peer-urls", url(BASE + 4)), healthy(stray)
    time.sleep(8)
    is_over.set(), [it.join() for it in writers]
    answer = Kv(good).call("KV/Range", f1="/w/", f2="/w0")
    lost = set(confirmed) - {it[1].decode() for it in answer.each(2)}
    foreign = sum(confirmed[it] != answer[1, 1] for it in lost)
    print(len(confirmed), "puts were confirmed")
    return [f"the cluster lacks {len(lost)} of {len(confirmed)} confirmed puts; {foreign} of their answers had another cluster id"] * bool(
        lost
    )


main(check)
