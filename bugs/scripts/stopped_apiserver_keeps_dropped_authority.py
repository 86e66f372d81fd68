"""An authority that no running kube-apiserver trusts reads no secrets and writes nothing through the cache (kubernetes.md: "An authority counts").

Two kube-apiservers trust two authorities of one name, as in a rotation. The first drops one of them from --client-ca-file.
The second is then stopped, and stays down. CONTROL=1 stops the second before the first drops the authority.
"""

from rig import *

API2 = BASE + 10


def check(rig):
    is_control = os.environ.get("CONTROL") == "1"
    rig.certificate("old-ca", "/CN=ca", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    rig.issue_probe("ca", "old-ca")
    rig.issue("former", "/O=system:masters/CN=former", by="old-ca")
    rig.append("old-ca.crt", to="client-ca.crt")
    for name in ("first.crt", "second.crt"):
        rig.append("client-ca.crt", to=name)
    rig.api_flags = ("--client-ca-file", "first.crt")
    rig.start_etcd()
    rig.start_api()
    second = rig.spawn("api2", *rig.api_argv(API2), "--client-ca-file", "second.crt")
    rig.wait_ready("api2", second, lambda: rig.call(API2, "/readyz"))
    rig.grant_cache_rights()
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{API},https://127.0.0.1:{API2}")
    rig.start_cache()
    secrets = f"{DEFAULT}/secrets"
    read = lambda port: rig.call(port, secrets, user="former").status
    need(until(lambda: read(CACHE) == 200, 10), "the cache does not serve the second authority's client")
    time.sleep(2)
    if is_control:
        rig.kill(second)
        time.sleep(3)
    (rig.dir / "first.crt").write_text((rig.dir / "ca.crt").read_text())
    need(until(lambda: read(API) != 200, 20), "kube-apiserver did not drop the authority")
    time.sleep(4)
    rig.kill(second)
    if until(lambda: read(CACHE) != 200, float(os.environ.get("WAIT", 20)), 1):
        time.sleep(3)
        if read(CACHE) != 200:
            return []
    wrote = rig.call(CACHE, secrets, "POST", {"metadata": {"name": "s"}}, user="former").status
    return [
        f"long after the drop, the only running kube-apiserver gives {read(API)}, and the cache {read(CACHE)} for secrets and {wrote} for a write"
    ]


main(check)
