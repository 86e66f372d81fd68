"""A cache that has followed etcd away from the addresses in its --upstream serves again after an ordinary outage.

etcd's only member is replaced by one at another address, and the cache follows. While the cache is paused, etcd restarts, takes writes and
compacts. The cache can compare nothing, assumes a restore, and has to take that history on. CONTROL=1 leaves the compaction out.
"""

import signal
import time

from etcdrig import *

FIRST, SECOND = ETCDS[:2]


def check(rig):
    [first] = etcd(rig)
    first_id = Kv(FIRST).call("KV/Put", f1="/registry/pods/default/a", f2=pod("a"))[1, 2] % 2**64
    cache = rig.cache(FULL)
    need(etcdctl(FIRST, "member", "add", f"e{SECOND}", "--peer-urls", url(SECOND + 3)).returncode == 0, "no member was added")
    second = spawn_etcd(rig, SECOND, [FIRST, SECOND], "--initial-cluster-state", "existing")
    healthy(SECOND)
    time.sleep(3)
    need(until(lambda: etcdctl(SECOND, "member", "remove", f"{first_id:x}").returncode == 0, 30, 1), "no member was removed")
    rig.kill(first)
    need(until(lambda: names(FULL) == ["a"], 30), "the cache did not follow")
    time.sleep(3)

    cache.send_signal(signal.SIGSTOP)
    rig.kill(second)
    spawn_etcd(rig, SECOND, [SECOND])
    healthy(SECOND)
    revision = [Kv(SECOND).put(f"/registry/pods/default/{name}", pod(name)) for name in "bcd"][-1]
    need(os.environ.get("CONTROL") or etcdctl(SECOND, "compact", revision).returncode == 0, "no compaction")
    cache.send_signal(signal.SIGCONT)
    return ["the cache served nothing 30 s after the outage"] * (not until(lambda: names(FULL) == list("abcd"), 30, 0.5))


main(check)
