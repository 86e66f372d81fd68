"""Right: an authority that is in --ca, is published, and is named by every kube-apiserver counts (kubernetes.md, Rights).

A rotation that is finished, not given up. The bundle has the new authority before the old one, and kube-apiserver's list is published
while it has both (a new cluster, or the manual's own deletion of the config map). Then the old one is dropped, and the cache restarts.
CONTROL=1 has the old one first in the bundle.
"""

from rig import *


def check(rig):
    def install(*names):
        (rig.dir / "next.crt").write_text("".join((rig.dir / f"{name}.crt").read_text() for name in ("ca", *names)))
        (rig.dir / "next.crt").rename(rig.dir / "client-ca.crt")

    for name in ("old", "new"):
        rig.certificate(f"{name}-ca", "/CN=kubernetes", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
        rig.issue(name, f"/O=system:masters/CN={name}", by=f"{name}-ca")
        rig.issue_probe(f"{name}-ca")
        time.sleep(1.1)
    read = lambda port, user: rig.call(port, f"{DEFAULT}/secrets", user=user).status
    install(*(("old-ca", "new-ca") if os.environ.get("CONTROL") == "1" else ("new-ca", "old-ca")))
    rig.start()
    need(until(lambda: read(CACHE, "new") == read(CACHE, "old") == 200, 20), "they did not both count at first")
    install("new-ca")
    need(until(lambda: read(API, "old") == 401, 90) and read(API, "new") == 200, "kube-apiserver did not drop the old authority")
    need(until(lambda: read(CACHE, "new") == 200, 10), "the running cache does not serve")
    rig.kill(rig.cache)
    rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")))
    if until(lambda: read(CACHE, "new") == 200, 12):
        return []
    return [f"after a restart, the new authority's clients get {read(CACHE, 'new')}, and /readyz gives {rig.call(CACHE, '/readyz').status}"]


main(check)
