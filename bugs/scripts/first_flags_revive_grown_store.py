"""Right: a write that a member of a cluster acknowledges is never lost, whichever of its earlier flags it comes back with.

A cluster of three stands for a store that grew from member `a` under 0.5.0. That member's machine is rebuilt from its first image: an empty
disk, and a --members that names only itself. The two others are paused meanwhile. CONTROL=1 starts it with the cluster's flags.
"""

from etcdrig import Kv
from alone import *

A, B, C = range(STORE, STORE + 3)
MEMBERS = f"a={url(A)},b={url(B)},c={url(C)}"


def attempt(port, method, **fields):
    try:
        return Kv(port, 2).call(method, **fields)
    except OSError:
        return None


def check(rig):
    start = lambda port, who, listed=MEMBERS: rig.spawn(port, "store", "--data-dir", who, "--name", who, "--members", listed)
    first, *others = start(A, "a"), start(B, "b"), start(C, "c")
    [rig.ready(port) for port in (A, B, C)]
    Kv(A).put("/first", "1")
    rig.kill(first)
    shutil.rmtree(rig.dir / "a")
    [it.send_signal(signal.SIGSTOP) for it in others]
    start(A, "a", MEMBERS if os.environ.get("CONTROL") == "1" else f"a={url(A)}")
    acknowledged = until(lambda: attempt(A, "KV/Put", f1="/second", f2="2"), 5, 0.01)
    [it.send_signal(signal.SIGCONT) for it in others]
    found = until(lambda: attempt(B, "KV/Range", f1="/", f2="0"), 30)
    need(found, "the cluster does not answer")
    lost = {b"/first", *[b"/second"] * bool(acknowledged)} - {it[1] for it in found.each(2)}
    return [f"the acknowledged {lost} is not in the cluster"] * bool(lost)


main(check)
