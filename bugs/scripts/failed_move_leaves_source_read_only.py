"""Right: an import or an export that fails lowers the source's alarm again (migration.md). If it cannot be sure of that, its error says so.

The source is three members of etcd, each behind a TCP proxy. "late": the request that raises the alarm is held up on its way until the command
has ended, and the command's connection breaks. "crash": the member that has raised the alarm is killed before the command's next request.
CONTROL=1 only breaks the connection, and delivers nothing.
"""

import contextlib
import threading

from alone import *
from etcdrig import Kv, etcd, etcdctl

ACTIVATE, CONTROL = b"\0\0\0\0\4\x08\1\x18\2", os.environ.get("CONTROL") == "1"
PROXIES = [BASE + 3, BASE + 4, BASE + 5]


def proxy(port, behind, traps):
    """Calls the next of `traps` in place of passing the activation on."""

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if ACTIVATE in data and traps:
                    return traps.pop()(behind, source, lambda: CONTROL or sink.sendall(data))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    listener = socket.create_server(("127.0.0.1", port))
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", behind))
        except OSError:
            client.close()
            continue
        for ends in ((client, server), (server, client)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def check(rig):
    members, traps, held, faults = etcd(rig, 3), [], [], []
    alive = list(rig.stores)
    Kv(alive[0]).put("/a", "1")
    for port, behind in zip(PROXIES, rig.stores):
        threading.Thread(target=proxy, args=(port, behind, traps), daemon=True).start()

    def is_read_only():
        return "CORRUPT" in etcdctl(alive[0], "alarm", "list").stdout

    def fail_to_import(trap):
        traps.append(trap)
        argv = [
            TIDEMARK,
            "import",
            "--etcd-servers",
            url(*PROXIES),
            "--data-dir",
            trap.__name__,
            "--members",
            f"s={url(STORE)}",
            "--name",
            "s",
        ]
        done = subprocess.run(argv, cwd=rig.dir, capture_output=True, text=True, timeout=90)
        need(done.returncode and not traps, f"the import did not fail at the alarm: {done.stderr[-300:]}")
        print(*done.stderr.splitlines()[-2:], sep="\n")
        return done.stderr.splitlines()[-1]

    def late(_, client, deliver):
        held.append(deliver)
        client.shutdown(socket.SHUT_RDWR)

    def crash(port, client, deliver):
        deliver()
        until(is_read_only, 2)
        if not CONTROL:
            alive.remove(port)
            rig.kill(members[rig.stores.index(port)])
        client.shutdown(socket.SHUT_RDWR)

    error = fail_to_import(late)
    held[0]()
    if until(is_read_only, 2) and "alarm disarm" not in error:
        faults.append("late: the source became read-only after the import had failed, whose error did not warn of that")
    etcdctl(alive[0], "alarm", "disarm")
    fail_to_import(crash)
    if is_read_only():
        faults.append("crash: the failed import left the source read-only, although two of its three members answer")
    return faults


main(check)
