"""Right: once the real members are back, a member that followed a fork stops or refills. It does not go on answering from the fork.

A store of one voter (a) and a learner (l) grows by b and c while l is down. Then a comes back from a copy of that time, with its first command line, and l starts,
while b and c are paused. The two serve a fork, which the manual admits. b and c wake, and a stops. `long` has a fork of 100 writes, `short` of one.
CONTROL=1 leaves a's old disk out.
Member a runs 0.5.0 ($RELEASED) whenever its flags name only itself, since no later release lets it grow.
"""

from alone import *
from etcdrig import Kv

CONTROL = os.environ.get("CONTROL") == "1"
PORTS = dict(zip("albc", range(BASE, BASE + 4)))
A, L, B, C = PORTS.values()


def attempt(port, method, **fields):
    try:
        return Kv(port, 2).call(method, **fields)
    except BROKEN:
        return None


def case(rig, name):
    start = lambda who, members: rig.spawn(
        PORTS[who],
        "store",
        "--data-dir",
        f"{name}-{who}",
        "--name",
        who,
        "--members",
        ",".join(f"{m}={url(PORTS[m])}" for m in members),
        is_released=members == "a",
    )
    a = start("a", "a")
    rig.ready(A), rig.run("member", "add", "l", url(L), "--learner", "--endpoints", url(A))
    learner = start("l", "al")
    rig.ready(L), Kv(A).put("/k", "first"), time.sleep(1)
    rig.kill(learner)
    a.send_signal(signal.SIGSTOP), shutil.copytree(rig.dir / f"{name}-a", rig.dir / f"{name}-copy"), a.send_signal(signal.SIGCONT)
    [Kv(A).put("/k", "real") for _ in range(10)]
    others = []
    for who in "bc":
        rig.run("member", "add", who, url(PORTS[who]), "--endpoints", url(A))
        others.append(start(who, "albc"))
        need(until(lambda: rig.run("member", "list", "--endpoints", url(A)).count("voter") == len(others) + 1, 30, 0.2), "no vote")
    rig.kill(a)
    need(until(lambda: attempt(B, "KV/Put", f1="/k", f2="real"), 20), "b and c do not serve")
    [it.send_signal(signal.SIGSTOP) for it in others]
    if not CONTROL:
        shutil.rmtree(rig.dir / f"{name}-a"), (rig.dir / f"{name}-copy").rename(rig.dir / f"{name}-a")
    a, learner = start("a", "a"), start("l", "al")
    if not CONTROL:
        need(until(lambda: attempt(L, "KV/Put", f1="/k", f2="fork"), 15), "there is no fork")
        [attempt(L, "KV/Put", f1="/k", f2="fork") for _ in range(100 * (name == "long"))]
    [it.send_signal(signal.SIGCONT) for it in others]
    need(until(lambda: attempt(B, "KV/Put", f1="/k", f2="real"), 20), "b and c do not serve again")
    time.sleep(15)
    seen = attempt(L, "KV/Range", f1="/k", f7=1)
    value = seen and seen[2, 5].decode()
    truth = seen and attempt(B, "KV/Range", f1="/k", f4=seen.revision)
    print(f"  {name}: a's exit {a.poll()}, l's exit {learner.poll()}, l reads {value!r}, readyz {get(L, '/readyz', 2)}")
    rig.kill(a, learner, *others)
    where = f"at a revision where the store has {truth[2, 5].decode()!r}" if truth else "at a revision that the store has not reached"
    return [f"{name}: 15 s later the learner still answers {value!r} {where}, under the same cluster id"] * (value == "fork")


main(lambda rig: [fault for name in sys.argv[1:] or ("short", "long") for fault in case(rig, name)])
