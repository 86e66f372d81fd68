"""Right: a user who may not watch gets 403, as from kube-apiserver.

A CRD changes, so that earlier revisions of its kind are too old. A user with no rights then asks for a watch from one of them, in a
form that the cache forwards. CONTROL=1 leaves the CRD unchanged.
"""

from rig import *

DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def check(rig):
    rig.start()
    rig.issue("eve", "/CN=eve")
    path = rig.define("Widget", {})
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w"}})
    rig.settle(path)
    revision = rig.call(CACHE, path).json()["metadata"]["resourceVersion"]
    watch = f"{path}?watch=1&pretty=true&timeoutSeconds=1&resourceVersion={revision}"
    if os.environ.get("CONTROL") != "1":
        schema = {"openAPIV3Schema": {"type": "object", "properties": {"size": {"type": "string", "default": "large"}}}}
        rig.write(DEFINITION, {"spec": {"versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}]}}, "PATCH")
        need(until(lambda: b"another form" in rig.call(CACHE, watch).body, 30), "the revision did not become too old")
    need(rig.call(API, watch, user="eve").status == 403, "kube-apiserver allows the watch")
    answer = rig.call(CACHE, watch, user="eve")
    return [] if answer.status == 403 else [f"a forbidden watch got {answer.status}: {answer.body[:200]}"]


main(check)
