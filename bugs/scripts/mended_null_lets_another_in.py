"""Right: "a write gets the schema's defaults", and "a bad value gets a 422" (docs/own-platform.md), as at kube-apiserver.

The first item of each list has `limit: null`, which the next schema forbids. One patch gives it a limit, and has a null in a new item, or in
another item of a list without keys. That null must be removed, defaulted or refused. With CONTROL=1 an earlier patch has mended the first
item. JUDGE=1 asks kube-apiserver.
"""

import json
import os

import alone
import rig as kubernetes
from alone import FULL, need, until
from writing import CONTROL, INTEGER, TASKS, TEXT, apply, call, members, task_file

KEYS = {"x-kubernetes-list-type": "map", "x-kubernetes-list-map-keys": ["name"]}
# For each list: whether it has keys, what the next schema says of `limit`, and what becomes of the new null.
LISTS = {
    f"{rule}{'Keyed' * is_keyed}": (is_keyed, rule, right)
    for is_keyed in (False, True)
    for rule, right in (("optional", "removed"), ("defaulted", 3), ("required", 422))
}


def spec_schema(is_next):
    def of_list(is_keyed, rule, _):
        limit = INTEGER | ({"nullable": True} if not is_next else {"default": 3} if rule == "defaulted" else {})
        items = members(name=TEXT, limit=limit) | {"required": ["name", "limit"][: 1 + (is_next and rule == "required")]}
        return {"type": "array", "items": items} | (KEYS if is_keyed else {})

    return members(**{name: of_list(*it) for name, it in LISTS.items()})


def compare(declare, ask, tasks, api_version):
    """`declare` takes the schema of `spec`, and `ask` returns a status and a body."""
    limits = lambda **by_name: [{"name": name, "limit": limit} for name, limit in by_name.items()]
    task = lambda name, spec: {"apiVersion": api_version, "kind": "Task", "metadata": {"name": name.lower()}, "spec": spec}
    for name in LISTS:
        need(ask("POST", tasks, task(name, {name: limits(x=None, y=5)}))[0] == 201, "the null was not stored")
    declare(spec_schema(True))
    probe = task("probe", {"required": limits(x=None)})
    need(until(lambda: ask("POST", f"{tasks}?dryRun=All", probe)[0] == 422, 20), "the server did not take the new schema")

    faults = []
    for name, (is_keyed, _, right) in LISTS.items():
        patch = lambda items, name=name: ask("PATCH", f"{tasks}/{name.lower()}?fieldValidation=Strict", {"spec": {name: items}})
        need(not CONTROL or patch(limits(x=1, y=5))[0] == 200, "the first item was not mended")
        status, body = patch(limits(x=1, y=5, z=None) if is_keyed else limits(x=1, y=None))
        outcome = json.loads(body)["spec"][name][-1].get("limit", "removed") if status == 200 else status
        faults += [f"{name}: the new null became {outcome}, not {right}"] * (outcome != right)
    return faults


def check(rig):
    declare = lambda spec: apply(rig, task_file(rig, members(spec=spec)))
    rig.store()
    declare(spec_schema(False))
    rig.cache(FULL)
    return compare(declare, call, TASKS, "example.com/v1")


def judge(rig):
    def declare(spec):
        version = {"name": "v1", "served": True, "storage": True, "schema": {"openAPIV3Schema": members(spec=spec)}}
        rig.write("/apis/apiextensions.k8s.io/v1/customresourcedefinitions/tasks.shop.example", {"spec": {"versions": [version]}}, "PATCH")

    def ask(method, path, body):
        answer = rig.call(kubernetes.API, path, method, body)
        return answer.status, answer.body

    rig.start_etcd()
    rig.start_api()
    return compare(declare, ask, rig.define("Task", {"spec": spec_schema(False)}), "shop.example/v1")


kubernetes.main(judge) if os.environ.get("JUDGE") == "1" else alone.main(check)
