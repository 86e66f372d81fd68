"""A cache whose --upstream names two caches starts while one of them is down.

The last cache has a wider --prefix than those two, so that it also holds keys which they pass on. CONTROL=1 gives it the same prefix.
"""

import os

from etcdrig import BASE, FULL, SIDE, SIDE2, STORE, Kv, get, main, pod, until, url

LAST = BASE + 10


def check(rig):
    rig.store()
    Kv(STORE).put("/registry/pods/default/a", pod("a"))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.spawn(LAST, "cache", "--upstream", url(SIDE, SIDE2), "--prefix", "/registry/" if os.environ.get("CONTROL") else "")
    if until(lambda: get(LAST, "/readyz", 2)[0] == 200, 20):
        return []
    return [f"it is not ready after 20 s: {(rig.dir / f'{LAST}.log').read_text().splitlines()[-1].split(': ', 1)[-1]}"]


main(check)
