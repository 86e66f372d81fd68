"""Right: an operator may "go back to the source, before the copy has taken a write", caches may keep running, and a watch resumes from a list's revision.

etcd is imported, the store takes over its address, and the cache follows. Nothing is written. The operator goes back: he stops the store,
starts etcd and disarms its alarm. Clients may hold the store's revisions, so the cache must refuse until he runs `tidemark accept-restore`.
A client then lists at the cache and watches from that revision, on another connection.
CONTROL=1 restarts the cache after going back.
"""

import os

from etcdrig import *

PORT = ETCDS[0]


def revision():
    status, body = get(FULL, "/api/v1/pods", 5)
    return int(json.loads(body)["metadata"]["resourceVersion"]) if status == 200 else 0


def check(rig):
    (source,) = etcd(rig)
    Kv(PORT).put("/registry/pods/d/a", pod("a"))
    cache = rig.cache(FULL)
    need(names(FULL) == ["a"], "no list")
    flags = ["--data-dir", "store", "--name", "s1", "--members", f"s1={url(PORT)}"]
    rig.run("import", *flags, "--etcd-servers", url(PORT))
    rig.kill(source)
    store = rig.spawn(PORT, "store", *flags)
    need(until(lambda: revision() > 10**15, 30), "the cache does not follow the store")
    rig.kill(store)
    spawn_etcd(rig, PORT, [PORT])
    need(until(lambda: etcdctl(PORT, "alarm", "disarm").returncode == 0, 30), "cannot disarm")
    if os.environ.get("CONTROL") == "1":
        rig.kill(cache), rig.cache(FULL)
    if not until(lambda: 0 < revision() < 10**15, 30):
        return [f"the cache does not follow etcd: {get(FULL, '/readyz')[1]}"]
    if os.environ.get("CONTROL") != "1":
        accept_restore(rig, FULL)
    errors = []
    for i in range(5):
        Kv(PORT).put_all([(f"/other/{i}", "")])
        listed = revision()
        Kv(PORT).put(f"/registry/pods/d/p{i}", pod(f"p{i}"))
        events = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={listed}")[1].splitlines()
        errors += [event["object"]["message"] for event in map(json.loads, events) if event["type"] == "ERROR"]
    return [f"{len(errors)} of 5 watches from a fresh list fail, the last with: {errors[-1]}"] if errors else []


main(check)
