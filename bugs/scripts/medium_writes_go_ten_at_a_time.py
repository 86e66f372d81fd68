"""Right: a client may have 128 writes under way, also of objects of 20 KB, so a slow store costs them one round trip together.

The store's answers take 500 ms, as over a satellite link or with a slow disk. A controller patches the status of 100 tasks at once,
each with 800 rows. CONTROL=1 gives them 500 rows.
"""

import queue
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from alone import BASE, FULL, FULL2, STORE, main, url
from writing import CONTROL, TASKS, TEXT, apply, call, members, must, task, task_file

LINK, DELAY = BASE + 19, 0.5


def begin(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def carry(source, sink, delay):
    def send():
        for due, piece in iter(pieces.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(piece)

    pieces = queue.SimpleQueue()
    begin(send)
    while piece := source.recv(1 << 20):
        pieces.put((time.monotonic() + delay, piece))


def slow_link(server):
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", STORE))
        begin(carry, near, far, 0)
        begin(carry, far, near, DELAY)


def check(rig):
    threading.excepthook = lambda _: None
    rig.store()
    apply(rig, task_file(rig, members(spec=members(rows={"type": "array", "items": members(host=TEXT)}), status=members(phase=TEXT))))
    rig.cache(FULL2)
    rows = [{"host": f"worker-{n:06}"} for n in range(500 if CONTROL else 800)]
    for n in range(100):
        must("POST", TASKS, task(f"t{n}", spec={"rows": rows}), port=FULL2)
    begin(slow_link, socket.create_server(("127.0.0.1", LINK)))
    rig.spawn(FULL, "cache", "--upstream", url(LINK))
    rig.ready(FULL)
    must("PATCH", f"{TASKS}/t0/status", {"status": {"phase": "Pending"}})
    began = time.monotonic()
    with ThreadPoolExecutor(100) as pool:
        codes = set(pool.map(lambda n: call("PATCH", f"{TASKS}/t{n}/status", {"status": {"phase": "Running"}})[0], range(100)))
    seconds = time.monotonic() - began
    print(f"{seconds:.1f} s")
    return [] if codes == {200} and seconds < 8 * DELAY else [f"100 patches took {seconds:.1f} s, with the codes {codes}"]


main(check)
