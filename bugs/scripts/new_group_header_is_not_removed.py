"""Identity headers that a client sends are removed, under every name that kube-apiserver reads.

kube-apiserver restarts with one more name in --requestheader-group-headers, as an operator would add for another front proxy, while
ordinary requests go through the cache. Once all is ready and the new name is published, a user with a certificate and no rights sends
that header with system:masters. It must get 403 at the cache, as it does at kube-apiserver.
The cache must connect before kube-apiserver has published the name, so an admission webhook takes 1.5 s over config maps. NO_WEBHOOK=1
leaves that to chance, in up to RESTARTS restarts. CONTROL=1 also restarts the cache after kube-apiserver.
"""

import base64, json, os, threading, time
from rig import API, CACHE, MOCK, RBAC, Rig, main, need, until

PUBLISHED = "/api/v1/namespaces/kube-system/configmaps/extension-apiserver-authentication"


def slow_webhook(rig: Rig) -> None:
    def allow(_method: str, _path: str, body: bytes) -> tuple[int, bytes]:
        time.sleep(1.5)
        response = {"uid": json.loads(body)["request"]["uid"], "allowed": True}
        return 200, json.dumps({"apiVersion": "admission.k8s.io/v1", "kind": "AdmissionReview", "response": response}).encode()

    rig.mock(allow)
    rig.write(
        "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations",
        {
            "metadata": {"name": "policy"},
            "webhooks": [
                {
                    "name": "policy.shop.example",
                    "sideEffects": "None",
                    "admissionReviewVersions": ["v1"],
                    "rules": [{"apiGroups": [""], "apiVersions": ["v1"], "operations": ["UPDATE"], "resources": ["configmaps"]}],
                    "clientConfig": {
                        "url": f"https://127.0.0.1:{MOCK}/",
                        "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode(),
                    },
                }
            ],
        },
    )


def new_name(rig: Rig) -> list[str]:
    rig.issue("guest", "/CN=guest")
    rig.start()
    if os.environ.get("NO_WEBHOOK") != "1":
        slow_webhook(rig)
    stop = threading.Event()

    def client() -> None:
        while not stop.wait(0.05):
            rig.call(CACHE, "/version")

    for _ in range(2):
        threading.Thread(target=client, daemon=True).start()
    try:
        for attempt in range(1, int(os.environ.get("RESTARTS", 3)) + 1):
            name = f"X-Forwarded-Groups-{attempt}"
            rig.api_flags = ("--requestheader-group-headers", name)  # The flag adds to the rig's.
            rig.api.terminate()
            until(lambda: rig.api.poll() is not None, 2)
            rig.kill(rig.api)
            rig.start_api()
            need(until(lambda: name.encode() in rig.call(API, PUBLISHED).body, 20), "kube-apiserver did not publish the name")
            if os.environ.get("CONTROL") == "1":
                rig.kill(rig.cache)
                rig.start_cache()
            need(until(lambda: rig.call(CACHE, "/readyz").status == 200, 20), "the cache did not get ready")

            def secrets(port: int, *headers: tuple[str, str]) -> int:
                return rig.call(port, "/api/v1/secrets", user="guest", headers=headers).status

            claim = (name, "system:masters")
            need((secrets(API, claim), secrets(CACHE)) == (403, 403), "the guest has rights of its own")
            if secrets(CACHE, claim) == 200:
                time.sleep(wait := int(os.environ.get("WAIT", 25)))
                binding = {
                    "metadata": {"name": "guest"},
                    "roleRef": {"kind": "ClusterRole", "name": "cluster-admin"},
                    "subjects": [{"kind": "User", "name": "guest"}],
                }
                later = rig.call(CACHE, f"{RBAC}/clusterrolebindings", "POST", binding, user="guest", headers=[claim]).status
                return [
                    f"after restart {attempt}, a user with no rights listed all secrets with '{name}: system:masters', and {wait} s later binding itself to cluster-admin gave {later}"
                ]
        return []
    finally:
        stop.set()


main(new_name)
