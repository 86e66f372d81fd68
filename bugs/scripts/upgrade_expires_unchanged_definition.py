"""A cache that is upgraded from 0.4.0 with the same --collections lets its watchers resume.

The file gives pods a prefix of their own. $RELEASED is the binary of 0.4.0. CONTROL=1: the cache restarts as 0.4.0.
"""

import alone
from alone import *


def check(rig):
    rig.store()
    rig.put("/registry/moved/a/one", pod("one"))
    (rig.dir / "kinds.toml").write_text('[[collection]]\ngroup = ""\nplural = "pods"\nprefix = "moved"\n')
    alone.TIDEMARK = Path(os.environ["RELEASED"]).resolve()
    old = rig.cache(FULL, "--collections", "kinds.toml")
    if os.environ.get("CONTROL") != "1":
        alone.TIDEMARK = TIDEMARK
    revision = json.loads(get(FULL, "/api/v1/pods")[1])["metadata"]["resourceVersion"]
    old.terminate()
    old.wait()
    began = time.monotonic()
    rig.cache(FULL, "--collections", "kinds.toml")
    took = time.monotonic() - began
    status, body = get(FULL, f"/api/v1/pods?watch=true&timeoutSeconds=1&resourceVersion={revision}")
    need(status == 200, f"the resume gave {status}")
    return [f"ready after {took:.1f} s, and the resume got {json.loads(body)['object']['message']!r}"] if b'"ERROR"' in body else []


main(check)
