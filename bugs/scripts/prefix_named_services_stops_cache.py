"""Right: a cache that ran with 0.4.0 starts after the upgrade, unless the changelog lists the break.

A cache holds `--prefix /services/`, the usual place for service discovery over etcd v3, and has no --collections.
CONTROL=1 uses `/service/`.
"""

import os

from etcdrig import *

PREFIX = "/service/" if os.environ.get("CONTROL") == "1" else "/services/"


def check(rig):
    rig.store()
    Kv(STORE).put(f"{PREFIX}web/10.0.0.7", "up")
    cache = rig.spawn(FULL, "cache", "--upstream", url(STORE), "--prefix", PREFIX, "--etcd-listen", f"127.0.0.1:{SIDE}")
    need(until(lambda: cache.poll() is not None or get(FULL, "/readyz")[0] == 200, 20), "it neither serves nor exits")
    if cache.poll() is None:
        return []
    return [f"the cache exits with {cache.poll()}: {(rig.dir / f'{FULL}.log').read_text().splitlines()[-1]}"]


main(check)
