"""Right: a cache confirms no write that a stray has taken, also behind an HTTP/2 proxy while the members are of 0.4.0 ($RELEASED).

The cache reaches each member through HAProxy ($HAPROXY). The member that takes its writes is removed, and comes back empty and without --members.
Without $RELEASED the members are of this release, and the proxy drops the header that 0.4.0 ignores. CONTROL=1: this release, with the header.
"""

import contextlib
import threading

from alone import *
from etcdrig import SIDE, Kv, launch

CONTROL = os.environ.get("CONTROL") == "1"
RELEASED = not CONTROL and os.environ.get("RELEASED")
PORTS, PROXY = [STORE, STORE + 1, STORE + 2], 12


def start(rig, port, *flags):
    return launch(rig, port, Path(RELEASED or TIDEMARK).resolve(), "store", "--listen", f"127.0.0.1:{port}", *flags)


def count_puts(port):
    lines = get(port, "/metrics")[1].decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if 'ut"' in line and "total" in line)


def check(rig):
    listed = ",".join(f"s{it}={url(it)}" for it in PORTS)
    members = {it: start(rig, it, "--data-dir", it, "--name", f"s{it}", "--members", listed) for it in PORTS}
    [rig.ready(it) for it in PORTS]
    drop = "" if CONTROL or RELEASED else " http-request del-header tidemark-run\n"
    config = "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
    config += "".join(f"listen s{it}\n bind 127.0.0.1:{it + PROXY} proto h2\n{drop} server one 127.0.0.1:{it} proto h2\n" for it in PORTS)
    (rig.dir / "haproxy.cfg").write_text(config)
    launch(rig, "haproxy", os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [it + PROXY for it in PORTS]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    time.sleep(1)
    before = {it: count_puts(it) for it in PORTS}
    [Kv(SIDE).put("/x", "") for _ in range(20)]
    good, _, doomed = sorted(PORTS, key=lambda it: count_puts(it) - before[it])
    confirmed, is_over = set(), threading.Event()

    def write():
        while not is_over.wait(0.02):
            key = f"/app/{os.urandom(8).hex()}".encode()
            with contextlib.suppress(OSError):
                if Kv(SIDE, 2).call("KV/Put", f1=key):
                    confirmed.add(key)

    writers = [threading.Thread(target=write, daemon=True) for _ in range(8)]
    [it.start() for it in writers]
    time.sleep(1)
    rig.run("member", "remove", f"s{doomed}", "--endpoints", url(good))
    rig.kill(members[doomed])
    start(rig, doomed, "--data-dir", "stray"), rig.ready(doomed)
    time.sleep(5)
    is_over.set(), [it.join() for it in writers]
    lost = confirmed - {it[1] for it in Kv(good).call("KV/Range", f1="/app/", f2="/app0").each(2)}
    return [f"the cluster lacks {len(lost)} of {len(confirmed)} puts that the cache confirmed"] if lost else []


main(check)
