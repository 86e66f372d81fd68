"""Right: "no rollback beside a running lagging member goes unnoticed", and a consistent list gives what etcd has.

A cache starts while its feed is slow. One member is cut off, the others take the write `lost`, and the cache's last page holds it. The copy then waits for
the feed. Meanwhile the two start from older disks, and the third rejoins without a restart.
Relays before the members only delay bytes: the first page until `lost` is written, and the feed from the write before `lost` on.
CONTROL=1 does not delay the feed. It needs root and nft.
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

CONTROL = os.environ.get("CONTROL")
PORT, TWO, THIRD, RELAYS, PODS = ETCDS[0], ETCDS[:2], ETCDS[2], [BASE + 1, BASE + 2, BASE + 3], "/registry/pods/ns/"
CUT = f"""table inet cut{BASE} {{ chain out {{ type filter hook output priority 0;
    tcp dport {THIRD + 3} reject with tcp reset; tcp sport {THIRD + 3} reject with tcp reset;
    meta skgid {BASE} tcp dport {{ {TWO[0] + 3}, {TWO[1] + 3} }} reject with tcp reset; }}; }}"""
delayed, met = {b"first-page"} | (set() if CONTROL == "1" else {b"slow-event"}), set()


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
    cache = rig.spawn(FULL, "cache", "--upstream", url(*RELAYS), "--log-level", "info,tidemark_mirror::upstream::refill=debug")
    need(until(lambda: b"first-page" in met, 30), "no page was read")
    time.sleep(float(os.environ.get("SURVEY", 21)))  # The cache has then asked each member.
    subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    time.sleep(1)
    [shutil.copytree(rig.dir / f"e{port}", rig.dir / f"copy{port}") for port in TWO]
    put("brief", "slow-event")
    Kv(PORT).call("KV/DeleteRange", f1=PODS + "brief")
    put("lost")
    delayed.remove(b"first-page")
    need(until(lambda: "the copy has all its keys" in log(), 40), "the copy did not end")
    time.sleep(1.5)
    cache.send_signal(signal.SIGSTOP)
    rig.kill(*two)
    subprocess.run(["nft", "delete", "table", "inet", f"cut{BASE}"], check=True)
    for port in TWO:
        shutil.rmtree(rig.dir / f"e{port}")
        (rig.dir / f"copy{port}").rename(rig.dir / f"e{port}")
        spawn_etcd(rig, port, ETCDS)
    [healthy(port) for port in ETCDS]
    [put(f"new{number}") for number in range(8)]
    cache.send_signal(signal.SIGCONT)
    time.sleep(1)
    delayed.clear()
    need(until(lambda: names(FULL), 60), "the cache does not list")
    time.sleep(float(os.environ.get("SETTLE", 15)))
    need(third.poll() is None, "the third member has stopped")
    served, truth = names(FULL), in_etcd(PORT)
    need(all(in_etcd(port) == truth for port in ETCDS), "etcd's members differ")
    print(f"refuses revisions: {metric(FULL, 'tidemark_cache_revisions_refused')}; copies: {metric(FULL, 'tidemark_cache_refills_total')}")
    if os.environ.get("SHOW"):
        print(log())
    return [f"a consistent list differs from etcd in {set(served) ^ set(truth)}"] if served not in (None, truth) else []


if os.environ.get("IS_ISOLATED"):
    main(check)
for _ in range(int(os.environ.get("TRIES", 3))):
    code = subprocess.run(["unshare", "--net", sys.executable, "-B", *sys.argv], env=os.environ | {"IS_ISOLATED": "1"}).returncode
    if code:
        break
sys.exit(code)
