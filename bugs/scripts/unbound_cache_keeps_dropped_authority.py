"""Right: an authority that kube-apiserver has dropped stops counting at the cache within 10 s (kubernetes.md: "Rotating the CA").

The cluster role bindings of the cache's user are deleted. An authority is then taken out of kube-apiserver's --client-ca-file, and the
cache has a copy of the old file. 25 s after kube-apiserver began to answer 401, that authority's administrator must not list secrets
through the cache. CONTROL=1 leaves the bindings alone.
"""

from rig import *


def check(rig):
    rig.certificate("old-ca", "/CN=old-ca", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    rig.issue("former", "/O=system:masters/CN=former", by="old-ca")
    rig.append("old-ca.crt", to="client-ca.crt")
    rig.append("client-ca.crt", to="api-ca.crt")
    rig.cache_flags = ("--authorization-mode", "Node,RBAC")
    rig.start("--client-ca-file", "api-ca.crt")
    secrets, bindings = f"{DEFAULT}/secrets", f"{RBAC}/clusterrolebindings"
    read = lambda port: rig.call(port, secrets, user="former")
    need(read(API).status == 200, "the old authority was not trusted at first")
    need(until(lambda: "Tidemark-Revision" in read(CACHE).headers, 30), "the cache does not serve secrets from memory")
    time.sleep(3)
    if os.environ.get("CONTROL") != "1":
        for binding in rig.call(API, bindings).json()["items"]:
            if any(it["name"] == "tidemark" for it in binding.get("subjects", ())):
                rig.write(f"{bindings}/{binding['metadata']['name']}", {}, "DELETE")
        need(until(lambda: rig.call(API, "/metrics/slis", user="tidemark").status == 403, 10), "the cache's user keeps its rights")
    (rig.dir / "api-ca.crt").write_text((rig.dir / "ca.crt").read_text())
    need(until(lambda: read(API).status == 401, 70), "kube-apiserver still trusts the old authority")
    time.sleep(25)
    rig.write(secrets, {"metadata": {"name": "after-the-drop"}, "stringData": {"password": "x"}})
    need(read(API).status == 401, "kube-apiserver trusts the old authority again")
    answer = read(CACHE)
    if answer.status == 200:
        names = [item["metadata"]["name"] for item in answer.json()["items"]]
        return [f"25 s after kube-apiserver began to answer 401, the cache lists the secrets {names} for that client"]
    print(f"  the cache answers {answer.status}")
    return []


main(check)
