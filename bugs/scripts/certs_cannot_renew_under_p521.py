"""`certs` renews what it issued itself, under any authority that it can sign with (security: Using another authority; Rotation).

The authority in --dir has an ECDSA P-521 key. The same command is run twice. The case `serving-like` gives --serving-like a certificate
that a P-384 authority signed with SHA-512, which Go accepts. CONTROL=1 uses P-384 with SHA-384.
"""

import os
from rig import TIDEMARK, Rig, main

CONTROL = os.environ.get("CONTROL") == "1"
NEW = ["openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt"]


def authority(rig: Rig, curve: str) -> None:
    (rig.dir / "pki").mkdir()
    rig.run(*NEW, f"ec_paramgen_curve:{curve}", "-subj", "/CN=own", "-keyout", "pki/ca.key", "-out", "pki/ca.crt")


def refusal(rig: Rig, *flags: str) -> list[str]:
    done = rig.attempt(TIDEMARK, "certs", "--dir", "pki", *flags)
    return [done.stderr.decode().strip()] if done.returncode else []


def renewal(rig: Rig) -> list[str]:
    authority(rig, "P-384" if CONTROL else "P-521")
    rig.run(TIDEMARK, "certs", "--dir", "pki", "--admin", "admin")
    rig.run("openssl", "verify", "-CAfile", "pki/ca.crt", "pki/admin.crt")
    return refusal(rig, "--admin", "admin")


def serving_like(rig: Rig) -> list[str]:
    authority(rig, "P-384")
    rig.run(
        *NEW,
        "ec_paramgen_curve:P-256",
        "-subj",
        "/CN=api",
        "-keyout",
        "api.key",
        "-out",
        "api.crt",
        "-CA",
        "pki/ca.crt",
        "-CAkey",
        "pki/ca.key",
        "-sha384" if CONTROL else "-sha512",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
    )
    rig.run("openssl", "verify", "-CAfile", "pki/ca.crt", "api.crt")
    return refusal(rig, "--serving-like", "api.crt")


main(renewal, serving_like)
