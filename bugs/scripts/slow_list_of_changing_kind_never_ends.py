"""Right: with only the API, a cache lists a resource once and then serves its lists and watches (docs/managed-kubernetes.md).

A connection from kube-apiserver to the cache needs 90 s for 30,000 config maps, which stands for 2 GB at 22 MB/s. One of them is written every
0.8 s, so kube-apiserver remembers 80 s of changes. Within 115 s, or WAIT, a consistent list must come from memory. CONTROL=1 writes nothing.
"""

import base64

import bulk
from api_only import *

OBJECTS, SECONDS, WAIT = 30_000, 90, int(os.environ.get("WAIT", "115"))
PATH = "/api/v1/namespaces/kube-public/configmaps"
PROTOBUF = [("Accept", "application/vnd.kubernetes.protobuf")]


def check(rig):
    def write():
        start = time.monotonic()
        for number in range(0 if CONTROL else 1000):
            time.sleep(max(0, start + 0.8 * number - time.monotonic()))
            with contextlib.suppress(OSError):
                rig.call(API, f"{PATH}/watched", "PATCH", {"data": {"n": str(number)}})

    start_cluster(rig)
    rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "c-000000"}, "data": {"a": "b"}})
    rig.write(PATH, {"metadata": {"name": "watched"}})
    stored = base64.b64decode(json.loads(rig.etcdctl("get", "/registry/configmaps/default/c-000000", "-w", "json"))["kvs"][0]["value"])
    # A running kube-apiserver would enlarge its memory for this burst.
    rig.kill(rig.api)
    names = [b"c-%06d" % number for number in range(1, OBJECTS)]
    bulk.fill(STORE, ((b"/registry/configmaps/default/" + name, stored.replace(b"c-000000", name)) for name in names))
    start_api(rig, API)
    whole = until(lambda: (it := rig.call(API, "/api/v1/configmaps", headers=PROTOBUF)).status == 200 and it, 60)
    need(whole, "kube-apiserver does not list them")
    pace = lambda data: time.sleep(len(data) * SECONDS / len(whole.body))
    Relay(BALANCER, lambda: [API], lambda: (lambda _: None, pace))
    start_cache(rig, CACHE, BALANCER)
    threading.Thread(target=write, daemon=True).start()
    if until(lambda: (it := read(rig, CACHE, PATH)).status == 200 and it.headers["Tidemark-Revision"], WAIT, 1):
        return []
    print("".join(f"  {line[:250]}\n" for line in log(rig, f"cache-{CACHE}").splitlines() if "configmaps" in line), end="")
    revision = read(rig, API, PATH).json()["metadata"]["resourceVersion"]
    watch = read(rig, CACHE, f"{PATH}?watch=1&timeoutSeconds=2&resourceVersion={revision}")
    return [
        f"after {WAIT} s no consistent list has come from memory; a watch gets {watch.status}, and /readyz {read(rig, CACHE, '/readyz').status}"
    ]


main(check)
