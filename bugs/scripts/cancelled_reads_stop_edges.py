"""No caller can use up a server, and a cancelled read costs nothing more.

A store holds 100,000 tiny keys, and runs on two cores. A reader sends two Txns that are within every limit, and hangs up after
half a second. Each has 63 nested Txns of 63 Ranges with limit=1, sorted by mod revision. They may be answered or refused, but
in the 20 s after the reader has gone an edge must go on serving a node, and the member must answer a list of 3,000 keys.
CONTROL=1 sends the same Txns without the sort.
"""

from bulk import *

KEYS, CORES = 100_000, 2


def check(rig):
    mine = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(mine)[:CORES])
    store = rig.store()
    os.sched_setaffinity(0, mine)
    fill(STORE, ((f"/registry/x/{i:08}", "v") for i in range(KEYS)))
    rig.put("/registry/pods/default/p", pod("p"))
    rig.cache(EDGE, "--edge")
    own = "/api/v1/pods?fieldSelector=spec.nodeName=n1"
    need(get(EDGE, own)[0] == 200, "the edge does not serve")

    keys = field(1, "/registry/x/") + field(2, "/registry/x0")
    newest = keys + field(3, 1) + (b"" if os.environ.get("CONTROL") else field(5, 2) + field(6, 3))
    reader = h2lite.Client(STORE)
    for _ in range(CORES):
        call(reader, "KV/Txn", field(2, field(4, field(2, field(1, newest)) * 63)) * 63)
        time.sleep(0.25)
    reader.socket.shutdown(socket.SHUT_RDWR)

    began, codes, listed = time.monotonic(), [], None
    listing = call(h2lite.Client(STORE), "KV/Range", keys + field(3, 3000))
    while time.monotonic() - began < 20:
        rig.put("/registry/pods/default/p", pod("p"))
        codes.append(get(EDGE, own)[0])
        listed = listed or (time.monotonic() - began if listing.body else None)
        time.sleep(0.5)
    busy = cores([store], lambda: time.sleep(1))
    print(f"the edge's answers: {codes}\nthe list came after: {listed or 'never'}; the member still uses {busy:.1f} cores")
    faults = [f"the edge refused {sum(it != 200 for it in codes)} of a node's {len(codes)} lists"] if set(codes) != {200} else []
    return faults + ([] if listed and listed < 5 else ["the member did not answer another client's list of 3,000 keys"])


main(check)
