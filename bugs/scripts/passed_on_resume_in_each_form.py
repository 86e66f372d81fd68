"""A passed-on resume gets every later change once, or fails as too old, in every form. A new list can always be watched (promise 3).

One transaction in etcd deletes three objects, as a lease's expiry does, and then nothing is written. Cases (all by default):
  shared  events, in the etcd that the cache follows
  apart   events, in an etcd of their own
  cached  config maps, which kube-apiserver has a watch cache for. They are passed on because the caller impersonates
"""

import base64
import re
from concurrent.futures import ThreadPoolExecutor

from rig import *

AS_OTHER = [("Impersonate-User", "other"), ("Impersonate-Group", "system:masters")]
TABLE = ";as=Table;g=meta.k8s.io;v=v1"
PROTOBUF = "application/vnd.kubernetes.protobuf"
FORMS = ["application/json", "application/cbor", PROTOBUF]
FORMS += [f"{it};as=PartialObjectMetadata;g=meta.k8s.io;v=v1" for it in FORMS] + [f"application/json{TABLE}"]


def watch(rig, port, path, revision, accept, is_websocket):
    """The status, and the bytes of all events."""
    headers = [*AS_OTHER, ("Accept", accept)]
    if is_websocket:
        key = base64.b64encode(os.urandom(16)).decode()
        headers += [("Upgrade", "websocket"), ("Connection", "Upgrade"), ("Origin", "https://127.0.0.1")]
        headers += [("Sec-WebSocket-Version", "13"), ("Sec-WebSocket-Key", key)]
    conn = rig.connect(port)
    answer = send(conn, f"{path}?watch=true&timeoutSeconds=2&resourceVersion={revision}", headers=headers)
    if answer.status != 101:
        return answer.status, answer.read()
    events = b""
    while (head := answer.fp.read(2)) and head[0] != 0x88:
        events += answer.fp.read(head[1] if head[1] < 126 else int.from_bytes(answer.fp.read(2 if head[1] == 126 else 8), "big"))
    return 200, events


def run(rig, plural, store, *flags):
    rig.start("--feature-gates", "CBORServingAndStorage=true", *flags)
    path, faults = f"{DEFAULT}/{plural}", []

    def create(name):
        made = rig.write(path, {"metadata": {"name": name}, "involvedObject": {"namespace": "default"}})
        return made["metadata"]["resourceVersion"]

    def delete_three():
        for number in range(3):
            create(f"gone-{number}")
        deleted = rig.run(TOOLS / "bin/etcdctl", "--endpoints", store, "del", "--prefix", f"/registry/{plural}/default/gone-", "-w", "json")
        return json.loads(deleted)["header"]["revision"]

    def each_form(port, revision):
        forms = [(accept, is_websocket) for accept in FORMS for is_websocket in (False, True)]
        with ThreadPoolExecutor(len(forms)) as pool:
            return dict(zip(forms, pool.map(lambda form: watch(rig, port, path, revision, *form), forms)))

    # An informer lists, watches, and starts over after an error. It may need a second round if events have an etcd of their
    # own, or if it lists from kube-apiserver's watch cache.
    for options in ("", "", "?resourceVersion=0"):
        delete_three()
        for _ in range(1 if store == STORE_URL and not options else 2):
            listed = rig.call(CACHE, path + options, headers=AS_OTHER).json()["metadata"]["resourceVersion"]
            if (got := watch(rig, CACHE, path, listed, "application/json", False)) == (200, b""):
                break
        else:
            faults.append(f"a watch from a new list got {got}")

    split = delete_three()
    for form, (status, events) in each_form(CACHE, split).items():
        if status != 200 or b"ERROR" not in events or b"Expired" not in events or b"gone-" in events:
            faults.append(f"{form}: a resume from three deletions got {status} {events[:200]!r}")

    single = create("earlier")
    create("later-1"), create("later-2")
    expected = each_form(API, single)
    for form, (status, events) in each_form(CACHE, single).items():
        need(expected[form][0] == 200 and b"later-2" in expected[form][1], f"{form}: kube-apiserver gave {expected[form]}")
        # A table shows ages, and CBOR's members come in any order.
        ageless = [re.sub(rb"\d+s|\"\d+s\"", b"", it) if TABLE in form[0] else it for it in (events, expected[form][1])]
        same = [sorted(it) if "cbor" in form[0] else it for it in ageless]
        if status != 200 or same[0] != same[1]:
            faults.append(f"{form}: a resume from one change differs from kube-apiserver's: {status} {events[:200]!r}")
    return faults


def shared(rig):
    return run(rig, "events", STORE_URL)


def apart(rig):
    own, peer = f"http://127.0.0.1:{SPARE}", f"http://127.0.0.1:{MOCK}"
    urls = ("--listen-client-urls", own, "--advertise-client-urls", own, "--listen-peer-urls", peer)
    etcd = rig.spawn("other", TOOLS / "bin/etcd", "--data-dir", "other", "--unsafe-no-fsync", *urls)
    rig.wait_ready("other", etcd, lambda: plain(SPARE, "/health"))
    return run(rig, "events", own, "--etcd-servers-overrides", f"/events#{own}")


def cached(rig):
    return run(rig, "configmaps", STORE_URL)


main(shared, apart, cached)
