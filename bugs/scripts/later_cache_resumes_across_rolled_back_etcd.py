"""A watch from a revision of a replaced history must fail as too old, also if all of etcd's disks were rolled back while no cache ran.

A client lists `kept` and `lost`. etcd is started from a copy of its disk that lacks `lost`, and takes writes until it has passed the client's
revision. The client resumes on a new cache. It must get a 410, or end with what etcd has. CONTROL=1 keeps the cache running.
"""

from etcdrig import ETCDS, Kv, etcd, names
from alone import *

PORT, CONTROL = ETCDS[0], bool(os.environ.get("CONTROL"))
# Each cache is a new one, with no witness of the one before.
os.environ["TIDEMARK_STATELESS"] = "true"


def check(rig):
    [server] = etcd(rig)
    put = lambda name: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))
    disk, copy = rig.dir / f"e{PORT}", rig.dir / "copy"
    put("kept")
    cache = rig.cache(FULL)
    need(names(FULL) == ["kept"], "no first list")
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server] = etcd(rig)
    put("lost")
    need(until(lambda: names(FULL) == ["kept", "lost"], 30), "the cache did not follow")
    listed = json.loads(get(FULL, "/api/v1/pods")[1])
    held, seen = {item["metadata"]["name"] for item in listed["items"]}, listed["metadata"]["resourceVersion"]
    rig.kill(server, *([] if CONTROL else [cache]))
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    [put(name) for name in ("new1", "new2", "new3")]
    if not CONTROL:
        rig.cache(FULL)
    need(until(lambda: "new3" in (names(FULL) or []), 30), "the cache does not list")
    status, body = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=3&resourceVersion={seen}")
    events = [json.loads(line) for line in body.splitlines()] if status == 200 else []
    if status != 200 or any(event["type"] == "ERROR" for event in events):
        return []
    held |= {event["object"]["metadata"]["name"] for event in events}
    return [f"with no error, the client holds {sorted(held)}, and etcd has {names(FULL)}"] * (sorted(held) != names(FULL))


main(check)
