"""Right: a watch gives every later change or fails. A cache that has found all of etcd restarted can tell that a revision above etcd's is a lost one.

A client of the etcd API reads five pods that will be lost. etcd starts from a copy of its disk that lacks them, and a new cache finds the restart. The
client resumes at once, while etcd is still below its revision. Eight pods are then written. The watch must be cancelled, or bring all eight.
CONTROL=1 keeps the first cache running.
"""

import shutil

from etcdrig import ETCDS, FULL, SIDE, Kv, end_of, etcd, main, metric, names, need, pod, until
from plain_settings import CONTROL, resumed

PORT, PODS, ETCD_SIDE = ETCDS[0], "/registry/pods/", f"--etcd-listen=127.0.0.1:{SIDE}"


def put(stem, count):
    for number in range(count):
        Kv(PORT).put(f"{PODS}ns/{stem}{number}", pod(f"{stem}{number}"))


def check(rig):
    [server] = etcd(rig)
    put("first", 1)
    cache, disk, copy = rig.cache(FULL, ETCD_SIDE), rig.dir / f"e{PORT}", rig.dir / "copy"
    put("kept", 3)
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server] = etcd(rig)
    put("lost", 5)
    need(until(lambda: names(FULL), 30), "the cache did not follow")
    held = Kv(SIDE).call("KV/Range", f1=PODS, f2=end_of(PODS)).revision
    rig.kill(server, *([] if CONTROL else [cache]))
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    if CONTROL:
        need(until(lambda: metric(FULL, "tidemark_cache_revisions_refused") and names(FULL), 30), "the cache did not notice")
    else:
        rig.cache(FULL, ETCD_SIDE)
    need(Kv(PORT).call("KV/Range", f1="a").revision < held, "etcd has passed the client")
    need(resumed(FULL, ([], str(held))) is None, "the same resume is served over HTTP")
    watcher, seen = Kv(SIDE, 15), []
    answer = watcher.watch(PODS, held + 1)
    put("new", 8)
    while answer and not answer[4]:
        seen += [event[2, 1].decode().rpartition("/")[2] for event in answer.each(11)]
        if "new7" in seen:
            return [f"the client keeps five lost pods, and of eight new ones gets only {seen}, with no error"]
        answer = watcher.receive()
    return []


main(check)
