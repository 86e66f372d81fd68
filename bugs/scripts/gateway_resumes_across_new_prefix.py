"""An informer that resumes at a cache in front of kube-apiserver ends up with what a new list gives, or is told "too old".

kube-apiserver and the cache restart with another --etcd-prefix and --prefix, under which a cluster has run before, with a cache.
The informer's certificate is good for both. CONTROL=1: the prefix stays the same. FIRST=1: that cluster had no cache, and the resume is refused.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def start(prefix):
        rig.api_flags, rig.cache_flags = (f"--etcd-prefix={prefix}",), ("--prefix", prefix)
        rig.start_api()
        rig.grant_cache_rights()
        need(until(lambda: rig.call(API, DEFAULT).status == 200, 30), "there is no default namespace")

    def listed():
        answer = until(lambda: "Tidemark-Revision" in (it := rig.call(CACHE, MAPS)).headers and it, 40)
        need(answer, "config maps do not come from memory")
        return {it["metadata"]["name"] for it in answer.json()["items"]}, answer.json()["metadata"]["resourceVersion"]

    rig.start_etcd()
    start("/moved")
    rig.write(MAPS, {"metadata": {"name": "new"}})
    if os.environ.get("FIRST") != "1":
        rig.start_cache()
        listed()
        rig.kill(rig.cache)
    rig.kill(rig.api)
    start("/registry")
    rig.write(MAPS, {"metadata": {"name": "old"}})
    rig.start_cache()
    held, revision = listed()
    rig.kill(rig.cache, rig.api)
    start("/registry" if os.environ.get("CONTROL") == "1" else "/moved")
    rig.start_cache()
    right, resume = listed()[0], f"{MAPS}?watch=1&timeoutSeconds=2&resourceVersion={revision}"
    print("kube-apiserver's own answer:", rig.call(API, resume).body[:200])
    for event in map(json.loads, rig.call(CACHE, resume).body.splitlines()):
        if event["type"] == "ERROR":
            return []
        (held.discard if event["type"] == "DELETED" else held.add)(event["object"]["metadata"]["name"])
    return [f"the informer holds {sorted(held)}, and a list gives {sorted(right)}"] * (held != right)


main(check)
