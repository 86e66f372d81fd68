"""One client may hold a quarter of a server's large reads, so it cannot shut out the others.

With TLS, a member holds 40 MiB under /other/, which its cache passes on. Reader "a" begins 16 lists of those at the cache, which
is its quarter, and is slow to read them. Reader "b" must still get five of those keys, and the list of leases, from the cache.
CONTROL=1 has "a" make its 16 lists at the member itself.
"""

import ssl

from bulk import *

KEYS = field(1, "/other/") + field(2, "/other0")


def check(rig):
    rig.run("certs", "--dir", "pki", "--store", "store-1=127.0.0.1", "--cache", "cache=127.0.0.1", "--admin", "admin", "--reader", "a,b")
    flags = lambda name: ("--ca", "pki/ca.crt", "--cert", f"pki/{name}.crt", "--key", f"pki/{name}.key")

    def connect(port, name):
        tls = ssl.create_default_context(cafile=rig.dir / "pki/ca.crt")
        tls.load_cert_chain(rig.dir / f"pki/{name}.crt", rig.dir / f"pki/{name}.key")
        return h2lite.Client(port, tls)

    rig.store(*flags("store-1"))
    for i in range(40):
        rig.run("put", "--endpoints", f"https://127.0.0.1:{STORE}", *flags("admin"), f"/other/{i:03}", stdin=os.urandom(1 << 19).hex())
    rig.spawn(FULL, "cache", "--upstream", f"https://127.0.0.1:{STORE}", "--etcd-listen", f"127.0.0.1:{FULL2}", *flags("cache"))
    rig.ready(FULL)

    slow = connect(STORE if os.environ.get("CONTROL") else FULL2, "a")
    lists = [slow.open("/etcdserverpb.KV/Range", "POST", framed(KEYS), GRPC, is_read=False) for _ in range(16)]
    need(until(lambda: all(it.body for it in lists), 10), "the slow lists did not begin")
    other, faults = connect(FULL2, "b"), []
    for method, message in ("KV/Range", KEYS + field(3, 5)), ("Lease/LeaseLeases", b""):
        began, stream = time.monotonic(), call(other, method, message)
        until(lambda: stream.ending, 20)
        print(f"{method}: {'answered' if stream.body else 'refused'} after {time.monotonic() - began:.1f} s")
        faults += [] if stream.body else [f"another reader's {method} was refused"]
    return faults


main(check)
