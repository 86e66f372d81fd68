"""Right: after a restore as documented, etcd takes writes. A cache must not fill it by itself (journal/acceptances.md).

etcd has a quota of 32 MiB and holds 19 MiB. It loses its disk and comes up empty, which a running cache notices. The operator restores the backup
as documented. No key of the backup has a reused revision. etcd must then take writes. CONTROL=1 does not start the empty etcd.
"""

import os
import shutil
import time

from etcdrig import ETCDS, FULL, Kv, etcd, etcdctl, main, metric, need, pod, until
from plain_settings import CONTROL, restore_etcd

PORT, QUOTA = ETCDS[0], f"--quota-backend-bytes={32 << 20}"


def check(rig):
    refuses = lambda: metric(FULL, "tidemark_cache_revisions_refused")
    [server] = etcd(rig, 1, QUOTA)
    Kv(PORT).put("/registry/pods/d/p", pod("p"))
    client = Kv(PORT)
    for number in range(600):
        client.put(f"/other/{number}", os.urandom(15_000).hex())
    rig.cache(FULL)
    time.sleep(2)
    etcdctl(PORT, "snapshot", "save", rig.dir / "backup")
    rig.kill(server)
    if not CONTROL:
        shutil.rmtree(rig.dir / f"e{PORT}")
        [server] = etcd(rig, 1, QUOTA)
        need(until(refuses, 20), "the cache does not refuse revisions")
        rig.kill(server)
    restore_etcd(rig, True)
    etcd(rig, 1, QUOTA)
    time.sleep(10)
    put = etcdctl(PORT, "put", "/next", "v")
    print(
        f"backup: {(rig.dir / 'backup').stat().st_size >> 20} MiB; now {Kv(PORT).call('Maintenance/Status')[3] >> 20} MiB; refuses: {refuses()}"
    )
    return [f"etcd refuses writes: {put.stderr.splitlines()[-1:]}"] * bool(put.returncode)


main(check)
