"""A cache that is upgraded from 0.4.0 with the same --collections lets its watchers resume.

The file gives pods a prefix of their own. A cache of 0.4.0 leaves nothing in the store, so the resume is from a revision before the first start.
CONTROL=1: a cache of this release has run with the file before.
"""

from alone import *
from etcdrig import Kv


def check(rig):
    rig.store()
    kinds = '[[collection]]\ngroup = ""\nplural = "pods"\nprefix = "moved"\n'
    (rig.dir / "kinds.toml").write_text(kinds)
    if os.environ.get("CONTROL") == "1":
        rig.kill(rig.cache(FULL, "--collections", "kinds.toml"))
    revision = Kv(STORE).put("/registry/moved/a/one", pod("one"))
    began = time.monotonic()
    rig.cache(FULL, "--collections", "kinds.toml")
    took = time.monotonic() - began
    status, body = get(FULL, f"/api/v1/pods?watch=true&timeoutSeconds=1&resourceVersion={revision}")
    need(status == 200, f"the resume gave {status}")
    return [f"ready after {took:.1f} s, and the resume got {json.loads(body)['object']['message']!r}"] if b'"ERROR"' in body else []


main(check)
