"""Right: caches that follow an overrule whose member is gone follow a second one after the command that `tidemark status` gives.

All three members crash. The first is overruled, a cache and an edge follow it, and it dies before another member has copied its state.
The second is then overruled. CONTROL=1: the caches are paused during the first overrule, so they never follow it.
Case `hung`: the first only hangs. It wakes once the third has joined the second and both are down. Its history has been
discarded, so the caches must not go back to it.
Case `tie`: the third stays down, so each side has one voter. It is tried until the first has the lower id, which once decided.
"""

from alone import *
from etcdrig import Kv, names
from histories import run_resolve

ON_N1 = "/api/v1/pods?fieldSelector=spec.nodeName=n1"
TIES = sys.argv[1:] == ["tie"]
HANGS = TIES or sys.argv[1:] == ["hung"]


def attempt(rig):
    members = rig.three_stores()
    caches = {FULL: rig.cache(FULL), EDGE: rig.cache(EDGE, "--edge")}
    Kv(STORE).put("/registry/pods/d/a", pod("a"))
    listed = lambda: [names(port, ON_N1, 5) for port in caches]
    need(until(lambda: listed() == [["a"]] * 2, 30), "the caches do not serve")
    for port in rig.stores:
        need(Kv(port).call("KV/Range", f1="/registry/pods/d/a")[4], "a member lacks the pod")
    rig.kill(*members)
    start = lambda at: rig.spawn(rig.stores[at], *members[at].args[1:-2])

    def overrule(at, name):
        member, argv = start(at), [TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(rig.stores[at])]
        need(until(lambda: subprocess.run(argv, capture_output=True, timeout=60).returncode == 0, 30), "the overrule is refused")
        rig.ready(rig.stores[at])
        written = Kv(rig.stores[at]).call("KV/Put", f1=f"/registry/pods/d/{name}", f2=pod(name))
        return member, written[1, 1] % 2**64

    paused = list(caches.values()) if os.environ.get("CONTROL") == "1" else []
    [it.send_signal(signal.SIGSTOP) for it in paused]
    first, first_history = overrule(0, "first")
    need(paused or until(lambda: listed() == [["a", "first"]] * 2, 30), "the caches do not follow the first overrule")
    first.send_signal(signal.SIGSTOP) if HANGS else rig.kill(first)
    [it.send_signal(signal.SIGCONT) for it in paused]
    second, second_history = overrule(1, "second")
    if not paused:
        command = f"--keep {second_history:x} --discard {first_history:x}"
        argv = [TIDEMARK, "status", "--endpoints", url(rig.stores[1]), "--cache-urls", url(FULL)]
        if not until(lambda: command in subprocess.run(argv, capture_output=True, text=True, timeout=60).stdout, 30, 0.5):
            return [f"the cache lists {listed()}, and `tidemark status` gives no command"]
        run_resolve(f"{second_history:x}", f"{first_history:x}", rig.stores[1])
    if not until(lambda: listed() == [["a", "second"]] * 2, 30, 0.5):
        return [f"the store serves, but 30 s later the cache and the edge list {listed()}"]
    if not HANGS:
        return []
    if TIES and first_history > second_history:
        return None
    joined = []
    if not TIES:
        joined.append(start(2))
        rig.ready(rig.stores[2])
        # Caches read the members once a second.
        time.sleep(3)
    rig.kill(second, *joined)
    first.send_signal(signal.SIGCONT), rig.ready(STORE)
    went_back = until(lambda: [it for it in listed() if it], 12, 0.5)
    return [f"a cache went back to the first overrule, and lists {went_back}"] * bool(went_back)


def check(rig):
    for _ in range(10):
        if (faults := attempt(rig)) is not None:
            return faults
        rig.kill(*rig.processes)
        [shutil.rmtree(it) for it in rig.dir.iterdir() if it.is_dir()]
        rig.founder.expect_new_store()
    need(False, "the first history never had the lower id")


main(check)
