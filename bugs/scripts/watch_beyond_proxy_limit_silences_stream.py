"""Right: a watch stream at a cache delivers every change, or says why not. A watch that cannot be passed on is cancelled.

A cache reaches the store through HAProxy in `mode http`, which by default allows 100 streams on a connection. A client has one
watch under the cache's prefix, and adds 101 on other keys to the same stream, as Go's client does. Nothing fails. The
first watch must then show a write within 25 s, or the stream must end.
UPSTREAM=etcd takes etcd with `--max-concurrent-streams 100`, and no proxy. CONTROL=1 adds 90.
"""

import h2lite
from alone import *
from etcdrig import SIDE, Kv, etcd, launch, pb

PROXY, WATCHES = BASE + 3, 90 if os.environ.get("CONTROL") == "1" else 101


def check(rig):
    if os.environ.get("UPSTREAM") == "etcd":
        etcd(rig, 1, "--max-concurrent-streams", 100)
    else:
        rig.store()
        (rig.dir / "haproxy.cfg").write_text(
            "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
            f"listen store\n bind 127.0.0.1:{PROXY} proto h2\n server one 127.0.0.1:{STORE} proto h2\n"
        )
        launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
        rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    requests = [pb(f1=pb(f1=key)) for key in ["/registry/mine", *(f"/other/{i}" for i in range(WATCHES))]]
    body = b"".join(b"\0" + len(it).to_bytes(4, "big") + it for it in requests)
    headers = {"content-type": "application/grpc", "te": "trailers"}
    client = h2lite.Client(SIDE)
    stream = client.open("/etcdserverpb.Watch/Watch", "POST", body[: 5 + len(requests[0])], headers, ends=False)
    need(until(lambda: stream.body, 10), "the first watch was not created")
    client.uploads[stream] = (memoryview(body[5 + len(requests[0]) :]), False)
    time.sleep(3)
    need(Kv(SIDE).put("/registry/mine", "the news"), "the put failed")
    if until(lambda: b"the news" in stream.body or stream.ending, 25):
        return []
    return [f"25 s after a confirmed write its watch is open and silent, and /readyz says {get(FULL, '/readyz')[0]}"]


main(check)
