"""Right: a cache that is downgraded to 0.7.0 takes the output of `tidemark collections show` as its `--collections`.

A cache of 0.7.0 serves one declared kind. It is upgraded with its file, and then downgraded. It must serve that kind.
Needs $RELEASED_0_7. CONTROL=1 gives it its first file.
"""

import os

from alone import FULL, STORE, get, main, need, until, url
from operator_rig import CONTROL

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\n'

os.environ["RELEASED"] = os.environ["RELEASED_0_7"]


def serves(rig, file, is_released):
    cache = rig.spawn(FULL, "cache", "--upstream", url(STORE), "--collections", file, is_released=is_released)
    until(lambda: cache.poll() is not None or get(FULL, "/readyz")[0] == 200, 20)
    status = get(FULL, "/apis/example.com/v1/tasks")[0]
    rig.kill(cache)
    return status == 200


def check(rig):
    rig.store()
    (rig.dir / "kinds.toml").write_text(KIND)
    need(serves(rig, "kinds.toml", True) and serves(rig, "kinds.toml", False), "the kind is not served before the downgrade")
    (rig.dir / "shown.toml").write_text(rig.run("collections", "show", "--endpoints", url(STORE)))
    if serves(rig, "kinds.toml" if CONTROL else "shown.toml", True):
        return []
    return [f"the cache of 0.7.0 does not serve: {(rig.dir / f'{FULL}.log').read_text()[-500:]!r}"]


main(check)
