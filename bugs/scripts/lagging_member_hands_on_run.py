"""Right: if the members "all go back to older disks, a running cache notices that" (guarantees.md), and takes no proof from them.

The disks of three members are copied. The third member hangs from then on, and the two others confirm a pod, which the cache gets.
While the cache is paused, the first two go back to their copies, the third wakes, and then goes back to its copy too. So the cache knows
none of the three processes. CONTROL=1: the third member is killed before it wakes. Case `stays`: it wakes and is never restarted.
That case reports a fault, but is outside the promises, which rest on a majority of the disks (see the journal's entry).
"""

from alone import *
from etcdrig import Kv, names


def check(rig):
    members, ports = rig.three_stores(), rig.stores
    cache = rig.cache(FULL)
    Kv(STORE).put("/registry/pods/d/old", pod("old"))
    need(names(FULL) == ["old"], "no list")
    time.sleep(1)
    [it.send_signal(signal.SIGSTOP) for it in members]
    [shutil.copytree(rig.dir / f"s{port}", rig.dir / f"copy{port}") for port in ports]
    [it.send_signal(signal.SIGCONT) for it in members[:2]]
    # Until the others have given up their connections, writes would wait in the third member's sockets.
    time.sleep(float(os.environ.get("HANG", 12)))
    Kv(STORE).put("/registry/pods/d/lost", pod("lost"))
    need(until(lambda: names(FULL) == ["lost", "old"], 20), "the cache lacks the pod")
    cache.send_signal(signal.SIGSTOP)

    def go_back(*ats):
        rig.kill(*(members[at] for at in ats))
        for at in ats:
            shutil.rmtree(rig.dir / f"s{ports[at]}"), (rig.dir / f"copy{ports[at]}").rename(rig.dir / f"s{ports[at]}")
            members[at] = rig.spawn(ports[at], *members[at].args[1:-2])

    go_back(0, 1)
    if os.environ.get("CONTROL") != "1":
        members[2].send_signal(signal.SIGCONT)
        [rig.ready(port) for port in ports]
    if sys.argv[1:] != ["stays"]:
        go_back(2)
    [rig.ready(port) for port in ports]
    need(not Kv(STORE).call("KV/Range", f1="/registry/pods/d/lost")[4], "the store did not go back")
    Kv(STORE).put("/registry/pods/d/new", pod("new"))
    [Kv(STORE).put("/other", "") for _ in range(5)]
    cache.send_signal(signal.SIGCONT)
    listed = until(lambda: names(FULL, timeout=5), 12, 0.2)
    log = (rig.dir / f"{FULL}.log").read_text()
    print(f"listed {listed}; compared: {'comparing its state' in log}; refused: {'is not the one' in log}")
    return [f"a consistent list holds {listed}, and the store holds ['new', 'old']"] * bool(listed and listed != ["new", "old"])


main(check)
