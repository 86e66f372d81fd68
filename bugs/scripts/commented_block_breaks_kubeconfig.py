"""Right: a cache starts with a `--kubeconfig` that kubectl takes, whatever its comments.

The file has 40 lines of comments right after `users:`, as when former users are commented out. CONTROL=1 has 20.
"""

import json
import os
import time

from rig import API, CACHE, main, need

COMMENTS = "# - name: former\n" * (20 if os.environ.get("CONTROL") == "1" else 40)


def check(rig):
    rig.start_etcd(), rig.start_api(), rig.grant_cache_rights()
    path = rig.kubeconfig(API, "tidemark")
    config = json.loads(path.read_text())
    users = "".join(f"- {json.dumps(user)}\n" for user in config.pop("users"))
    path.write_text("".join(f"{key}: {json.dumps(value)}\n" for key, value in config.items()) + f"users:\n{COMMENTS}{users}")
    rig.run(*rig.kubectl_argv(path), "get", "--raw", "/api")
    cache, deadline = rig.spawn("cache", *rig.cache_argv(path)), time.monotonic() + 60
    while cache.poll() is None:
        try:
            if rig.call(CACHE, "/readyz").status == 200:
                return []
        except OSError:
            pass
        need(time.monotonic() < deadline, "the cache neither got ready nor ended")
        time.sleep(0.1)
    return [f"the cache ends with status {cache.returncode}: {(rig.dir / 'cache.log').read_text().strip().splitlines()[-1]}"]


main(check)
