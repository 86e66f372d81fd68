"""A damaged or misnamed value fails only the requests that select it, and a fleet's lists do not multiply load or memory.

A writer's bug has stored 5,000 pods of 4 KB, all of node "elsewhere", with a metadata.name that differs from their keys. Then
900 other nodes, with one good pod each, list their pods at an edge together. Each must get 200, and the member must not
send over 200 MB for that: the whole store holds 20 MB.
CONTROL=1 stores those 5,000 pods under their right names.
The store refuses such a value, so it is written to one of 0.5.0 ($RELEASED), whose data this build takes over.
"""

from concurrent.futures import ThreadPoolExecutor
from collections import Counter

from bulk import *
from damage import old_data

NODES = 900


def check(rig):
    with old_data(rig):
        wrong = "" if os.environ.get("CONTROL") else "x"
        fill(STORE, ((f"/registry/pods/other/p{i}", pod(f"p{i}{wrong}", "elsewhere", 4000)) for i in range(5000)))
        fill(STORE, ((f"/registry/pods/default/p{i}", pod(f"p{i}", f"n{i}")) for i in range(NODES)))
    edge = rig.cache(EDGE, "--edge")
    time.sleep(1)
    sent, began, peak = metric(STORE, "tidemark_etcd_sent_bytes_total"), time.monotonic(), 0
    with ThreadPoolExecutor(NODES) as pool:
        lists = [pool.submit(get, EDGE, f"/api/v1/pods?fieldSelector=spec.nodeName=n{i}", 60) for i in range(NODES)]
        while not all(it.done() for it in lists):
            peak = max(peak, resident_mib(edge))
            time.sleep(0.05)
    codes, sent = Counter(it.result()[0] for it in lists), (metric(STORE, "tidemark_etcd_sent_bytes_total") - sent) / 1e6
    print(
        f"answers {dict(codes)} in {time.monotonic() - began:.1f} s; the member sent {sent:.0f} MB; the edge reached {max(peak, resident_mib(edge))} MiB"
    )
    faults = [f"{NODES - codes[200]} of {NODES} nodes with only good pods were refused"] if codes[200] < NODES else []
    return faults + ([f"the member sent {sent:.0f} MB"] if sent > 200 else [])


main(check)
