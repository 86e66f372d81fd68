"""Other feature gates can change objects with no new revision, so then informers have to list again (docs/kubernetes.md).

Two control-plane nodes each have a kube-apiserver and a cache. The second starts with a gate that gives stateful sets a new default.
Just after its cache has noted that, an informer lists at the first, which then dies. The informer resumes at the second. It must be
told 410 there. CONTROL=1 lets the first node live for two more seconds.
"""

from etcdrig import Kv
from rig import *

SETS = "/apis/apps/v1/namespaces/default/statefulsets"
APIS, CACHES = [API, BASE + 6], [CACHE, BASE + 7]


def check(rig):
    def api(node, gate):
        process = rig.spawn("api", *rig.api_argv(APIS[node]), f"--feature-gates=MaxUnavailableStatefulSet={gate}")
        rig.wait_ready("api", process, lambda: rig.call(APIS[node], "/readyz"))
        return process

    def cache(node):
        argv = rig.cache_argv(rig.kubeconfig(APIS[node], "tidemark"))
        return rig.spawn("cache", *(f"127.0.0.1:{CACHES[node]}" if it == f"127.0.0.1:{CACHE}" else it for it in argv))

    def listed(port):
        answer = until(lambda: (it := rig.call(port, SETS)).status == 200 and it, 30)
        need(answer, "no list")
        return answer.json()["items"][0]["spec"]["updateStrategy"], answer.json()["metadata"]["resourceVersion"]

    rig.start_etcd()
    old_api = api(0, "false")
    rig.grant_cache_rights()
    old_cache = cache(0)
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(SETS, {"metadata": {"name": "s"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}})
    api(1, "true")
    rig.settle(SETS)
    kv = Kv(STORE)
    # The first key is that of 0.5.0.
    keys = "tidemark_defaults_registry", "/registry/tidemark%defaults"
    record = lambda: [kv.call("KV/Range", f1=key)[2, 5] for key in keys]
    before = record()
    cache(1)
    threading.Thread(target=listed, args=(CACHES[1],), daemon=True).start()
    need(until(lambda: record() != before, 30, 0.002), "the new gate was not noted")
    held, revision = listed(CACHES[0])
    time.sleep(2 if os.environ.get("CONTROL") == "1" else 0)
    rig.kill(old_cache, old_api)

    now = listed(CACHES[1])[0]
    need(now != held, "the gate changed nothing")
    answer = rig.call(CACHES[1], f"{SETS}?watch=1&timeoutSeconds=12&resourceVersion={revision}")
    need(answer.status == 200, f"the resume got {answer.status}")
    return [f"the resume got no 410 in 12 s; the informer holds {held}, and a list gives {now}"] * (b'"code":410' not in answer.body)


main(check)
