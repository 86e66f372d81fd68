"""After a restore by the manual, a watch goes on from a list that was made after it (docs/guarantees.md, "What the promises rest on").

A kind lies in an etcd of its own (--etcd-servers-overrides), and the main etcd is restored with the manual's flags. A client then lists
through the cache, and watches from that list's revision on another connection. Cases (both by default):
  version    autoscaling/v1, which is always passed on
  websocket  secrets, which only this client reads. It lists as another user, and watches on a WebSocket, as a dashboard does
CONTROL=1: the kinds lie in the main etcd.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
MAPS = f"{DEFAULT}/configmaps"
AS_OTHER = [("Impersonate-User", "other"), ("Impersonate-Group", "system:masters")]
WEBSOCKET = [
    ("Connection", "Upgrade"),
    ("Upgrade", "websocket"),
    ("Origin", "https://127.0.0.1"),
    ("Sec-WebSocket-Version", "13"),
    ("Sec-WebSocket-Key", "dGhlIHNhbXBsZSBub25jZQ=="),
]


def run(rig, resource, path, for_list, for_watch):
    own, peer = f"http://127.0.0.1:{SPARE}", f"http://127.0.0.1:{MOCK}"
    urls = ("--listen-client-urls", own, "--advertise-client-urls", own, "--listen-peer-urls", peer)
    etcd = rig.spawn("other", TOOLS / "bin/etcd", "--data-dir", "other", "--unsafe-no-fsync", *urls)
    rig.wait_ready("other", etcd, lambda: plain(SPARE, "/health"))
    rig.start(*([] if CONTROL else ["--etcd-servers-overrides", f"{resource}#{own}"]))
    rig.settle(MAPS)
    rig.etcdctl("snapshot", "save", "backup")
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    apart = ("--bump-revision", 1000000000, "--mark-compacted", "--initial-cluster-token", "restored")
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *apart)
    rig.start_etcd()
    rig.start_api()
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 40), "the cache does not list again")
    for _ in range(5):
        revision = rig.call(CACHE, path, headers=for_list).json()["metadata"]["resourceVersion"]
        watch = f"{path}?watch=1&timeoutSeconds=1&resourceVersion={revision}"
        answer, direct = (rig.call(port, watch, headers=for_watch) for port in (CACHE, API))
        need(direct.status in (101, 200) and b'"code":410' not in direct.body, "kube-apiserver refuses the watch too")
        if answer.status == direct.status and b'"code":410' not in answer.body:
            return []
        time.sleep(1)
    return [f"5 lists each gave a revision from which only kube-apiserver serves a watch: {answer.status} {answer.body[:200]!r}"]


def version(rig):
    return run(rig, "autoscaling/horizontalpodautoscalers", "/apis/autoscaling/v1/horizontalpodautoscalers", [], [])


def websocket(rig):
    return run(rig, "/secrets", f"{DEFAULT}/secrets", AS_OTHER, AS_OTHER + WEBSOCKET)


main(version, websocket)
