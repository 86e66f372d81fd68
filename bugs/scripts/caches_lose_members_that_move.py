"""Running caches follow members that move to new addresses, as they follow members that are replaced.

The three members move one at a time, with their names and disks, and every --members is brought up to date. The store
lists each new address for 6 s before the next member moves. A cache and an edge must still answer at the end.
CONTROL=1 removes each member and adds it again at its new address, which gives it a new id.
"""

from etcdrig import names
from alone import *


def check(rig):
    where = {f"s{port}": port for port in range(STORE, STORE + 3)}
    running = dict(zip(where, rig.three_stores()))
    rig.put("/registry/pods/default/a", pod("a"))
    rig.cache(FULL)
    rig.cache(EDGE, "--edge")
    time.sleep(22)  # By then each has heard from every member.

    def member(*args):
        try:
            return rig.run("member", *args, "--endpoints", url(*rig.stores)) or "done"
        except RuntimeError:
            return ""

    def start(name):
        members = ",".join(f"{each}={url(port)}" for each, port in where.items())
        running[name] = rig.spawn(where[name], "store", "--data-dir", name, "--name", name, "--members", members)

    def stop(name):
        running[name].terminate()
        running[name].wait()

    for new, name in enumerate(list(where), BASE + 14):
        others = [other for other in where if other != name]
        rig.stores = [where[other] for other in others]
        if os.environ.get("CONTROL"):
            need(until(lambda: member("remove", name), 15), "the member was not removed")
            need(until(lambda: running[name].poll(), 15), "the member did not stop")
            need(until(lambda: member("add", name, url(new)), 15), "the member was not added")
            shutil.rmtree(rig.dir / name)
        stop(name)
        where[name] = new
        start(name)
        for other in others:
            stop(other)
            start(other)
            time.sleep(1.5)
        rig.stores = list(where.values())
        [rig.ready(port) for port in rig.stores]
        need(until(lambda: member("list").count("voter") == 3 and url(new) in member("list"), 15), "the new address is not listed")
        time.sleep(6)
    rig.put("/registry/pods/default/b", pod("b"))
    serves = lambda port: until(lambda: names(port, timeout=10) == ["a", "b"], 25, 0.5)
    return [
        f"{name} answers nothing, beside a healthy store" for name, port in {"a cache": FULL, "an edge": EDGE}.items() if not serves(port)
    ]


main(check)
