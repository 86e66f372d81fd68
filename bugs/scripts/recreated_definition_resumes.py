"""A watch from before a CRD was deleted and made again gets 410, so that its informer sees the objects under the new definition.

The CRD's deletion is stuck on an object's finalizer, so an administrator removes the CRD's own, and installs a newer one.
The object is still in etcd, and now has a default. CONTROL=1 changes the CRD in place.
"""

import os
import time

from rig import API, CACHE, diff, main, need, until

DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"
NEW = {"size": {"type": "string", "default": "large"}}


def recreated_definition_resumes(rig):
    rig.start()
    path = rig.define("Widget", {"size": {"type": "string"}})
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w", "finalizers": ["shop.example/x"]}})
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path).headers, 30), "widgets do not come from memory")
    if os.environ.get("CONTROL") == "1":
        held = rig.call(CACHE, path).json()
        version = {"name": "v1", "served": True, "storage": True, "schema": {"openAPIV3Schema": {"type": "object", "properties": NEW}}}
        rig.write(DEFINITION, {"spec": {"versions": [version]}}, "PATCH")
    else:
        rig.write(DEFINITION, None, "DELETE")
        need(until(lambda: b"deletionTimestamp" in rig.call(CACHE, path).body, 20), "no deletion begins")
        held = rig.call(CACHE, path).json()
        rig.write(DEFINITION, {"metadata": {"finalizers": None}}, "PATCH")
        need(until(lambda: rig.call(API, path).status == 404, 20), "the CRD stays")
        rig.define("Widget", NEW)
    time.sleep(2)
    need(until(lambda: b"large" in rig.call(CACHE, path).body, 20), "the default did not change")
    watch = f"{path}?watch=1&timeoutSeconds=4&resourceVersion={held['metadata']['resourceVersion']}"
    need(b'"code":410' in rig.call(API, watch).body, "kube-apiserver resumes the watch")
    answer = rig.call(CACHE, watch)
    if answer.status != 200 or b'"code":410' in answer.body or b"large" in answer.body:
        return []
    missed = diff(held["items"], rig.call(CACHE, path).json()["items"])
    return [f"the watch resumes in silence, where kube-apiserver gives 410; it misses {missed[0].split()[0]}"]


main(recreated_definition_resumes)
