"""Right: a watch gets 410 if it dates from before its resource's "return from another etcd" (docs/kubernetes-operations.md).

kube-apiserver keeps pod templates in a second etcd, which is 150 revisions ahead. After the cache's latest look that etcd goes on by 150
more, and an informer lists the templates through the cache.
kube-apiserver restarts without the override, and the cache finds the templates back. Its etcd then passes the informer's revision, and
the informer resumes. With CONTROL=1 it passes that revision before the restart. PEER=1 resumes at kube-apiserver.
"""

from rig import *

TEMPLATES = f"{DEFAULT}/podtemplates"
OTHER, OTHER_PEER = f"http://127.0.0.1:{BASE + 6}", f"http://127.0.0.1:{BASE + 7}"


def check(rig):
    def create(name):
        rig.write(TEMPLATES, {"metadata": {"name": name}, "template": {"spec": {"containers": [{"name": "c", "image": "i"}]}}})

    def advance(path, revision):
        """Rewrites an object until its etcd is past a revision."""
        conn, now = rig.connect(API), 0
        while now <= revision:
            now = int(ask(conn, path, "PATCH", {"metadata": {"labels": {"n": str(now)}}}).json()["metadata"]["resourceVersion"])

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
    rig.start(f"--etcd-servers-overrides=/podtemplates#{OTHER}")
    for name in ("old-1", "old-2"):
        create(name)
    maps = f"{DEFAULT}/configmaps"
    here = int(rig.write(maps, {"metadata": {"name": "busy"}})["metadata"]["resourceVersion"])
    advance(f"{TEMPLATES}/old-1", here + 150)
    listed()
    time.sleep(17)  # The cache looks again after 1, 3, 7, 15 and 31 s.
    advance(f"{TEMPLATES}/old-1", here + 300)
    names, revision = listed()
    if os.environ.get("CONTROL") == "1":
        advance(f"{maps}/busy", int(revision))
    rig.kill(rig.api)
    rig.api_flags = ()
    rig.start_api()
    need(until(lambda: rig.call(CACHE, TEMPLATES).headers["Tidemark-Revision"], 70, 0.5), "templates do not come from memory")
    advance(f"{maps}/busy", int(revision))
    create("new")
    port = API if os.environ.get("PEER") == "1" else CACHE
    answer = until(
        lambda: (it := rig.call(port, f"{TEMPLATES}?watch=1&timeoutSeconds=5&resourceVersion={revision}")).status != 429 and it, 30, 1
    )
    need(answer and answer.status in (200, 410), "the resume was not answered")
    events = [json.loads(line) for line in answer.body.splitlines()] if answer.status == 200 else []
    if answer.status == 410 or any(it["type"] == "ERROR" for it in events):
        print(f"  the resume from {revision} was refused: {answer.body[-200:]}")
        return []
    for event in events:
        (names.discard if event["type"] == "DELETED" else names.add)(event["object"]["metadata"]["name"])
    right, _ = listed()
    return (
        []
        if names == right
        else [f"a resume from {revision} got no 410; the informer holds {sorted(names)}, and a list gives {sorted(right)}"]
    )


main(check)
