"""Right: a restart that loses nothing costs a client of etcd's locks and elections only time, as it does at etcd itself.

`etcdctl lock` and `etcdctl elect` each have a holder and a waiter at a cache. etcd and the cache crash and start again. The holders then resign, and each
waiter must take over. CONTROL=1 restarts only the cache.
"""

import signal
import time

from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, etcd, launch, main, need, until, url
from plain_settings import CONTROL

ETCD_SIDE = f"--etcd-listen=127.0.0.1:{SIDE}"
COMMANDS = {"lock": ["/jobs"], "elect": ["/leader", "me"]}


def check(rig):
    start = lambda role, it: launch(rig, f"{role}-{it}", TOOLS / "bin/etcdctl", "--endpoints", url(SIDE), it, *COMMANDS[it])
    output = lambda role, it: (rig.dir / f"{role}-{it}.log").read_text()
    has_won = lambda role, it: any(line.startswith(COMMANDS[it][0]) for line in output(role, it).splitlines())
    [server] = etcd(rig)
    cache = rig.cache(FULL, ETCD_SIDE)
    holders = [start("holder", it) for it in COMMANDS]
    need(until(lambda: all(has_won("holder", it) for it in COMMANDS), 20), "no holder")
    for it in COMMANDS:
        start("waiter", it)
    time.sleep(2)
    for _ in range(3):
        Kv(ETCDS[0]).put("/other", "v")
    rig.kill(cache)
    if not CONTROL:
        rig.kill(server)
        etcd(rig)
    rig.cache(FULL, ETCD_SIDE)
    time.sleep(6)
    for holder in holders:
        holder.send_signal(signal.SIGINT)
    until(lambda: all(has_won("waiter", it) for it in COMMANDS), 10)
    return [f"the waiter of `{it}` ended with {output('waiter', it)[-70:]!r}" for it in COMMANDS if not has_won("waiter", it)]


main(check)
