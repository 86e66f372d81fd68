"""Right: a caller whose bearer token is made up learns nothing, as at kube-apiserver, which gives it 401 for any path.

While kube-apiserver is down, it asks a cache with only the Kubernetes API for a later page of two kinds, of which one is defined.
Its continue token is from a list of config maps. Both answers must be alike. With CONTROL=1 kube-apiserver stays up.
"""

from urllib.parse import quote

from api_only import *


def check(rig):
    start_cluster(rig)
    defined = rig.define("Widget", {})
    for name in "ab":
        rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": name}})
    start_cache(rig)
    from_memory(rig, CACHE, defined)
    token = from_memory(rig, CACHE, f"{DEFAULT}/configmaps?limit=1")["metadata"]["continue"]
    if not CONTROL:
        rig.kill(rig.api)
        time.sleep(2)

    def told(path):
        answer = read(rig, CACHE, f"{path}?limit=1&continue={quote(token)}", [("Authorization", "Bearer made-up")])
        need(answer.status, "the cache does not answer")
        return f"{answer.status} {answer.json()['message'].partition(':')[0]}"

    there, missing = told(defined), told(defined.replace("widgets", "gadgets"))
    return [f"a stranger gets {there!r} for a kind that is defined, and {missing!r} for one that is not"] * (there != missing)


main(check)
