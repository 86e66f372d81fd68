"""With `--prefix` set to kube-apiserver's `--etcd-prefix`, as docs/kubernetes.md says, a cache answers from memory, or refuses the flag.

The value is `kubernetes.io`. kube-apiserver puts a slash in front. CONTROL=1 gives both `/kubernetes.io`.
"""

import os
from rig import API, CACHE, Rig, main, until

PREFIX = "/" * (os.environ.get("CONTROL") == "1") + "kubernetes.io"


def prefix(rig: Rig) -> list[str]:
    rig.api_flags, rig.cache_flags = (f"--etcd-prefix={PREFIX}",), ("--prefix", PREFIX)
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    cache = rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")))
    until(lambda: cache.poll() is not None or rig.call(CACHE, "/readyz").status == 200, 30)
    if cache.poll() == 2 or until(lambda: "Tidemark-Revision" in rig.call(CACHE, "/api/v1/namespaces").headers, 10):
        return []
    return [f"/readyz gives {rig.call(CACHE, '/readyz').status}, and no list comes from memory"]


main(prefix)
