"""Right: `tidemark status` takes "stores, or caches' etcd ports" as --endpoints, and succeeds for a healthy cluster.

A cache follows a healthy etcd, and `status` is given the cache's etcd port. It must exit with 0. CONTROL=1 gives it etcd's address.
"""

from etcdrig import ETCDS, FULL, SIDE, etcd, main, url
from plain_settings import CONTROL, tool


def check(rig):
    etcd(rig, 3)
    rig.cache(FULL, f"--etcd-listen=127.0.0.1:{SIDE}")
    is_content = tool(rig, "status", "--endpoints", url(ETCDS[0] if CONTROL else SIDE), "--cache-urls", url(FULL))
    return [] if is_content else ["status fails for a healthy etcd"]


main(check)
