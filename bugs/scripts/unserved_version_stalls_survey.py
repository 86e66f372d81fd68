"""When a CRD stops serving an old version, reads of the version that stays wait about a second, as after any change of a CRD.

v1 and v2 are served and have been read through the cache. v1 is then set to served: false, as an operator's upgrade does.
The next list of v2 must come within 3 s (0.4.0: 1.3 s). CONTROL=1: nobody has read v1 through the cache.
"""

from rig import *

DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def serve(rig, is_v1_served):
    schema = {"openAPIV3Schema": {"type": "object"}}
    versions = [{"name": "v1", "served": is_v1_served, "storage": False}, {"name": "v2", "served": True, "storage": True}]
    rig.write(DEFINITION, {"spec": {"versions": [{**it, "schema": schema} for it in versions]}}, "PATCH")


def check(rig):
    rig.start()
    old = rig.define("Widget", {})
    new = old.replace("/v1/", "/v2/")
    rig.write(old, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w"}})
    serve(rig, True)
    time.sleep(2)
    for path in [new, *[old] * (os.environ.get("CONTROL") != "1")]:
        need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path).headers, 20), "widgets do not come from memory")
    time.sleep(1)
    serve(rig, False)
    began = time.monotonic()
    status = rig.call(CACHE, new).status
    seconds = time.monotonic() - began
    print(f"  the list of v2 got {status} after {seconds:.1f} s")
    return [f"a list of v2 waits {seconds:.1f} s"] * (seconds > 3)


main(check)
