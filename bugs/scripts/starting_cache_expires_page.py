"""Right: a continue token works on any cache while its revision is kept (docs/http-api.md, "Pages").

A client takes the first page of config maps from a cache with only the Kubernetes API. The cache restarts, and its link to kube-apiserver stalls
for 3 s as soon as the cache has found it ready. The client asks for the second page meanwhile. It may get 429, but no 410.
CONTROL=1 stalls the link only once the cache has served a list of another kind.
"""

from urllib.parse import quote

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    start_cluster(rig)
    for name in "abcd":
        rig.write(MAPS, {"metadata": {"name": name}})
    flowing, delay = threading.Event(), [0.0]
    flowing.set()
    Relay(BALANCER, lambda: [API], lambda: (lambda _: None, lambda _: (time.sleep(delay[0]), flowing.wait())))
    cache = start_cache(rig, CACHE, BALANCER)
    token = from_memory(rig, CACHE, f"{MAPS}?limit=2")["metadata"]["continue"]
    second = f"{MAPS}?limit=2&continue={quote(token)}"
    rig.kill(cache)
    (rig.dir / f"cache-{CACHE}.log").unlink()
    delay[0] = 0.05  # Leaves time to stall the link before the cache has read discovery.
    rig.spawn(f"cache-{CACHE}", *cache.args)
    need(until(lambda: "kube-apiserver is ready" in log(rig, f"cache-{CACHE}"), 30, 0.005), "the cache does not find kube-apiserver")
    if CONTROL:
        from_memory(rig, CACHE, f"{DEFAULT}/pods")
    flowing.clear()
    threading.Timer(3, flowing.set).start()
    print("/readyz:", read(rig, CACHE, "/readyz").status)
    answer = until(lambda: (it := read(rig, CACHE, second)).status != 429 and it, 30, 0.1)
    need(answer, "the cache keeps saying 429")
    need(until(lambda: read(rig, CACHE, second).status == 200, 20), "the token does not work afterwards either")
    if answer.status != 200 or [it["metadata"]["name"] for it in answer.json()["items"]] != ["c", "d"]:
        return [f"the second page got {answer.status} {answer.body[:170]!r}, though the same token worked afterwards"]
    return []


main(check)
