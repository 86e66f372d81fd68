"""An informer learns of a CRD's new default, also if its cache hears of the change late and it resumes at another.

Two caches each have the kube-apiserver of their own node, as with the shipped tidemark.conf. The first
kube-apiserver freezes, and the CRD gains a default through the second. The first cache sends its watcher away, and
that resumes at the second cache. It must get 410 there, as it does if it moves between the two kube-apiservers.
CONTROL=1 freezes nothing. STAND_IN=1 watches at the kube-apiservers themselves.
"""

import json
import os
import signal
import threading
import time

from rig import API, BASE, BROKEN, CACHE, DEFAULT, STAND_IN, ask, diff, main, need, send, until

OTHER_API, OTHER_CACHE = BASE + 10, BASE + 11
DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def bookmark_past_new_definition(rig):
    rig.start_etcd()
    rig.start_api()
    rig.wait_ready("api2", rig.spawn("api2", *rig.api_argv(OTHER_API)), lambda: rig.call(OTHER_API, "/readyz"))
    rig.grant_cache_rights()
    first, second = (API, OTHER_API) if STAND_IN else (CACHE, OTHER_CACHE)
    for port, api in ((CACHE, API), (OTHER_CACHE, OTHER_API)):
        argv = [str(word).replace(f":{CACHE}", f":{port}") for word in rig.cache_argv(rig.kubeconfig(api, "tidemark"))]
        rig.wait_ready(f"cache{port}", rig.spawn(f"cache{port}", *argv), lambda: rig.call(port, "/readyz"))
    path = rig.define("Widget", {"size": {"type": "string"}})
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w"}})
    rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "lease"}})
    for port in (CACHE, OTHER_CACHE):
        need(until(lambda: "Tidemark-Revision" in rig.call(port, path).headers, 30), "widgets do not come from memory")

    def other_writes():
        conn = rig.connect(OTHER_API)
        for number in range(600):
            ask(conn, f"{DEFAULT}/configmaps/lease", "PATCH", {"data": {"n": str(number)}})
            time.sleep(0.1)

    threading.Thread(target=other_writes, daemon=True).start()
    held = rig.call(first, path).json()
    revision = held["metadata"]["resourceVersion"]
    watch = send(rig.connect(first, timeout=15), f"{path}?watch=1&allowWatchBookmarks=true&resourceVersion={revision}")
    time.sleep(1.5)
    if os.environ.get("CONTROL") != "1":
        rig.api.send_signal(signal.SIGSTOP)
    schema = {"openAPIV3Schema": {"type": "object", "properties": {"size": {"type": "string", "default": "large"}}}}
    versions = [{"name": "v1", "served": True, "storage": True, "schema": schema}]
    changed = rig.call(OTHER_API, DEFINITION, "PATCH", {"spec": {"versions": versions}})
    need(changed.status == 200, f"the change gave {changed.status}")
    try:
        for line in watch:
            event = json.loads(line)
            if event["type"] == "ERROR":
                return []
            revision = event["object"]["metadata"]["resourceVersion"]
    except BROKEN:
        pass
    rig.api.send_signal(signal.SIGCONT)
    print(f"  the CRD changed at {changed.json()['metadata']['resourceVersion']}, and the informer resumes from {revision}")
    need(until(lambda: b"large" in rig.call(OTHER_API, path).body, 20), "the default did not change")
    resume = f"{path}?watch=1&timeoutSeconds=5&resourceVersion={revision}"
    answer = until(lambda: (it := rig.call(second, resume)).status == 200 and it, 20)
    need(answer, "the resume is not answered")
    if b'"code":410' in answer.body or b"large" in answer.body:
        return []
    missed = diff(held["items"], rig.call(OTHER_API, path).json()["items"])
    return [f"the watch resumes in silence, and the informer never learns of {missed[0].split()[0]}"]


main(bookmark_past_new_definition)
