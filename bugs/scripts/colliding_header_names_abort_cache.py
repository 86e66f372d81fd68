"""An HTTP/1.1 request gets an answer whatever its headers are called, and the cache goes on serving.

One GET of /version with no certificate and no token has 13,000 ordinary headers, and 600 whose names have one hash in the HTTP library's map.
CONTROL=1 gives those 600 ordinary names too.
"""

import http.client
import itertools
import os
import ssl
import string
from contextlib import suppress

from rig import BROKEN, CACHE, Rig, main, until

LETTERS = (string.ascii_lowercase + string.digits).encode()


def fnv(state: int, text: bytes) -> int:
    """The 15 bits of FNV-1a that the map uses."""
    for byte in text:
        state = (state ^ byte) * 0x1B3 & 0x7FFF
    return state


def colliding_names(count: int) -> list[bytes]:
    """Pieces that leave the hash's state as it was can be joined in any order."""
    start = fnv(0x2325, (1).to_bytes(8, "little"))
    pieces = (it for it in map(bytes, itertools.product(LETTERS, repeat=4)) if fnv(start, it) == start)
    return list(itertools.islice(map(b"".join, itertools.product(itertools.islice(pieces, 9), repeat=3)), count))


def check(rig: Rig) -> list[str]:
    rig.start()
    names = [b"h%d" % nth for nth in range(13_600)]
    if os.environ.get("CONTROL") != "1":
        names[13_000:] = colliding_names(600)
    connection = http.client.HTTPSConnection("127.0.0.1", CACHE, context=ssl.create_default_context(cafile=rig.dir / "ca.crt"), timeout=20)
    with suppress(*BROKEN):
        connection.request("GET", "/version", headers=dict.fromkeys(names, b""))
        print("the answer:", connection.getresponse().status)
    has_ended = until(lambda: rig.cache.poll() is not None, 3)
    return [f"one request without credentials ended the cache with {rig.cache.returncode}"] if has_ended else []


main(check)
