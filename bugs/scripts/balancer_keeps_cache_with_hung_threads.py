"""Right: the shipped HAProxy closes its connections to a cache whose serving threads hang, while its other threads run.

A client watches at one of two caches. That cache's serving threads are then stopped, as a debugger stops them. The watcher must be
closed within 15 s. CONTROL=1 stops the whole process.
"""

import ctypes
import os
import signal
import socket
import time
from pathlib import Path

from trial import BASE, CONTROL, ROOT, Finding, main, need, run

PTRACE_SEIZE, PTRACE_INTERRUPT, ALL_CHILDREN = 0x4206, 0x4207, 0x40000000


def stop_serving_threads(pid):
    threads = [int(it.name) for it in Path(f"/proc/{pid}/task").iterdir() if (it / "comm").read_text().startswith("tokio-")]
    need(threads, "the cache has no thread of that name")
    for thread in threads:
        for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
            need(ctypes.CDLL(None).ptrace(request, thread, None, None) == 0, "a thread cannot be traced")
        os.waitpid(thread, ALL_CHILDREN)
    return threads


def is_closed_within(conn, seconds):
    conn.settimeout(seconds)
    try:
        while conn.recv(4000):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


def hung(cluster):
    cluster.start(caches=2, keys="p256")
    victim, other = cluster.caches
    other.kill()  # Until the watcher is in place.
    shipped = run(ROOT / "scripts/haproxy-config", f"127.0.0.1:{BASE}", *(f"127.0.0.1:{it.port}" for it in cluster.caches))
    (cluster.dir / "haproxy.cfg").write_text("global\n    nbthread 2\n" + shipped)
    cluster.spawn("haproxy", "haproxy", "-db", "-n", "1000", "-f", "haproxy.cfg")
    time.sleep(3)
    watcher = cluster.tls.wrap_socket(socket.create_connection(("127.0.0.1", BASE), 10), server_hostname="127.0.0.1")
    watcher.sendall(b"GET /api/v1/pods?watch=1 HTTP/1.1\r\nHost: cache\r\n\r\n")
    need(b" 200 " in watcher.recv(4000), "the watch was refused")
    other.start()
    other.wait_ready()
    need(not is_closed_within(watcher, 6), "the watch has ended too early")

    if CONTROL:
        victim.process.send_signal(signal.SIGSTOP)
    traced, began = [] if CONTROL else stop_serving_threads(victim.process.pid), time.monotonic()
    is_closed = is_closed_within(watcher, 15)
    took = time.monotonic() - began
    victim.process.kill()
    for thread in traced:  # A process cannot be waited for until its tracer has let go of these.
        os.waitpid(thread, ALL_CHILDREN)
    return [
        Finding(is_closed, f"the watcher was {'closed' if is_closed else 'still connected'} {took:.0f} s after the threads had stopped")
    ]


main(hung)
