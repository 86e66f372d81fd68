"""Right: a cache passes no write to a stray or to a server on an older disk, "which would lose it", also behind an HTTP/2 proxy.

The cache reaches each member through HAProxy ($HAPROXY), which keeps its connections open. CONTROL=1 uses `mode tcp`.
Case `older`, the default: a store of one goes back to an older disk, on which a revoked lease still lives. The cache notices that.
Case `fork`: a store grew from one to three under 0.5.0 ($RELEASED). The first member serves alone from its old disk while the others are paused.
Case `stray`, a race: of three members, the one that takes the cache's writes is removed, and comes back empty and without --members.
"""

import contextlib
import threading

from alone import *
from etcdrig import SIDE, Kv, launch, names

CASE = (sys.argv[1:] or ["older"])[0]


def attempt(port, method, **fields):
    with contextlib.suppress(OSError):
        return Kv(port, 2).call(method, **fields)


def behind_proxies(rig, ports):
    mode, h2 = ("tcp", "") if os.environ.get("CONTROL") == "1" else ("http", "proto h2")
    config = f"global\n nbthread 1\n maxconn 100\ndefaults\n mode {mode}\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
    config += "".join(f"listen s{it}\n bind 127.0.0.1:{it + 12} {h2}\n server one 127.0.0.1:{it} {h2}\n" for it in ports)
    (rig.dir / "haproxy.cfg").write_text(config)
    launch(rig, "haproxy", os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [it + 12 for it in ports]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    need(names(FULL) is not None and Kv(SIDE).put("/registry/pods/d/a", pod("a")), "the cache does not serve")


def older(rig):
    store = rig.store()
    lease = Kv(STORE).call("Lease/LeaseGrant", f1=600)[2]
    store.terminate(), store.wait()
    shutil.copytree(rig.dir / "store", rig.dir / "old")
    store = rig.store()
    need(Kv(STORE).call("Lease/LeaseRevoke", f1=lease), "not revoked")
    behind_proxies(rig, [STORE])
    need(names(FULL) == ["a"], "no list")
    rig.kill(store)
    shutil.rmtree(rig.dir / "store"), (rig.dir / "old").rename(rig.dir / "store")
    rig.store()
    need(until(lambda: "is not the one" in (rig.dir / f"{FULL}.log").read_text(), 20), "the cache did not notice")
    time.sleep(float(os.environ.get("LATER", 0)))
    renewed = attempt(SIDE, "Lease/LeaseKeepAlive", f1=lease)
    written = attempt(SIDE, "KV/Put", f1="/registry/pods/d/b", f2=pod("b"))
    faults = ["it confirmed the renewal of a revoked lease"] * bool(renewed and renewed[3] > 0) + ["it confirmed a put"] * bool(written)
    return [f"after the cache had refused the older disk {it}" for it in faults]


def fork(rig):
    a, b, c = ports = [STORE, STORE + 1, STORE + 2]
    start = lambda port, *listed, **how: rig.spawn(
        port, "store", "--data-dir", port, "--name", f"s{port}", "--members", ",".join(f"s{it}={url(it)}" for it in listed), **how
    )
    first, others = start(a, a, is_released=True), []
    rig.ready(a)
    lease = Kv(a).call("Lease/LeaseGrant", f1=600)[2]
    first.terminate(), first.wait()
    shutil.copytree(rig.dir / str(a), rig.dir / "old")
    first = start(a, a, is_released=True)
    rig.ready(a)
    for port in (b, c):
        rig.run("member", "add", f"s{port}", url(port), "--endpoints", url(a))
        others.append(start(port, *ports, is_released=True))
        need(until(lambda: rig.run("member", "list", "--endpoints", url(a)).count("voter") == len(others) + 1, 30, 0.2), "no vote")
    first, *others = rig.upgrade_together(first, *others, members=",".join(f"s{it}={url(it)}" for it in ports))
    need(Kv(a).call("Lease/LeaseRevoke", f1=lease), "not revoked")
    behind_proxies(rig, [a])
    need(names(FULL) == ["a"], "no list")
    [it.send_signal(signal.SIGSTOP) for it in others]
    rig.kill(first)
    shutil.rmtree(rig.dir / str(a)), (rig.dir / "old").rename(rig.dir / str(a))
    rig.founder.order(start(a, a), "found", "--from-disk"), rig.ready(a)
    renewed = attempt(SIDE, "Lease/LeaseKeepAlive", f1=lease)
    written = attempt(SIDE, "KV/Put", f1="/registry/pods/d/b", f2=pod("b"))
    [it.send_signal(signal.SIGCONT) for it in others]
    held = until(lambda: attempt(b, "KV/Range", f1="/registry/pods/d/b"), 20)
    need(held, "the cluster does not answer")
    faults = ["the cache confirmed the renewal of a revoked lease"] * bool(renewed and renewed[3] > 0)
    return faults + ["the cache confirmed a put that the cluster lacks"] * bool(written and not held[4])


def check(rig):
    if CASE != "stray":
        return {"older": older, "fork": fork}[CASE](rig)
    members, ports = rig.three_stores(), rig.stores
    behind_proxies(rig, ports)
    time.sleep(1)
    puts = lambda: [
        sum(float(l.split()[-1]) for l in get(it, "/metrics")[1].decode().splitlines() if 'ut"' in l and "total" in l) for it in ports
    ]
    before = puts()
    [Kv(SIDE).put("/x", "") for _ in range(20)]
    grown = [b - a for a, b in zip(before, puts())]
    at = grown.index(max(grown))
    good, confirmed, is_over = ports[at - 1], {}, threading.Event()

    def write(first):
        for i in range(first, 10**9, 8):
            if is_over.wait(0.02):
                return
            if attempt(SIDE, "KV/Put", f1=f"/registry/pods/d/p{i}", f2=pod(f"p{i}")):
                confirmed[f"/registry/pods/d/p{i}"] = time.monotonic()

    writers = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(8)]
    [it.start() for it in writers]
    time.sleep(1)
    rig.run("member", "remove", f"s{ports[at]}", "--endpoints", url(good))
    rig.kill(members[at])
    rig.spawn(ports[at], "store", "--data-dir", "stray"), rig.ready(ports[at])
    began = time.monotonic()
    time.sleep(5)
    is_over.set(), [it.join() for it in writers]
    held = {it[1].decode() for it in Kv(good).call("KV/Range", f1="/registry/pods/", f2="/registry/pods0").each(2)}
    lost = [when - began for key, when in confirmed.items() if key not in held]
    print(f"member {at} ({grown}); {len(confirmed)} puts were confirmed")
    return (
        [f"the cluster lacks {len(lost)} confirmed puts, from {min(lost):.1f} to {max(lost):.1f} s after the stray was ready"]
        if lost
        else []
    )


main(check)
