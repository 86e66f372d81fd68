"""Right: the shipped HAProxy closes its connections to a frozen cache within 2 to 3 s, also if it has just been reloaded.

One of three caches is frozen, and is cut. HAProxy is then reloaded as systemctl does it, and 60 addresses dial within 3 s.
Each must be answered or closed within 6 s. CONTROL=1 leaves the reload out.
"""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from trial import BASE, CONTROL, ROOT, Finding, main, need, run


def frozen(cluster):
    def hangs(node):
        time.sleep(node / 20)
        try:
            dialled = socket.create_connection(("127.0.0.1", BASE), 6, (f"127.1.0.{node}", 0))
            with cluster.tls.wrap_socket(dialled, server_hostname="127.0.0.1") as conn:
                conn.sendall(b"GET /api/v1/pods HTTP/1.1\r\nHost: cache\r\n\r\n")
                conn.recv(100)
        except OSError as error:
            return isinstance(error, TimeoutError)
        return False

    cluster.start(caches=3, keys="p256")
    shipped = run(ROOT / "scripts/haproxy-config", f"127.0.0.1:{BASE}", *(f"127.0.0.1:{it.port}" for it in cluster.caches))
    (cluster.dir / "haproxy.cfg").write_text("global\n    nbthread 2\n" + shipped)
    master = cluster.spawn("haproxy", "haproxy", "-W", "-db", "-f", "haproxy.cfg")
    time.sleep(3)
    cluster.caches[0].process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    need("does not answer" in cluster.log("haproxy"), "the frozen cache was not cut")
    if not CONTROL:
        master.send_signal(signal.SIGUSR2)
    with ThreadPoolExecutor(60) as pool:
        hung = sum(pool.map(hangs, range(1, 61)))
    return [Finding(hung == 0, f"{hung} of 60 dials were neither answered nor closed in 6 s")]


main(frozen)
