"""Right: an authority that kube-apiserver has dropped stops counting at the cache within 10 s (kubernetes.md: "Rotating the CA").

An admission webhook for config maps is down, so kube-apiserver cannot publish its authorities. One is replaced by a new one of the same
name. The cache's --ca has both, and only the new one has a probe. 25 s after kube-apiserver began to answer 401, the old authority's
administrator must neither read secrets nor write through the cache. CONTROL=1 has no webhook.
"""

from rig import *


def check(rig):
    for name in ("old-ca", "new-ca"):
        rig.certificate(name, "/CN=kubernetes", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
        rig.append(f"{name}.crt", to="client-ca.crt")
    rig.issue_probe("new-ca")
    rig.issue("former", "/O=system:masters/CN=former", by="old-ca")
    trust = lambda name: (rig.dir / "api-ca.crt").write_text((rig.dir / "ca.crt").read_text() + (rig.dir / name).read_text())
    trust("old-ca.crt")
    rig.start("--client-ca-file", "api-ca.crt")
    secrets = f"{DEFAULT}/secrets"
    read = lambda port: rig.call(port, secrets, user="former").status
    need(until(lambda: read(API) == read(CACHE) == 200, 30), "the old authority was not trusted at first")
    if os.environ.get("CONTROL") != "1":
        rule = {"apiGroups": [""], "apiVersions": ["v1"], "operations": ["CREATE", "UPDATE"], "resources": ["configmaps"]}
        webhook = {
            "name": "policy.shop.example",
            "clientConfig": {"url": f"https://127.0.0.1:{MOCK}/"},
            "rules": [rule],
            "sideEffects": "None",
            "admissionReviewVersions": ["v1"],
        }
        rig.write(
            "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations", {"metadata": {"name": "policy"}, "webhooks": [webhook]}
        )
        trial = lambda: rig.call(API, f"{DEFAULT}/configmaps?dryRun=All", "POST", {"metadata": {"name": "c"}}).status
        need(until(lambda: trial() == 500, 30), "the webhook has no effect")
    trust("new-ca.crt")
    need(until(lambda: read(API) == 401, 70), "kube-apiserver still trusts the old authority")
    time.sleep(25)
    need(rig.call(API, "/readyz").status == 200 and read(API) == 401, "kube-apiserver does not answer as expected")
    listed, written = read(CACHE), rig.call(CACHE, secrets, "POST", {"metadata": {"name": "s"}}, "former").status
    if listed == 200 or written == 201:
        return [f"25 s after kube-apiserver began to answer 401, at the cache a list of secrets gets {listed} and a write {written}"]
    return []


main(check)
