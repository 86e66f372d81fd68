"""The pages of one list hold every object once, or a page fails, also if the cache loses its own rights between two pages.

The first page of a custom kind comes from memory. Then the cache's ClusterRoleBinding is deleted, so that it passes every kind on.
CONTROL=1 leaves the binding, and has the second page passed on because its revision has left the window.
"""

import os
import time

from rig import API, CACHE, RBAC, main, need, until

ALL = "/apis/shop.example/v1/widgets"


def later_page_skips_objects(rig):
    is_control = os.environ.get("CONTROL") == "1"
    rig.cache_flags = ("--window-age", "2s") * is_control
    rig.start()
    path = rig.define("Widget", {})
    for number in range(10):
        rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": f"w{number}"}})
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, ALL).headers, 20), "widgets do not come from memory")
    page = rig.call(CACHE, f"{ALL}?limit=3").json()
    names = [it["metadata"]["name"] for it in page["items"]]
    if is_control:
        rig.write(f"{path}/w0", {"metadata": {"labels": {"a": "b"}}}, "PATCH")
        time.sleep(4)
    else:
        rig.write(f"{RBAC}/clusterrolebindings/tidemark", None, "DELETE")
        # The cache notices at its next survey, within 30 s.
        need(until(lambda: "Tidemark-Revision" not in rig.call(CACHE, ALL).headers, 45, 0.5), "widgets are not passed on")
        time.sleep(1)
    while token := page["metadata"].get("continue"):
        answer = rig.call(CACHE, f"{ALL}?limit=3&continue={token}")
        if answer.status != 200:
            need(answer.status == 410, f"a page gave {answer.status}")
            return []
        page = answer.json()
        names += [it["metadata"]["name"] for it in page["items"]]
    whole = [it["metadata"]["name"] for it in rig.call(API, ALL).json()["items"]]
    return [] if names == whole else [f"every page was a 200, and the list ended after {len(names)} of {len(whole)} objects"]


main(later_page_skips_objects)
