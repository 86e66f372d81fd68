"""A malformed write to an object of a declared kind does not tell its owner that the object is gone. Its agent would stop the work.

A placement's owner is `spec.host`. It is overwritten with a value that has `status-only`, or whose host has the `wrong-type`. Either the
write is refused, or the owner's watch and its next list get an error that names the key. Pods have that protection for both mistakes. An
object that is written with a `spec` and no host must still leave its owner.
CONTROL=1 writes the whole object with a status, and then the owner must see it modified.
"""

import json

from trial import CONTROL, Finding, main, need

from etcdrig import FULL, Kv, Rig, etcd, get

KEYS, PLACEMENTS = "/registry/shop.example/placements/default", "/apis/shop.example/v1/placements"
COLLECTIONS = 'collection = [{ group = "shop.example", version = "v1", kind = "Placement", plural = "placements", owner = "spec.host" }]'


def watch(host, revision):
    """The types of the events that the host's agent gets after that revision, and all that it is sent."""
    body = get(FULL, f"{PLACEMENTS}?fieldSelector=spec.host={host}&watch=true&timeoutSeconds=2&resourceVersion={revision}")[1].decode()
    return [json.loads(line).get("type", "ERROR") for line in body.splitlines()], body


def check(rig, value, on_etcd=False):
    (rig.dir / "collections.toml").write_text(COLLECTIONS)
    etcd(rig) if on_etcd else rig.store()
    rig.cache(FULL, "--collections", "collections.toml")
    placed = rig.put(f"{KEYS}/moved", '{"spec":{"host":"h2"}}')
    rig.put(f"{KEYS}/moved", '{"spec":{}}')
    moved, _ = watch("h2", placed)
    findings = [Finding(moved == ["DELETED"], f"a proper removal from a host gave {moved}")]

    key, own_list = f"{KEYS}/p", f"{PLACEMENTS}?fieldSelector=spec.host=h1"
    placed = rig.put(key, '{"spec":{"host":"h1"}}')
    need(b'"name":"p"' in get(FULL, own_list)[1], "the host's list lacks its placement")
    if CONTROL:
        value = {"spec": {"host": "h1"}, "status": {"phase": "Running"}}
    if not Kv(rig.stores[0]).call("KV/Put", f1=key, f2=json.dumps(value)):
        return [*findings, Finding(not CONTROL and b'"name":"p"' in get(FULL, own_list)[1], "the write was refused")]
    status, listed = get(FULL, own_list)
    told, sent = watch("h1", placed)
    items = len(json.loads(listed)["items"]) if status == 200 else 0
    if CONTROL:
        is_right = told == ["MODIFIED"] and items == 1
    else:
        is_right = told == ["ERROR"] and key in sent and status != 200 and key in listed.decode()
    return [*findings, Finding(is_right, f"the owner's watch got {told}, and its list {status} with {items} objects")]


def status_only(rig):
    return check(rig, {"status": {"phase": "Running"}})


def wrong_type(rig):
    return check(rig, {"spec": {"host": ["h1"]}})


def status_only_on_etcd(rig):
    return check(rig, {"status": {"phase": "Running"}}, on_etcd=True)


def wrong_type_on_etcd(rig):
    return check(rig, {"spec": {"host": ["h1"]}}, on_etcd=True)


main(status_only, wrong_type, status_only_on_etcd, wrong_type_on_etcd, rig=Rig)
