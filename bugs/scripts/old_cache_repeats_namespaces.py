"""Right: a list's pages add up to one snapshot on any cache (docs/http-api.md), also during an upgrade (docs/runbook.md).

The store and one of two caches are upgraded from $RELEASED_0_7. A client gets the first page of namespaces from that cache, and follows its
token at the other. The pages must hold each namespace once, or the second must be refused. CONTROL=1 upgrades both caches.
"""

import json
import os

from alone import FULL, FULL2, STORE, get, main, need, url

CONTROL = os.environ.get("CONTROL") == "1"
PAGE = "/api/v1/namespaces?limit=3"
os.environ["RELEASED"] = os.environ["RELEASED_0_7"]


def check(rig):
    rig.store()
    for namespace in "abce":
        rig.put(f"/registry/configmaps/{namespace}/x", "{}")
    rig.cache(FULL)
    rig.spawn(FULL2, "cache", "--upstream", url(STORE), is_released=not CONTROL)
    rig.ready(FULL2)

    status, first = get(FULL, PAGE)
    need(status == 200, f"the first page got {status}")
    pages = [json.loads(first)]
    if token := pages[0]["metadata"].get("continue"):
        status, second = get(FULL2, f"{PAGE}&continue={token}")
        if status in (400, 410):
            return []
        need(status == 200, f"the second page got {status}")
        pages.append(json.loads(second))
    names = [it["metadata"]["name"] for page in pages for it in page["items"]]
    return [f"the pages hold {names}"] * (names != ["a", "b", "c", "default", "e"])


main(check)
