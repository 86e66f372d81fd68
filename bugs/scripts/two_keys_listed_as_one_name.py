"""No two keys are served as the same object: a client that lists and watches keeps an object whose key still exists.

Two keys are listed, and one is deleted. A 500 that names an odd key is right too. Cases (both by default):
  bytes    the names differ in a byte that is not UTF-8 (Latin-1)
  slashes  one key has a doubled slash, so it is listed as `a/b` with no namespace
CONTROL=1: the names are UTF-8, and no slash is doubled.
"""

from bulk import *

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "{}"\n'
CONTROL = os.environ.get("CONTROL") == "1"
CASES = {
    "bytes": [name.encode("utf-8" if CONTROL else "latin-1") for name in ("a/caf\xe9", "a/caf\xe8")],
    "slashes": [b"a/b", b"c/b" if CONTROL else b"/a/b"],
}


def informer_key(item):
    meta = item["metadata"]
    return f"{meta['namespace']}/{meta['name']}" if meta.get("namespace") else meta["name"]


def check(rig):
    cases = sys.argv[1:] or list(CASES)
    (rig.dir / "kinds.toml").write_text("".join(map(KIND.format, cases)))
    rig.store()
    key = lambda case, nth: f"/registry/example.com/{case}/".encode() + CASES[case][nth]
    for case in cases:
        calls(STORE, "KV/Put", (field(1, key(case, nth)) + field(2, "{}") for nth in (0, 1)))
    rig.cache(FULL, "--collections", "kinds.toml")
    faults = []
    for case in cases:
        status, body = get(FULL, f"/apis/example.com/v1/{case}")
        if status == 500:
            continue
        need(status == 200, f"a list gave {status}")
        listed = json.loads(body)
        names = [informer_key(item) for item in listed["items"]]
        calls(STORE, "KV/DeleteRange", [field(1, key(case, 1))])
        events = get(
            FULL, f"/apis/example.com/v1/{case}?watch=true&timeoutSeconds=1&resourceVersion={listed['metadata']['resourceVersion']}"
        )[1]
        gone = {informer_key(it["object"]) for it in map(json.loads, events.splitlines()) if it["type"] == "DELETED"}
        if len(set(names) - gone) != 1:
            faults.append(f"{case}: the list has {names!a}, and after one key's deletion the client holds nothing")
    return faults


main(check)
