"""Right: an import keeps every lease, or fails (docs/migration.md).

One of three etcd members is cut off from the others, and then a lease is granted that has no key yet. The import reaches etcd through
HAProxy ($HAPROXY), which deals out single calls, and here sends those that list leases to that member. CONTROL=1: the lease has a key.
"""

import contextlib
import select
import threading

from alone import *
from etcdrig import ETCD, ETCDS, SIDE, Kv, healthy, launch

RELAYS = {port: BASE + 1 + at for at, port in enumerate(ETCDS)}


def relay(port, is_cut):
    """Carries what etcd's members send to the one at `port`, but for connections whose first request `is_cut`."""

    def carry(near):
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", port + 3)) as far:
            first = near.recv(1 << 16)
            far.sendall(b"" if is_cut(port, first) else first)
            while not is_cut(port, first):
                for one in select.select([near, far], [], [], 0.1)[0]:
                    if not (data := one.recv(1 << 16)):
                        return
                    (far if one is near else near).sendall(data)

    with socket.create_server(("127.0.0.1", RELAYS[port])) as listener:
        while True:
            threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()


def check(rig):
    cut_off = {}
    is_cut = lambda port, request: any(port == at or sender in request for at, sender in list(cut_off.items()))
    members = ",".join(f"e{port}={url(RELAYS[port])}" for port in ETCDS)
    for port in ETCDS:
        threading.Thread(target=relay, args=(port, is_cut), daemon=True).start()
        launch(
            rig, port, ETCD, "--name", f"e{port}", "--data-dir", f"e{port}", "--initial-cluster", members,
            "--listen-client-urls", url(port), "--advertise-client-urls", url(port),
            "--listen-peer-urls", url(port + 3), "--initial-advertise-peer-urls", url(RELAYS[port]),
        )  # fmt: skip
    [healthy(port) for port in ETCDS]
    status = {port: Kv(port).call("Maintenance/Status") for port in ETCDS}
    lagging, _, good = sorted(ETCDS, key=lambda port: status[port][4] == status[port][1, 2])
    cut_off[lagging] = f"X-Server-From: {status[lagging][1, 2] % (1 << 64):x}".encode()
    time.sleep(1)
    kv = Kv(good)
    lease = kv.call("Lease/LeaseGrant", f1=3600)[2]
    kv.put("/app/key", "", lease if os.environ.get("CONTROL") == "1" else 0)

    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen etcd\n bind 127.0.0.1:{SIDE} proto h2\n use-server lagging if {{ path_end /LeaseLeases }}\n"
        f" server good 127.0.0.1:{good} proto h2\n server lagging 127.0.0.1:{lagging} proto h2 weight 0\n"
    )
    launch(rig, "haproxy", os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    need(until(lambda: "Connection refused" not in get(SIDE, "/", 1)[1].decode(errors="replace"), 10), "HAProxy does not listen")
    running = launch(
        rig, "import", TIDEMARK, "import", "--data-dir", "store", "--members", f"store-1={url(STORE)}", "--etcd-servers", url(SIDE)
    )
    failed, said = running.wait(30), (rig.dir / "import.log").read_text()
    print(said)
    if failed:
        need("lease" in said.splitlines()[-1], "the import failed for another reason")
        return []
    rig.store()
    if Kv(STORE).call("Lease/LeaseTimeToLive", f1=lease)[3] > 0:
        return []
    return ["the import says 'verified', and a lease of an hour that was granted before it is not in the store"]


main(check)
