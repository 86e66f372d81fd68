"""Right: after a restore of etcd without a bump, no cache answers a revision of the new history from the lost one.

One of two caches is cut off from etcd, which is then restored. The operator accepts that. A new client lists at the other cache, and resumes
at the one that is cut off. It also asks that for an exact list and an etcd watch. CONTROL=1 restores with the manual's bump.
"""

import shutil
import threading
import time
from contextlib import suppress

from etcdrig import *

PODS, LINK = "/registry/pods/d/", BASE + 9
BUMP = ("--bump-revision", "1000000000", "--mark-compacted") if os.environ.get("CONTROL") == "1" else ()


def link(is_cut):
    """Leads from the port LINK to etcd. Once it is cut, it loses what it is sent."""

    def pump(source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if not is_cut.is_set():
                    target.sendall(data)

    def accept(server):
        while near := server.accept()[0]:
            with suppress(OSError):
                far = socket.create_connection(("127.0.0.1", ETCDS[0]))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", LINK)),), daemon=True).start()


def etcd_watch(after):
    with suppress(OSError):
        kv = Kv(SIDE2, 5)
        if kv.watch(PODS, after + 1) and (events := kv.receive()):
            return b"".join(it[2, 1] for it in events.each(11))
    return b""


def check(rig):
    port, is_cut = ETCDS[0], threading.Event()
    advertised = ("--advertise-client-urls", url(LINK))  # Or the cache would find a way around the link.
    [process] = etcd(rig, 1, *advertised)
    link(is_cut)
    rig.cache(FULL)
    rig.spawn(FULL2, "cache", "--upstream", url(LINK), "--etcd-listen", f"127.0.0.1:{SIDE2}")
    rig.ready(FULL2)
    need(etcdctl(port, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    for n in range(20):
        Kv(port).put(f"{PODS}lost{n}", pod(f"lost{n}"))
    need(len(names(FULL)) == len(names(FULL2)) == 20, "a cache lacks pods")

    is_cut.set()
    rig.kill(process)
    shutil.rmtree(rig.dir / f"e{port}")
    peer = url(port + 3)
    place = ("--name", f"e{port}", "--data-dir", f"e{port}", "--initial-cluster", f"e{port}={peer}", "--initial-advertise-peer-urls", peer)
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *BUMP], cwd=rig.dir, capture_output=True, check=True)
    etcd(rig, 1, *advertised)
    if not BUMP:
        accept_restore(rig, FULL)
    Kv(port).put(f"{PODS}new", pod("new"))
    need(until(lambda: names(FULL) == ["new"], 30), "the other cache does not follow the restore")
    revision = int(json.loads(get(FULL, "/api/v1/pods")[1])["metadata"]["resourceVersion"])

    faults = []
    for when in ("at once", "12 s later"):
        answers = {
            "a resume": get(FULL2, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={revision}", 8)[1],
            "an exact list": get(FULL2, f"/api/v1/pods?resourceVersionMatch=Exact&resourceVersion={revision}", 8)[1],
            "an etcd watch": etcd_watch(revision),
        }
        faults += [f"{when}, {what} got pods of the lost history" for what, answer in answers.items() if b"lost1" in answer]
        time.sleep(12 * (when == "at once"))
    return faults


main(check)
