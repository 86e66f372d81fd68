"""Right: an idle cache admits a light load that kube-apiserver admits under the same priority level, since a list takes its seats only after
its proof (docs/clients.md, Limits in front of kube-apiserver; journal/bugs/waiting_lists_fill_priority_level.md).

A cache with only the Kubernetes API has two cores. The operator has a priority level with the default 30 shares, which does not queue and
may borrow as much again. A config map is updated every 3 s. The level's clients list ten times a second, for 12 s, with the resourceVersion
of the latest update, as an informer does that lists again. CONTROL=1 has them list consistently, which asks for more.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from api_only import *

FLOW_CONTROL, PATH, RATE, SECONDS = "/apis/flowcontrol.apiserver.k8s.io/v1", f"{DEFAULT}/configmaps", 10, 12


def check(rig):
    def load(port):
        def one(number):
            time.sleep(max(0, began + number / RATE - time.monotonic()))
            asked = time.monotonic()
            return read(rig, port, PATH if CONTROL else f"{PATH}?resourceVersion={updates[-1]}", agent).status, time.monotonic() - asked

        began = time.monotonic()
        with ThreadPoolExecutor(RATE * SECONDS) as pool:
            answers = list(pool.map(one, range(RATE * SECONDS)))
        statuses, median = collections.Counter(it for it, _ in answers), sorted(it for _, it in answers)[len(answers) // 2]
        print(f"  port {port}: {dict(statuses)}, median {median:.2f} s")
        return len(answers) - statuses[200], median

    start_cluster(rig)
    rig.write(f"{DEFAULT}/serviceaccounts", {"metadata": {"name": "agent"}})
    subject = {"kind": "ServiceAccount", "name": "agent", "namespace": "default"}
    rig.write(
        f"{RBAC}/clusterrolebindings",
        {"metadata": {"name": "agent"}, "roleRef": {"kind": "ClusterRole", "name": "cluster-admin"}, "subjects": [subject]},
    )
    agent = [("Authorization", "Bearer " + rig.write(f"{DEFAULT}/serviceaccounts/agent/token", {"spec": {}})["status"]["token"])]
    limited = {"limitResponse": {"type": "Reject"}, "borrowingLimitPercent": 100}
    rig.write(
        f"{FLOW_CONTROL}/prioritylevelconfigurations", {"metadata": {"name": "agents"}, "spec": {"type": "Limited", "limited": limited}}
    )
    everything = {"verbs": ["*"], "apiGroups": ["*"], "resources": ["*"], "namespaces": ["*"], "clusterScope": True}
    rule = {
        "subjects": [{"kind": "ServiceAccount", "serviceAccount": {"name": "agent", "namespace": "default"}}],
        "resourceRules": [everything],
    }
    rig.write(
        f"{FLOW_CONTROL}/flowschemas",
        {"metadata": {"name": "agents"}, "spec": {"priorityLevelConfiguration": {"name": "agents"}, "rules": [rule]}},
    )
    for name in ("one", "two"):
        rig.write(PATH, {"metadata": {"name": name}})
    keep_writing(rig)
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    cache = start_cache(rig)
    os.sched_setaffinity(0, cores)
    from_memory(rig, CACHE, PATH)

    updates = []

    def keep_updating():
        with contextlib.suppress(SetupFailed, OSError):
            while True:
                updates.append(rig.write(f"{PATH}/one", {"data": {"n": str(len(updates))}}, "PATCH")["metadata"]["resourceVersion"])
                time.sleep(3)

    threading.Thread(target=keep_updating, daemon=True).start()
    need(until(lambda: updates, 10), "the config map is not updated")
    need(load(API)[0] == 0, "kube-apiserver refuses this load too")
    used = lambda: sum(map(int, Path(f"/proc/{cache.pid}/stat").read_text().split(")")[1].split()[11:13])) / 100
    before, began = used(), time.monotonic()
    refused, _ = load(CACHE)
    busy = (used() - before) / (time.monotonic() - began)
    return [f"a cache that used {busy:.0%} of a core refused {refused} of {RATE * SECONDS} lists; kube-apiserver served all"] * bool(
        refused
    )


main(check)
