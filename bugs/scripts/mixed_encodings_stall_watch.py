"""A client that takes both encodings gets an object which does not convert in its stored encoding: its watch ends with
one 429, and the resumed watch delivers the event. (collections.md, "Converting between JSON and protobuf".)

Namespace `old` has a pod in JSON with a field that Tidemark does not know, and namespace `new` one in protobuf.
The watchers of each namespace never see the other's pod. CONTROL=1 leaves the other namespace's pod out.
"""

import http.client
import os

from bulk import *

BOTH = "application/vnd.kubernetes.protobuf, application/json"
CONTROL = os.environ.get("CONTROL") == "1"


def in_json(name):
    return json.dumps({"metadata": {"name": name}, "spec": {"nodeName": "n1", "fieldOfNextRelease": True}})


def in_protobuf(name):
    newer = varint(200 << 3) + b"\1"
    return b"k8s\0" + field(1, field(1, "v1") + field(2, "Pod")) + field(2, field(1, field(1, name)) + field(2, field(10, "n2") + newer))


def put(key, value):
    calls(STORE, "KV/Put", [field(1, f"/registry/pods/{key}") + field(2, value)])


def ask(path, accept=BOTH):
    conn = http.client.HTTPConnection("127.0.0.1", FULL, timeout=20)
    conn.request("GET", f"/api/v1/namespaces/{path}", headers={"Accept": accept})
    return conn.getresponse()


def check(rig):
    rig.store()
    rig.cache(FULL)
    if not CONTROL:
        put("new/p", in_protobuf("p"))
        # One `kubectl get pods -n new -o json`, or any other reader of JSON.
        ask("new/pods", "application/json").read()
    start = ask("old/pods").headers["Tidemark-Revision"]
    put("old/wanted", in_json("wanted"))
    outcomes = []
    while len(outcomes) < 10 and "event" not in outcomes:
        body = ask(f"old/pods?watch=true&timeoutSeconds=1&resourceVersion={start}").read()
        outcomes.append("event" if b"ADDED" in body else "429" if b"TooManyRequests" in body else repr(body[-200:]))
        time.sleep(0.5)
    print("the resumed watches gave:", *outcomes)
    return [] if "event" in outcomes[:2] else [f"{len(outcomes)} resumes in a row ended with {outcomes[-1]}, and the event never came"]


main(check)
