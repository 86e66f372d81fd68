"""Right: `tidemark certs` never replaces ca.key, and without --overwrite replaces a name's files only by a true renewal.

parallel: several first calls at once, as from `xargs -P`. Every call that succeeds must leave a certificate that ca.crt vouches for.
moved:    the authority is kept elsewhere, and the renewal is run without fetching it. The working certificate must stay.
CONTROL=1 makes the authority first, and leaves it there.
"""

import os
import subprocess

from alone import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    certs = lambda *args: subprocess.Popen([TIDEMARK, "certs", *args], cwd=rig.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    verifies = lambda ca, cert: subprocess.run(["openssl", "verify", "-CAfile", ca, cert], cwd=rig.dir, capture_output=True).returncode == 0
    faults = []
    for round in range(30):
        pki = f"pki{round}"
        if CONTROL:
            certs("--dir", pki).wait()
        calls = [certs("--dir", pki, "--node", f"n{i}") for i in range(8)]
        done = [i for i, call in enumerate(calls) if call.wait() == 0]
        orphans = [i for i in done if not verifies(f"{pki}/ca.crt", f"{pki}/node-n{i}.crt")]
        if orphans or certs("--dir", pki, "--node", "later").wait():
            faults.append(
                f"parallel: ca.key was replaced in round {round}: {len(orphans)} of {len(done)} issued certificates have lost their authority"
            )
            break
    need(certs("--store", "s1=127.0.0.1").wait() == 0, "no certificate")
    (rig.dir / "trusted.crt").write_bytes((rig.dir / "pki/ca.crt").read_bytes())
    for name in ("ca.crt", "ca.key") * (not CONTROL):
        (rig.dir / "pki" / name).rename(rig.dir / f"safe-{name}")
    code = certs("--store", "s1=127.0.0.1").wait()
    if not verifies("trusted.crt", "pki/s1.crt"):
        faults.append(f"moved: it exits with {code}, and has 'renewed' s1's key and certificate under a new authority that nobody trusts")
    return faults


main(check)
