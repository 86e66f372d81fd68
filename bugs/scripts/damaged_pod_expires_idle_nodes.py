"""Right: an idle node resumes from any age that the cache has followed, and a damaged pod fails only the requests that select it.

Twenty nodes list their pods, which never change again. A pod of ANOTHER node is damaged and healed at once, so that its owner is known throughout.
Once that has left the cache's window, the twenty resume. CONTROL=1 rewrites that pod with good values only.
The store refuses such a value, so it is written to etcd.
"""

from alone import *
from etcdrig import ETCDS, Kv, etcd

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    etcd(rig)
    kv = Kv(ETCDS[0])
    put = lambda name, value: kv.put(f"/registry/pods/default/{name}", value)
    rig.cache(FULL, "--window-age", "1s")
    for n in range(20):
        put(f"p{n}", pod(f"p{n}", f"n{n}"))
    put("other", pod("other", "elsewhere"))
    path = lambda n: f"/api/v1/pods?fieldSelector=spec.nodeName%3Dn{n}"
    listed = [json.loads(get(FULL, path(n))[1])["metadata"]["resourceVersion"] for n in range(20)]
    put("other", pod("other", "elsewhere") if CONTROL else '{"metadata":')
    for _ in range(20):
        put("other", pod("other", "elsewhere")), time.sleep(0.2)
    watches = [begin(FULL, f"{path(n)}&watch=1&allowWatchBookmarks=true&timeoutSeconds=1&resourceVersion={listed[n]}") for n in range(20)]
    answers = [watch.read().decode() for watch in watches]
    print("  " + answers[0].splitlines()[0])
    expired = sum('"code":410' in answer for answer in answers)
    return [f"{expired} of 20 idle nodes are told too old, although none of their pods changed"] * bool(expired)


main(check)
