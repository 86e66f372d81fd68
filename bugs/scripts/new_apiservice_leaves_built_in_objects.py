"""Right: a consistent list at a cache equals kube-apiserver's, also just after an APIService has given the group to another server
(docs/guarantees.md, promises 1 and 2).

A cache with only the Kubernetes API serves pod disruption budgets. The operator moves their group to an
aggregated server. Once kube-apiserver lists that server's objects, a consistent list at the cache must give the same, or be refused.
The cache's first connection becomes 0.7 s late. CONTROL=1 reads nothing at the cache before the move, and waits 3 s after it.
"""

from api_only import *

SERVICE, OTHER = "/apis/apiregistration.k8s.io/v1/apiservices/v1.policy", APIS[1]
PATH = "/apis/policy/v1/namespaces/default/poddisruptionbudgets"


def check(rig):
    def names(port):
        answer = read(rig, port, PATH)
        return [it["metadata"]["name"] for it in answer.json()["items"]] if answer.status == 200 else None

    start_cluster(rig)
    rig.write(f"{RBAC}/clusterroles/shop", {"rules": [{"apiGroups": ["policy"], "resources": ["*"], "verbs": ["list", "watch"]}]}, "PATCH")
    rig.write(PATH, {"metadata": {"name": "old"}})
    argv = ["AlwaysAllow" if it == "Node,RBAC" else it for it in rig.api_argv(OTHER)]
    rig.wait_ready("other", rig.spawn("other", *argv, "--etcd-prefix=/other"), lambda: rig.call(OTHER, "/readyz"))
    need(until(lambda: rig.call(OTHER, PATH, "POST", {"metadata": {"name": "new"}}).status == 201, 30), "the other server takes no object")
    rig.write(f"{DEFAULT}/services", {"metadata": {"name": "shop"}, "spec": {"type": "ExternalName", "externalName": "127.0.0.1"}})
    delay, numbers = [0], itertools.count()

    def hold():
        is_first = next(numbers) == 0
        return lambda _: None, lambda _: time.sleep(delay[0] * is_first)

    Relay(BALANCER, lambda: [API], hold)
    start_cache(rig, CACHE, BALANCER)
    if not CONTROL:
        from_memory(rig, CACHE, PATH)
        keep_writing(rig, pause=0.05)
        for _ in range(4):
            names(CACHE)
    delay[0] = 0.7
    service = {"service": {"namespace": "default", "name": "shop", "port": OTHER}, "insecureSkipTLSVerify": True}
    rig.write(SERVICE, {"metadata": {"labels": None}, "spec": service}, "PATCH")
    need(until(lambda: names(API) == ["new"], 30, 0.01), "kube-apiserver does not ask the other server")
    time.sleep(3 * CONTROL)
    began, wrong = time.monotonic(), []
    while (ours := names(CACHE)) not in (None, ["new"]) and time.monotonic() < began + 40:
        wrong.append(ours)
    need(names(API) == ["new"], "kube-apiserver has gone back")
    took = time.monotonic() - began
    return [f"for {took:.1f} s, {len(wrong)} consistent lists gave {wrong[0]}, and kube-apiserver ['new']"] if wrong else []


main(check)
