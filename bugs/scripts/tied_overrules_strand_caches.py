"""Right: when two overrules meet, one side stops serving, and a cache "recovers by itself" with the other.

As in second_overrule_strands_caches.py, case `hung`, but the first founder wakes while the second still serves. Each has one voter, so the
random ids of the histories decide. The script tries until the first wins. CONTROL=1: it tries until the second wins.
"""

from alone import *
from etcdrig import Kv, names


def attempt(rig):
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
    serving = lambda: [at for at in (0, 1) if get(ports[at], "/readyz", 2)[0] == 200]
    time.sleep(4)
    need(until(lambda: len(serving()) == 1, 20), "both serve, or neither")
    (winner,) = serving()
    if winner != (os.environ.get("CONTROL") == "1"):
        return None
    if until(lambda: names(FULL, timeout=5) == ["a", ("first", "second")[winner]], 30, 0.5):
        return []
    return [f"member {winner + 1} serves, and 30 s later the cache says {get(FULL, '/readyz')[1].decode().strip()}"]


def check(rig):
    for _ in range(10):
        if (faults := attempt(rig)) is not None:
            return faults
        rig.kill(*rig.processes)
        [shutil.rmtree(it) for it in rig.dir.iterdir() if it.is_dir()]
    need(False, "that side never won")


main(check)
