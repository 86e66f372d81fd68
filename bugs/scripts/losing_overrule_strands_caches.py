"""Right: a cache serves the history that the operator keeps of two overrules, with no restart.

All three members crash. The first is overruled, the second joins it, and the cache follows. These two are then paused for a few seconds,
in which the third is started and overruled too. They wake, all pause, and the operator keeps theirs. The cache must serve their history again.
Case `down`: they are killed and started again, not paused. CONTROL=1: the third is started, but not overruled.
"""

from alone import *
from etcdrig import SIDE, Kv, names
from histories import keep_own, pause_faults, set_aside


def check(rig):
    members, ports = rig.three_stores(), rig.stores
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    Kv(STORE).put("/registry/pods/d/a", pod("a"))
    need(names(FULL) == ["a"], "no list")
    for port in ports:
        need(Kv(port).call("KV/Range", f1="/registry/pods/d/a")[4], "a member lacks the pod")
    rig.kill(*members)
    start = lambda at: rig.spawn(ports[at], *members[at].args[1:-2])

    def overrule(at):
        argv = [TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(ports[at])]
        need(until(lambda: subprocess.run(argv, capture_output=True, timeout=60).returncode == 0, 30), "the overrule is refused")
        rig.ready(ports[at])

    pair = [start(0)]
    overrule(0)
    pair.append(start(1))
    rig.ready(ports[1])
    need(until(lambda: rig.run("member", "list", "--endpoints", url(STORE)).count("voter") == 2, 30, 0.2), "no second vote")
    Kv(STORE).put("/registry/pods/d/first", pod("first"))
    need(until(lambda: names(FULL, timeout=5) == ["a", "first"], 30), "the cache does not follow the first overrule")
    time.sleep(3)
    aside = frozenset(set_aside(rig))
    is_down = sys.argv[1:] == ["down"]
    rig.kill(*pair) if is_down else [it.send_signal(signal.SIGSTOP) for it in pair]
    start(2)
    if os.environ.get("CONTROL") != "1":
        overrule(2)
    time.sleep(5)
    print("meanwhile the cache lists", names(FULL, timeout=5))
    [start(0), start(1)] if is_down else [it.send_signal(signal.SIGCONT) for it in pair]
    if os.environ.get("CONTROL") != "1":
        if faults := pause_faults(rig, *ports, aside_before=aside):
            return faults
        keep_own(ports[0])
    rig.ready(ports[0]), rig.ready(ports[1])
    Kv(STORE).put("/registry/pods/d/later", pod("later"))
    if until(lambda: names(FULL, timeout=5) == ["a", "first", "later"], 40, 0.5):
        return []
    print("the third member:", get(ports[2], "/readyz"))
    return [f"two of three members serve, but 40 s later the cache says {get(FULL, '/api/v1/pods', 20)}"]


main(check)
