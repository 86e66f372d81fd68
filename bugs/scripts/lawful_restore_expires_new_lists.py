"""Right: a watch from a list's revision is served "Within --window-age" (kubernetes.md, How far back a watch resumes).

guarantees.md asks for one connection only "if etcd is restored without" a new cluster id and a higher revision. Here the store is
restored as the manual says, so the two histories share no revision. A client lists afterwards, and watches on another connection.
CONTROL=1 restarts the store without a restore.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def judge(rig):
    need(until(lambda: rig.call(API, MAPS, "POST", {"metadata": {"name": "later"}}).status in (201, 409), 60), "no write")
    need(until(lambda: (it := rig.call(CACHE, MAPS)).headers["Tidemark-Revision"] and b"later" in it.body, 60), "no list from memory")
    began, refused, last = time.monotonic(), 0, b""
    while time.monotonic() < began + float(os.environ.get("SECONDS_", 15)):
        rig.write(MAPS, {"metadata": {"generateName": "c"}})
        revision = rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
        answer = rig.call(CACHE, f"{MAPS}?watch=1&timeoutSeconds=1&resourceVersion={revision}")
        if b'"code":410' not in answer.body:
            break
        refused, last = refused + 1, answer.body
        time.sleep(1)
    return [f"{refused} watches in a row, each from a fresh list, got 410 in {time.monotonic() - began:.0f} s: {last[:260]!r}"] * (
        refused > 1
    )


def store(rig):
    rig.start_store()
    rig.start_api()
    rig.grant_cache_rights()
    rig.start_cache()
    rig.settle(MAPS)
    rig.run(TIDEMARK, "backup", "backup", "--endpoints", STORE_URL)
    rig.kill(rig.store)
    if os.environ.get("CONTROL") != "1":
        shutil.rmtree(rig.dir / "store")
        rig.run(TIDEMARK, "restore", "backup", "--data-dir", "store", "--members", f"store-1={STORE_URL}")
    rig.start_store()
    return judge(rig)


def etcd(rig):
    rig.start()
    rig.settle(MAPS)
    rig.etcdctl("snapshot", "save", "backup")
    rig.kill(rig.etcd)
    if os.environ.get("CONTROL") != "1":
        shutil.rmtree(rig.dir / "etcd")
        peer = f"http://127.0.0.1:{PEER}"
        place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
        lawful = ("--bump-revision", "1000000000", "--mark-compacted", "--initial-cluster-token", "next")
        rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *lawful)
    rig.start_etcd()
    return judge(rig)


main(store, etcd)
