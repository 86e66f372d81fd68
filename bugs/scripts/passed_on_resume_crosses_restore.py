"""After a plain restore of etcd that the cache has noticed, a watch that it passes on to kube-apiserver does not resume across it either.

The client follows events, which are always passed on. It comes back once the new history has passed its revision, and must get 410.
One that has listed since must be served once the restore is accepted. CONTROL=1 leaves the first client out.
"""

from rig import *

EVENTS = f"{DEFAULT}/events"


def check(rig):
    def create(prefix, count):
        for i in range(count):
            rig.write(EVENTS, {"metadata": {"name": f"{prefix}{i}"}, "involvedObject": {"namespace": "default"}})

    def resume(conn, revision):
        answer = ask(conn, f"{EVENTS}?watch=1&timeoutSeconds=1&resourceVersion={revision}")
        return 410 if b'"code":410' in answer.body else answer.status

    rig.start()
    rig.etcdctl("snapshot", "save", "backup")
    create("lost", 60)
    held = rig.call(CACHE, EVENTS).json()["metadata"]["resourceVersion"]
    need(rig.call(CACHE, f"{DEFAULT}/configmaps").status == 200, "the cache does not list")
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd()
    rig.start_api()
    need(until(lambda: rig.call(CACHE, f"{DEFAULT}/configmaps").status == 200, 30), "the cache does not list again")
    need("starting over" in (rig.dir / "cache.log").read_text(), "the cache did not notice")
    conn = rig.connect(CACHE)
    fresh = ask(conn, EVENTS).json()["metadata"]["resourceVersion"]
    need(int(fresh) < int(held), "the new history is already further")
    create("new", 70)
    faults = []
    if os.environ.get("CONTROL") != "1":
        faults += [f"a resume from {held} of the old history was served"] * (resume(conn, held) != 410)
    rig.accept_restore()
    return faults + ["a client that listed after the restore cannot watch"] * (resume(rig.connect(CACHE), fresh) != 200)


main(check)
