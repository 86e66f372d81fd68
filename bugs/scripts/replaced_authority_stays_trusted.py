"""Right: an authority "that kube-apiserver drops stops counting within about 2 s" (kubernetes.md, Rights).

kube-apiserver's --client-ca-file is replaced by a new authority of the same name, as kubeadm's all are called "kubernetes".
The cache's --ca is a copy that still has only the old one. The old authority's administrator must be refused at the cache too.
CONTROL=1 gives the new authority another name.
"""

from rig import *

CA = ("basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")


def check(rig):
    rig.certificate("old-ca", "/CN=kubernetes", None, *CA)
    rig.certificate("new-ca", "/CN=another" if os.environ.get("CONTROL") else "/CN=kubernetes", None, *CA)
    rig.issue("former", "/O=system:masters/CN=former", by="old-ca")
    rig.append("old-ca.crt", to="client-ca.crt")
    rig.append("client-ca.crt", to="copy.crt")
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    argv = ["copy.crt" if word == "client-ca.crt" else word for word in rig.cache_argv(rig.kubeconfig(API, "tidemark"))]
    rig.wait_ready("cache", rig.spawn("cache", *argv), lambda: rig.call(CACHE, "/readyz"))
    rig.write(f"{DEFAULT}/secrets", {"metadata": {"name": "s"}, "stringData": {"a": "b"}})
    read = lambda port: rig.call(port, f"{DEFAULT}/secrets/s", user="former").status
    need(until(lambda: read(CACHE) == 200, 20), "the old authority did not count at first")

    (rig.dir / "next.crt").write_text((rig.dir / "ca.crt").read_text() + (rig.dir / "new-ca.crt").read_text())
    (rig.dir / "next.crt").rename(rig.dir / "client-ca.crt")
    need(until(lambda: read(API) == 401, 90), "kube-apiserver did not drop the old authority")
    time.sleep(25)
    wrote = rig.call(CACHE, f"{DEFAULT}/configmaps", "POST", {"metadata": {"name": "c"}}, user="former").status
    seen = f"kube-apiserver gives {read(API)}; the cache gives {read(CACHE)} for a secret, {wrote} for a write"
    print(f"  25 s later {seen}, and {rig.call(CACHE, '/readyz').status} for /readyz")
    return [seen] * (read(CACHE) == 200 or wrote == 201)


main(check)
