"""After a restore by the manual, a watch goes on from a list that was made after it (docs/guarantees.md, "What the promises rest on").

Events lie in an etcd of their own (--etcd-servers-overrides), as Kubernetes advises for large clusters. The main etcd is restored
with the manual's flags. A client then lists events through the cache, and watches from that list's revision on another connection,
as every informer does when it reconnects. $WAIT is a number of seconds to wait first. Cases (both by default):
  restore  as above
  outage   nothing is restored: the cache is paused while etcd restarts and compacts, so it assumes a restore
CONTROL=1: events lie in the main etcd, and in `outage` nothing is compacted.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
EVENTS, MAPS = f"{DEFAULT}/events", f"{DEFAULT}/configmaps"


def start(rig, apart):
    own, peer = f"http://127.0.0.1:{SPARE}", f"http://127.0.0.1:{MOCK}"
    urls = ("--listen-client-urls", own, "--advertise-client-urls", own, "--listen-peer-urls", peer)
    etcd = rig.spawn("events", TOOLS / "bin/etcd", "--data-dir", "events", "--unsafe-no-fsync", *urls)
    rig.wait_ready("events", etcd, lambda: plain(SPARE, "/health"))
    rig.start(*(["--etcd-servers-overrides", f"/events#{own}"] if apart else []))
    rig.settle(MAPS)


def judge(rig):
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 40), "the cache does not list again")
    for _ in range(int(os.environ.get("WAIT", "0"))):
        rig.call(CACHE, MAPS)
        time.sleep(1)
    for nth in range(5):
        rig.write(EVENTS, {"metadata": {"name": f"new{nth}"}, "involvedObject": {"namespace": "default"}})
        watch = "{}?watch=1&timeoutSeconds=1&resourceVersion={}"
        watch = watch.format(EVENTS, rig.call(CACHE, EVENTS).json()["metadata"]["resourceVersion"])
        answer, direct = rig.call(CACHE, watch), rig.call(API, watch)
        need(direct.status == 200 and b'"code":410' not in direct.body, "kube-apiserver refuses the watch too")
        if answer.status == 200 and b'"code":410' not in answer.body:
            return []
    return [f"5 lists of events each gave a revision from which only kube-apiserver serves a watch: {answer.status} {answer.body[:260]!r}"]


def restore(rig):
    start(rig, not CONTROL)
    rig.etcdctl("snapshot", "save", "backup")
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    apart = ("--bump-revision", 1000000000, "--mark-compacted", "--initial-cluster-token", "restored")
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *apart)
    rig.start_etcd()
    rig.start_api()
    return judge(rig)


def outage(rig):
    start(rig, True)
    rig.cache.send_signal(signal.SIGSTOP)
    rig.kill(rig.etcd)
    rig.start_etcd()
    need(until(lambda: rig.call(API, "/readyz").status == 200, 30), "kube-apiserver did not come back")
    for nth in range(5):
        revision = rig.write(MAPS, {"metadata": {"name": f"m{nth}"}})["metadata"]["resourceVersion"]
    if not CONTROL:
        rig.etcdctl("compact", revision)
    rig.cache.send_signal(signal.SIGCONT)
    return judge(rig)


main(restore, outage)
