"""A continue token works for as long as the store keeps its revision. limits.md allows a 410 only if that one list's
fetch "alone does not fit" in --window-bytes.

Two clients page through lists of one revision: all pods, and a namespace of three small pods. Big pods elsewhere are then
rewritten until the first list's old state no longer fits, and that list rightly gets 410. The small one must go on.
CONTROL=1 leaves out the wide list's second page.
"""

from bulk import *


def page(path):
    status, body = get(FULL, path)
    return status, json.loads(body)


def check(rig):
    rig.store()
    rig.cache(FULL, "--window-bytes", "8MiB")
    big = lambda: calls(STORE, "KV/Put", (field(1, f"/registry/pods/big/p{n}") + field(2, pod(f"p{n}", pad=500_000)) for n in range(40)), 4)
    big()
    for name in "abc":
        rig.put(f"/registry/pods/small/{name}", pod(name))
    small, wide = "/api/v1/namespaces/small/pods?limit=1", "/api/v1/pods?limit=1"
    tokens = {path: page(path)[1]["metadata"] for path in (small, wide)}
    revision = tokens[small]["resourceVersion"]
    big()
    need(until(lambda: page(f"{small}&resourceVersion={revision}")[0] == 410, 20), "the revision did not leave the window")
    if os.environ.get("CONTROL") != "1":
        need(page(f"{wide}&continue={tokens[wide]['continue']}")[0] == 410, "the wide list's old state fitted")
    status, answer = page(f"{small}&continue={tokens[small]['continue']}")
    return [] if status == 200 else [f"the second page of three small pods got {status}: {answer['message'][:120]}"]


main(check)
