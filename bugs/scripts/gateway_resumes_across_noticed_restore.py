"""Right: after a plain restore of etcd a running cache "starts over, and refuses older resumes. While etcd uses the lost revisions
again, it resumes a watch ... from one of those only on the connection that read it" (guarantees.md, What the promises rest on).

kube-apiserver is stopped, etcd is restored with no flags, and both are started again. The cache in front notices. An informer that
listed in the old history comes back once the new one has passed its revision. It must get 410, or end with the right objects.
CONTROL=1 lets it come back while the new history is still below its revision.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def create(*names):
        for name in names:
            rig.write(MAPS, {"metadata": {"name": name}})

    def listed():
        answer = until(lambda: (it := rig.call(CACHE, MAPS)).headers["Tidemark-Revision"] and it, 30)
        need(answer, "the cache does not list from memory")
        return {it["metadata"]["name"] for it in answer.json()["items"]}, answer.json()["metadata"]["resourceVersion"]

    rig.start()
    create("kept")
    rig.etcdctl("snapshot", "save", "backup")
    create(*(f"lost{i}" for i in range(30)))
    held, revision = listed()

    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd()
    rig.start_api()
    need(listed()[0] == {"kept"}, "the cache did not follow")
    need("starting over" in (rig.dir / "cache.log").read_text(), "the cache did not notice")
    create(*(f"new{i}" for i in range(1 if os.environ.get("CONTROL") else 40)))

    answer = rig.call(CACHE, f"{MAPS}?watch=1&timeoutSeconds=2&allowWatchBookmarks=true&resourceVersion={revision}")
    need(answer.status == 200, f"the resume got {answer.status}")
    for event in map(json.loads, answer.body.splitlines()):
        if event["type"] == "ERROR":
            need(event["object"]["code"] == 410, f"the resume got {event}")
            return []
        if event["type"] != "BOOKMARK":
            (held.discard if event["type"] == "DELETED" else held.add)(event["object"]["metadata"]["name"])
    there = listed()[0]
    lost = f"the client keeps {len(held - there)} objects that are gone, and never gets {len(there - held)}"
    return [f"the resume from {revision} was served: {lost}"] * (held != there)


main(check)
