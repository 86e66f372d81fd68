"""A write that a majority has acknowledged must not vanish because a member that was only cut off was overruled meanwhile.

Relays cut member a off from b and c. It is overruled, b and c acknowledge a write, and the network heals. That write must still be readable
somewhere, or b and c must stop and leave the choice to the operator. CONTROL=1 leaves the overrule out.
"""

import threading

from etcdrig import Kv
from alone import *

PORTS, FROM_A = {"a": STORE, "b": STORE + 1, "c": STORE + 2}, "127.0.0.2"
cut, crossing = threading.Event(), []


def relay(name):
    def pipe(source, sink):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass
        drop(source, sink)

    listener = socket.create_server(("127.0.0.1", PORTS[name] + 10))
    while True:
        near, (source, _) = listener.accept()
        crosses = (name == "a") != (source == FROM_A)
        try:
            need(not (crosses and cut.is_set()), "cut")
            far = socket.create_connection(("127.0.0.1", PORTS[name]))
        except (OSError, RuntimeError):
            near.close()
            continue
        crossing.extend([near, far] * crosses)
        [threading.Thread(target=pipe, args=ends, daemon=True).start() for ends in ((near, far), (far, near))]


def drop(*ends):
    for end in ends:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def attempt(name, method, **fields):
    try:
        return Kv(PORTS[name], 2).call(method, **fields)
    except OSError:
        return None


def check(rig):
    members = ",".join(f"{name}={url(port + 10)}" for name, port in PORTS.items())
    for name, port in PORTS.items():
        threading.Thread(target=relay, args=(name,), daemon=True).start()
        rig.spawn(port, "store", "--data-dir", name, "--name", name, "--members", members, *["--source-address", FROM_A] * (name == "a"))
    [rig.ready(port) for port in PORTS.values()]
    need(attempt("a", "KV/Put", f1="/before", f2="1"), "no first write")
    cut.set()
    drop(*crossing)
    time.sleep(4)
    if not os.environ.get("CONTROL"):
        if subprocess.run(
            [TIDEMARK, "overrule", "--endpoints", url(STORE), "--accept-data-loss"], capture_output=True, timeout=60
        ).returncode:
            return []
        need(until(lambda: attempt("a", "KV/Put", f1="/at-a", f2="1"), 10), "the overruled member does not serve")
    time.sleep(2)
    acknowledged = until(lambda: attempt("b", "KV/Put", f1="/at-b", f2="1"), 10)
    cut.clear()
    time.sleep(10)
    counts = {name: found and found[4] for name in PORTS for found in [until(lambda: attempt(name, "KV/Range", f1="/at-b"), 5)]}
    print("  copies of the write:", counts, "set aside:", [str(it.relative_to(rig.dir)) for it in rig.dir.glob("*/aside-*")][:4])
    return ["b and c acknowledged a write after the overrule, and all three now serve without it"] * bool(
        acknowledged and set(counts.values()) == {0}
    )


main(check)
