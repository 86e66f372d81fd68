"""An edge answers consistent lists as long as the full cache above it does, also while clients write a lot through that cache.

The cache reaches the store at 4 Mbit/s a connection, and 120 clients put 30 KB values outside its prefix through its etcd port. The edge's read of
the record of definitions is passed on behind those puts, so its lease runs out. CONTROL=1 makes no puts.
"""

import threading

from alone import *
from etcdrig import SIDE, Kv
from thin_link import thin_link

PATH, RATE, WRITERS = (
    "/api/v1/pods?fieldSelector=spec.nodeName=n1",
    float(os.environ.get("RATE", 500e3)),
    int(os.environ.get("WRITERS", 120)),
)


def check(rig):
    rig.store("--members", f"s={url(STORE + 1)}", "--name", "s")
    thin_link(STORE + 1, STORE, RATE)
    rig.put("/registry/pods/default/a", pod("a"))
    rig.stores = [STORE + 1]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.stores = [SIDE]
    rig.cache(EDGE, "--edge")
    need(get(EDGE, PATH)[0] == 200, "no list")
    puts, reads, end = [], {FULL: [], EDGE: []}, time.monotonic() + 30

    def write(number):
        kv = Kv(SIDE)
        while not os.environ.get("CONTROL"):
            puts.append(kv.call("KV/Put", f1=f"/other/{number}", f2=os.urandom(int(os.environ.get("SIZE", 30000)))) is not None)

    def read(port):
        while (began := time.monotonic()) < end:
            reads[port].append((get(port, PATH)[0], time.monotonic() - began))
            time.sleep(0.1)

    for number in range(WRITERS):
        threading.Thread(target=write, args=(number,), daemon=True).start()
    readers = [threading.Thread(target=read, args=(port,)) for port in reads]
    [it.start() for it in readers]
    [it.join() for it in readers]
    print(f"  {sum(puts)} of {len(puts)} puts were taken")
    bad = {port: sum(status != 200 or took > 3 for status, took in all) for port, all in reads.items()}
    for port, name in ((FULL, "cache"), (EDGE, "edge")):
        print(
            f"  {name}: {len(reads[port])} lists, {sum(it[0] != 200 for it in reads[port])} refused, slowest {max(it[1] for it in reads[port]):.1f} s"
        )
    need(not bad[FULL], "the full cache was slow too")
    return [f"{bad[EDGE]} of {len(reads[EDGE])} lists at the edge were refused or took over 3 s"] * (bad[EDGE] > 0)


main(check)
