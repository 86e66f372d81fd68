"""Right: a watch gets 410 if it dates from before its resource's "return from another etcd" (docs/kubernetes-operations.md).

A kube-apiserver keeps pod templates in a second etcd, which is 150 revisions ahead. An informer lists them through the cache, which notes
the override. After 33 s the second of its --apiservers starts without the override, the old one stops, etcd passes
the informer's revision, and the informer resumes. With CONTROL=1 the old one stops before the new one starts.
"""

from api_only import CONTROL, start_api
from rig import *

TEMPLATES, MAPS = f"{DEFAULT}/podtemplates", f"{DEFAULT}/configmaps"
OTHER, OTHER_PEER = f"http://127.0.0.1:{BASE + 6}", f"http://127.0.0.1:{BASE + 7}"


def check(rig):
    def create(name, port=API):
        rig.call(port, TEMPLATES, "POST", {"metadata": {"name": name}, "template": {"spec": {"containers": [{"name": "c", "image": "i"}]}}})

    def advance(path, revision, port=API):
        """Rewrites an object until its etcd is past a revision."""
        conn, now = rig.connect(port), 0
        while now <= revision:
            now = int(ask(conn, path, "PATCH", {"metadata": {"labels": {"n": str(now)}}}).json()["metadata"]["resourceVersion"])

    def listed():
        answer = until(lambda: (it := rig.call(CACHE, TEMPLATES)).status == 200 and it, 40)
        need(answer, "no list")
        return {it["metadata"]["name"] for it in answer.json()["items"]}, answer.json()["metadata"]["resourceVersion"]

    def is_noted():
        return b'"is_elsewhere":true' in rig.etcdctl("get", "--prefix", "/registry/tidemark")

    urls = [f"--{it}-client-urls={OTHER}" for it in ("listen", "advertise")]
    urls += [f"--{it}-peer-urls={OTHER_PEER}" for it in ("listen", "initial-advertise")]
    other = rig.spawn(
        "other", TOOLS / "bin/etcd", "--data-dir=other", "--unsafe-no-fsync", *urls, f"--initial-cluster=default={OTHER_PEER}"
    )
    rig.wait_ready("other", other, lambda: plain(BASE + 6, "/health"))
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{API},https://127.0.0.1:{SPARE}")
    rig.start(f"--etcd-servers-overrides=/podtemplates#{OTHER}")
    for name in ("old-1", "old-2"):
        create(name)
    here = int(rig.write(MAPS, {"metadata": {"name": "busy"}})["metadata"]["resourceVersion"])
    advance(f"{TEMPLATES}/old-1", here + 150)
    names, revision = listed()
    # The cache looks for the resource ever more rarely, and from now on not for 30 s.
    time.sleep(33)
    need(is_noted(), "the cache has not noted the override")
    if CONTROL:
        rig.kill(rig.api)
    rig.api_flags = ()
    start_api(rig, SPARE)
    time.sleep(4)
    rig.kill(rig.api)
    advance(f"{MAPS}/busy", int(revision), SPARE)
    create("new", SPARE)

    def resume(revision, seconds):
        watch = f"{TEMPLATES}?watch=1&allowWatchBookmarks=true&timeoutSeconds={seconds}&resourceVersion={revision}"
        answer = until(lambda: (it := rig.call(CACHE, watch)).status == 200 and it, 30, 1)
        need(answer, "the resume was not answered")
        return [json.loads(line) for line in answer.body.splitlines()]

    events = resume(revision, 4)
    if any(it["type"] == "ERROR" for it in events):
        return []
    need(events, "the resume brought nothing")
    names |= {it["object"]["metadata"]["name"] for it in events if it["type"] == "ADDED"}
    fault = f"a resume from {revision} got no 410; the informer holds {sorted(names)}, and a list gives {sorted(listed()[0])}"
    began = time.monotonic()
    need(until(lambda: rig.call(CACHE, TEMPLATES).headers["Tidemark-Revision"], 130, 0.5), "templates do not come from memory")
    later = [it["type"] for it in resume(events[-1]["object"]["metadata"]["resourceVersion"], 1)]
    print(f"  the cache found the resource back {time.monotonic() - began:.0f} s later, and the next resume got {later}")
    return [fault]


main(check)
