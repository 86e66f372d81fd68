"""Right: after a change of feature gates, "informers relist once, when the last cache has left the last old kube-apiserver"
(docs/kubernetes-operations.md), and so hold what a list gives.

Two control-plane nodes each have a kube-apiserver and a cache. The second has a gate that gives stateful sets a new default. An informer
lists at the first, whose cache is then stopped. The informer resumes at the second, and the webhook that authorizes it takes 3 s, once.
So its watch is being forwarded when the old defaults end. Another stateful set keeps changing. CONTROL=1 leaves the webhook quick.
"""

from rig import *

SETS = "/apis/apps/v1/namespaces/default/statefulsets"
APIS, CACHES = [API, BASE + 6], [CACHE, BASE + 7]


def check(rig):
    def node(nth, gate):
        argv = ["Node,RBAC,Webhook" if it == "Node,RBAC" else it for it in rig.api_argv(APIS[nth])]
        argv += ["--authorization-webhook-config-file", rig.kubeconfig(MOCK), "--authorization-webhook-version=v1"]
        api = rig.spawn(
            "api", *argv, "--authorization-webhook-cache-authorized-ttl=1ms", f"--feature-gates=MaxUnavailableStatefulSet={gate}"
        )
        rig.wait_ready("api", api, lambda: rig.call(APIS[nth], "/readyz"))
        rig.grant_cache_rights()
        argv = rig.cache_argv(rig.kubeconfig(APIS[nth], "tidemark"))
        return api, rig.spawn("cache", *(f"127.0.0.1:{CACHES[nth]}" if it == f"127.0.0.1:{CACHE}" else it for it in argv))

    def authorize(_method, _path, body):
        is_ann = json.loads(body)["spec"]["user"] == "ann"
        time.sleep(delays.pop() if is_ann and delays else 0)
        return 200, json.dumps(
            {"apiVersion": "authorization.k8s.io/v1", "kind": "SubjectAccessReview", "status": {"allowed": is_ann}}
        ).encode()

    def create(name, port):
        template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
        made = rig.call(
            port, SETS, "POST", {"metadata": {"name": name}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}}
        )
        need(made.status == 201, f"a create gave {made.status}")

    def listed(port):
        answer = until(lambda: (it := rig.call(port, SETS, user="ann")).headers["Tidemark-Revision"] and it, 40)
        need(answer, "no list from memory")
        return answer.json()["items"][0]["spec"]["updateStrategy"], answer.json()["metadata"]["resourceVersion"]

    def resume(revision, seconds):
        """The revision of the last event, or None after a 410."""
        path = f"{SETS}?watch=1&allowWatchBookmarks=true&timeoutSeconds={seconds}&resourceVersion={revision}"
        answer = until(lambda: (it := rig.call(CACHES[1], path, user="ann")).status in (200, 410) and it, 30, 1)
        need(answer, "no resume was answered")
        print(f"  from {revision}, by {'memory' if answer.headers['Tidemark-Revision'] else 'another way'}: {answer.body[-160:]}")
        if b'"code":410' in answer.body:
            return None
        return [revision, *(json.loads(line)["object"]["metadata"]["resourceVersion"] for line in answer.body.splitlines())][-1]

    rig.issue("ann", "/CN=ann")
    delays = []
    rig.mock(authorize)
    rig.start_etcd()
    old = node(0, "false")
    create("a", APIS[0])
    listed(CACHES[0])
    node(1, "true")
    now = listed(CACHES[1])[0]
    held, revision = listed(CACHES[0])
    need(now != held, "the gate changed nothing")
    create("b", APIS[1])

    def keep_writing():
        for number in range(300):
            rig.call(APIS[1], f"{SETS}/b", "PATCH", {"metadata": {"labels": {"n": str(number)}}})
            time.sleep(0.3)

    threading.Thread(target=keep_writing, daemon=True).start()
    old[1].terminate()
    began = time.monotonic()
    time.sleep(float(os.environ.get("PAUSE", "0")))
    delays += [3] * (os.environ.get("CONTROL") != "1")
    first = revision
    while time.monotonic() < began + 35:
        revision = resume(revision, 15)
        print(f"  that watch ended {time.monotonic() - began:.1f} s after the stop")
        if revision is None:
            return []
    need(resume(first, 1) is None, "the second cache never calls the old revision too old")
    return [f"no resume got 410; the informer holds {held}, and a list gives {listed(CACHES[1])[0]}"]


main(check)
