"""Right: "caches refuse a lost history's revisions as soon as one that saw any of its writes has reached etcd again" (docs/guarantees.md).

One of etcd's three members is cut off from its peers. A client lists `kept` and `lost` at a cache, which is then paused. The other two members start from
older copies of their disks, the third rejoins them, and etcd passes the client's revision. The cache must list what etcd has, and refuse the resume.
CONTROL=1 restarts the third member too. RESTART=1 restarts the cache in place of pausing it. AWAKE=1 leaves it running.
ONE=1 sets only the first member's disk back, and leaves the second dead. It needs root and nft.

Further cases, as the argument: `compacted` and `distant` put the lost write out of a replay's reach. `feed` moves the cache's watch to the third member first.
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
from concurrent.futures import ThreadPoolExecutor

from etcdrig import BASE, ETCD, ETCDS, FULL, Kv, healthy, launch, main, metric, names, need, pod, spawn_etcd, until, url
from plain_settings import CONTROL, listed, resumed

RESTART, AWAKE = os.environ.get("RESTART"), os.environ.get("AWAKE")
PORT, TWO, THIRD = ETCDS[0], ETCDS[:2], ETCDS[2]
CASE, RELAY, feeds = "".join(sys.argv[1:]), BASE + 9, []
BACK = TWO[:1] if os.environ.get("ONE") else TWO
# The third member runs in the group BASE, by which the firewall knows its packets.
CUT = f"""table inet cut{BASE} {{ chain out {{ type filter hook output priority 0;
    tcp dport {THIRD + 3} reject with tcp reset; tcp sport {THIRD + 3} reject with tcp reset;
    meta skgid {BASE} tcp dport {{ {TWO[0] + 3}, {TWO[1] + 3} }} reject with tcp reset; }}; }}"""


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                sink.sendall(data)
                feeds.extend([sink] * (b"/ns/lost" in data))
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", PORT))
        except OSError:
            near.close()
            continue
        for pair in ((near, far), (far, near)):
            threading.Thread(target=pump, args=pair, daemon=True).start()


def write_elsewhere(count):
    store = Kv(PORT)
    return [store.put("/other", "") for _ in range(count)][-1]


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    put = lambda name: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))
    in_etcd = lambda: [
        it[1].decode().rpartition("/")[2] for it in Kv(PORT).call("KV/Range", f1="/registry/pods/", f2="/registry/pods0").each(2)
    ]
    rig.stores, two = [THIRD, *TWO], [spawn_etcd(rig, port, ETCDS) for port in TWO]
    [healthy(port) for port in TWO]
    third = launch(
        rig, THIRD, "setpriv", "--regid", BASE, "--clear-groups", ETCD, "--name", f"e{THIRD}", "--data-dir", f"e{THIRD}",
        "--initial-cluster", ",".join(f"e{p}={url(p + 3)}" for p in ETCDS), "--listen-client-urls", url(THIRD), "--advertise-client-urls", url(THIRD),
        "--listen-peer-urls", url(THIRD + 3), "--initial-advertise-peer-urls", url(THIRD + 3),
        *["--election-timeout", 20000, "--initial-election-tick-advance=false"] * (CASE == "feed"),
    )  # fmt: skip
    healthy(THIRD)
    put("kept")
    if CASE == "feed":
        threading.Thread(target=relay, daemon=True).start()
        rig.stores = [THIRD, RELAY]
    cache = rig.cache(FULL)
    time.sleep(4)
    subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    time.sleep(2)
    for port in TWO:  # Snapshots of quiet volumes.
        shutil.copytree(rig.dir / f"e{port}", rig.dir / f"copy{port}")
    put("lost")
    last_lost = write_elsewhere(2) if CASE == "compacted" else None
    need(until(lambda: names(FULL) == ["kept", "lost"], 30), "the cache did not follow")
    held = listed(FULL)
    for near in feeds[:]:
        with contextlib.suppress(OSError):
            near.shutdown(socket.SHUT_RDWR)
    time.sleep(1)
    if not AWAKE:
        rig.kill(cache) if RESTART else cache.send_signal(signal.SIGSTOP)
    rig.kill(*two, *[third] * CONTROL)
    subprocess.run(["nft", "delete", "table", "inet", f"cut{BASE}"], check=True)
    for port in BACK:
        shutil.rmtree(rig.dir / f"e{port}")
        (rig.dir / f"copy{port}").rename(rig.dir / f"e{port}")
    members = [third, *(spawn_etcd(rig, port, ETCDS) for port in BACK + [THIRD] * CONTROL)]
    if AWAKE:
        need(until(lambda: Kv(THIRD).call("KV/Put", f1="/registry/pods/ns/new0", f2=pod("new0")), 30), "no write")
    [healthy(port) for port in [*BACK, THIRD]]
    [put(f"new{number}") for number in range(3)]
    if CASE == "compacted":
        need(Kv(PORT).call("KV/Compact", f1=last_lost), "cannot compact")
        put("new2")
    elif CASE == "distant":
        list(ThreadPoolExecutor(30).map(write_elsewhere, [700] * 30))
    elif CASE == "feed":
        [put("new2") for _ in range(200)]
    if CASE == "feed":  # The cache reads its watch before any probe is answered.
        time.sleep(1)
        [it.send_signal(signal.SIGSTOP) for it in members]
        threading.Timer(0.5, lambda: [it.send_signal(signal.SIGCONT) for it in members]).start()
    rig.cache(FULL) if RESTART else cache.send_signal(signal.SIGCONT)
    need(until(lambda: "new2" in (names(FULL) or []), 40), "the cache does not list")
    time.sleep(float(os.environ.get("SETTLE", 8)))
    need(CONTROL or third.poll() is None, "the third member has stopped")
    served, holds, truth = names(FULL), resumed(FULL, held), in_etcd()
    print(f"etcd has {truth}; the cache lists {served}; refuses revisions: {metric(FULL, 'tidemark_cache_revisions_refused')}")
    faults = [f"a consistent list gives {served}, and etcd has {truth}"] * (served not in (None, truth))
    return faults + [f"with no error, the client holds {holds}, and etcd has {truth}"] * (holds not in (None, truth))


if not os.environ.get("IS_ISOLATED"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"IS_ISOLATED": "1"})
main(check)
