"""Right: after a change of feature gates, "informers relist once if any object of their resource differs" (docs/kubernetes-operations.md).

etcd is full, and takes no write. A cache forwards an informer's list to a canary kube-apiserver, whose gate gives stateful sets a new default. That cache
and the canary are killed, and etcd is mended. The informer resumes at a cache in front of the old kube-apiserver, and must get 410.
CONTROL=1 leaves etcd as it is. NO_CACHE=1 has the informer list at the canary, and resume at the old kube-apiserver.
"""

from canary import *


def check(rig):
    canary = start_with_canary(rig)
    second = [] if NO_CACHE else [start_second_cache(rig)]
    etcd = http.client.HTTPConnection("127.0.0.1", STORE)
    member = ask(etcd, "/v3/maintenance/status", "POST", {}).json()["header"]["member_id"]
    if not CONTROL:
        alarm = ask(etcd, "/v3/maintenance/alarm", "POST", {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member})
        need(alarm.status == 200, f"etcd raised no alarm: {alarm.body!r}")
    listed = rig.call(CANARY if NO_CACHE else SECOND_CACHE, FORWARDED_LIST)
    rig.kill(*second, canary)
    rig.etcdctl("alarm", "disarm")
    return judge(rig, listed)


main(check)
