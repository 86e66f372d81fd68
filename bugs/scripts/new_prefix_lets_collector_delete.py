"""Right: `collections apply` does not make stored objects look deleted, unless the operator names their kind. It refuses a file that leaves one out.

Tokens are a kind of the operator's own, and each owns a config map. Kubernetes' garbage collector runs, as docs/own-platform.md advises. The operator
guards the tokens as docs/collections.md says: "give it a prefix such as `secrets/tokens`". The config maps must stay. If that is refused, the keys are copied first.
CONTROL=1 adds a selectable field instead, which also ends every watch.
"""

import json

from alone import FULL, STORE, main, need, until, url
from etcdrig import TOOLS, launch
from plain_settings import tool
from writing import CONTROL, apply, call, collections_file, must

MAPS, TOKENS = "/api/v1/namespaces/default/configmaps", "/apis/example.com/v1/namespaces/default/tokens"
COLLECTOR = [TOOLS / "kubernetes-1.34/kube-controller-manager", "--controllers=garbage-collector-controller", "--secure-port=0"]
KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Token"\nplural = "tokens"\n'
COUNT = 10


def create(path, name, *owners, **rest):
    references = [{key: it.get(key) or it["metadata"][key] for key in ("apiVersion", "kind", "name", "uid")} for it in owners]
    return must("POST", path, {"metadata": {"name": name, "ownerReferences": references}, **rest})


def maps():
    status, body = call("GET", MAPS)
    return len(json.loads(body)["items"]) if status == 200 else None


def check(rig):
    rig.store()
    apply(rig, collections_file(rig, KIND))
    rig.cache(FULL)
    for number in range(COUNT):
        create(MAPS, f"m{number}", create(TOKENS, f"t{number}", apiVersion="example.com/v1", kind="Token"))
    create(MAPS, "probe", create(MAPS, "probes-owner"))
    must("DELETE", f"{MAPS}/probes-owner")
    launch(rig, "collector", *COLLECTOR, "--leader-elect=false", "--master", url(FULL))
    need(until(lambda: maps() == COUNT, 90, 0.2), "the collector does not run")

    change = 'selectable = ["spec.user"]\n' if CONTROL else 'prefix = "secrets/tokens"\n'
    if not tool(rig, "collections", "apply", collections_file(rig, KIND + change), "--endpoints", url(STORE)):
        need(not CONTROL, "the file was refused")
        for number in range(COUNT):
            value = rig.client("get", f"/registry/example.com/tokens/default/t{number}").strip()
            rig.client("put", "--force", f"/registry/secrets/tokens/default/t{number}", value)
        apply(rig, collections_file(rig, KIND + change))
    until(lambda: maps() == 0, 20, 0.2)
    stored = lambda prefix: rig.client("get", "--prefix", "--keys-only", prefix).count("\n")
    tokens, lost = stored("/registry/example.com/tokens/"), COUNT - stored("/registry/configmaps/")
    return [f"the collector deleted {lost} of {COUNT} config maps, while the store has all {tokens} tokens that own them"] * (lost > 0)


main(check)
