"""Right: a running cache leaves its history only once most of the voters that it knows have, also behind an HTTP/2 proxy.

The cache reaches one member of three through HAProxy ($HAPROXY), which keeps its connections open. While the cache is paused, that member
is removed, and comes back empty and without --members. Lists must hold the cluster's pod or be refused. CONTROL=1 uses `mode tcp`.
"""

from alone import *
from etcdrig import Kv, launch, names

PROXY = BASE + 12


def check(rig):
    members = rig.three_stores()
    stray, good, _ = rig.stores
    mode, h2 = ("tcp", "") if os.environ.get("CONTROL") else ("http", "proto h2")
    (rig.dir / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 100\ndefaults\n mode {mode}\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen store\n bind 127.0.0.1:{PROXY} {h2}\n server one 127.0.0.1:{stray} {h2}\n"
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    Kv(good).put("/registry/pods/ns/a", pod("a"))
    rig.stores = [PROXY]
    cache = rig.cache(FULL)
    need(names(FULL) == ["a"], "the cache did not fill")
    cache.send_signal(signal.SIGSTOP)
    rig.run("member", "remove", f"s{stray}", "--endpoints", url(good))
    rig.kill(members[0])
    rig.spawn(stray, "store", "--data-dir", "stray"), rig.ready(stray)
    cache.send_signal(signal.SIGCONT)
    is_empty = until(lambda: names(FULL, timeout=5) == [], 10, 0.2)
    need(Kv(good).call("KV/Range", f1="/registry/pods/ns/a")[4] == 1, "the cluster lost its pod")
    return ["a consistent list is empty, although two of three members serve the pod"] * is_empty


main(check)
