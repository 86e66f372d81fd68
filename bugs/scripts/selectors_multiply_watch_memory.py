"""A cache needs at most twice the live data, the window and 64 KB for each watcher's connection.

A node opens 4,000 watches of its own pods, each with a label selector that is within the limit of 16 KiB: one `in` with 4,500
short values. They may be refused. The cache must not grow by more than 64 KB for each. A certificate may have 50,000.
CONTROL=1 uses a selector of 10 values.
"""

import itertools
import string

from bulk import *

WATCHES, VALUES = 4000, 10 if os.environ.get("CONTROL") else 4500


def check(rig):
    rig.store()
    rig.put("/registry/pods/default/p", pod("p"))
    cache = rig.cache(FULL)
    letters = string.ascii_letters + string.digits
    words = ("".join(it) for length in (1, 2, 3) for it in itertools.product(letters, repeat=length))
    selector = "a+in+(" + ",".join(itertools.islice(words, VALUES)) + ")"
    before, client, watches = resident_mib(cache), h2lite.Client(FULL), []
    while len(watches) < WATCHES:
        watches += [client.open("/api/v1/pods?watch=1&fieldSelector=spec.nodeName=n1&labelSelector=" + selector) for _ in range(50)]
        need(until(lambda: all(it.answered or it.ending for it in watches[-50:]), 20, 0.002), "the watches got no answer")
    time.sleep(1)
    grown, left = resident_mib(cache) - before, sum(not it.ending for it in watches)
    each = grown * 1024 // WATCHES
    print(f"a selector of {len(selector)} bytes; {left} watches are open; the cache grew by {grown} MiB, {each} KiB for each")
    return [f"a watch takes {each} KiB, which is {each * 50_000 >> 20} GiB for one certificate"] if each > 64 else []


main(check)
