"""Right: without --force, `tidemark delete` only marks an object that has finalizers, or refuses, whatever else is in the object.

Three ConfigMaps have a finalizer, and are served. One is protobuf with a field that a later Kubernetes has added, one is JSON that nests
200 deep, and one has the number 1e999. CONTROL=1 leaves the field out, nests 20 deep, and has 1e99.
"""

from alone import FULL, STORE, main, need
from etcdrig import Kv, pb
from plain_use import attempt
from writing import CONTROL, JSON, PROTOBUF, call

FINALIZER, DEPTH = "example.com/clean-up", 20 if CONTROL else 200


def with_member(value: str) -> str:
    return '{"metadata":{"finalizers":["' + FINALIZER + '"]},"more":' + value + "}"


def check(rig):
    rig.store()
    rig.cache(FULL)
    fields = pb(f1=pb(f1="newer", f3="a", f5="uid", f14=FINALIZER)) + (b"" if CONTROL else pb(f40="newer"))
    faults = []
    for name, accept, value in (
        ("newer", PROTOBUF, b"k8s\0" + pb(f1=pb(f1="v1", f2="ConfigMap"), f2=fields)),
        ("deep", JSON, with_member("[" * DEPTH + "]" * DEPTH)),
        ("huge", JSON, with_member("1e99" if CONTROL else "1e999")),
    ):
        key, path = f"/registry/configmaps/a/{name}", f"/api/v1/namespaces/a/configmaps/{name}"
        Kv(STORE).put(key, value)
        status, body = call("GET", path, accept=accept)
        need(status == 200 and FINALIZER.encode() in body, f"{name} is not served: {status} {body[:200]!r}")
        done = attempt(rig, "delete", key)
        if call("GET", path, accept=accept)[0] == 404:
            faults.append(f"`delete {key}` removed an object that had a finalizer ({done.stdout.strip()})")
    return faults


main(check)
