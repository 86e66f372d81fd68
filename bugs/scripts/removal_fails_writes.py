"""A write is not failed only because one member goes away. A member that stops first finishes the writes that it has taken.

Clients write through a cache to three healthy members, and the member that the cache uses is taken out with `tidemark member remove`,
as when a member is moved. Nothing crashes. CONTROL=1 stops that member with SIGTERM instead.
"""

import os
import threading
import time

from etcdrig import FULL, SIDE, Kv, main, metric, need, url

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    processes = rig.three_stores()
    running = dict(zip(rig.stores, processes))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    failed, done, stop = [], [], threading.Event()

    def write(client):
        kv, number = Kv(SIDE), 0
        while not stop.is_set():
            key, number = f"/load/{client}/{number}", number + 1
            (done if kv.call("KV/Put", f1=key, f2="x") else failed).append(key)

    clients = [threading.Thread(target=write, args=(it,), daemon=True) for it in range(32)]
    for client in clients:
        client.start()
    time.sleep(2)
    used = max(rig.stores, key=lambda port: metric(port, "tidemark_raft_commit_seconds_count"))
    need(not failed, "writes failed before the change")
    if CONTROL:
        running[used].terminate()
    else:
        rig.run("member", "remove", f"s{used}", "--endpoints", url(*rig.stores))
    running[used].wait(30)
    time.sleep(2)
    stop.set()
    for client in clients:
        client.join(30)
    applied = sum(Kv(SIDE).call("KV/Range", f1=key)[4] for key in failed)
    print(f"{len(done)} writes succeeded and {len(failed)} failed, of which {applied} were applied")
    return [f"{len(failed)} writes failed, and {applied} of them were applied"] if failed else []


main(check)
