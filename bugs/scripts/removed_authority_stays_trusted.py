"""A certificate counts at the cache only while kube-apiserver trusts its authority.

An authority is taken out of kube-apiserver's --client-ca-file, and the cache has a copy of the old file. 25 s after kube-apiserver began
to answer 401, that authority's administrator must neither read secrets nor write through the cache. CONTROL=1 changes the copy too.
"""

from rig import *


def check(rig):
    rig.certificate("old-ca", "/CN=old-ca", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    rig.issue("former", "/O=system:masters/CN=former", by="old-ca")
    rig.append("old-ca.crt", to="client-ca.crt")
    rig.append("client-ca.crt", to="api-ca.crt")
    rig.start("--client-ca-file", "api-ca.crt")
    read = lambda port: rig.call(port, f"{DEFAULT}/secrets", user="former").status
    need(read(API) == read(CACHE) == 200, "the authority was not trusted at first")
    for name in ["api-ca.crt", *["client-ca.crt"] * bool(os.environ.get("CONTROL"))]:
        (rig.dir / name).write_text((rig.dir / "ca.crt").read_text())
    need(until(lambda: read(API) == 401, 70), "kube-apiserver still trusts it")
    time.sleep(25)
    written = rig.call(CACHE, f"{DEFAULT}/configmaps", "POST", {"metadata": {"name": "c"}}, "former").status
    return [f"kube-apiserver answers 401; at the cache a list of secrets gets {read(CACHE)} and a write {written}"] * (
        read(CACHE) == 200 or written == 201
    )


main(check)
