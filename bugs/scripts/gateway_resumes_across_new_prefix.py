"""An informer that resumes at a cache in front of kube-apiserver ends up with what a new list gives, or is refused.

kube-apiserver and the cache restart with another --etcd-prefix and --prefix, under which a cluster has run before, with a cache.
The informer's certificate is good for both. Whenever a cache refuses its prefix, the operator runs the command that it names.
CONTROL=1: the prefix stays the same. FIRST=1: that cluster had no cache.
"""

import re

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def start(prefix):
        rig.api_flags, rig.cache_flags = (f"--etcd-prefix={prefix}",), ("--prefix", prefix)
        rig.start_api()
        rig.grant_cache_rights()
        need(until(lambda: rig.call(API, DEFAULT).status == 200, 30), "there is no default namespace")

    def from_memory():
        answer = rig.call(CACHE, MAPS)
        return "Tidemark-Revision" in answer.headers and answer

    def advice():
        return re.search(r"`tidemark (collections move [^`]*)`", rig.call(CACHE, "/readyz").body.decode())

    def start_cache():
        """Returns the command that the cache asks for, if any."""
        rig.cache = rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")))
        rig.wait_ready("cache", rig.cache, lambda: rig.call(CACHE, "/livez"))
        need(until(lambda: from_memory() or advice(), 60), "config maps do not come from memory, and the cache does not say why")
        return advice()

    def listed(command):
        if command:
            print("running", command[1])
            subprocess.run([TIDEMARK, *command[1].split(), "--allow-differences", "--endpoints", STORE_URL], check=True)
        need(answer := until(from_memory, 40), "config maps do not come from memory")
        return {it["metadata"]["name"] for it in answer.json()["items"]}, answer.json()["metadata"]["resourceVersion"]

    rig.start_etcd()
    start("/moved")
    rig.write(MAPS, {"metadata": {"name": "new"}})
    if os.environ.get("FIRST") != "1":
        listed(start_cache())
        rig.kill(rig.cache)
    rig.kill(rig.api)
    start("/registry")
    rig.write(MAPS, {"metadata": {"name": "old"}})
    held, revision = listed(start_cache())
    rig.kill(rig.cache, rig.api)
    start("/registry" if os.environ.get("CONTROL") == "1" else "/moved")
    command, resume = start_cache(), f"{MAPS}?watch=1&timeoutSeconds=2&resourceVersion={revision}"
    if command and (early := rig.call(CACHE, resume)).status == 200 and b'"ERROR"' not in early.body:
        return [f"a cache that refuses its prefix serves the resume: {early.body[:200]}"]
    right = listed(command)[0]
    print("kube-apiserver's own answer:", rig.call(API, resume).body[:200])
    for event in map(json.loads, rig.call(CACHE, resume).body.splitlines()):
        if event["type"] == "ERROR":
            return ["the object of the new prefix is lost"] * ("new" not in right)
        (held.discard if event["type"] == "DELETED" else held.add)(event["object"]["metadata"]["name"])
    return [f"the informer holds {sorted(held)}, and a list gives {sorted(right)}"] * (held != right)


main(check)
