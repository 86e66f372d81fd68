"""If etcd is restored with no new cluster id or revision, a running cache "refuses older resumes" (docs/guarantees.md, "What the promises rest on").

There is one etcd. A client lists a kind that is passed on, and etcd is then restored to before that list while kube-apiserver keeps running.
The client resumes, or asks for its next page, on a new connection. CONTROL=1: a namespace was also written after the backup.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"
SCALERS = "/apis/autoscaling/v1/namespaces/default/horizontalpodautoscalers"


def scaler(name):
    return {
        "metadata": {"name": name},
        "spec": {"maxReplicas": 2, "scaleTargetRef": {"apiVersion": "apps/v1", "kind": "Deployment", "name": "d"}},
    }


def check(rig):
    rig.start()
    rig.settle(MAPS)
    rig.write(SCALERS, scaler("a"))
    rig.etcdctl("snapshot", "save", "backup")
    for n in range(40):
        rig.write(SCALERS, scaler(f"lost{n}"))
    if os.environ.get("CONTROL") == "1":
        rig.write("/api/v1/namespaces", {"metadata": {"name": "later"}})
    first = rig.call(CACHE, f"{SCALERS}?limit=1").json()["metadata"]
    revision = int(first["resourceVersion"])
    time.sleep(1)
    rig.kill(rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd()
    need(until(lambda: 0 < int(rig.call(CACHE, MAPS).headers["Tidemark-Revision"] or 0) < revision, 40), "the cache has not started over")
    need(until(lambda: rig.call(API, SCALERS, "POST", scaler("new")).status in (201, 409), 20), "kube-apiserver does not write")
    faults = []
    page = rig.call(CACHE, f"{SCALERS}?limit=1&continue={first['continue']}")
    print("page", page.status, page.body[:200])
    if page.status == 200:
        faults.append(f"a page from before the restore is served, with {[it['metadata']['name'] for it in page.json()['items']]}")
    conn = rig.connect(CACHE)
    watch = send(conn, f"{SCALERS}?watch=1&timeoutSeconds=5&resourceVersion={revision}")
    for n in range(50):
        rig.write(SCALERS, scaler(f"after{n}"))
    events = [json.loads(line)["object"] for line in watch.read().splitlines()] if watch.status == 200 else [{"code": watch.status}]
    if not any(it.get("code") == 410 for it in events):
        faults.append(
            f"a resume from {revision} is served, with {len(events)} of 51 additions and none of 40 deletions: {str(events)[:100]}"
        )
    return faults


main(check)
