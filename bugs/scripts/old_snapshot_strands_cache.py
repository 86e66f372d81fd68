"""Right: after a member of 0.5.0 ($RELEASED) has sent its snapshot to both others, a cache serves the current state, or says what to do.

Two members and the cache are upgraded. While the cache is paused, each of the two loses its disk in turn, and copies the third's state.
CONTROL=1 upgrades the third before the cache starts, as the manual says.
"""

from etcdrig import Kv
from alone import *

PORTS = OLD, *UPGRADED = range(STORE, STORE + 3)
MEMBERS = ",".join(f"s{port}={url(port)}" for port in PORTS)


def check(rig):
    def start(port, *flags, **how):
        own = ("--data-dir", f"s{port}", "--name", f"s{port}", "--members", MEMBERS, "--snapshot-log-bytes", "1MiB")
        return rig.spawn(port, "store", *own, *flags, **how)

    # The leader sends the snapshots, so the others must be slow to stand for election.
    start_follower = lambda port: start(port, "--election-timeout", "5s")
    start(OLD, is_released=os.environ.get("CONTROL") != "1")
    running = {port: start_follower(port) for port in UPGRADED}
    [rig.ready(port) for port in PORTS]
    for port in UPGRADED:
        rig.kill(running[port])
        running[port] = start_follower(port)
        rig.ready(port)
    rig.stores = UPGRADED
    rig.put("/registry/pods/default/a", pod("a"))
    cache = rig.cache(FULL)
    cache.send_signal(signal.SIGSTOP)
    for port in UPGRADED:
        rig.kill(running[port]), shutil.rmtree(rig.dir / f"s{port}")
        for _ in range(200):
            Kv(OLD).put("/filler", os.urandom(50_000).hex())
        start_follower(port), rig.ready(port)
    rig.put("/registry/pods/default/b", pod("b"))
    cache.send_signal(signal.SIGCONT)

    def listed():
        status, body = get(FULL, "/api/v1/pods")
        return status == 200 and [it["metadata"]["name"] for it in json.loads(body)["items"]]

    if (names := until(listed, 25, 0.5)) is not False:
        return [f"the cache lists {names}"] * (names != ["a", "b"])
    refused = json.loads(get(FULL, "/tidemark/status")[1]).get("refused")
    print(f"  the cache serves no list, and says {refused}")
    return ["the cache refuses reads, and names no remedy"] * ("restart this cache" not in str(refused))


main(check)
