"""A resource that kube-apiserver 1.37 stores is served once it is declared by group and plural alone.

Here those are CRDs and pod certificate requests, which a default kube-apiserver 1.37 stores as v1beta1.
CONTROL=1 declares and creates a priority class instead.
"""

import base64
import os

os.environ["KUBE"] = "1.37"
from rig import API, CACHE, main, need, plain


def crd(rig):
    rig.define("Widget", {})


def certificate_request(rig):
    rig.run("openssl", "req", "-new", "-config", "openssl.cnf", "-key", "admin.key", "-subj", "/", "-outform", "DER", "-out", "stub.der")
    spec = {
        "signerName": "example.com/signer",
        "podName": "p",
        "podUID": "1",
        "serviceAccountName": "s",
        "serviceAccountUID": "2",
        "nodeName": "n",
        "nodeUID": "3",
        "stubPKCS10Request": base64.b64encode((rig.dir / "stub.der").read_bytes()).decode(),
    }
    rig.write("/apis/certificates.k8s.io/v1/namespaces/default/podcertificaterequests", {"metadata": {"name": "r"}, "spec": spec})


def priority_class(rig):
    rig.write("/apis/scheduling.k8s.io/v1/priorityclasses", {"metadata": {"name": "c"}, "value": 1})


KINDS = {("apiextensions.k8s.io", "customresourcedefinitions"): crd, ("certificates.k8s.io", "podcertificaterequests"): certificate_request}
if os.environ.get("CONTROL") == "1":
    KINDS = {("scheduling.k8s.io", "priorityclasses"): priority_class}


def check(rig):
    rig.start_store()
    rig.start_api()
    (rig.dir / "kinds.toml").write_text("".join(f'[[collection]]\ngroup = "{group}"\nplural = "{plural}"\n' for group, plural in KINDS))
    cache = rig.spawn("cache", *rig.lone_cache_argv(), "--collections", "kinds.toml")
    rig.wait_ready("cache", cache, lambda: plain(CACHE, "/readyz"))
    faults = []
    for (group, plural), create in KINDS.items():
        create(rig)
        path = f"/apis/{group}/v1/{plural}"
        wanted, got = rig.call(API, path), plain(CACHE, path)
        need(wanted.status == 200 and wanted.json()["items"], f"kube-apiserver lists no {plural}")
        specs = lambda answer: [(it["metadata"]["name"], it.get("spec")) for it in answer.json()["items"]]
        if got.status != 200:
            faults.append(f"{plural}: {got.status} {got.json()['message'][:190]}")
        elif specs(got) != specs(wanted):
            faults.append(f"{plural}: the cache lists other contents than kube-apiserver")
    return faults


main(check)
