"""In front of kube-apiserver too, an open watch with nothing to read never becomes too old.

Forty clients watch config maps with a selector that matches nothing. For 20 s, others are rewritten that are each larger than
--window-bytes. CONTROL=1 makes the window larger than all those writes.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    rig.cache_flags = ("--window-bytes", "2GiB" if os.environ.get("CONTROL") == "1" else "64KiB")
    rig.start()
    for i in range(4):
        rig.write(MAPS, {"metadata": {"name": f"c{i}"}})
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, MAPS).headers, 30), "config maps do not come from memory")
    watches = [send(rig.connect(CACHE), f"{MAPS}?watch=1&timeoutSeconds=22&labelSelector=app+in+(x,y)") for _ in range(40)]
    need(all("Tidemark-Revision" in it.headers for it in watches), "a watch was passed on")
    end = time.monotonic() + 20

    def rewrite(i):
        conn = rig.connect(API)
        while time.monotonic() < end:
            ask(conn, f"{MAPS}/c{i}", "PATCH", {"data": {"pad": os.urandom(40_000).hex()}})

    for i in range(4):
        threading.Thread(target=rewrite, args=[i], daemon=True).start()
    refused = sum(b'"code":410' in it.read() for it in watches)
    return [f"{refused} of 40 open watches that had nothing to read were told 'too old'"] * (refused > 0)


main(check)
