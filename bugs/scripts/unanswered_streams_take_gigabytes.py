"""Reads beyond --max-waiting-reads are refused as they come, so a flood of them costs a cache little memory.

A cache that waits for its store may hold 100 reads, which is under 1 MB. 100 connections then send 10,000 lists each, which is their limit of
streams, and read every answer at once. CONTROL=1 sends the same million, with at most 200 unanswered on a connection.
"""

import selectors
import struct

from alone import *

CONNECTIONS, STREAMS, ALLOWED_MIB = int(os.environ.get("CONNECTIONS", 100)), 10_000, 300
AHEAD = 200 if os.environ.get("CONTROL") else STREAMS


def frame(kind, flags, stream, payload):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def request(number):
    path = b"/api/v1/pods?fieldSelector=spec.nodeName%3Dn1"
    # The first puts the path and the host into HPACK's table, and the others refer to those.
    rest = b"\xbf\xbe" if number else b"\x44" + bytes([len(path)]) + path + b"\x41\x01a"
    return frame(1, 5, 2 * number + 1, b"\x82\x86" + rest)


class Flood:
    def __init__(self):
        self.socket, self.sent, self.answered, self.unread = socket.create_connection(("127.0.0.1", FULL)), 0, 0, b""
        self.unsent = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(8, 0, 0, struct.pack(">I", 1 << 30))
        self.socket.setblocking(False)

    def send(self):
        count = min(STREAMS, self.answered + AHEAD)
        self.unsent, self.sent = self.unsent + b"".join(REQUESTS[self.sent : count]), count
        try:
            self.unsent = self.unsent[self.socket.send(self.unsent) :]
        except BlockingIOError:
            pass

    def read(self):
        need(data := self.socket.recv(1 << 22), "the cache closed a connection")
        # Every refusal's body has this once, and a piece that is cut in two is counted with the next.
        data = self.unread + data
        self.answered, self.unread = self.answered + data.count(b'"code":429'), data[-9:]


REQUESTS = [request(number) for number in range(STREAMS)]


def check(rig):
    cache = rig.spawn(FULL, "cache", "--upstream", url(STORE), "--max-waiting-reads", 100)
    need(until(lambda: get(FULL, "/livez")[0] == 200, 20), "the cache did not start")
    floods, selector, end = [Flood() for _ in range(CONNECTIONS)], selectors.DefaultSelector(), time.monotonic() + 120
    for flood in floods:
        selector.register(flood.socket, selectors.EVENT_READ, flood)
    while sum(flood.answered for flood in floods) < CONNECTIONS * STREAMS - 100:
        need(time.monotonic() < end, "the cache did not refuse them all")
        for flood in floods:
            flood.send()
        for key, _ in selector.select(0.1):
            key.data.read()
    peak = int(Path(f"/proc/{cache.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    print(f"  the cache's peak was {peak} MiB")
    return [f"refusing them took {peak} MiB, or {peak / CONNECTIONS:.0f} for each connection"] * (peak > ALLOWED_MIB)


main(check)
