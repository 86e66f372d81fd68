"""Right: a watch from a new list is served, also for a kind in another etcd whose last write changed several keys.

`--etcd-servers-overrides` moves config maps, and one `etcdctl del --prefix` deletes three there. A client then lists and watches, three times.
CONTROL=1 writes one more config map first.
"""

from rig import *

PATH = f"{DEFAULT}/configmaps"


def check(rig):
    other, peer = f"http://127.0.0.1:{SPARE}", f"http://127.0.0.1:{MOCK}"
    urls = ("--listen-client-urls", other, "--advertise-client-urls", other, "--listen-peer-urls", peer)
    etcd = rig.spawn("other", TOOLS / "bin/etcd", "--data-dir", "other", "--unsafe-no-fsync", *urls)
    rig.wait_ready("other", etcd, lambda: plain(SPARE, "/health"))
    rig.start("--etcd-servers-overrides", f"/configmaps#{other}")
    need(rig.call(CACHE, PATH).status == 200, "the cache does not list config maps")
    time.sleep(3)  # kube-apiserver writes config maps of its own when it starts.
    for _ in range(3):
        rig.write(PATH, {"metadata": {"generateName": "gone-"}})
    rig.run(TOOLS / "bin/etcdctl", "--endpoints", other, "del", "--prefix", "/registry/configmaps/default/gone-")
    if os.environ.get("CONTROL") == "1":
        rig.write(PATH, {"metadata": {"name": "later"}})

    def is_expired():
        listed = rig.call(CACHE, PATH).json()["metadata"]["resourceVersion"]
        answer = rig.call(CACHE, f"{PATH}?watch=true&timeoutSeconds=2&resourceVersion={listed}")
        need(answer.status == 200, f"a watch got {answer.status}")
        return b'"code":410' in answer.body

    return ["three of three watches from new lists got 410"] * all(is_expired() for _ in range(3))


main(check)
