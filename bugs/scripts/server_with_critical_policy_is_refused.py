"""A server's chain is judged as by Go's crypto/x509, so a cache dials a store that etcdctl trusts.

The store's certificate has a critical certificatePolicies extension. CONTROL=1 does not mark it critical.
"""

import os
from rig import CACHE, STORE, TIDEMARK, TOOLS, Rig, main, plain, until

MARK = "" if os.environ.get("CONTROL") == "1" else "critical,"
URL = f"https://127.0.0.1:{STORE}"


def critical_policy(rig: Rig) -> list[str]:
    policy = f"certificatePolicies={MARK}DER:30:07:30:05:06:03:2a:03:04"
    rig.certificate("member", "/O=tidemark:members/CN=member", "ca", "subjectAltName=IP:127.0.0.1", policy)
    tls = ["--ca", "ca.crt", "--cert", "member.crt", "--key", "member.key"]
    store = rig.spawn("store", TIDEMARK, "store", "--data-dir", "store", "--listen", f"127.0.0.1:{STORE}", *tls)
    rig.wait_ready("store", store, lambda: plain(STORE, "/readyz"))
    rig.run(TOOLS / "bin/etcdctl", "--endpoints", URL, "--cacert", "ca.crt", "--cert", "admin.crt", "--key", "admin.key", "get", "a")
    upstream = ["--upstream", URL, "--insecure", "--upstream-ca", "ca.crt", "--upstream-cert", "admin.crt", "--upstream-key", "admin.key"]
    rig.spawn("cache", TIDEMARK, "cache", "--listen", f"127.0.0.1:{CACHE}", *upstream)
    if until(lambda: plain(CACHE, "/readyz").status == 200, 8):
        return []
    return [f"etcdctl trusts the store, and the cache does not: {(rig.dir / 'cache.log').read_text().splitlines()[-1][28:260]}"]


main(critical_policy)
