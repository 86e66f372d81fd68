"""Right: in front of etcd, a Txn of a `--writer` that compares may have 126 operations in a branch (docs/limits.md).

A writer compares 64 keys, puts them if they are unchanged, and otherwise gets them, as etcd's STM does. That must succeed.
With CONTROL=1 an administrator sends it.
"""

from callers import CONTROL, Callers
from etcdrig import FULL, SIDE, etcd, main, need, url

CALLER = "admin" if CONTROL else "app"


def check(rig):
    callers = Callers(rig, "--writer", "app")
    etcd(rig)
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(*rig.stores))

    def swap(count: int) -> tuple[bool, str]:
        keys = [f"/accounts/{count}/{number}" for number in range(count)]
        parts = ["".join(line.format(key) for key in keys) for line in ('mod("{}") = "0"\n', "put {} 1\n", "get {}\n")]
        return callers.etcdctl(CALLER, SIDE, "txn", stdin="\n".join(parts) + "\n")

    need(swap(63)[0], "a transaction of 63 keys fails")
    is_done, words = swap(64)
    return [] if is_done else [f"a transaction with 64 compares and 64 operations in each branch got {words!r}"]


main(check)
