"""In front of kube-apiserver too, a controller that reads its initial state steadily can follow the changes after it.

It reads 40 MB in 10 s while a small config map keeps changing. The window lasts 3 s, to keep this short. CONTROL=1 reads at full speed.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    rig.cache_flags = ("--window-age", "3s")
    rig.start()
    for i in range(200):
        rig.write(MAPS, {"metadata": {"name": f"c{i}"}, "data": {"pad": os.urandom(100_000).hex()}})
    rig.write(MAPS, {"metadata": {"name": "small"}})
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, f"{MAPS}/small").headers, 30), "config maps do not come from memory")
    options = "watch=true&sendInitialEvents=true&allowWatchBookmarks=true&resourceVersionMatch=NotOlderThan"
    answer = send(rig.connect(CACHE), f"{MAPS}?{options}")
    need("Tidemark-Revision" in answer.headers, "the watch was passed on")
    while b"initial-events-end" not in (line := answer.readline()):
        need(line, "the initial state was cut off")
        rig.write(f"{MAPS}/small", {"data": {"at": str(time.time())}}, "PATCH")
        time.sleep(0 if os.environ.get("CONTROL") == "1" else 0.05)
    event = json.loads(answer.readline())
    return [f"right after its closing bookmark the watch got: {event['object'].get('message')}"] * (event["type"] == "ERROR")


main(check)
