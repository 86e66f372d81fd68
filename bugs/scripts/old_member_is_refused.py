"""Right: a member of a release before 0.7.0 is refused by name, and its data opens once it is upgraded.

Three members run 0.5.0 or 0.6.0 ($RELEASED), and are upgraded one at a time. `tidemark status` must name each that is left, and no write may be lost.
"""

import re

import alone
from alone import *
from etcdrig import Kv


def check(rig):
    alone.TIDEMARK = Path(os.environ["RELEASED"]).resolve()
    members = rig.three_stores()
    alone.TIDEMARK = TIDEMARK
    Kv(rig.stores[0]).put("/kept", "yes")
    faults = []

    def problems(port):
        return subprocess.run([TIDEMARK, "status", "--endpoints", url(port)], capture_output=True, text=True).stdout

    for at, port in enumerate(rig.stores):
        members[at].terminate(), members[at].wait()
        rig.spawn(port, *members[at].args[1:-2])
        left = len(members) - 1 - at
        is_named = lambda: len(set(re.findall(r"member (\S+) runs a release before 0.7.0", problems(port)))) == left
        if not until(is_named, 20):
            faults.append(f"status does not name the {left} old members: {problems(port)}")
        if at == 0:
            need(until(lambda: get(rig.stores[1], "/readyz")[0] == 200, 20), "the old majority does not serve")
            Kv(rig.stores[1]).put("/later", "yes")
            if get(port, "/readyz")[0] == 200 or metric(port, "tidemark_raft_outdated_members") != 2:
                faults.append("the upgraded member serves beside old ones, or its metric does not count them")
    for port in rig.stores:
        rig.ready(port)
        if Kv(port).call("KV/Range", f1="/", f2="0")[4] != 2:
            faults.append(f"the member on port {port} lacks a confirmed write")
    return faults


main(check)
