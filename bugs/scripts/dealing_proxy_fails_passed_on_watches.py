"""Right: behind an HTTP/2 proxy over healthy members, a cache passes watches on (etcd-api.md: Writes during a restart; Watches).

HAProxy in `mode http` deals calls out to three members in turn. No fault happens. Each of 30 streams watches a key outside --prefix.
CONTROL=1 uses `mode tcp`.
"""

from alone import *
from etcdrig import SIDE, Kv, launch

PROXY = BASE + 3
MODE, PROTO = ("tcp", "") if os.environ.get("CONTROL") else ("http", "proto h2")


def check(rig):
    rig.three_stores()
    (rig.dir / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 500\ndefaults\n mode {MODE}\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen store\n balance roundrobin\n bind 127.0.0.1:{PROXY} {PROTO}\n"
        + "".join(f" server s{it} 127.0.0.1:{it} {PROTO}\n" for it in rig.stores)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    failed = 0
    for _ in range(30):
        failed += not Kv(SIDE).watch("/elsewhere/")
        time.sleep(0.1)
    return [f"{failed} of 30 watches failed"] * bool(failed)


main(check)
