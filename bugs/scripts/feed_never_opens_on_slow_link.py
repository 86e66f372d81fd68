"""A cache whose link to the store has a long queue, as when a fleet that reconnects fills it, follows the store late, but does follow it.

With a round trip of 0.54 s probes get through, but the feed needs three round trips to open, and gets 1.5 s however often it has failed.
With 0.9 s the first probe, which needs five and gets 3 s, fails too. Each attempt begins with a new connection. CONTROL=1 makes both 0.3 s.
"""

import queue
import threading

from alone import *

ROUND_TRIPS = {FULL: 0.3, FULL2: 0.3} if os.environ.get("CONTROL") else {FULL: 0.54, FULL2: 0.9}


def background(work, *args):
    def run():
        try:
            work(*args)
        except OSError:
            pass

    threading.Thread(target=run, daemon=True).start()


def carry(source, sink, not_before, round_trip):
    line = queue.Queue()

    def deliver():
        for due, data in iter(line.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)

    background(deliver)
    while True:
        data = source.recv(1 << 16)
        line.put((max(time.monotonic(), not_before) + round_trip / 2, data))
        if not data:
            return line.put(None)


def accept(listener, round_trip):
    while near := listener.accept()[0]:
        far, connected = socket.create_connection(("127.0.0.1", STORE)), time.monotonic() + round_trip  # TCP's own handshake.
        background(carry, near, far, connected, round_trip), background(carry, far, near, connected, round_trip)


def check(rig):
    rig.store()
    rig.put("/registry/pods/default/a", pod("a"))
    for port, round_trip in ROUND_TRIPS.items():
        background(accept, socket.create_server(("127.0.0.1", port + 10)), round_trip)
        rig.spawn(port, "cache", "--upstream", url(port + 10))
    began, waiting = time.monotonic(), dict(ROUND_TRIPS)
    while waiting and time.monotonic() - began < 60:
        rig.put("/registry/pods/default/a", pod("a", pad=8))
        waiting = {port: it for port, it in waiting.items() if get(port, "/api/v1/pods?fieldSelector=spec.nodeName=n1", 5)[0] != 200}
        time.sleep(0.2)
    for port in waiting:
        print("  " + (rig.dir / f"{port}.log").read_text().splitlines()[-1][28:220])
    return [f"with a round trip of {it} s the cache answered no list in 60 s" for it in waiting.values()]


main(check)
