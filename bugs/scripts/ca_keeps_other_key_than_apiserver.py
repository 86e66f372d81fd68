"""Of two authorities of one name, the cache trusts the one that kube-apiserver has kept.

The cache's --ca is a copy of kube-apiserver's file. Cases (both by default):
  given-up  kube-apiserver is given a new key beside the old one, and then gives the new one up. The copy keeps only the new one.
            CONTROL=1 has the copy keep the old one.
  earlier   kube-apiserver moves to a key whose certificate is dated earlier, and the copy is left alone. CONTROL=1 dates it later.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def install(rig, *names, to):
    (rig.dir / "next.crt").write_text("".join((rig.dir / f"{name}.crt").read_text() for name in ("ca", *names)))
    (rig.dir / "next.crt").rename(rig.dir / to)


def start(rig, oldest_first, trusted, signer):
    """Makes the authorities, and a user whom `signer` vouches for."""
    for name in oldest_first:
        time.sleep(1)  # Certificates are dated in whole seconds.
        rig.certificate(name, "/CN=kubernetes", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    rig.issue_probe(*oldest_first)
    rig.issue("holder", "/O=system:masters/CN=holder", by=signer)
    for file in ("api-ca.crt", "client-ca.crt"):
        install(rig, *trusted, to=file)
    rig.start("--client-ca-file", "api-ca.crt")
    need(until(lambda: read(rig, CACHE) == 200, 20), "the authority did not count at first")


def read(rig, port):
    return rig.call(port, f"{DEFAULT}/secrets", user="holder").status


def verdict(rig, seconds):
    need(until(lambda: read(rig, API) == 401, 90), "kube-apiserver did not drop the authority")
    return ["kube-apiserver gives 401, and the cache lists secrets"] * (not until(lambda: read(rig, CACHE) != 200, seconds))


def given_up(rig):
    start(rig, ["old-ca", "new-ca"], trusted=["old-ca", "new-ca"], signer="new-ca")
    install(rig, "old-ca" if CONTROL else "new-ca", to="client-ca.crt")
    install(rig, "old-ca", to="api-ca.crt")
    return verdict(rig, 10)


def earlier(rig):
    start(rig, ["old-ca", "new-ca"] if CONTROL else ["new-ca", "old-ca"], trusted=["old-ca"], signer="old-ca")
    install(rig, "new-ca", to="api-ca.crt")
    # The handshake's names stay the same, so the cache learns of the new key only from the config map, which it reads every 10 s.
    return verdict(rig, 15)


main(given_up, earlier)
