"""Right: a cache gets ready behind an HTTP/2 proxy that deals its calls out to several healthy caches, as it did in 0.4.0.

HAProxy in `mode http` deals round robin over three caches of one store (CACHES, BALANCE). Nothing fails. A cache is started
behind it up to three times. CONTROL=1 takes `mode tcp`.
"""

from alone import *
from etcdrig import launch

PROXY, PATIENCE = BASE + 3, int(os.environ.get("PATIENCE", 30))
SIDES = [BASE + 12 + it for it in range(int(os.environ.get("CACHES", 3)))]
MODE, PROTO = ("tcp", "") if os.environ.get("CONTROL") == "1" else ("http", "proto h2")


def check(rig):
    rig.store()
    for port in SIDES:
        rig.cache(port + 4, "--etcd-listen", f"127.0.0.1:{port}")
    (rig.dir / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 100\ndefaults\n mode {MODE}\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen caches\n balance {os.environ.get('BALANCE', 'roundrobin')}\n bind 127.0.0.1:{PROXY} {PROTO}\n"
        + "".join(f" server s{it} 127.0.0.1:{it} {PROTO}\n" for it in SIDES)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    for _ in range(3):
        cache = rig.spawn(FULL, "cache", "--upstream", url(PROXY))
        if not until(lambda: get(FULL, "/readyz", 2)[0] == 200, PATIENCE):
            said = (rig.dir / f"{FULL}.log").read_text().splitlines()[-1].split(": ", 1)[-1]
            return [f"the cache is not ready after {PATIENCE} s, and its log says: {said}"]
        rig.kill(cache)
    return []


main(check)
