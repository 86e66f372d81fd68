"""If `tidemark preflight` says that caches fit, a cache gets ready (docs/kubernetes.md).

kube-apiserver has a front proxy, but no --requestheader-group-headers. CONTROL=1 leaves that flag in.
"""

from rig import *


def check(rig):
    rig.api_flags = ("--feature-gates=ComponentFlagz=true",)
    argv = rig.api_argv(API)
    if os.environ.get("CONTROL") != "1":
        at = argv.index("--requestheader-group-headers")
        del argv[at : at + 2]
    rig.start_etcd()
    rig.wait_ready("api", rig.spawn("api", *argv), lambda: rig.call(API, "/readyz"))
    done = rig.attempt(TIDEMARK, "preflight", "--kubeconfig", rig.kubeconfig(API))
    print(done.stdout.decode())
    if done.returncode:
        need(b"--requestheader-group-headers" in done.stdout, "preflight fails for another reason")
        return []
    rig.grant_cache_rights()
    rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")))
    if until(lambda: rig.call(CACHE, "/readyz").status == 200, 25):
        return []
    return [f"preflight says that caches fit, but none gets ready: {rig.call(CACHE, '/readyz').body[:300]!r}"]


main(check)
