"""Right: the cache resumes a watch as far back as kube-apiserver does (docs/kubernetes-operations.md, How far back a watch resumes).

A client lists config maps, which then stay quiet, at a cache of 0.6.0. Namespaces change more often than kube-apiserver remembers.
The cache is upgraded by itself, and the client resumes. CONTROL=1 changes a secret in place of a namespace. It takes 100 s,
since kube-apiserver forgets nothing that is younger than 75 s.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def is_expired(port):
        path = f"{MAPS}?watch=1&timeoutSeconds=3&resourceVersion={revision}"
        answer = until(lambda: (it := rig.call(port, path)).status in (200, 410) and it, 30, 1)
        need(answer, "the resume was not answered")
        return b'"code":410' in answer.body

    released = Path(os.environ.get("RELEASED_0_6", TOOLS / "bin/tidemark-0.6.0")).resolve()
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    old = rig.spawn("old", released, *rig.cache_argv(rig.kubeconfig(API, "tidemark"))[1:])
    rig.wait_ready("old", old, lambda: rig.call(CACHE, "/readyz"))
    rig.write(MAPS, {"metadata": {"name": "quiet"}})
    rig.settle(MAPS)
    revision = rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
    busy = f"{DEFAULT}/secrets" if os.environ.get("CONTROL") == "1" else "/api/v1/namespaces"
    rig.write(busy, {"metadata": {"name": "busy"}})
    for number in range(110):
        time.sleep(78 * (number == 20))
        rig.write(f"{busy}/busy", {"metadata": {"labels": {"n": str(number)}}}, "PATCH")
    need(not is_expired(CACHE), "the old cache refuses the resume")
    old.terminate()
    old.wait()
    rig.start_cache()
    need(not is_expired(API), "kube-apiserver refuses the resume")
    return ["after the upgrade, a resume of quiet config maps gets 410; kube-apiserver still serves it"] * is_expired(CACHE)


main(check)
