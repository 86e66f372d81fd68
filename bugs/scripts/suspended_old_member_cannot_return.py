"""A suspended member that is started as before must vote again, also during an upgrade.

Two members run this build, and the third 0.7.0. That one is stopped, suspended, and started as before. CONTROL=1 does not suspend it.
"""

import os
from pathlib import Path

from alone import BASE, get, main, until, url
from plain_settings import CONTROL

PORTS = [BASE, BASE + 1, BASE + 2]
OLD = PORTS[2]
os.environ["RELEASED"] = str(Path(os.environ["RELEASED_0_7"]).resolve())


def check(rig) -> list[str]:
    rig.stores, named = PORTS, ",".join(f"s{port}={url(port)}" for port in PORTS)

    def start(port, is_released):
        process = rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", named, is_released=is_released)
        return process

    members = {port: start(port, True) for port in PORTS}
    for port in PORTS:
        rig.ready(port)
    rig.put("/a", "1")
    for port in PORTS:
        members[port].terminate()
        members[port].wait()
        if port != OLD:
            start(port, False)
            rig.ready(port)
    said = "" if CONTROL else rig.run("member", "suspend", f"s{OLD}", "--endpoints", url(*PORTS))
    rig.put("/b", "1")
    start(OLD, True)
    if until(lambda: get(OLD, "/readyz")[0] == 200, 15):
        return []
    return [f"the command said {said.splitlines()[-1:]}, but after 15 s the member says {get(OLD, '/readyz')[1].decode().strip()!r}"]


main(check)
