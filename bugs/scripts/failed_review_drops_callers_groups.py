"""Right: a caller with a certificate has the same rights at a ready cache as at kube-apiserver.

A broad admission webhook is down, and kube-apiserver restarts with another name in --requestheader-group-headers. An administrator, whose
rights come from the group system:masters, then lists config maps at the cache for up to 30 s, and must not get 403 throughout.
CONTROL=1 has no webhook.
"""

from rig import *

MAPS = f"{DEFAULT}/configmaps"
WEBHOOKS = "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations"


def check(rig):
    rig.start()
    need(until(lambda: rig.call(CACHE, MAPS).status == 200, 20), "the administrator is not served at first")
    if os.environ.get("CONTROL") != "1":
        rule = {"apiGroups": ["", "authentication.k8s.io"], "apiVersions": ["*"], "operations": ["CREATE", "UPDATE"], "resources": ["*"]}
        webhook = {"name": "policy.shop.example", "clientConfig": {"url": f"https://127.0.0.1:{MOCK}/"}, "rules": [rule]}
        webhook |= {"sideEffects": "None", "admissionReviewVersions": ["v1"]}
        rig.write(WEBHOOKS, {"metadata": {"name": "policy"}, "webhooks": [webhook]})
    argv = rig.api_argv(API)
    argv[argv.index("X-Remote-Group")] = "X-Forwarded-Groups"
    rig.kill(rig.api)
    rig.wait_ready("kube-apiserver", rig.spawn("kube-apiserver", *argv), lambda: rig.call(API, "/readyz"))
    need(rig.call(API, MAPS).status == 200, "kube-apiserver refuses the administrator")
    rig.kill(rig.cache)
    rig.cache = rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")))
    if until(lambda: rig.call(CACHE, MAPS).status == 200, 30, 1):
        return []
    answer = rig.call(CACHE, MAPS)
    if answer.status != 403:
        print(f"  the cache answers {answer.status}")
        return []
    ready = rig.call(CACHE, "/readyz").status
    return [f"a cache that started afterwards (/readyz: {ready}) refuses whom kube-apiserver serves: {answer.json()['message']}"]


main(check)
