"""Follows all pods with the Python client, printing in the form that suite/followers_test.go reads."""

import time
from http import HTTPStatus

from kubernetes import client, config, watch
from urllib3.exceptions import HTTPError


def print_change(kind: str, pod: client.V1Pod) -> None:
    meta = pod.metadata
    assert meta
    name = f"{meta.namespace}/{meta.name}"
    if kind == "DELETED":
        print("delete", name, flush=True)
    else:
        assert meta.annotations and meta.labels
        padding = len(meta.annotations["padding"])
        print(
            "set", name, meta.resource_version, meta.labels["step"], padding, flush=True
        )


def main() -> None:
    config.load_kube_config()  # type: ignore[no-untyped-call]
    list_pods = client.CoreV1Api().list_pod_for_all_namespaces
    revision = None
    while True:
        try:
            if revision is None:
                pods = list_pods()
                print("reset", flush=True)
                for pod in pods.items:
                    print_change("ADDED", pod)
                assert pods.metadata
                revision = pods.metadata.resource_version
            for event in watch.Watch().stream(list_pods, resource_version=revision):  # type: ignore[no-untyped-call]
                print_change(event["type"], event["object"])
                revision = event["object"].metadata.resource_version
        except client.ApiException as error:
            if error.status == HTTPStatus.GONE:
                revision = None
            elif error.status != HTTPStatus.TOO_MANY_REQUESTS:
                raise
        except HTTPError:
            # The library leaves reconnecting after a broken connection to its caller.
            time.sleep(0.2)


if __name__ == "__main__":
    main()
