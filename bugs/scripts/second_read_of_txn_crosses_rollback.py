"""Right: a transaction reads at no revision that a single read is refused, whichever other revisions it names.

While a cache is paused, a client writes `lost`. etcd then starts from a copy of its disk that lacks that write, and passes its revision.
The cache refuses a Range there. It must also refuse a transaction that first reads at an earlier, good revision, for a key that it holds and for one that it passes on.
CONTROL=1 leaves out the earlier read.
"""

import shutil
import signal

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, names, need, pb, pod, until
from plain_settings import CONTROL

PORT, KEYS = ETCDS[0], ["/registry/pods/ns/plan", "/other"]


def check(rig):
    write = lambda state: max(Kv(PORT).put(key, pod("plan", state=state)) for key in KEYS)
    read = lambda key, *revisions: Kv(SIDE).call("KV/Txn", f2=[pb(f1=pb(f1=key, f4=it)) for it in revisions])
    [server] = etcd(rig)
    cache, disk, copy = rig.cache(FULL, f"--etcd-listen=127.0.0.1:{SIDE}"), rig.dir / f"e{PORT}", rig.dir / "copy"
    good = write("kept")
    need(until(lambda: names(FULL), 30), "the cache did not follow")
    cache.send_signal(signal.SIGSTOP)
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server] = etcd(rig)
    write("lost")
    lost = write("lost")
    rig.kill(server)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    head = max(write("new") for _ in range(5))
    cache.send_signal(signal.SIGCONT)
    for key in KEYS:
        need(until(lambda key=key: read(key, good, head), 30), f"the cache does not read {key} at good revisions")
        need(not Kv(SIDE).call("KV/Range", f1=key, f4=lost), "the cache does not doubt the lost revision")
    revisions = [lost] if CONTROL else [good, lost]
    return [f"a transaction read {key} of the new history at the lost revision {lost}" for key in KEYS if read(key, *revisions)]


main(check)
