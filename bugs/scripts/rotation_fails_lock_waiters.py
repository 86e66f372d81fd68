"""Right: replacing the authority as security.md says needs no restart, and "streams that are already open go on". A Lock call that waits at a cache goes on waiting.

The waiter dials after all certificates were replaced. Then the old authority leaves the bundles. CONTROL=1: it stays in them.
"""

import os
import socket
import ssl
import threading
import time

from alone import BROKEN
from etcdrig import *

CONTROL, ROLES = os.environ.get("CONTROL") == "1", ("store", "cache", "admin")


def check(rig):
    def install(name, *sources):
        for role in ROLES:
            (rig.dir / "new-file").write_bytes(b"".join((rig.dir / it.format(role)).read_bytes() for it in sources))
            (rig.dir / "new-file").rename(rig.dir / f"{role}-{name}")

    def connect(port):
        context = ssl.create_default_context(cafile=rig.dir / "admin-ca.crt")
        context.load_cert_chain(rig.dir / "admin-own.crt", rig.dir / "admin-own.key"), context.set_alpn_protocols(["h2"])
        dial = socket.create_connection
        socket.create_connection = lambda *args: context.wrap_socket(dial(*args), server_hostname="127.0.0.1")
        try:
            return Kv(port)
        finally:
            socket.create_connection = dial

    for pki in ("old", "new"):
        rig.run("certs", "--dir", pki, "--store=store=127.0.0.1", "--cache=cache=127.0.0.1", "--admin=admin")
    install("ca.crt", "old/ca.crt"), install("own.crt", "old/{}.crt"), install("own.key", "old/{}.key")
    tls = lambda role: ("--ca", f"{role}-ca.crt", "--cert", f"{role}-own.crt", "--key", f"{role}-own.key")
    rig.store(*tls("store"))
    (
        rig.spawn(FULL, "cache", "--upstream", f"https://127.0.0.1:{STORE}", "--etcd-listen", f"127.0.0.1:{SIDE}", *tls("cache")),
        rig.ready(FULL),
    )
    connect(SIDE).put("/a", "b")
    install("ca.crt", "old/ca.crt", "new/ca.crt"), time.sleep(2)
    install("own.crt", "new/{}.crt"), install("own.key", "new/{}.key"), time.sleep(2)

    kv, waiter, outcome = connect(STORE), connect(SIDE), []
    first, second = (kv.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    held = kv.call("/v3lockpb.Lock/Lock", f1="lock", f2=first)[2]

    def wait():
        try:
            outcome.append(waiter.call("/v3lockpb.Lock/Lock", f1="lock", f2=second))
        except BROKEN as error:
            outcome.append(error)

    threading.Thread(target=wait, daemon=True).start()
    time.sleep(1)
    CONTROL or install("ca.crt", "new/ca.crt")
    time.sleep(2)
    need(connect(SIDE).call("KV/Put", f1="/a", f2="c"), "a put through the cache failed")
    time.sleep(10)
    has_failed = bool(outcome)
    kv.call("/v3lockpb.Lock/Unlock", f1=held), time.sleep(1)
    if not has_failed:
        need(outcome and outcome[0], "the waiter did not get the lock")
        return []
    left = kv.call("KV/Range", f1="lock/", f2="lock0")[4]
    return [f"the waiting Lock call failed ({outcome[0]!r}), and {left} keys are left on the lock"]


main(check)
