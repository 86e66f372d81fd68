"""Right: "A new release or other feature gates can change objects with no new revision, so then informers have to list again"
(kubernetes.md, How far back a watch resumes).

Two control-plane nodes, each with a kube-apiserver and a cache that names both. They are restarted in turn with a gate that gives
stateful sets a new default. An informer on node 1 goes over to node 2 when its node stops. When both have the gate, it must have
been told 410, or hold what a list gives. CONTROL=1 leaves node 2's cache running.
"""

from rig import *

SETS = "/apis/apps/v1/namespaces/default/statefulsets"
APIS, CACHES = [API, BASE + 6], [CACHE, BASE + 7]


def check(rig):
    def api(node, gate):
        process = rig.spawn("api", *rig.api_argv(APIS[node]), f"--feature-gates=MaxUnavailableStatefulSet={gate}")
        rig.wait_ready("api", process, lambda: rig.call(APIS[node], "/readyz"))
        return process

    def cache(node):
        rig.cache_flags = ("--apiservers", ",".join(f"https://127.0.0.1:{port}" for port in APIS))
        argv = [f"127.0.0.1:{CACHES[node]}" if it == f"127.0.0.1:{CACHE}" else it for it in rig.cache_argv(rig.kubeconfig(API, "tidemark"))]
        process = rig.spawn("cache", *argv)
        rig.wait_ready("cache", process, lambda: rig.call(CACHES[node], "/readyz"))
        return process

    def listed(port):
        need(until(lambda: rig.call(port, SETS).status == 200, 30), "no list")
        answer = rig.call(port, SETS).json()
        return answer["items"][0]["spec"]["updateStrategy"], answer["metadata"]["resourceVersion"]

    def resume(node):
        """Follows for 3 s. Returns whether it was told 410."""
        nonlocal revision
        path = f"{SETS}?watch=1&allowWatchBookmarks=true&timeoutSeconds=3&resourceVersion={revision}"
        answer = until(lambda: (it := rig.call(CACHES[node], path)).status == 200 and it, 30)
        need(answer, "no watch")
        for event in map(json.loads, answer.body.splitlines()):
            if event["type"] == "ERROR":
                return event["object"]["code"] == 410
            revision = event["object"]["metadata"]["resourceVersion"]
        return False

    rig.start_etcd()
    apis = [api(0, "false"), api(1, "false")]
    rig.grant_cache_rights()
    caches = [cache(0), cache(1)]
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(SETS, {"metadata": {"name": "s"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}})
    held, revision = listed(CACHES[0])
    listed(CACHES[1])

    rig.kill(apis[1])
    api(1, "true")
    # A new cache follows a kind at either kube-apiserver, by turns.
    for _ in range(0 if os.environ.get("CONTROL") else 12):
        rig.kill(caches[1])
        caches[1] = cache(1)
        if listed(CACHES[1])[0] != held:
            break
    rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "any-write"}})
    time.sleep(2)
    need(not resume(0), "the informer had to list again too early")

    rig.kill(caches[0], apis[0])
    api(0, "true")
    cache(0)
    was_told = resume(1) or resume(0) or resume(1)
    now = listed(CACHES[1])[0]
    need(now != held and now == listed(API)[0], "the gate changed nothing")
    return [f"after the upgrade no cache says 410; the informer holds {held}, and a list gives {now}"] * (not was_told)


main(check)
