"""A watch gets 410 as an ERROR event, also in protobuf and over a WebSocket (docs/http-api.md, "Errors" and "WebSockets").

etcd is restored under a running cache. A client then resumes a watch of events, which the cache passes on. Cases (both by default):
  bumped    with the manual's flags, so that kube-apiserver refuses it
  unbumped  with none, so that the cache does
CONTROL=1: the client talks to kube-apiserver, and the restore always has the flags.
"""

from rig import *

PORT = API if os.environ.get("CONTROL") == "1" else CACHE
EVENTS, MAPS = f"{DEFAULT}/events", f"{DEFAULT}/configmaps"
UPGRADE = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": "A" * 22 + "=="}
FORMS = {
    "in protobuf": (200, {"Accept": "application/vnd.kubernetes.protobuf"}),
    "over a WebSocket": (101, {**UPGRADE, "Origin": "https://127.0.0.1"}),
}


def check(rig, is_bumped):
    rig.start()
    rig.settle(MAPS)
    rig.etcdctl("snapshot", "save", "backup")
    revision = rig.call(PORT, EVENTS).json()["metadata"]["resourceVersion"]
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    apart = ("--bump-revision", 1000000000, "--mark-compacted", "--initial-cluster-token", "restored")
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *(apart if is_bumped or PORT == API else ()))
    rig.start_etcd()
    rig.start_api()
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 40), "the cache does not list again")

    faults = []
    for form, (right, headers) in FORMS.items():
        conn = rig.connect(PORT)
        answer = send(conn, f"{EVENTS}?watch=1&timeoutSeconds=2&resourceVersion={revision}", headers=headers.items())
        need(answer.status in (right, 410), f"the watch {form} got {answer.status}")
        if answer.status == 410:
            faults.append(f"the watch {form} got the status 410, and no ERROR event")
        else:
            body = answer.fp.read1(4096) if right == 101 else answer.read()
            need(b"ERROR" in body and b"Expired" in body, f"the watch {form} was not refused: {body[:200]!r}")
    return faults


def bumped(rig):
    return check(rig, True)


def unbumped(rig):
    return check(rig, False)


main(bumped, unbumped)
