"""A cache that has noticed a restore of etcd refuses older resumes (docs/guarantees.md, What the promises rest on).

A client lists keys that the cache passes on. etcd is restored with no flags, the cache notices, and etcd passes the list's revision again.
The client's connection lists the same keys once more, as for another informer. Then it goes on with the first list, and must be refused.
  etcd-port   a later page and a watch, of keys outside --prefix
  kubernetes  a watch of events, in front of kube-apiserver
CONTROL=1 leaves the second list out.
"""

from etcdrig import Kv, end_of
from rig import *

CONTROL, OTHER, EVENTS = os.environ.get("CONTROL") == "1", "/other/", f"{DEFAULT}/events"


def restore(rig):
    rig.kill(rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd()
    need(until(lambda: "starting over" in (rig.dir / "cache.log").read_text(), 20), "the cache did not notice")


def put(prefix, count):
    kv = Kv(STORE)
    return [kv.put(f"{prefix}{i}", "") for i in range(count)][-1]


def etcd_port(rig):
    rig.start_etcd()
    rig.etcdctl("snapshot", "save", "backup")
    cache = rig.spawn("cache", *rig.lone_cache_argv(), "--etcd-listen", f"127.0.0.1:{SPARE}")
    rig.wait_ready("cache", cache, lambda: plain(CACHE, "/readyz"))
    put(f"{OTHER}lost", 4)
    client = Kv(SPARE, 10)
    first_page = lambda: client.call("KV/Range", f1=OTHER, f2=end_of(OTHER), f3=1)
    first = first_page()
    put("/registry/filler/", 20)
    need(plain(CACHE, "/api/v1/pods").status == 200, "no list")
    restore(rig)
    put(f"{OTHER}new", 10)
    need(until(lambda: plain(CACHE, "/api/v1/pods").status == 200, 20), "the cache does not list again")
    need(CONTROL or first_page().revision > first.revision, "etcd has not passed the revision")

    rest = client.call("KV/Range", f1=first[2, 1] + b"\0", f2=end_of(OTHER), f4=first.revision)
    faults = [f"the page after {first[2, 1].decode()} began with {rest[2, 1].decode()}"] if rest else []
    created = client.watch(OTHER, first.revision + 1)
    told = created if created[4] else client.receive()
    return faults + [f"a watch from the first list went on with {told[11, 2, 1].decode()}"] if not told[4] else faults


def kubernetes(rig):
    event = lambda name: rig.write(EVENTS, {"metadata": {"name": name}, "involvedObject": {"namespace": "default"}})
    rig.start()
    rig.etcdctl("snapshot", "save", "backup")
    event("lost")
    revision = rig.call(CACHE, EVENTS).json()["metadata"]["resourceVersion"]
    rig.settle(f"{DEFAULT}/configmaps")
    rig.kill(rig.api)
    restore(rig)
    rig.start_api()
    need(put("/registry/filler/", 50) > int(revision), "etcd has not passed the revision")
    event("new")
    need(until(lambda: rig.call(CACHE, f"{DEFAULT}/configmaps").headers["Tidemark-Revision"], 20), "the cache does not list again")
    client = rig.connect(CACHE)
    need(CONTROL or ask(client, EVENTS).status == 200, "no second list")
    answer = ask(client, f"{EVENTS}?watch=1&timeoutSeconds=2&resourceVersion={revision}")
    if b'"code":410' in answer.body:
        return []
    need(b'"name":"new"' in answer.body, f"the resume got {answer.status} {answer.body[:200]!r}")
    return ["a watch from the first list was served, and its client keeps the event that was lost"] * (b"DELETED" not in answer.body)


main(etcd_port, kubernetes)
