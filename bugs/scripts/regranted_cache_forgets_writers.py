"""Right: only the listed `writers` write a collection, also over etcd v3 (docs/own-platform.md, Who may write).

A cache stands in front of etcd with authentication. Config maps name one writer. The operator takes the prefix from the role of the cache's
user, and grants it again. In between, another writer tries a put. That writer's later deletion of a config map must still be refused.
With CONTROL=1 the role is left alone.
"""

import time

from callers import CONTROL, Callers, https
from etcdrig import ETCD, ETCDS, FULL, SIDE, launch, main, need, until, url

KEY, PORT = "/registry/configmaps/default/settings", ETCDS[0]


def check(rig):
    callers, peer = Callers(rig, "--admin", "root", "--writer", "scheduler,other"), url(PORT + 3)

    def at_etcd(*words: str) -> str:
        is_done, output = callers.etcdctl("root", PORT, *words)
        need(is_done, output)
        return output

    launch(
        rig, "etcd", ETCD, "--data-dir", "etcd", "--listen-client-urls", https(PORT), "--advertise-client-urls", https(PORT),
        "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}",
        "--cert-file", "pki/store.crt", "--key-file", "pki/store.key", "--trusted-ca-file", "pki/ca.crt", "--client-cert-auth",
    )  # fmt: skip
    need(until(lambda: callers.etcdctl("root", PORT, "get", KEY)[0], 30), "etcd did not start")
    for user in ("root", "cache"):
        at_etcd("user", "add", user, "--no-password")
        at_etcd("role", "add", user)
        at_etcd("user", "grant-role", user, user)
    for prefix in ("/registry/", "tidemark_"):
        at_etcd("role", "grant-permission", "cache", "readwrite", prefix, "--prefix")
    at_etcd("auth", "enable")
    (rig.dir / "kinds.toml").write_text('[[collection]]\nplural = "configmaps"\nwriters = ["scheduler"]\n')
    rig.run("collections", "apply", "kinds.toml", "--endpoints", https(PORT), *callers.flags("root"))
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=https(PORT))
    need(callers.etcdctl("scheduler", SIDE, "put", KEY, "{}")[0], "the named writer cannot write")
    need("not among the writers" in callers.etcdctl("other", SIDE, "del", KEY)[1], "the other writer is not refused at first")

    if not CONTROL:
        at_etcd("role", "revoke-permission", "cache", "/registry/", "--prefix")
    need(not callers.etcdctl("other", SIDE, "put", KEY, "{}")[0], "the put in between succeeded")
    at_etcd("role", "grant-permission", "cache", "readwrite", "/registry/", "--prefix")
    time.sleep(15)
    callers.ready(FULL)
    print(callers.etcdctl("other", SIDE, "del", KEY))
    return [] if at_etcd("get", KEY) else ["15 s after the grant, a writer that is not among the `writers` deleted the config map"]


main(check)
