"""Right: a `--writer` may "use leases and locks" (docs/security.md), at any cache's etcd port.

One cache stands in front of etcd, and a second follows the first. Both have TLS. A writer calls Lock and Campaign at the second, for names
that nobody holds. Both must succeed. With CONTROL=1 it calls the first cache.
"""

import socket

from alone import FULL, FULL2, main, need, url
from callers import CONTROL, Callers, https
from etcdrig import SIDE, SIDE2, Kv, etcd


def connect(callers: Callers, name: str, port: int) -> Kv:
    tls, plain = callers.tls(name), socket.create_connection
    tls.set_alpn_protocols(["h2"])
    socket.create_connection = lambda *args: tls.wrap_socket(plain(*args), server_hostname="127.0.0.1")
    try:
        return Kv(port)
    finally:
        socket.create_connection = plain


def check(rig):
    callers = Callers(rig, "--writer", "app")
    etcd(rig)
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(*rig.stores))
    callers.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}", upstream=https(SIDE))
    app = connect(callers, "app", SIDE if CONTROL else SIDE2)
    lease = app.call("Lease/LeaseGrant", f1=60)[2]
    need(app.put("/locks/plain", "x", lease), "the writer cannot write")
    methods = {"Lock": "/v3lockpb.Lock/Lock", "Campaign": "/v3electionpb.Election/Campaign"}
    return [f"a writer's {name} was refused" for name, path in methods.items() if not app.call(path, f1=f"/locks/{name}", f2=lease)]


main(check)
