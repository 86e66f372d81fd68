"""Right: a cache refuses a server of 0.4.0 ($OLD) by name, and confirms no write that one has taken behind an HTTP/2 proxy.

The cache reaches each member through HAProxy ($HAPROXY).
First the store is of 0.4.0. The cache must exit and say why, and the store keeps its data.
Then the store is of this release. The member that takes the cache's writes is removed, and comes back as an empty store of 0.4.0.
"""

import contextlib
import threading

from alone import *
from etcdrig import SIDE, Kv, launch

OLD = os.environ["OLD"]
PORTS, PROXY = [STORE, STORE + 1, STORE + 2], 12


def start(rig, binary, port, *flags):
    return launch(rig, port, Path(binary).resolve(), "store", "--listen", f"127.0.0.1:{port}", *flags)


def count_puts(port):
    lines = get(port, "/metrics")[1].decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if 'ut"' in line and "total" in line)


def start_proxies(rig, ports):
    config = "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
    config += "".join(f"listen s{it}\n bind 127.0.0.1:{it + PROXY} proto h2\n server one 127.0.0.1:{it} proto h2\n" for it in ports)
    (rig.dir / "haproxy.cfg").write_text(config)
    launch(rig, "haproxy", os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [it + PROXY for it in ports]


def old_store(rig):
    store = start(rig, OLD, STORE, "--data-dir", "old")
    rig.ready(STORE)
    Kv(STORE).put("/kept", "v")
    cache = rig.spawn(FULL, "cache", "--upstream", url(STORE + PROXY))
    is_refused = until(cache.poll, 20) and "before 0.5.0" in (rig.dir / f"{FULL}.log").read_text()
    is_kept = Kv(STORE).call("KV/Range", f1="/kept")[4]
    rig.kill(cache, store)
    (rig.dir / f"{FULL}.log").unlink()
    return ["the cache does not refuse a store of 0.4.0 by name"] * (not is_refused) + ["the store has lost a key"] * (not is_kept)


def old_stray(rig):
    listed = ",".join(f"s{it}={url(it)}" for it in PORTS)
    members = {it: start(rig, TIDEMARK, it, "--data-dir", it, "--name", f"s{it}", "--members", listed) for it in PORTS}
    [rig.ready(it) for it in PORTS]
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
    start(rig, OLD, doomed, "--data-dir", "stray"), rig.ready(doomed)
    time.sleep(5)
    is_over.set(), [it.join() for it in writers]
    lost = confirmed - {it[1] for it in Kv(good).call("KV/Range", f1="/app/", f2="/app0").each(2)}
    is_named = until(lambda: b"before 0.5.0" in get(FULL, "/tidemark/status")[1], 45)
    faults = [f"the cluster lacks {len(lost)} of {len(confirmed)} puts that the cache confirmed"] * bool(lost)
    return faults + ["the cache's status does not name the stray's release"] * (not is_named)


def check(rig):
    start_proxies(rig, PORTS)
    return old_store(rig) + old_stray(rig)


main(check)
