"""Right: a resource is forwarded while the cache cannot write its own keys because etcd is full (docs/kubernetes.md: `unrecorded`).

kube-apiserver keeps pod templates in a second etcd, and restarts without that override. The cache's etcd fills up before the cache has
found the templates back. kube-apiserver lists them, so the cache must too. CONTROL=1 leaves etcd with room.
"""

from rig import *

TEMPLATES = f"{DEFAULT}/podtemplates"
OTHER, OTHER_PEER = f"http://127.0.0.1:{BASE + 6}", f"http://127.0.0.1:{BASE + 7}"


def check(rig):
    def create(name):
        rig.write(TEMPLATES, {"metadata": {"name": name}, "template": {"spec": {"containers": [{"name": "c", "image": "i"}]}}})

    def listed():
        answer = until(lambda: (it := rig.call(CACHE, TEMPLATES)).status == 200 and it, 40)
        need(answer, "no list")
        return {it["metadata"]["name"] for it in answer.json()["items"]}, answer.json()["metadata"]["resourceVersion"]

    urls = (
        "--listen-client-urls",
        OTHER,
        "--advertise-client-urls",
        OTHER,
        "--listen-peer-urls",
        OTHER_PEER,
        "--initial-advertise-peer-urls",
        OTHER_PEER,
    )
    other = rig.spawn(
        "other", TOOLS / "bin/etcd", "--data-dir", "other", "--unsafe-no-fsync", *urls, "--initial-cluster", f"default={OTHER_PEER}"
    )
    rig.wait_ready("other", other, lambda: plain(BASE + 6, "/health"))
    rig.api_flags = (f"--etcd-servers-overrides=/podtemplates#{OTHER}",)
    rig.start_etcd("--quota-backend-bytes=8000000")
    rig.start_api()
    rig.grant_cache_rights()
    rig.start_cache()
    for name in ("old-1", "old-2"):
        create(name)
    listed()
    rig.kill(rig.api, rig.cache)
    rig.api_flags = ()
    rig.start_api()
    rig.start_cache()
    need(until(lambda: rig.call(CACHE, f"{DEFAULT}/configmaps").headers["Tidemark-Revision"], 30), "config maps do not come from memory")
    if os.environ.get("CONTROL") != "1":
        fill = lambda: rig.attempt(TOOLS / "bin/etcdctl", "--endpoints", STORE_URL, "put", "filler", stdin=b"x" * 1_000_000)
        need(until(lambda: b"space exceeded" in fill().stderr, 30), "etcd does not fill up")
    answers, end = [], time.monotonic() + 40
    while time.monotonic() < end:
        need(rig.call(API, TEMPLATES).status == 200, "kube-apiserver does not list the templates")
        answers.append(ask(rig.connect(CACHE, timeout=45), TEMPLATES))
        if answers[-1].status == 200:
            print(f"  listed after {time.monotonic() - end + 40:.1f} s")
            return []
        time.sleep(1)
    other = rig.call(CACHE, f"{DEFAULT}/limitranges").status
    return [f"for 40 s lists got {[it.status for it in answers]}, and the first of another resource {other}: {answers[-1].body[:220]}"]


main(check)
