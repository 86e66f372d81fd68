"""An authority that kube-apiserver has replaced by one of the same name reads no secrets through the cache.

The cache's --ca is a copy with only the old authority. Some tool writes it again, unchanged, after the replacement.
CONTROL=1 leaves the copy alone.
"""

from rig import *


def check(rig):
    for name in ("old-ca", "new-ca"):
        rig.certificate(name, "/CN=kubernetes", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    rig.issue("former", "/O=system:masters/CN=former", by="old-ca")
    rig.append("old-ca.crt", to="client-ca.crt")
    rig.append("client-ca.crt", to="api-ca.crt")
    rig.start("--client-ca-file", "api-ca.crt")
    read = lambda port: rig.call(port, f"{DEFAULT}/secrets", user="former").status
    need(until(lambda: read(CACHE) == 200, 20), "the old authority did not count at first")
    for name in ("ca.crt", "new-ca.crt"):
        rig.append(name, to="next.crt")
    (rig.dir / "next.crt").rename(rig.dir / "api-ca.crt")
    need(until(lambda: read(API) == 401, 90), "kube-apiserver did not drop the old authority")
    need(until(lambda: read(CACHE) != 200, 30), "the cache did not notice")
    time.sleep(1)
    if os.environ.get("CONTROL") != "1":
        (rig.dir / "client-ca.crt").touch()
    return ["kube-apiserver gives 401, and the cache lists secrets"] * until(lambda: read(CACHE) == 200, 4)


main(check)
