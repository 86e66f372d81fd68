"""A controller that reads its initial state steadily, within the limits on slow readers, can follow the changes after it.

It reads 140 MB at 2 MB/s while one small pod changes each second, with default flags. Those few KB of events are far below --window-bytes,
and the store keeps them for ten minutes. After "too old" the controller would start again, and end the same way every time.
CONTROL=1 reads at 4 MB/s.
"""

from alone import *

RATE = 4e6 if os.environ.get("CONTROL") else 2e6


def check(rig):
    rig.store()
    rig.make_pods_wide(134)
    rig.cache(FULL)
    options = "watch=true&sendInitialEvents=true&allowWatchBookmarks=true&resourceVersionMatch=NotOlderThan"
    answer, began, read, written = begin(FULL, f"/api/v1/pods?{options}"), time.monotonic(), 0, 0
    while b"initial-events-end" not in (line := answer.readline()):
        need(line, "the initial state was cut off")
        read += len(line)
        time.sleep(max(0, began + read / RATE - time.monotonic()))
        if time.monotonic() - began > written:
            written += 1
            rig.put("/registry/pods/default/small", pod("small"))
    event = json.loads(answer.readline())
    took, window = time.monotonic() - began, metric(FULL, "tidemark_cache_window_bytes")
    print(f"  the initial state took {took:.0f} s, and the window holds {window / 1000:.0f} KB")
    return [f"right after its closing bookmark the watch got: {event['object'].get('message')}"] * (event["type"] == "ERROR")


main(check)
