"""After an accepted restore of etcd, a running cache in front of kube-apiserver serves the pages of a new list, and a watch from it.

etcd is backed up. 300 writes later kube-apiserver gets another feature gate, as in an upgrade. Then etcd is restored with no flags.
CONTROL=1 leaves the gate out.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    def use():
        conn = rig.connect(CACHE)
        need(until(lambda: "Tidemark-Revision" in ask(conn, MAPS).headers, 40), "config maps do not come from memory")
        first = ask(conn, f"{MAPS}?limit=1").json()["metadata"]
        second = ask(conn, f"{MAPS}?limit=1&continue={first['continue']}")
        revision = ask(conn, MAPS).json()["metadata"]["resourceVersion"]
        rig.write(f"{MAPS}/a", {"data": {"at": str(time.time())}}, "PATCH")
        event = json.loads(send(conn, f"{MAPS}?watch=1&resourceVersion={revision}").readline())
        faults = [f"the second page of a new list got {second.status}"] * (second.status != 200)
        return faults + [f"a watch from a new list got: {event['object'].get('message')}"] * (event["type"] == "ERROR")

    rig.start()
    for name in "abc":
        rig.write(MAPS, {"metadata": {"name": name}})
    need(not use(), "it failed at first")
    rig.etcdctl("snapshot", "save", "backup")
    for i in range(300):
        rig.write(f"{MAPS}/b", {"data": {"i": str(i)}}, "PATCH")
    rig.kill(rig.api)
    rig.api_flags = () if os.environ.get("CONTROL") == "1" else ("--feature-gates=MaxUnavailableStatefulSet=true",)
    rig.start_api()
    time.sleep(10)
    need(not use(), "it failed before the restore")

    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd()
    rig.start_api()
    rig.accept_restore()
    for _ in range(3):
        time.sleep(7)
        print(" ", faults := use())
    need("starting over" in (rig.dir / "cache.log").read_text(), "the cache did not notice")
    return faults


main(check)
