"""A member of three must not acknowledge a write that the cluster never gets.

The cluster grew from one member. That one comes back with its first command line, and with a copy of its disk from that time (`old`) or
with none (`empty`). The two others are running, or are paused for the moment (`old-paused`, `empty-paused`). Name cases to run only those.
CONTROL=1 gives it the present --members.
"""

from etcdrig import Kv
from alone import *

A, B, C = STORE, STORE + 1, STORE + 2
MEMBERS = f"a={url(A)},b={url(B)},c={url(C)}"


def attempt(port, method, **fields):
    try:
        return Kv(port, 2).call(method, **fields)
    except OSError:
        return None


def case(rig, name):
    start = lambda port, who, members: rig.spawn(port, "store", "--data-dir", f"{name}-{who}", "--name", who, "--members", members)
    first = start(A, "a", f"a={url(A)}")
    rig.ready(A)
    Kv(A).put("/first", "1")
    first.terminate()
    first.wait()
    shutil.copytree(rig.dir / f"{name}-a", rig.dir / f"{name}-copy")
    first, others = start(A, "a", f"a={url(A)}"), []
    rig.ready(A)
    for port, who in ((B, "b"), (C, "c")):
        added = subprocess.run(
            [TIDEMARK, "member", "add", who, url(port), "--endpoints", url(A)], capture_output=True, text=True, timeout=60
        )
        if added.returncode:
            need("--members" in added.stderr, added.stderr)
            rig.kill(first, *others)
            return []
        others.append(start(port, who, MEMBERS))
        need(until(lambda: rig.run("member", "list", "--endpoints", url(A)).count("voter") == len(others) + 1, 30, 0.2), "no vote")
    rig.kill(first)
    need(until(lambda: attempt(B, "KV/Put", f1="/second", f2="2"), 20), "the two others do not serve")
    shutil.rmtree(rig.dir / f"{name}-a")
    if name.startswith("old"):
        (rig.dir / f"{name}-copy").rename(rig.dir / f"{name}-a")
    paused = others if name.endswith("paused") else []
    [it.send_signal(signal.SIGSTOP) for it in paused]
    first = start(A, "a", MEMBERS if os.environ.get("CONTROL") else f"a={url(A)}")
    acknowledged = until(lambda: attempt(A, "KV/Put", f1="/third", f2="3"), 5, 0.01)
    [it.send_signal(signal.SIGCONT) for it in paused]
    time.sleep(6)
    found = until(lambda: attempt(B, "KV/Range", f1="/third"), 20)
    need(found, "the cluster does not answer")
    later = attempt(A, "KV/Put", f1="/fourth", f2="4") and not attempt(B, "KV/Range", f1="/fourth")[4]
    state = f"exited with {first.poll()}" if first.poll() is not None else "still serves alone" if later else "runs"
    print(f"  {name}: acknowledged {bool(acknowledged)}, in the cluster {bool(found[4])}; 6 s later the member {state}")
    rig.kill(first, *others)
    return [f"{name}: an acknowledged write is not in the cluster, and the member {state}"] * bool(acknowledged and not found[4])


main(lambda rig: [fault for name in sys.argv[1:] or ("old", "empty", "old-paused", "empty-paused") for fault in case(rig, name)])
