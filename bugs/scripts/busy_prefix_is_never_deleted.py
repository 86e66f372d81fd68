"""Right: a command that worked with 0.6.0 keeps working, so `delete --prefix` refuses only for a finalizer or an unreadable value.

Clients keep rewriting 50 leases, none of which has a finalizer, while an operator 25 ms away deletes their prefix. That must succeed.
CONTROL=1 runs the command of $RELEASED_0_6.
"""

import contextlib
import itertools
import os
import socket
import subprocess
import threading
import time

from alone import BASE, STORE, TIDEMARK, main, need, until, url
from etcdrig import pb
from h2lite import Client

PROGRAM = os.environ["RELEASED_0_6"] if os.environ.get("CONTROL") == "1" else TIDEMARK
PREFIX, RELAY = "/registry/leases/old/", BASE + 15


def in_background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def write(client):
    for nth in itertools.count():
        put = pb(f1=f"{PREFIX}n{nth % 50}", f2='{"spec":{}}')
        client.open("/etcdserverpb.KV/Put", "POST", b"\0" + len(put).to_bytes(4, "big") + put, {"content-type": "application/grpc"})
        time.sleep(0.003)


def copy(source, target, delay):
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            delay()
            target.sendall(data)


def relay(listener, client):
    def await_write():
        """On a busy machine, the distance alone would not ensure that a write comes first."""
        time.sleep(0.025)
        latest = client.streams[2 * len(client.streams) - 1]
        until(lambda: latest.ending, 2, 0.002)

    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", STORE))
        in_background(copy, near, far, await_write)
        in_background(copy, far, near, lambda: None)


def check(rig):
    rig.store()
    client = Client(STORE)
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    in_background(write, client)
    need(until(lambda: 1 in client.streams and client.streams[1].body, 10), "the writes fail")
    in_background(relay, socket.create_server(("127.0.0.1", RELAY)), client)
    done = subprocess.run([PROGRAM, "delete", "--prefix", PREFIX, "--endpoints", url(RELAY)], capture_output=True, text=True, timeout=80)
    print(done.stdout + done.stderr)
    need(done.returncode == 0 or "keep writing" in done.stderr, done.stderr)
    return [done.stderr.strip()] * (done.returncode != 0)


main(check)
