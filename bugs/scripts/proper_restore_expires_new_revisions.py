"""Right: after a restore by the manual (new cluster id, higher revision), a watch resumes from a revision of the new history (H11).

guarantees.md limits resumes to the connection that listed only "if etcd is restored without those". Here etcd is restored with
--bump-revision 1000000, --mark-compacted and a new token. A client lists through the cache in front of kube-apiserver, and watches from
that list's revision on another connection. CONTROL=1 restarts etcd and kube-apiserver with no restore.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    rig.start()
    rig.settle(MAPS)
    rig.etcdctl("snapshot", "save", "backup")
    rig.kill(rig.api, rig.etcd)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(rig.dir / "etcd")
        peer = f"http://127.0.0.1:{PEER}"
        place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
        apart = ("--bump-revision", 1000000, "--mark-compacted", "--initial-cluster-token", "restored")
        rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *apart)
    rig.start_etcd()
    rig.start_api()
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 40), "the cache does not list again")
    for nth in range(10):
        rig.write(MAPS, {"metadata": {"name": f"new{nth}"}})
        revision = rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
        answer = rig.call(CACHE, f"{MAPS}?watch=1&timeoutSeconds=1&resourceVersion={revision}")
        if answer.status == 200 and b'"code":410' not in answer.body:
            return []
        time.sleep(2)
    return [f"10 lists in 20 s each gave a revision from which the next watch failed: {answer.body[:260]!r}"]


main(check)
