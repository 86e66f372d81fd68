"""Two healthy members of three must not take themselves for removed because of a fork's list of members.

The cluster grew from member a. While b and c are paused, a comes back with its first command line and a copy of its disk from that time.
It takes 100 writes, and an operator adds a member to it. b and c must go on serving what they acknowledged. CONTROL=1 adds no member.
Member a runs 0.5.0 ($RELEASED) whenever its flags name only itself, since no later release lets it grow.
"""

from etcdrig import Kv
from alone import *

A, B, C, D = range(STORE, STORE + 4)
MEMBERS = f"a={url(A)},b={url(B)},c={url(C)}"


def attempt(port, method, **fields):
    try:
        return Kv(port, 2).call(method, **fields)
    except OSError:
        return None


def check(rig):
    start = lambda port, who, members: rig.spawn(
        port, "store", "--data-dir", who, "--name", who, "--members", members, is_released="," not in members
    )

    def add(port, who, members, voters):
        added = subprocess.run(
            [TIDEMARK, "member", "add", who, url(port), "--endpoints", url(A)], capture_output=True, text=True, timeout=60
        )
        if added.returncode:
            return need("--members" in added.stderr, added.stderr)
        started = start(port, who, members)
        need(until(lambda: rig.run("member", "list", "--endpoints", url(A)).count("voter") == voters, 30, 0.2), f"{who} got no vote")
        return started

    first = start(A, "a", f"a={url(A)}")
    rig.ready(A)
    first.terminate()
    first.wait()
    shutil.copytree(rig.dir / "a", rig.dir / "copy")
    first = start(A, "a", f"a={url(A)}")
    rig.ready(A)
    others = [add(B, "b", MEMBERS, 2), add(C, "c", MEMBERS, 3)]
    if None in others:
        return []
    rig.kill(first)
    need(until(lambda: attempt(B, "KV/Put", f1="/real", f2="1"), 20), "b and c do not serve")
    [it.send_signal(signal.SIGSTOP) for it in others]
    shutil.rmtree(rig.dir / "a")
    (rig.dir / "copy").rename(rig.dir / "a")
    first = start(A, "a", f"a={url(A)}")
    rig.founder.order(first, "found", "--from-disk")  # The operator is wrong.
    if until(lambda: attempt(A, "KV/Put", f1="/fork", f2="0"), 10):
        [attempt(A, "KV/Put", f1="/fork", f2=str(i)) for i in range(100)]
        os.environ.get("CONTROL") or add(D, "d", f"a={url(A)},d={url(D)}", 2)
    [it.send_signal(signal.SIGCONT) for it in others]
    time.sleep(10)
    holders = {
        name: found and found[4]
        for name, port in zip("abc", (A, B, C))
        for found in [until(lambda: attempt(port, "KV/Range", f1="/real"), 4)]
    }
    exits = {name: it.poll() for name, it in zip("abc", (first, *others))}
    print("  copies of the real write:", holders, "exit codes:", exits)
    return [
        f"the real cluster's write can be read nowhere: a gives {holders['a']} keys, and b and c exited with {exits['b']} and {exits['c']}"
    ] * (1 not in holders.values())


main(check)
