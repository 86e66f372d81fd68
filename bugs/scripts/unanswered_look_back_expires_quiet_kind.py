"""Right: a watch resumes "from any age if what it selects is known not to have changed" (docs/kubernetes-operations.md).

An informer lists pod templates, which then stay quiet. The cache is killed, etcd is compacted, and the cache starts again. While it asks
kube-apiserver whether the kind has been quiet, its connections there are reset once. The informer must get no 410, then or later, since
kube-apiserver serves that resume. CONTROL=1 resets nothing.
"""

from rig import *
from switched_relay import Relay

TEMPLATES = f"{DEFAULT}/podtemplates"


def check(rig):
    def is_too_old(port):
        path = f"{TEMPLATES}?watch=1&timeoutSeconds=2&resourceVersion={revision}"
        answer = until(lambda: (it := rig.call(port, path)).status in (200, 410) and it, 40, 0.5)
        need(answer, f"the resume at port {port} was not answered")
        return b'"code":410' in answer.body

    def from_memory():
        answer = until(lambda: (it := rig.call(CACHE, TEMPLATES)).headers["Tidemark-Revision"] and it, 30)
        need(answer, "pod templates do not come from memory")
        return answer.json()["metadata"]["resourceVersion"]

    rig.start_etcd(), rig.start_api(), rig.grant_cache_rights()
    link = Relay(SPARE, API)
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{SPARE}")
    rig.start_cache()
    revision = from_memory()
    rig.kill(rig.cache)
    for number in range(20):
        last = rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": f"c{number}"}})["metadata"]["resourceVersion"]
    rig.etcdctl("compact", last)
    rig.start_cache()
    from_memory()
    if os.environ.get("CONTROL") != "1":
        # kube-apiserver answers the cache's question with a bookmark, which takes 1 s.
        threading.Timer(0.6, lambda: (link.cut(), link.heal())).start()
    first = is_too_old(CACHE)
    time.sleep(3)
    later = is_too_old(CACHE)
    need(not is_too_old(API), "kube-apiserver refuses that resume too")
    return ["the resume got 410"] * first + ["with the link working, it gets 410 although kube-apiserver serves it"] * later


main(check)
