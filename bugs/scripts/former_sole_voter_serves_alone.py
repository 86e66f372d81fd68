"""A member of three must not acknowledge a write that the cluster never gets.

The operator wants a lone store to become a cluster. `member add` must refuse, and `tidemark import` must move it with nothing lost. Its machine
then comes back with a copy of the lone store's disk (`old`) or with none (`empty`),
while the others are running, or are paused (`-paused`).
In the cases `grown-*` the store has grown in place under 0.5.0 ($RELEASED), and the upgrade must refuse its first command line.
That member then comes back with that command line too.
Name cases to run only those. CONTROL=1 gives it the present flags.
"""

from etcdrig import Kv
from alone import *

LONE, A, B, C = range(STORE, STORE + 4)
DISKS = ("old", "empty", "old-paused", "empty-paused")


def attempt(port, method, **fields):
    try:
        return Kv(port, 2).call(method, **fields)
    except OSError:
        return None


def case(rig, name):
    is_grown = name.startswith("grown")
    members = f"a={url(A)},b={url(B)},c={url(C)}"
    start = lambda port, who, listed=members, **how: rig.spawn(
        port, "store", "--data-dir", f"{name}-{who}", "--name", who, "--members", listed, **how
    )
    at = A if is_grown else LONE
    start_lone = lambda **how: start(at, "a", f"a={url(at)}", **how)
    first = start_lone(is_released=is_grown)
    rig.ready(at)
    Kv(at).put("/first", "1")
    first.terminate(), first.wait()
    shutil.copytree(rig.dir / f"{name}-a", rig.dir / f"{name}-copy")
    first, others = start_lone(is_released=is_grown), []
    rig.ready(at)
    if is_grown:
        for port, who in ((B, "b"), (C, "c")):
            rig.run("member", "add", who, url(port), "--endpoints", url(A))
            others.append(start(port, who, is_released=True))
            need(until(lambda: rig.run("member", "list", "--endpoints", url(A)).count("voter") == len(others) + 1, 30, 0.2), "no vote")
        first, *others = rig.upgrade_together(first, *others, members=members)
        first.terminate(), first.wait()
        first = start_lone()
        if not until(lambda: first.poll(), 10) or "names only itself" not in (rig.dir / f"{A}.log").read_text():
            return [f"{name}: a member of a cluster starts with the flags of a lone store"]
    else:
        added = subprocess.run(
            [TIDEMARK, "member", "add", "b", url(B), "--endpoints", url(LONE)], capture_output=True, text=True, timeout=60
        )
        if "tidemark import" not in added.stderr:
            return [f"{name}: a lone store grows in place"]
        rig.run("import", "--from", url(LONE), "--name", "b", "--members", members, "--data-dir", f"{name}-b")
        if not until(lambda: first.poll(), 10) or start_lone().wait(10) == 0:
            return [f"{name}: the lone store goes on after its move"]
        shutil.rmtree(rig.dir / f"{name}-a")
        others = [start(B, "b"), start(C, "c")]
    first = start(A, "a")
    [rig.ready(port) for port in (A, B, C)]

    rig.kill(first)
    need(until(lambda: attempt(B, "KV/Put", f1="/second", f2="2"), 20), "the two others do not serve")
    shutil.rmtree(rig.dir / f"{name}-a")
    if "old" in name:
        (rig.dir / f"{name}-copy").rename(rig.dir / f"{name}-a")
    paused = others if name.endswith("paused") else []
    [it.send_signal(signal.SIGSTOP) for it in paused]
    first = start(A, "a") if os.environ.get("CONTROL") == "1" or not is_grown else start_lone()
    acknowledged = until(lambda: attempt(A, "KV/Put", f1="/third", f2="3"), 5, 0.01)
    [it.send_signal(signal.SIGCONT) for it in paused]
    time.sleep(6)
    found = until(lambda: attempt(B, "KV/Range", f1="/", f2="0"), 20)
    need(found, "the cluster does not answer")
    lost = {b"/first", b"/second", *[b"/third"] * bool(acknowledged)} - {it[1] for it in found.each(2)}
    print(f"  {name}: acknowledged {bool(acknowledged)}, lost {lost or 'nothing'}; the member says {get(A, '/readyz')}")
    rig.kill(first, *others)
    return [f"{name}: the acknowledged {lost} is not in the cluster"] * bool(lost)


main(lambda rig: [fault for name in sys.argv[1:] or (*DISKS, *(f"grown-{it}" for it in DISKS)) for fault in case(rig, name)])
