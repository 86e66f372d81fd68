"""A list holds no object that a get cannot find.

A declared kind is written under a key of the wrong depth: a namespaced kind `without-namespace`, or a cluster's kind `with-namespace`.
Either the write is refused, or the next list names the key, in an error or in a Warning beside a list without it. Otherwise an informer
holds an object that nobody can get, and nothing tells the writer.
CONTROL=1 writes the key at the right depth, and then the object must be listed and found.
"""

import json

from trial import CONTROL, Finding, main, need

from alone import begin, get
from etcdrig import FULL, Kv, Rig, etcd

KEYS, API = "/registry/shop.example", "/apis/shop.example/v1"
COLLECTIONS = """
collection = [
    { group = "shop.example", version = "v1", kind = "Placement", plural = "placements" },
    { group = "shop.example", version = "v1", kind = "Host", plural = "hosts", namespaced = false },
]
"""


def is_found(plural, metadata):
    namespace = f"/namespaces/{metadata['namespace']}" if metadata.get("namespace") else ""
    return get(FULL, f"{API}{namespace}/{plural}/{metadata['name']}")[0] == 200


def check(rig, plural, right_place, wrong_place, on_etcd=False):
    (rig.dir / "collections.toml").write_text(COLLECTIONS)
    etcd(rig) if on_etcd else rig.store()
    rig.cache(FULL, "--collections", "collections.toml")
    rig.put(f"{KEYS}/{plural}/{right_place}good", '{"spec":{}}')
    need(b'"good"' in get(FULL, f"{API}/{plural}")[1], "the cache does not list the kind")

    key = f"{KEYS}/{plural}/{right_place if CONTROL else wrong_place}odd"
    if not Kv(rig.stores[0]).call("KV/Put", f1=key, f2='{"spec":{}}'):
        return [Finding(not CONTROL, "the write was refused")]
    answer = begin(FULL, f"{API}/{plural}")
    body = answer.read().decode()
    if answer.status != 200:
        return [Finding(key in body and not CONTROL, f"the list got {answer.status}, {'naming' if key in body else 'not naming'} the key")]
    others = [item["metadata"] for item in json.loads(body)["items"] if item["metadata"]["name"] != "good"]
    if not others:
        warns = any(key in warning for warning in answer.headers.get_all("Warning", []))
        return [Finding(warns and not CONTROL, f"the list leaves it out, {'with' if warns else 'without'} a warning that names the key")]
    found = is_found(plural, others[0])
    listed = f"{others[0]['name']!r} in the namespace {others[0].get('namespace', '')!r}"
    return [Finding(found, f"the list has {listed}, and a get {'finds' if found else 'does not find'} it")]


def without_namespace(rig):
    return check(rig, "placements", right_place="default/", wrong_place="")


def with_namespace(rig):
    return check(rig, "hosts", right_place="", wrong_place="default/")


def without_namespace_on_etcd(rig):
    return check(rig, "placements", right_place="default/", wrong_place="", on_etcd=True)


def with_namespace_on_etcd(rig):
    return check(rig, "hosts", right_place="", wrong_place="default/", on_etcd=True)


main(without_namespace, with_namespace, without_namespace_on_etcd, with_namespace_on_etcd, rig=Rig)
