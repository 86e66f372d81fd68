"""A read of one node's objects on an edge is answered, from a slice or by a full cache, however many kinds have an owner.

A member keeps 16 indexes. For a 17th it dropped the newest one that no slice uses, and that was the one still being built. So two
large kinds that were asked for together took the last place from each other for ever. Each is served quickly if asked for alone.
One prefix may declare only 16, so the small kinds are another tenant's.
"""

import threading
import time

from alone import EDGE2
from bulk import EDGE, FULL, STORE, cores, fill, get, main, metric, need, url

SMALL, OBJECTS = 14, 400_000  # pods take one place, so one is left


def check(rig):
    small = [f"s{i}" for i in range(SMALL)]
    text = '[[collection]]\ngroup="example.com"\nversion="v1"\nkind="K{0}"\nplural="{0}"\nowner="spec.host"\n'
    (rig.dir / "kinds.toml").write_text("".join(map(text.format, "ab")))
    (rig.dir / "small.toml").write_text("".join(map(text.format, small)))
    members = rig.three_stores()
    pad = ",".join(f'"field{i}":"value {i}"' for i in range(50))
    for kind in "ab":
        fill(STORE, ((f"/registry/example.com/{kind}/x/o{i}", f'{{"spec":{{"host":"n{i % 5000}",{pad}}}}}') for i in range(OBJECTS)))
    rig.cache(FULL, "--collections", "kinds.toml")
    rig.cache(EDGE, "--edge", "--full-caches", url(FULL), "--collections", "kinds.toml")
    rig.cache(EDGE2, "--edge", "--collections", "small.toml", "--prefix", "/small/", "--tenant", "/small/", "--allow-empty-prefix")
    path = "/apis/example.com/v1/{}?fieldSelector=spec.host=n1".format
    for kind in small:
        need(get(EDGE2, "/tenants/small" + path(kind))[0] == 200, "a small kind was refused")
    answers = []

    def agent(kind):
        began = time.monotonic()
        while (code := get(EDGE, path(kind))[0]) != 200 and time.monotonic() - began < 25:
            pass
        answers.append((kind, code, round(time.monotonic() - began, 1)))

    waits = []

    def bystander():
        while len(answers) < 2:
            began = time.monotonic()
            waits.append((get(EDGE, "/api/v1/pods?fieldSelector=spec.nodeName=n1")[0], time.monotonic() - began))
            time.sleep(0.1)

    threads = [threading.Thread(target=bystander)] + [threading.Thread(target=agent, args=kind) for kind in "ab"]
    [thread.start() for thread in threads]
    busy = cores(members, lambda: [thread.join() for thread in threads])
    print(
        f"  together: {answers}; the store used {busy:.1f} cores; the edge's feed moved {metric(EDGE, 'tidemark_cache_feed_moves_total'):.0f} times"
    )
    print(
        f"  a node's pods meanwhile: {sum(code != 200 for code, _ in waits)} of {len(waits)} refused, slowest {max(t for _, t in waits):.2f} s"
    )
    faults = [f"kind {kind} had no answer but {code} after {took} s" for kind, code, took in answers if code != 200]
    answers.clear()
    agent("a"), agent("b")
    print(f"  one after the other: {answers}")
    return faults


main(check)
