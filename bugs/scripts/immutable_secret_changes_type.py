"""Right: a patch of an immutable secret's type gets 422, as on kube-apiserver. CONTROL=1 patches its data instead."""

from alone import FULL, main, need
from plain_use import CONTROL, apply, call, must, served

SECRETS = "/api/v1/namespaces/default/secrets"


def check(rig):
    rig.store()
    rig.cache(FULL)
    need(apply(rig, more='[[collection]]\nplural = "secrets"\n').returncode == 0, "not declared")
    served(SECRETS)
    must("POST", SECRETS, {"metadata": {"name": "s"}, "immutable": True, "type": "Opaque", "data": {"a": "YQ=="}})
    patch = {"data": {"a": "Yg=="}} if CONTROL else {"type": "example.com/other"}
    status, answer = call("PATCH", SECRETS + "/s", patch, "application/strategic-merge-patch+json")
    return [] if status == 422 else [f"the answer is {status}, and the type is now {answer.get('type')}"]


main(check)
