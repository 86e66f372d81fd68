"""Right: the last matching limit wins, and a change applies within a second, also to open watches (docs/clients.md).

An add-on with 40 watches is limited to 50 KB a second, and a pod of 100 KB is written. The operator then raises the rate to 100 MB with
a second `tidemark limit`. Within 10 s every watch must have the event. CONTROL=1 empties the file before that command.
"""

import threading

from alone import *

WATCHES = 40


def check(rig):
    limits, served = rig.dir / "limits.toml", []

    def limit(rate):
        rig.run("limit", "--limits", limits, "--user-agent", "log-shipper/*", "--bytes-per-second", rate)

    def watch():
        conn = http.client.HTTPConnection("127.0.0.1", FULL)
        conn.request("GET", f"/api/v1/pods?watch=1&resourceVersion={start}", headers={"User-Agent": "log-shipper/1.0"})
        answer = conn.getresponse()
        need(answer.status == 200, f"a watch got {answer.status}")
        threading.Thread(target=lambda: b"ADDED" in answer.readline() and served.append(conn), daemon=True).start()

    rig.store()
    start = rig.put("/registry/pods/a/small", pod("small"))
    limits.touch()
    limit("50KB")
    rig.cache(FULL, "--limits", limits)
    for _ in range(WATCHES):
        watch()
    rig.put("/registry/pods/a/large", pod("large", pad=100_000))
    time.sleep(2)
    need(len(served) < WATCHES / 2, "the limit slowed nothing")
    if os.environ.get("CONTROL") == "1":
        limits.write_text("")
    limit("100MB")
    began = time.monotonic()
    until(lambda: len(served) == WATCHES, float(os.environ.get("W", 10)))
    seen = f"{len(served)} of {WATCHES} watches had the event {time.monotonic() - began:.1f} s after the limit was raised"
    print(seen)
    return [seen] * (len(served) < WATCHES)


main(check)
