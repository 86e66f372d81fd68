"""Informers resume across a restart of the cache and of kube-apiserver, whatever another cluster in the same etcd does.

The clusters' prefixes are /team/a and /team_a, and they differ in a feature gate. The second runs while the first is down.
CONTROL=1: the second is /team-a.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def start_and_list(prefix, gate):
        rig.api_flags = f"--etcd-prefix={prefix}", f"--feature-gates=MaxUnavailableStatefulSet={gate}"
        rig.cache_flags = "--prefix", prefix, "--tenant", prefix
        rig.start_api()
        rig.grant_cache_rights()
        rig.start_cache()
        answer = until(lambda: "Tidemark-Revision" in (it := rig.call(CACHE, MAPS)).headers and it, 40)
        need(answer, "config maps do not come from memory")
        return answer.json()["metadata"]["resourceVersion"]

    rig.start_etcd()
    revision = start_and_list("/team/a", "false")
    rig.kill(rig.cache, rig.api)
    start_and_list("/team-a" if os.environ.get("CONTROL") == "1" else "/team_a", "true")
    rig.kill(rig.cache, rig.api)
    start_and_list("/team/a", "false")
    body = rig.call(CACHE, f"{MAPS}?watch=1&timeoutSeconds=2&resourceVersion={revision}").body
    return [f"the resume fails: {it['object']['message']}" for it in map(json.loads, body.splitlines()) if it["type"] == "ERROR"]


main(check)
