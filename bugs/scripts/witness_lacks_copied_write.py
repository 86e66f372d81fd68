"""Right: "caches refuse a lost history's revisions once any cache that saw one of its writes under --prefix has reached etcd again" (docs/guarantees.md).

One member is cut off, and the others take the write `lost` while a compaction overtakes the cache. So it has that write from a copy, and a client lists it.
etcd stays quiet. The cache stops, the two start from older disks, the third rejoins without a restart, and the cache starts. Then the client resumes.
The case `refill` has the cache overtaken again in place of its restart, and `stateless` does that with --stateless.
In `first`, a cache with --stateless starts after `lost`, and so has it from its first copy.
Relays before the members only delay bytes. CONTROL=1 makes one more write after the copy. It needs root and nft.
"""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time

from etcdrig import BASE, ETCD, ETCDS, FULL, Kv, healthy, launch, main, metric, names, need, pod, spawn_etcd, until, url
from plain_settings import CONTROL, listed, resumed

PORT, TWO, THIRD, RELAYS, PODS = ETCDS[0], ETCDS[:2], ETCDS[2], [BASE + 1, BASE + 2, BASE + 3], "/registry/pods/ns/"
CUT = f"""table inet cut{BASE} {{ chain out {{ type filter hook output priority 0;
    tcp dport {THIRD + 3} reject with tcp reset; tcp sport {THIRD + 3} reject with tcp reset;
    meta skgid {BASE} tcp dport {{ {TWO[0] + 3}, {TWO[1] + 3} }} reject with tcp reset; }}; }}"""
CASE, delayed, met = [*sys.argv, "restart"][1], set(), set()


def relay(port, target):
    server = socket.create_server(("127.0.0.1", port))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                while marks := [it for it in list(delayed) if it in data]:
                    met.update(marks)
                    time.sleep(0.02)
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", target))
        except OSError:
            near.close()
            continue
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    put = lambda name, node="n1": Kv(PORT).put(PODS + name, pod(name, node))
    in_etcd = lambda port: [it[1].decode()[len(PODS) :] for it in Kv(port).call("KV/Range", f1=PODS, f2="/registry/pods0").each(2)]
    start = lambda: rig.spawn(FULL, "cache", "--upstream", url(*RELAYS), *["--stateless"] * (CASE in ("stateless", "first")))
    log = lambda: (rig.dir / f"{FULL}.log").read_text()
    two = [spawn_etcd(rig, port, ETCDS) for port in TWO]
    [healthy(port) for port in TWO]
    third = launch(
        rig, THIRD, "setpriv", "--regid", BASE, "--clear-groups", ETCD, "--name", f"e{THIRD}", "--data-dir", f"e{THIRD}",
        "--initial-cluster", ",".join(f"e{p}={url(p + 3)}" for p in ETCDS), "--listen-client-urls", url(THIRD), "--advertise-client-urls", url(THIRD),
        "--listen-peer-urls", url(THIRD + 3), "--initial-advertise-peer-urls", url(THIRD + 3),
    )  # fmt: skip
    healthy(THIRD)
    [put(f"a{number:02}", "n1" if number else "first-page") for number in range(20)]
    put("zz")
    for pair in zip(RELAYS, ETCDS):
        threading.Thread(target=relay, args=pair, daemon=True).start()
    cache = start()
    rig.ready(FULL)
    time.sleep(3)
    subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    time.sleep(1)
    [shutil.copytree(rig.dir / f"e{port}", rig.dir / f"copy{port}") for port in TWO]

    def overtake(*written):
        delayed.add(b"slow-event")
        put("brief", "slow-event")
        time.sleep(0.05)
        Kv(PORT).call("KV/DeleteRange", f1=PODS + "brief")
        [put(name, "slow-event") for name in written]
        Kv(PORT).call("KV/Compact", f1=Kv(PORT).put("/other", ""), f2=1)

    if CASE == "first":
        rig.kill(cache)
        put("lost")
        cache = start()
    else:
        overtake("lost")
        need(until(lambda: "starting over" in log(), 30), "the cache was not overtaken")
    delayed.clear()
    need(until(lambda: "lost" in (names(FULL) or []), 30), "the cache did not copy")
    held = listed(FULL)
    if CONTROL:
        put("later")
    time.sleep(3)
    if CASE == "restart":
        cache.terminate()
        cache.wait(40)
    else:
        met.clear()
        delayed.add(b"first-page")
        overtake()
        need(until(lambda: b"first-page" in met, 30), "no page was read")
        time.sleep(4)
        cache.send_signal(signal.SIGSTOP)
    rig.kill(*two)
    subprocess.run(["nft", "delete", "table", "inet", f"cut{BASE}"], check=True)
    for port in TWO:
        shutil.rmtree(rig.dir / f"e{port}")
        (rig.dir / f"copy{port}").rename(rig.dir / f"e{port}")
        spawn_etcd(rig, port, ETCDS)
    [healthy(port) for port in ETCDS]
    [put(f"new{number}") for number in range(20)]
    start() if CASE == "restart" else cache.send_signal(signal.SIGCONT)
    time.sleep(1)
    delayed.clear()
    need(until(lambda: names(FULL), 60), "the cache does not list")
    time.sleep(5)
    need(third.poll() is None, "the third member has stopped")
    holds, served, truth = resumed(FULL, held), names(FULL), in_etcd(PORT)
    print(f"refuses revisions: {metric(FULL, 'tidemark_cache_revisions_refused')}; the client had listed at {held[1]}")
    if os.environ.get("SHOW"):
        print(log())
    results = {"a consistent list": served, "with no error, what the client holds": holds}
    return [f"{what} differs from etcd in {set(it) ^ set(truth)}" for what, it in results.items() if it not in (None, truth)]


if os.environ.get("IS_ISOLATED"):
    main(check)
for _ in range(int(os.environ.get("TRIES", 3))):
    code = subprocess.run(["unshare", "--net", sys.executable, "-B", *sys.argv], env=os.environ | {"IS_ISOLATED": "1"}).returncode
    if code:
        break
sys.exit(code)
