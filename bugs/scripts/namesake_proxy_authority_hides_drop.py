"""An authority that kube-apiserver has dropped from --client-ca-file stops counting at the cache within about 2 s (docs/kubernetes.md, Rights).

The cache's --ca is a copy of the old file. 8 s after kube-apiserver began to answer 401, the dropped authority's administrator
must neither read secrets nor write through the cache. Cases:
  namesake  the old, the new and the front proxy's authority are all called CN=kubernetes, and --ca has the old and the new one
  shared    one authority signed both clients and the front proxy; clients move to a new one, and it stays the front proxy's
CONTROL=1: the front proxy has an authority of its own with a name of its own.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def authority(rig, name, subject):
    rig.certificate(name, subject, None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")


def judge(rig):
    rig.issue("former", "/O=system:masters/CN=former", by="old-ca")
    rig.append("client-ca.crt", to="rest.crt")
    rig.append("old-ca.crt", to="client-ca.crt")
    rig.append("client-ca.crt", to="api-ca.crt")
    rig.start("--client-ca-file", "api-ca.crt")
    read = lambda port: rig.call(port, f"{DEFAULT}/secrets", user="former").status
    need(read(API) == 200 and until(lambda: read(CACHE) == 200, 10), "the authority was not trusted at first")
    (rig.dir / "api-ca.crt").write_text((rig.dir / "rest.crt").read_text())
    need(until(lambda: read(API) == 401, 30), "kube-apiserver still trusts it")
    time.sleep(8)
    written = rig.call(CACHE, f"{DEFAULT}/configmaps", "POST", {"metadata": {"name": "c"}}, "former").status
    if read(CACHE) != 200 and written != 201:
        return []
    ready = rig.call(CACHE, "/readyz").status
    return [
        f"kube-apiserver answers {read(API)}; at the cache a list of secrets gets {read(CACHE)}, a write {written}, and /readyz {ready}"
    ]


def namesake(rig):
    for name in ["old-ca", "new-ca", *["proxy-ca"] * (not CONTROL)]:
        authority(rig, name, "/CN=kubernetes")
    rig.issue_probe("old-ca", "new-ca")
    rig.issue("proxy", "/CN=front-proxy-client", by="proxy-ca")
    rig.append("new-ca.crt", to="client-ca.crt")
    return judge(rig)


def shared(rig):
    authority(rig, "old-ca", "/CN=old-ca")
    if not CONTROL:
        shutil.copy(rig.dir / "old-ca.crt", rig.dir / "proxy-ca.crt")
        rig.issue("proxy", "/CN=front-proxy-client", by="old-ca")
    return judge(rig)


main(namesake, shared)
