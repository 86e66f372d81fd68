"""A request whose head is under 1 MiB gets an answer, as it does at kube-apiserver, and the cache goes on serving.

One HTTP/2 GET of /version with no certificate and no token has 24,576 empty headers of different names (860 KB as HTTP/2
counts them, 150 KB on the wire). CONTROL=1 sends 20,000.
"""

import itertools, os, ssl, string as letters
import h2lite
from rig import API, CACHE, Rig, main, need, until

COUNT = int(os.environ.get("COUNT", 20000 if os.environ.get("CONTROL") == "1" else 24576))


def one_request(rig: Rig, port: int) -> str:
    client = h2lite.Client(port, ssl.create_default_context(cafile=rig.dir / "ca.crt"))
    names = (name for name in map("".join, itertools.product(letters.ascii_lowercase + letters.digits, repeat=3)) if name != "via")
    fields = [(":method", "GET"), (":scheme", "https"), (":path", "/version"), (":authority", client.authority)]
    fields += [(name, "") for name in itertools.islice(names, COUNT)]
    block = b"".join(b"\0" + h2lite.string(name) + h2lite.string(value) for name, value in fields)
    with client.lock:
        stream = client.streams[1] = h2lite.Stream(1, True, 0)
        for at in range(0, len(block), 16384):
            last = h2lite.END_HEADERS if at + 16384 >= len(block) else 0
            client.frame(9 if at else h2lite.HEADERS, last | (0 if at else h2lite.END), 1, block[at : at + 16384])
    until(lambda: stream.ending, 20)
    return "the version" if b"gitVersion" in stream.body else f"{stream.ending} {bytes(stream.body[:80])!r}"


def many_names(rig: Rig) -> list[str]:
    rig.start()
    need(one_request(rig, API) == "the version", "kube-apiserver did not answer the request")
    outcome = one_request(rig, CACHE)
    print(f"  kube-apiserver gave the version, and the cache: {outcome}")
    if until(lambda: rig.cache.poll() is not None, 3):
        why = [line for line in (rig.dir / "cache.log").read_text().splitlines() if "panicked" in line or "MAX_SIZE" in line]
        return [f"one request without credentials ended the cache with {rig.cache.returncode}: {' '.join(why)[-200:]}"]
    return []


main(many_names)
