"""Right: a full etcd still takes deletions, which is how room is made, and so does a cache in front of it.

Config maps are written through a cache until etcd is full. etcd and the cache are killed and started again, with nothing lost. One config map is
then deleted over HTTP, and one by the transaction that kube-apiserver uses. Each gets three tries. CONTROL=1 restarts only the cache.
"""

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, etcdctl, main, need, pb, spawn_etcd, until, url
from plain_settings import CONTROL, MAPS, call, tool

PORT, QUOTA, ETCD_SIDE = ETCDS[0], "--quota-backend-bytes=4000000", f"--etcd-listen=127.0.0.1:{SIDE}"


def delete_if_unchanged(port, name):
    key = f"/registry/configmaps/default/{name}"
    revision = Kv(port).call("KV/Range", f1=key)[2, 3]
    answer = Kv(port).call("KV/Txn", f1=pb(f2=2, f3=key, f6=revision), f2=pb(f3=pb(f1=key)))
    return answer and answer[2]


def check(rig):
    [server] = etcd(rig, 1, QUOTA)
    cache = rig.cache(FULL, ETCD_SIDE)
    create = lambda number: call("POST", MAPS, {"metadata": {"name": f"m{number}"}, "data": {"pad": "x" * 100_000}})[0]
    need(any(create(number) != 201 for number in range(300)) and "NOSPACE" in etcdctl(PORT, "alarm", "list").stdout, "etcd is not full")
    rig.kill(cache)
    if not CONTROL:
        rig.kill(server)
        spawn_etcd(rig, PORT, [PORT], QUOTA)
        need(until(lambda: etcdctl(PORT, "get", "a").returncode == 0, 30), "etcd did not come back")
    rig.cache(FULL, ETCD_SIDE)

    answers = [call("DELETE", f"{MAPS}/m1") for _ in range(3)]
    faults = [f"each deletion over HTTP gets {answers[-1][0]} {answers[-1][1][-220:]!r}"] * all(it[0] != 200 for it in answers)
    faults += ["each deleting transaction fails"] * (not any(delete_if_unchanged(SIDE, "m2") for _ in range(3)))
    need(delete_if_unchanged(PORT, "m3"), "etcd itself refuses that transaction")
    if faults and not tool(rig, "accept-restore", "--etcd-servers", url(PORT)):
        faults.append("accept-restore fails too")
    return faults


main(check)
