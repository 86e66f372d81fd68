"""After a restore by the manual, a watch goes on from a list that was made after it (docs/guarantees.md, "What the promises rest on").

Events lie in an etcd of their own, and the main etcd is restored with the manual's flags. A client lists events through the cache.
The main etcd is then paused, and the client watches from that list's revision on another connection. CONTROL=1: nothing is paused.
"""

from rig import *

EVENTS, MAPS = f"{DEFAULT}/events", f"{DEFAULT}/configmaps"


def check(rig):
    own, peer = f"http://127.0.0.1:{SPARE}", f"http://127.0.0.1:{MOCK}"
    urls = ("--listen-client-urls", own, "--advertise-client-urls", own, "--listen-peer-urls", peer)
    etcd = rig.spawn("events", TOOLS / "bin/etcd", "--data-dir", "events", "--unsafe-no-fsync", *urls)
    rig.wait_ready("events", etcd, lambda: plain(SPARE, "/health"))
    rig.start("--etcd-servers-overrides", f"/events#{own}")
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
    revision = rig.call(CACHE, EVENTS).json()["metadata"]["resourceVersion"]
    if os.environ.get("CONTROL") != "1":
        rig.etcd.send_signal(signal.SIGSTOP)
    answer, direct = (rig.call(port, f"{EVENTS}?watch=1&timeoutSeconds=1&resourceVersion={revision}") for port in (CACHE, API))
    need(direct.status == 200 and b'"code":410' not in direct.body, "kube-apiserver refuses the watch too")
    return ["the cache answers 410 to a watch that kube-apiserver serves"] * (b'"code":410' in answer.body)


main(check)
