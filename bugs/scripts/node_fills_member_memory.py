"""The store refuses a node, and memory for large requests is limited to 256 MiB and 20 s.

A member with TLS. A client with a node's certificate begins 300 calls of Raft's Peer.Describe on one connection, and sends all
but the last byte of a 4 MB request on each. They must be refused unread, or be limited as other requests are: the member must
not grow by 400 MiB, and must hold none of it after 25 s. Operator.Overrule is tried with `overrule` as the argument.
CONTROL=1 sends the same to KV.Range.
"""

import ssl

from alone import *
from h2lite import string

CALLS, LENGTH, FRAME = 300, 4_000_000, 1 << 17
PATH = "/tidemark.v1.Operator/Overrule" if "overrule" in sys.argv else "/tidemark.consensus.v1.Peer/Describe"
PATH = "/etcdserverpb.KV/Range" if os.environ.get("CONTROL") else PATH


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


class Sender:
    """Keeps to flow control, answers pings, and notes which streams the server has ended."""

    def __init__(self, tls):
        self.socket = tls.wrap_socket(socket.create_connection(("127.0.0.1", STORE)), server_hostname="127.0.0.1")
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0))
        self.credit, self.first, self.ended, self.pending = {0: 65535}, 65535, set(), b""
        self.listen(1)

    def listen(self, seconds):
        self.socket.settimeout(seconds)
        try:
            self.pending += self.socket.recv(1 << 16)
        except TimeoutError:
            return False
        self.socket.settimeout(10)
        while len(self.pending) >= 9 + (size := int.from_bytes(self.pending[:3], "big")):
            (kind, flags), stream = self.pending[3:5], int.from_bytes(self.pending[5:9], "big")
            payload, self.pending = self.pending[9 : 9 + size], self.pending[9 + size :]
            if kind == 8:
                self.credit[stream] = self.credit.get(stream, 0) + int.from_bytes(payload, "big")
            elif kind == 4 and not flags:
                self.first = next(int.from_bytes(payload[at + 2 : at + 6], "big") for at in range(0, size, 6) if payload[at + 1] == 4)
                self.socket.sendall(frame(4, 1, 0))
            elif kind == 6 and not flags:
                self.socket.sendall(frame(6, 1, 0, payload))
            elif kind == 3 or (kind == 1 and flags & 1):
                self.ended.add(stream)
        return True

    def begin(self, stream):
        fields = {
            ":method": "POST",
            ":scheme": "https",
            ":path": PATH,
            ":authority": "store",
            "content-type": "application/grpc",
            "te": "trailers",
        }
        self.socket.sendall(frame(1, 4, stream, b"".join(b"\0" + string(name) + string(value) for name, value in fields.items())))
        self.credit[stream], rest = self.first, memoryview(b"\0" + LENGTH.to_bytes(4, "big") + b"x" * (LENGTH - 1))
        while rest and stream not in self.ended:
            if size := min(len(rest), FRAME, self.credit[0], self.credit[stream]):
                self.socket.sendall(frame(0, 0, stream, rest[:size]))
                rest, self.credit[0], self.credit[stream] = rest[size:], self.credit[0] - size, self.credit[stream] - size
            elif not self.listen(0.2):
                return


def check(rig):
    rig.run("certs", "--dir", "pki", "--store", "store-1=127.0.0.1", "--node", "n1", "--admin", "admin")
    store = rig.store("--ca", "pki/ca.crt", "--cert", "pki/store-1.crt", "--key", "pki/store-1.key")
    tls = ssl.create_default_context(cafile=rig.dir / "pki/ca.crt")
    tls.load_cert_chain(rig.dir / "pki/node-n1.crt", rig.dir / "pki/node-n1.key")
    tls.set_alpn_protocols(["h2"])
    before, sender = resident_mib(store), Sender(tls)
    for nth in range(CALLS):
        sender.begin(2 * nth + 1)
    peak, end = resident_mib(store), time.monotonic() + 25
    while time.monotonic() < end and len(sender.ended) < CALLS:
        sender.listen(0.5)
    print(
        f"{PATH}: the member had {before} MiB, then {peak}, and {resident_mib(store)} at the end; it ended {len(sender.ended)} of {CALLS} calls"
    )
    faults = [f"a node's unfinished calls took a member from {before} to {peak} MiB"] if peak - before > 400 else []
    return faults + ([f"{CALLS - len(sender.ended)} were still open after 25 s"] if len(sender.ended) < CALLS else [])


main(check)
