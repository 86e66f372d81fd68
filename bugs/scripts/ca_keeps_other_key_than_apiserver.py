"""Of two authorities of one name, the cache trusts the one that kube-apiserver has kept.

kube-apiserver is given a new key beside the old one, and then gives the new one up. The cache's --ca is a copy, which keeps only the new one.
CONTROL=1 has the copy keep the old one.
"""

from rig import *


def check(rig):
    def install(*names, to):
        (rig.dir / "next.crt").write_text("".join((rig.dir / f"{name}.crt").read_text() for name in ("ca", *names)))
        (rig.dir / "next.crt").rename(rig.dir / to)

    for name in ("old-ca", "new-ca"):
        rig.certificate(name, "/CN=kubernetes", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    rig.issue("newcomer", "/O=system:masters/CN=newcomer", by="new-ca")
    for file in ("api-ca.crt", "client-ca.crt"):
        install("old-ca", "new-ca", to=file)
    rig.start("--client-ca-file", "api-ca.crt")
    read = lambda port: rig.call(port, f"{DEFAULT}/secrets", user="newcomer").status
    need(until(lambda: read(CACHE) == 200, 20), "the new authority did not count at first")
    install("old-ca" if os.environ.get("CONTROL") == "1" else "new-ca", to="client-ca.crt")
    install("old-ca", to="api-ca.crt")
    need(until(lambda: read(API) == 401, 90), "kube-apiserver did not drop the new authority")
    return ["kube-apiserver gives 401, and the cache lists secrets"] * (not until(lambda: read(CACHE) != 200, 10))


main(check)
