"""With default flags, a resume that a cache serves from its window is also served after that cache has restarted.

There are 6 GB of pods, so the window holds 3 GB. A controller is 2.5 GB behind, as it is after an initial state that took half a minute at
15,000 writes a second. The store keeps 2 GiB, whatever the data's size. CONTROL=1 gives it --history-bytes 4GiB.
The values pack well, so it needs far less memory than that.
"""

from concurrent.futures import ThreadPoolExecutor

from etcdrig import Kv
from alone import *

PODS, REWRITTEN, BYTES = 60_000, 25_000, 100_000


def pair(i):
    return f"/registry/pods/default/p{i}", pod(f"p{i}").replace('"pad": "', '"pad": "' + "x" * BYTES)


def write(count, pods):
    def part(first):
        kv = Kv(STORE)
        for at in range(first, count, 200):
            kv.put_all([pair(i % pods) for i in range(at, at + 50)])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(part, range(0, 200, 50)))


def check(rig):
    rig.store(*["--history-bytes", "4GiB"] * bool(os.environ.get("CONTROL")))
    write(PODS, PODS)
    cache = rig.cache(FULL)
    revision = rig.put("/registry/pods/default/mark", pod("mark"))
    write(REWRITTEN, 1000)

    def first_event():
        need(until(lambda: get(FULL, "/api/v1/nodes/none")[0] == 404, 60), "the cache is not fresh")
        for _ in range(4):
            with begin(FULL, f"/api/v1/pods?watch=true&resourceVersion={revision}") as answer:
                if answer.status == 200:
                    return json.loads(answer.readline())
        need(False, "the resume was refused")

    time.sleep(5)
    need(first_event()["type"] == "MODIFIED", "the revision has left the window already")
    rig.kill(cache)
    rig.cache(FULL)
    event = first_event()
    return [f"after the restart the same resume got: {event['object'].get('message')}"] * (event["type"] == "ERROR")


main(check)
