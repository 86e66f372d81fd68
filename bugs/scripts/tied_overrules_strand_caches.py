"""Right: when two overrules meet both pause, and a cache follows the one that the operator keeps, with no restart.

As in second_overrule_strands_caches.py, case `hung`, but the first founder wakes while the second still serves. The operator keeps
the first, and in a second round the second.
"""

from alone import *
from etcdrig import Kv, names
from histories import keep_own, pause_faults


def attempt(rig, winner):
    members, ports = rig.three_stores(), rig.stores
    rig.cache(FULL)
    Kv(STORE).put("/registry/pods/d/a", pod("a"))
    for port in ports:
        need(Kv(port).call("KV/Range", f1="/registry/pods/d/a")[4], "a member lacks the pod")
    rig.kill(*members)

    def overrule(at, name):
        member = rig.spawn(ports[at], *members[at].args[1:-2])
        argv = [TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(ports[at])]
        need(until(lambda: subprocess.run(argv, capture_output=True, timeout=60).returncode == 0, 30), "the overrule is refused")
        rig.ready(ports[at])
        Kv(ports[at]).put(f"/registry/pods/d/{name}", pod(name))
        until(lambda: names(FULL, timeout=5) == ["a", name], 8)
        return member

    first = overrule(0, "first")
    first.send_signal(signal.SIGSTOP)
    overrule(1, "second")
    first.send_signal(signal.SIGCONT)
    if faults := pause_faults(rig, *ports[:2]):
        return faults
    keep_own(ports[winner])
    if get(ports[winner], "/readyz", 2)[0] != 200:
        return [f"the history that was kept does not serve: {get(ports[winner], '/readyz')[1].decode().strip()}"]
    if until(lambda: names(FULL, timeout=5) == ["a", ("first", "second")[winner]], 30, 0.5):
        return []
    return [f"member {winner + 1} serves, and 30 s later the cache says {get(FULL, '/readyz')[1].decode().strip()}"]


def check(rig):
    for winner in (0, 1):
        if faults := attempt(rig, winner):
            return faults
        rig.kill(*rig.processes)
        [shutil.rmtree(it) for it in rig.dir.iterdir() if it.is_dir()]
        rig.founder.expect_new_store()
    return []


main(check)
