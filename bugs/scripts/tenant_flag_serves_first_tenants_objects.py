"""Right: "no client resumes at another tenant's cache" (CHANGELOG.md), and "another tenant's request gets 421" (docs/collections.md).

The first tenant has declared a kind, and /blue/ is a tenant. One of blue's caches has `--tenant /blue/` but lacks `--prefix`. A client of blue
lists at a right cache, and then resumes and deletes at that one. It may be refused. With CONTROL=1 the cache has both flags.
"""

from alone import EDGE
from etcdrig import FULL, FULL2, STORE, Kv, main, need, pod, until, url
from plain_settings import CONTROL, call, listed, resumed

BLUE = ["--prefix", "/blue/", "--tenant", "/blue/"]
PODS = "/tenants/blue/api/v1/pods"
KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\n'


def check(rig):
    rig.store()
    put = lambda prefix, name: Kv(STORE).put(f"{prefix}pods/ns/{name}", pod(name))
    put("/registry/", "first"), put("/registry/", "web"), put("/blue/", "blue"), put("/blue/", "web")
    (rig.dir / "kinds.toml").write_text(KIND)
    rig.run("collections", "apply", "kinds.toml", "--endpoints", url(STORE))
    rig.run("collections", "apply", *BLUE, "--endpoints", url(STORE))
    rig.cache(FULL), rig.cache(FULL2, *BLUE)
    rig.spawn(EDGE, "cache", "--upstream", url(STORE), *(BLUE if CONTROL else BLUE[2:]))
    if not until(lambda: listed(EDGE, PODS), 15):
        need(not CONTROL, "a right cache was refused")
        return []
    need(held := listed(FULL2, PODS), "no list")
    put("/registry/", "second"), put("/blue/", "navy")
    names, right = resumed(EDGE, held, PODS), listed(FULL2, PODS)[0]
    faults = [f"with no error, blue's client holds {names}, and blue has {right}"] * (names not in (None, right))
    status = call("DELETE", "/tenants/blue/api/v1/namespaces/ns/pods/web", port=EDGE)[0]
    return faults + [f"its delete got {status}, and removed the first tenant's pod"] * ("web" not in listed(FULL)[0])


main(check)
