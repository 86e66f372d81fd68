"""Right: a lease that etcd has ended by the time of the import's comparison does not live on in the store, or the command fails.

Sessions hold locks on leases of an hour. A forgotten client closes them (LeaseRevoke), one after another, while the import reads the leases. etcd confirms each.
Only revocations that were confirmed before the log says "verifying" are judged. CONTROL=1: they are closed before the import begins.
"""

import os
import time

from etcdrig import *
from alone import TIDEMARK


def check(rig):
    etcd(rig)
    kv = Kv(ETCDS[0])
    kv.put_all([(f"/data/{i}", os.urandom(1000)) for i in range(100_000)])
    leases = [kv.call("Lease/LeaseGrant", f1=3600)[2] for _ in range(100)]
    for lease in leases:
        kv.put(f"/locks/{lease:x}", "", lease)
    control, closed = os.environ.get("CONTROL") == "1", []
    if control:
        closed = [it for it in leases if kv.call("Lease/LeaseRevoke", f1=it) is not None]
    flags = ["--data-dir", "store", "--members", f"store-1={url(STORE)}", "--etcd-servers", url(ETCDS[0])]
    running, log = launch(rig, "import", TIDEMARK, "import", *flags), rig.dir / "import.log"
    need(until(lambda: "copying: 100000 of" in log.read_text() or "copying: 100100 of" in log.read_text(), 40, 0.002), "no copy")
    for lease in [] if control else leases[:10]:
        time.sleep(0.01)
        need(kv.call("Lease/LeaseRevoke", f1=lease) is not None, "no revocation")
        closed.append(lease)
    if running.wait(40):
        print(log.read_text().splitlines()[-1])
        return []
    rig.stores = [STORE]
    rig.store()
    time.sleep(4)
    store = Kv(STORE)
    alive = [store.call("Lease/LeaseTimeToLive", f1=it)[3] for it in closed if store.call("KV/Range", f1=f"/locks/{it:x}")[4]]
    return (
        [f"the import says 'verified', and {len(alive)} of {len(closed)} locks that etcd had released are held again, for {max(alive)} s"]
        if alive
        else []
    )


main(check)
