"""Right: a cache confirms no write that a stray has taken, also behind an HTTP/2 proxy while the members are of 0.4.0 ($RELEASED).

The cache reaches each member through HAProxy ($HAPROXY).
Case `fork`, the default: a store grew from one to three. The first member serves alone from its old disk while the others are paused.
Case `empty`, a race that needs $RELEASED: the member that takes the cache's writes is removed, and comes back empty and without --members.
Without $RELEASED the members are of this release, and the proxy drops the header that 0.4.0 ignores. CONTROL=1: this release, with the header.
"""

import contextlib
import threading

from alone import *
from etcdrig import SIDE, Kv, launch, names

CASE = (sys.argv[1:] or ["fork"])[0]
CONTROL = os.environ.get("CONTROL") == "1"
RELEASED = not CONTROL and os.environ.get("RELEASED")
PORTS, PROXY = [STORE, STORE + 1, STORE + 2], 12


def start(rig, port, *flags):
    return launch(rig, port, Path(RELEASED or TIDEMARK).resolve(), "store", "--listen", f"127.0.0.1:{port}", *flags)


def attempt(port, method, **fields):
    with contextlib.suppress(OSError):
        return Kv(port, 2).call(method, **fields)


def count_puts(port):
    lines = get(port, "/metrics")[1].decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if 'ut"' in line and "total" in line)


def behind_proxies(rig, ports):
    drop = "" if CONTROL or RELEASED else " http-request del-header tidemark-run\n"
    config = "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
    config += "".join(f"listen s{it}\n bind 127.0.0.1:{it + PROXY} proto h2\n{drop} server one 127.0.0.1:{it} proto h2\n" for it in ports)
    (rig.dir / "haproxy.cfg").write_text(config)
    launch(rig, "haproxy", os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [it + PROXY for it in ports]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")


def fork(rig):
    def member(port, *known):
        return start(rig, port, "--data-dir", port, "--name", f"s{port}", "--members", ",".join(f"s{it}={url(it)}" for it in known))

    first, others = member(STORE, STORE), []
    rig.ready(STORE)
    first.terminate(), first.wait()
    shutil.copytree(rig.dir / str(STORE), rig.dir / "old")
    first = member(STORE, STORE)
    rig.ready(STORE)
    for port in PORTS[1:]:
        rig.run("member", "add", f"s{port}", url(port), "--endpoints", url(STORE))
        others.append(member(port, *PORTS))
        need(until(lambda: rig.run("member", "list", "--endpoints", url(STORE)).count("voter") == len(others) + 1, 30, 0.2), "no vote")
    behind_proxies(rig, [STORE])
    need(Kv(SIDE).put("/registry/pods/d/a", pod("a")) and names(FULL) == ["a"], "the cache does not serve")
    [it.send_signal(signal.SIGSTOP) for it in others]
    rig.kill(first)
    shutil.rmtree(rig.dir / str(STORE)), (rig.dir / "old").rename(rig.dir / str(STORE))
    member(STORE, STORE), rig.ready(STORE)
    is_confirmed = attempt(SIDE, "KV/Put", f1="/late")
    [it.send_signal(signal.SIGCONT) for it in others]
    held = until(lambda: attempt(PORTS[1], "KV/Range", f1="/late"), 20)
    need(held, "the cluster does not answer")
    return ["the cache confirmed a put that the cluster lacks"] if is_confirmed and not held[4] else []


def empty(rig):
    listed = ",".join(f"s{it}={url(it)}" for it in PORTS)
    members = {it: start(rig, it, "--data-dir", it, "--name", f"s{it}", "--members", listed) for it in PORTS}
    [rig.ready(it) for it in PORTS]
    behind_proxies(rig, PORTS)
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


main({"fork": fork, "empty": empty}[CASE])
