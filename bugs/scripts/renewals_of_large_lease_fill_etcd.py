"""Right: renewals are cheap, and "clients take turns" (docs/etcd-api.md: Leases), so one client's renewals end no lease of another's.

A cache with TLS stands in front of etcd, and no collection names its writers. A writer with secrets sends 250 renewals of a lease with
20,000 keys. All must be answered, another writer's lease of 4 s must last, and etcd must stay under 1 GiB, where the script stops it.
With CONTROL=1 an administrator sends them.
"""

import socket

from alone import FULL, main, need, resident_mib, until, url
from callers import CONTROL, Callers, https
from etcdrig import ETCDS, SIDE, TOOLS, Kv, etcd, launch, pb

RENEWALS = 250


def connect(callers: Callers, name: str, port: int) -> Kv:
    tls, plain = callers.tls(name), socket.create_connection
    tls.set_alpn_protocols(["h2"])
    socket.create_connection = lambda *args: tls.wrap_socket(plain(*args), server_hostname="127.0.0.1")
    try:
        return Kv(port)
    finally:
        socket.create_connection = plain


def check(rig):
    callers = Callers(rig, "--writer", "app,other", "--secrets")
    [server] = etcd(rig)
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(*rig.stores))
    direct, app = Kv(ETCDS[0]), connect(callers, "admin" if CONTROL else "app", SIDE)
    large = direct.call("Lease/LeaseGrant", f1=600)[2]
    direct.put_all([(f"/services/{number:095}", "") for number in range(20_000)], large)
    small = direct.call("Lease/LeaseGrant", f1=4)[2]
    need(direct.put("/held", "x", small), "etcd takes no put")
    files = ["--cacert", "pki/ca.crt", "--cert", "pki/other.crt", "--key", "pki/other.key"]
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", https(SIDE), *files, "lease", "keep-alive", f"{small:x}")
    before = resident_mib(server)
    app.open("Lease/LeaseKeepAlive")
    for _ in range(RENEWALS):
        app.send(pb(f1=large))
    if until(lambda: resident_mib(server) > 1024, 10):
        return [f"{RENEWALS} renewals of one lease took etcd from {before} MiB to over 1 GiB"]
    faults = [] if all(app.receive() for _ in range(RENEWALS)) else ["not all renewals were answered"]
    return faults + ["another client's lease ended"] * (not direct.call("KV/Range", f1="/held")[4])


main(check)
