"""Once a client's authority has left --ca, its open watches go on, and its next request is refused.

A client has one watch of a harmless key. Its authority is removed, and a Range of its other connection is refused. It then asks on the
open stream for a new watch of all secrets, from the past. CONTROL=1 asks on a new stream.
"""

import os, time
import h2lite
from etcdrig import pb
from rig import STORE, TIDEMARK, Rig, main, need, until

GRPC = [("content-type", "application/grpc"), ("te", "trailers")]


def message(body: bytes) -> bytes:
    return b"\0" + len(body).to_bytes(4, "big") + body


def new_watch(rig: Rig) -> list[str]:
    rig.issue("member", "/O=tidemark:members/CN=member")
    rig.issue("former", "/O=tidemark:readers/O=tidemark:secrets/CN=former", by="proxy-ca")
    rig.append("proxy-ca.crt", to="client-ca.crt")
    tls = ["--ca", "client-ca.crt", "--cert", "member.crt", "--key", "member.key"]
    store = rig.spawn("store", TIDEMARK, "store", "--data-dir", "store", "--listen", f"127.0.0.1:{STORE}", *tls)
    rig.wait_ready("store", store, lambda: rig.call(STORE, "/readyz"))
    client, other = (h2lite.Client(STORE, rig.tls("former")) for _ in range(2))
    stream = client.open("/etcdserverpb.Watch/Watch", "POST", message(pb(f1=pb(f1="/harmless"))), GRPC, ends=False)
    need(until(lambda: stream.body, 10), "the first watch was not created")
    (rig.dir / "client-ca.crt").write_text((rig.dir / "ca.crt").read_text())
    time.sleep(2.5)
    read = other.open("/etcdserverpb.KV/Range", "POST", message(pb(f1="/harmless")), GRPC)
    need(until(lambda: read.ending, 10) and not read.body, "the client was not shut out")
    put = ["put", "--endpoints", f"https://127.0.0.1:{STORE}", *tls, "/registry/secrets/default/a", "new-password"]
    revision = int(rig.run(TIDEMARK, *put).split()[-1])
    create = message(pb(f1=pb(f1="/registry/secrets/", f2="/registry/secrets0", f3=revision)))
    if os.environ.get("CONTROL") == "1":
        stream = client.open("/etcdserverpb.Watch/Watch", "POST", create, GRPC, ends=False)
    else:
        client.frame(h2lite.DATA, 0, stream.number, create)
    is_read = until(lambda: b"new-password" in stream.body, 3)
    return ["a client whose authority was removed started a new watch, and read a secret that was written afterwards"] if is_read else []


main(new_watch)
