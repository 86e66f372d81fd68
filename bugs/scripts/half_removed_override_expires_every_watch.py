"""Right: a watch gets 410 only if it dates from before its resource's "return from another etcd" (docs/kubernetes-operations.md).

Two control-plane nodes each have a kube-apiserver and a cache. The first still keeps pod templates in another etcd, and the second no
longer does. At each cache an informer lists and then watches, for 20 s. The second waits for the operator meanwhile, so it is judged
once the first has dropped the override too, and the return is accepted. CONTROL=1 leaves the override on both at first.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *

TEMPLATES = f"{DEFAULT}/podtemplates"
OTHER, OTHER_PEER = f"http://127.0.0.1:{BASE + 6}", f"http://127.0.0.1:{BASE + 7}"
SECOND_API, SECOND_CACHE = BASE + 8, BASE + 9


def check(rig):
    def expiries(port):
        count, revision, end = 0, None, time.monotonic() + 20
        while time.monotonic() < end:
            if not revision:
                listed = until(lambda: (it := rig.call(port, TEMPLATES)).status == 200 and it, 30)
                need(listed, "no list")
                revision = listed.json()["metadata"]["resourceVersion"]
            if b'"code":410' in rig.call(port, f"{TEMPLATES}?watch=1&timeoutSeconds=3&resourceVersion={revision}").body:
                count, revision = count + 1, None
            time.sleep(0.5)
        return count

    urls = [f"--{it}-client-urls={OTHER}" for it in ("listen", "advertise")]
    urls += [f"--{it}-peer-urls={OTHER_PEER}" for it in ("listen", "initial-advertise")]
    other = rig.spawn(
        "other", TOOLS / "bin/etcd", "--data-dir=other", "--unsafe-no-fsync", *urls, f"--initial-cluster=default={OTHER_PEER}"
    )
    rig.wait_ready("other", other, lambda: plain(BASE + 6, "/health"))
    rig.start(f"--etcd-servers-overrides=/podtemplates#{OTHER}")
    rig.write(TEMPLATES, {"metadata": {"name": "t"}, "template": {"spec": {"containers": [{"name": "c", "image": "i"}]}}})
    if os.environ.get("CONTROL") != "1":
        rig.api_flags = ()
    api = rig.spawn("second-api", *rig.api_argv(SECOND_API))
    rig.wait_ready("second-api", api, lambda: rig.call(SECOND_API, "/readyz"))
    argv = rig.cache_argv(rig.kubeconfig(SECOND_API, "tidemark"))
    cache = rig.spawn("second-cache", *(f"127.0.0.1:{SECOND_CACHE}" if it == f"127.0.0.1:{CACHE}" else it for it in argv))
    rig.wait_ready("second-cache", cache, lambda: rig.call(SECOND_CACHE, "/readyz"))
    # A forwarded resume in another etcd needs a write since kube-apiserver's start.
    rig.write(f"{TEMPLATES}/t", {"metadata": {"labels": {"a": "b"}}}, "PATCH")
    with ThreadPoolExecutor(4) as pool:
        first, second, *direct = pool.map(expiries, (CACHE, SECOND_CACHE, API, SECOND_API))
    need(not any(direct), "kube-apiserver itself gave 410")
    rig.kill(rig.api)
    rig.api_flags = ()
    rig.start_api()
    if os.environ.get("CONTROL") != "1":
        need(until(lambda: rig.call(CACHE, TEMPLATES).headers["Tidemark-Revision"], 70, 0.5), "templates do not come from memory")
        rig.accept_return("podtemplates")
        with ThreadPoolExecutor(2) as pool:
            second = max(pool.map(expiries, (CACHE, SECOND_CACHE)))
    outcome = f"in 20 s an informer got 410 {first} times at the node with the override, {second} later, and never at kube-apiserver"
    print(f"  {outcome}")
    return [outcome] * (max(first, second) > 1)


main(check)
