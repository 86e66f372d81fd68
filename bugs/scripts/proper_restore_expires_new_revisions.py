"""Right: a bump of only a million proves nothing, so a watch gets a 410 that names the cure, and is served as soon as that is applied.

etcd is restored with --bump-revision 1000000, --mark-compacted and a new token. A client lists through the cache in front of kube-apiserver,
and watches from that list's revision on another connection. CONTROL=1 restarts etcd and kube-apiserver with no restore.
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

    def watch_from_new_list(name):
        revision = rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
        rig.write(MAPS, {"metadata": {"name": name}})
        return rig.call(CACHE, f"{MAPS}?watch=1&timeoutSeconds=1&resourceVersion={revision}").body

    if not os.environ.get("CONTROL"):
        refusal = watch_from_new_list("refused")
        if b'"code":410' not in refusal or b"tidemark accept-restore" not in refusal:
            return [f"the watch was not refused with the cure: {refusal[:260]!r}"]
        rig.accept_restore()
    answer = watch_from_new_list("served")
    need(rig.call(CACHE, f"{MAPS}/served").status == 200, "a write was lost")
    return [f"a watch from a new list got {answer[:260]!r}"] * (b'"name":"served"' not in answer)


main(check)
