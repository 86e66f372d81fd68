"""Right: "a watch ends cleanly only between events, and never inside its initial state" (kubernetes-operations.md, How watches end).

A cluster has moved from Tidemark's store to etcd by `tidemark export`, which gives up to 128 objects one revision. A client watches
events with no resourceVersion, and reads slowly. The cache is stopped with SIGTERM. The client must get the whole state, or a broken
stream: after a clean end it resumes from its last event, and never gets the rest.
CONTROL=1 writes each event once more after the move, so that each has a revision of its own.
"""

import re

from rig import *

EVENTS = f"{DEFAULT}/events"
COUNT = 100


def event(name, size):
    metadata = {"name": name, "annotations": {"pad": os.urandom(size // 2).hex()}}
    return {"metadata": metadata, "involvedObject": {"kind": "Pod", "name": "p", "namespace": "default"}}


def move_to_etcd(rig):
    """The steps of migration.md. The store waits at another port meanwhile."""
    rig.kill(rig.api, rig.store)
    rig.store = rig.spawn("store", TIDEMARK, "store", "--data-dir", "store", "--listen", f"127.0.0.1:{SPARE}")
    rig.wait_ready("store", rig.store, lambda: plain(SPARE, "/readyz"))
    rig.start_etcd()
    export = (TIDEMARK, "export", "--endpoints", f"http://127.0.0.1:{SPARE}", "--etcd-servers", STORE_URL)
    bump = re.search(rb"--bump-revision (\d+)", rig.attempt(*export).stderr)
    need(bump, "export names no revision")
    rig.etcdctl("snapshot", "save", "empty.db")
    rig.kill(rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "empty.db", "--mark-compacted", "--bump-revision", bump[1].decode(), *place)
    rig.start_etcd()
    rig.run(*export)
    rig.kill(rig.store)
    rig.start_api()


def check(rig):
    rig.start_store()
    rig.start_api()
    rig.grant_cache_rights()
    # This one fills most of the export's transaction before, so that all the events come in one.
    rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "large"}, "data": {"pad": "x" * 1_040_000}})
    for i in range(COUNT):
        rig.write(EVENTS, event(f"e{i:03}", 9000))
    move_to_etcd(rig)
    if os.environ.get("CONTROL") == "1":
        for i in range(COUNT):
            rig.write(f"{EVENTS}/e{i:03}", {"count": 2}, "PATCH")
    rig.start_cache()
    listed = {it["metadata"]["name"]: it["metadata"]["resourceVersion"] for it in rig.call(API, EVENTS).json()["items"]}
    print(f"  {len(listed)} events have {len(set(listed.values()))} revisions")

    conn, raw = rig.connect(CACHE), socket.socket()
    raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
    raw.connect(("127.0.0.1", CACHE))
    conn.sock = rig.tls().wrap_socket(raw, server_hostname="127.0.0.1")
    answer = send(conn, f"{EVENTS}?watch=1")
    need(answer.status == 200, f"the watch got {answer.status}")
    rig.cache.terminate()
    body, began = b"", time.monotonic()
    try:
        while piece := answer.read1(8192):
            body += piece
            time.sleep(0.15 if time.monotonic() < began + 4 else 0)
    except BROKEN:
        print("  the stream was broken off")
        return []
    got = [json.loads(line)["object"]["metadata"] for line in body.splitlines()]
    print(f"  the watch ended cleanly after {len(got)} events")

    rig.cache.wait()
    rig.start_cache()
    resumed = rig.call(CACHE, f"{EVENTS}?watch=1&timeoutSeconds=3&resourceVersion={got[-1]['resourceVersion']}")
    need(resumed.status == 200, f"the resume got {resumed.status}")
    later = [json.loads(line) for line in resumed.body.splitlines()]
    missing = set(listed) - {it["name"] for it in got} - {it["object"]["metadata"].get("name") for it in later}
    resume = "was too old" if any(it["type"] == "ERROR" for it in later) else "was served without the rest"
    return [f"the watch ended cleanly after {len(got)} of {len(listed)} objects of its state, and the resume {resume}"] * bool(missing)


main(check)
