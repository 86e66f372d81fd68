"""Right: in front of etcd, a Txn of a `--writer` that compares may have 124 operations in a branch (docs/limits.md).

A writer compares 124 keys under two recorded prefixes, and puts them. That must succeed. With CONTROL=1 all lie under one prefix.
"""

from callers import CONTROL, Callers
from etcdrig import FULL, SIDE, etcd, main, need, url

ROOM, PREFIXES = 124, ["/registry/", "/registry/" if CONTROL else "/blue/"]


def check(rig):
    callers = Callers(rig, "--writer", "app")
    etcd(rig)
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(*rig.stores))
    rig.run("collections", "apply", "--prefix", "/blue/", "--tenant", "/blue/", "--endpoints", url(*rig.stores))

    def swap(count: int) -> tuple[bool, str]:
        keys = [f"{PREFIXES[number % 2]}accounts/{count}/{number}" for number in range(count)]
        parts = ["".join(line.format(key) for key in keys) for line in ('mod("{}") = "0"\n', "put {} 1\n", "get {}\n")]
        return callers.etcdctl("app", SIDE, "txn", stdin="\n".join(parts) + "\n")

    need(swap(100)[0], "a transaction of 100 keys fails")
    is_done, words = swap(ROOM)
    return [] if is_done else [f"a transaction of {ROOM} keys got {words!r}"]


main(check)
