"""Right: informers list again only when kube-apiserver's release or feature gates change (docs/kubernetes-operations.md).

etcd is down. A second cache restarts meanwhile, and forwards one list, which kube-apiserver answers from its own memory. kube-apiserver is killed,
as its liveness probe would have it, and returns with the same build when etcd does. A watch at the first cache must resume.
CONTROL=1 leaves the list out.
"""

from canary import *

MAPS = "/api/v1/configmaps"
TABLE = ("Accept", "application/json;as=Table;v=v1;g=meta.k8s.io")


def check(rig):
    with open(rig.dir / "tokens", "a") as tokens:
        tokens.write("token-of-informer,informer,2,system:masters\n")
    rig.start()
    rig.settle(MAPS)
    revision = rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
    rig.kill(rig.etcd)
    argv = rig.cache_argv(rig.kubeconfig(API, "tidemark"))
    rig.spawn("second-cache", *(f"127.0.0.1:{SECOND_CACHE}" if it == f"127.0.0.1:{CACHE}" else it for it in argv))
    time.sleep(3)
    if not CONTROL:
        conn = http.client.HTTPSConnection("127.0.0.1", SECOND_CACHE, context=ssl.create_default_context(cafile=rig.dir / "ca.crt"))
        listed = ask(conn, "/apis/apps/v1/statefulsets?resourceVersion=0", headers=[TABLE, ("Authorization", "Bearer token-of-informer")])
        need(listed.status == 200, f"the list gave {listed.status} {listed.body!r}")
    rig.kill(rig.api)
    time.sleep(5)
    rig.start_etcd()
    rig.start_api()
    resumes, end = 0, time.monotonic() + 25
    while time.monotonic() < end:
        answer = rig.call(CACHE, f"{MAPS}?watch=1&allowWatchBookmarks=true&timeoutSeconds=2&resourceVersion={revision}")
        if b'"code":410' in answer.body:
            removal = rig.etcdctl("get", "/registry/tidemark%defaults-v1-removal", "--print-value-only")
            return [f"a resume got {answer.body[-200:]!r}, and the last removal is {removal!r}"]
        resumes += answer.status == 200
        time.sleep(0.2)
    need(resumes, "no resume was answered")
    return []


main(check)
