"""With default flags, a resume that a cache serves from its window is also served after that cache has restarted, if the store has the events.

700 MB of pods change once each, which is 47 s at 3,000 writes a second, and fits the window of 1 GiB. A restarted cache counts both versions of
each event that it fetches, so it has room for half as many. CONTROL=1 makes as many changes to 200 pods, whose versions it counts once.
"""

from concurrent.futures import ThreadPoolExecutor

from etcdrig import Kv
from alone import *

PODS, REWRITTEN, BYTES = 7000, 7000, 100_000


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
    rig.store()
    write(PODS, PODS)
    cache = rig.cache(FULL)
    revision = rig.put("/registry/pods/default/mark", pod("mark"))
    write(REWRITTEN, 200 if os.environ.get("CONTROL") else PODS)

    def first_event():
        need(until(lambda: get(FULL, "/api/v1/nodes/none")[0] == 404, 60), "the cache is not fresh")
        for _ in range(4):
            with begin(FULL, f"/api/v1/pods?watch=true&resourceVersion={revision}") as answer:
                if answer.status == 200:
                    return json.loads(answer.readline())
        need(False, "the resume was refused")

    need(first_event()["type"] == "MODIFIED", "the revision has left the window already")
    rig.kill(cache)
    rig.cache(FULL)
    event = first_event()
    return [f"after the restart the same resume got: {event['object'].get('message')}"] * (event["type"] == "ERROR")


main(check)
