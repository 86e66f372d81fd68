"""The upgrade of a cache from 0.5.0 makes no informer list again, and forgets no earlier change of kube-apiserver's gates.

RELEASED is 0.5.0 or 0.6.0. It sees kube-apiserver restart with another gate, and is then replaced. A resume from before that restart must
get 410, and one from after it must be served.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def start_and_list(program):
        rig.cache = rig.spawn("cache", program, *rig.cache_argv(rig.kubeconfig(API, "tidemark"))[1:])
        answer = until(lambda: "Tidemark-Revision" in (it := rig.call(CACHE, MAPS)).headers and it, 40)
        need(answer, "config maps do not come from memory")
        return rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]

    def is_expired(revision):
        answer = rig.call(CACHE, f"{MAPS}?watch=1&timeoutSeconds=10&resourceVersion={revision}")
        need(answer.status == 200, f"the resume got {answer.status}")
        return b'"code":410' in answer.body

    released = Path(os.environ["RELEASED"]).resolve()
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    before = start_and_list(released)
    rig.kill(rig.cache, rig.api)
    rig.api_flags = ("--feature-gates=MaxUnavailableStatefulSet=true",)
    rig.start_api()
    start_and_list(released)
    # The killed cache's hold on the old defaults lasts a few seconds more.
    need(until(lambda: is_expired(before), 40), "the released cache has not noticed the other gate")
    after = rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
    rig.kill(rig.cache)
    start_and_list(TIDEMARK)
    return ["an informer resumes with the old defaults"] * (not is_expired(before)) + ["an informer has to list again"] * is_expired(after)


main(check)
