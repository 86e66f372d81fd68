"""Takes a task of the examples through its life with the Python client, for suite/own_platform_test.go.

It prints what each step gives, less what differs between any two servers.
"""

import json
from collections.abc import Callable
from typing import Any

from kubernetes import client, config, dynamic

TASKS = ("example.com", "v1", "python", "tasks")


def report(step: str, call: Callable[..., Any], *args: Any, **options: Any) -> Any:
    try:
        task = call(*TASKS, *args, **options)
    except client.ApiException as error:
        status = json.loads(error.body or "")
        causes = status.get("details", {}).get("causes", [])
        fields = sorted(f"{it['field']}:{it['reason']}" for it in causes)
        print(step, error.status, status["reason"], *fields)
        return None
    meta = task["metadata"]
    kept = [meta.get(it) for it in ("generation", "labels", "finalizers")]
    contents = json.dumps([task["spec"], task.get("status")], sort_keys=True)
    print(step, *kept, "deletionTimestamp" in meta, contents)
    return task


def main() -> None:
    config.load_kube_config()  # type: ignore[no-untyped-call]
    api = client.CustomObjectsApi()
    create = api.create_namespaced_custom_object
    replace = api.replace_namespaced_custom_object
    patch = api.patch_namespaced_custom_object
    patch_status = api.patch_namespaced_custom_object_status
    new = {
        "apiVersion": "example.com/v1",
        "kind": "Task",
        "metadata": {"name": "a", "finalizers": ["example.com/hold"]},
        "spec": {"image": "one", "unknown": True},
    }
    running = {
        "type": "Running",
        "status": "True",
        "reason": "Started",
        "message": "",
        "lastTransitionTime": "2027-01-01T00:00:00Z",
    }

    report("mistyped", create, new | {"spec": {"image": 3}})
    report("incomplete", create, new | {"spec": {}})
    report("dry run", create, new, dry_run="All")
    first = report("create", create, new)
    report("create again", create, new)
    report("replace", replace, "a", first | {"spec": {"image": "two"}})
    report("replace stale", replace, "a", first)
    report("label", patch, "a", {"metadata": {"labels": {"tier": "web"}}})
    for step, conditions in {
        "status": [running],
        "repeated key": [running, running],
        "no such value": [running | {"status": "Maybe"}],
        "no time": [running | {"lastTransitionTime": "noon"}],
        "wrong pattern": [running | {"reason": "two words"}],
    }.items():
        report(step, patch_status, "a", {"status": {"conditions": conditions}})

    discovered = dynamic.DynamicClient(api.api_client).resources  # type: ignore[no-untyped-call]
    tasks = discovered.get(api_version="example.com/v1", kind="Task")
    print(
        "discovered", [it.metadata.name for it in tasks.get(namespace="python").items]
    )
    spaces = client.CoreV1Api().list_namespace(field_selector="metadata.name=python")
    print("namespace", [it.status and it.status.phase for it in spaces.items])

    report("delete", api.delete_namespaced_custom_object, "a")
    report("release", patch, "a", {"metadata": {"finalizers": None}})
    report("gone", api.get_namespaced_custom_object, "a")


if __name__ == "__main__":
    main()
