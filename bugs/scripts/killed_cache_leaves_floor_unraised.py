"""Right: after a change to a CRD an informer gets 410, or holds the new form (docs/kubernetes-operations.md, How far back a watch resumes).

An informer's watch of a busy custom kind is being forwarded. The CRD gains a default, and half a second later the only cache is killed
and started again. CONTROL=1 kills it after 4 s. PEER=1 runs the informer at kube-apiserver.
"""

import contextlib

from rig import *

DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"
PORT = API if os.environ.get("PEER") == "1" else CACHE


def check(rig):
    def keep_writing():
        conn = rig.connect(API)
        while not done.wait(0.02):
            ask(conn, f"{path}/busy", "PATCH", {"metadata": {"labels": {"n": str(time.monotonic_ns())}}})

    def follow(revision):
        while not done.wait(0.2):
            with contextlib.suppress(*BROKEN, ValueError):
                response = send(rig.connect(PORT), f"{path}?watch=1&pretty=true&resourceVersion={revision}")
                if response.status == 410:
                    return expired.set()
                for event in map(json.loads, response if response.status == 200 else []):
                    if event["object"].get("code") == 410:
                        return expired.set()
                    if event["type"] != "ERROR":
                        revision = event["object"]["metadata"]["resourceVersion"]
                        held[event["object"]["metadata"]["name"]] = event["object"].get("size")

    rig.start()
    path, done, expired = rig.define("Widget", {}), threading.Event(), threading.Event()
    for name in ("busy", "quiet"):
        rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": name}})
    rig.settle(path)
    time.sleep(2)
    listed = rig.call(PORT, path).json()
    held = {it["metadata"]["name"]: it.get("size") for it in listed["items"]}
    threading.Thread(target=keep_writing, daemon=True).start()
    threading.Thread(target=follow, args=(listed["metadata"]["resourceVersion"],), daemon=True).start()
    need(not expired.wait(3), "the first watch was refused")
    schema = {"openAPIV3Schema": {"type": "object", "properties": {"size": {"type": "string", "default": "large"}}}}
    rig.write(DEFINITION, {"spec": {"versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}]}}, "PATCH")
    time.sleep(4 if os.environ.get("CONTROL") == "1" else 0.5)
    rig.kill(rig.cache)
    rig.start_cache()
    rig.settle(path)
    expired.wait(15)
    done.set()
    if expired.is_set():
        return []
    need(held["busy"] == "large", "the watch has not resumed")
    return [f"no resume got 410; the informer holds {held}, and a get gives the size {rig.call(CACHE, path + '/quiet').json()['size']}"]


main(check)
