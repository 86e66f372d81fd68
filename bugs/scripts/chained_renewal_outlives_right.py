"""Right: a renewal needs the permission "to write one of the lease's keys" (docs/security.md).

A cache without TLS stands beside etcd on loopback, and one with TLS follows it. A writer with the right to secrets keeps a config map on a
lease of 3 s at the second. It is then taken out of the `writers`, so its lease must end. With CONTROL=1 the first cache has TLS too.
"""

import time

from callers import CONTROL, Callers, https
from etcdrig import ETCDS, FULL, FULL2, SIDE, SIDE2, TOOLS, Kv, etcd, launch, main, need, until, url

KEY = "/registry/configmaps/default/settings"


def check(rig):
    def allow(writer: str) -> None:
        (rig.dir / "kinds.toml").write_text(f'[[collection]]\nplural = "configmaps"\nwriters = ["{writer}"]\n')
        rig.run("collections", "apply", "kinds.toml", "--endpoints", url(ETCDS[0]))

    def is_gone() -> bool:
        return not kv.call("KV/Range", f1=KEY)[4]

    etcd(rig)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "app", "--secrets")
    allow("app")
    if CONTROL:
        callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    else:
        rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    callers.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}", upstream=(https if CONTROL else url)(SIDE))
    lease = f"{kv.call('Lease/LeaseGrant', f1=3)[2]:x}"
    keys = ["--cacert", "pki/ca.crt", "--cert", "pki/app.crt", "--key", "pki/app.key"]
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", https(SIDE2), *keys, "lease", "keep-alive", lease)
    need(*callers.etcdctl("app", SIDE2, "put", KEY, "{}", "--lease", lease))
    time.sleep(5)
    need(not is_gone(), "the lease ends by itself")
    allow("other")
    has_ended = until(is_gone, 20, 0.5)
    need("not among the writers" in callers.etcdctl("app", SIDE2, "put", KEY, "{}")[1], "the writer may still write")
    return [] if has_ended else ["20 s after it lost its permission, the writer still renews the config map's lease of 3 s"]


main(check)
