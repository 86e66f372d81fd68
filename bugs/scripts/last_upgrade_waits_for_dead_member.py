"""Right: with three members, "one is dead, and another restarts after SIGTERM" stops the store only during the restart (docs/storage.md).

Two members are upgraded from $RELEASED_0_7, and one of them dies. The third is then restarted with this release, as the upgrade's last step.
The two must serve again. It is a race, so up to $ROUNDS stores are tried, with $DELAY_MS between the members (0: no relays).
CONTROL=1 restarts the third with 0.7.0, and CONTROL=2 runs this release throughout.
"""

import os
import shutil
import time

from alone import TIDEMARK
from etcdrig import *
from member_relay import Relay

CONTROL, ROUNDS = os.environ.get("CONTROL"), int(os.environ.get("ROUNDS", "12"))
OLD = TIDEMARK if CONTROL == "2" else Path(os.environ["RELEASED_0_7"]).resolve()
DELAY = float(os.environ.get("DELAY_MS", "10")) / 1000
PORTS = [BASE, BASE + 1, BASE + 2]


def leads(port):
    status = Kv(port).call("Maintenance/Status")
    return status and status[4] == status[1, 2]


def attempt(rig, number):
    processes = {}

    def start(port, program):
        members = ",".join(f"s{it}={url(it + 10 if DELAY and it != port else it)}" for it in PORTS)
        flags = ["--data-dir", f"s{port}-{number}", "--name", f"s{port}", "--members", members, "--listen", f"127.0.0.1:{port}"]
        processes[port] = launch(rig, port, program, "store", *flags)

    def restart(port, program):
        processes[port].terminate(), processes[port].wait(), start(port, program)

    [start(port, OLD) for port in PORTS], [rig.ready(port) for port in PORTS]
    Kv(BASE).put("/a", "1")
    *upgraded, last = PORTS
    for port in upgraded:
        restart(port, TIDEMARK), rig.ready(port)
    if leads(last):
        restart(last, OLD), rig.ready(last)
    time.sleep(0.3)
    witness, dead = sorted(upgraded, key=lambda port: not leads(port))
    rig.kill(processes[dead])
    time.sleep(1)
    need(Kv(witness).call("KV/Put", f1="/a", f2="2"), "two members took no write")
    restart(last, OLD if CONTROL == "1" else TIDEMARK)
    fault = None
    if not until(lambda: all(get(port, "/readyz", 2)[0] == 200 for port in (witness, last)), 30):
        says = get(last, "/readyz")[1].decode().strip()
        takes_writes = bool(Kv(witness).call("KV/Put", f1="/a", f2="3"))
        start(dead, TIDEMARK), [rig.ready(port) for port in PORTS]
        fault = f"in round {number}, 30 s after the restart, the store takes writes: {takes_writes}. The member says: {says}"
    rig.kill(*processes.values())
    [shutil.rmtree(rig.dir / f"s{port}-{number}") for port in PORTS]
    return fault


def check(rig):
    for port in PORTS if DELAY else []:
        Relay(port + 10, port).delay = DELAY
    for number in range(1, ROUNDS + 1):
        if fault := attempt(rig, number):
            return [fault]
    return []


main(check)
