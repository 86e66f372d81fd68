"""An empty field reads as its fallback reads: an object that `wish=n1` selects is also selected by `host=n1`.

Cases (both by default):
  default   the fallback is absent too, and has a default
  chain     the fallback is absent too, and has a fallback
A cache that refuses such a declaration is right too. CONTROL=1: the object has the fallback field itself.
"""

from alone import *

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "spec.host"\nselectable = ["spec.wish", "spec.pool"]\n'
CASES = {
    "default": 'fallbacks = { "spec.host" = "spec.wish" }\ndefaults = { "spec.wish" = "n1" }\n',
    "chain": 'fallbacks = { "spec.host" = "spec.wish", "spec.wish" = "spec.pool" }\n',
}


def names(port, selector):
    status, body = get(port, f"/apis/example.com/v1/tasks?fieldSelector={selector}")
    need(status == 200, f"a list gave {status} {body[:200]}")
    return [it["metadata"]["name"] for it in json.loads(body)["items"]]


def check(rig):
    rig.store()
    spec = {"pool": "n1", **({"wish": "n1"} if os.environ.get("CONTROL") == "1" else {})}
    rig.put("/registry/example.com/tasks/a/t1", json.dumps({"spec": spec}))
    faults = []
    for case in sys.argv[1:] or CASES:
        (rig.dir / "kinds.toml").write_text(KIND + CASES[case])
        for port, what, flags in (FULL, "full cache", []), (EDGE, "edge", ["--edge"]):
            cache = rig.spawn(port, "cache", "--upstream", url(STORE), "--collections", "kinds.toml", *flags)
            need(until(lambda: cache.poll() is not None or get(port, "/readyz", 2)[0] == 200, 30), "a cache did not get ready")
            if cache.poll() is not None:
                need("fallback" in (rig.dir / f"{port}.log").read_text(), "a cache stopped for another reason")
                continue
            need(names(port, "spec.wish=n1") == ["t1"], "spec.wish does not read as n1")
            if names(port, "spec.host=n1") != ["t1"]:
                faults.append(f"{case}, {what}: spec.wish=n1 selects t1, which has no host, and spec.host=n1 does not")
            rig.kill(cache)
    return faults


main(check)
