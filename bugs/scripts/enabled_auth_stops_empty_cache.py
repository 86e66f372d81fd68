"""Right: with authentication on, a cache's user needs only to read --prefix and to keep the caches' own keys (docs/deployment.md).

etcd holds 600 keys of another program, and none yet under the cache's prefix. While the cache runs, authentication is turned on, with
those permissions in place. Then the first pod is written, and the cache must list it within 30 s.
CONTROL=1 turns authentication on before the cache starts.
"""

import os
import subprocess

from alone import BASE, FULL, get, main, need, pod, until, url
from etcdrig import ETCD, TOOLS, launch, names

CONTROL = os.environ.get("CONTROL") == "1"
SECURE, PEER = f"https://127.0.0.1:{BASE + 12}", url(BASE + 15)


def etcdctl(rig, *words, stdin="", may_fail=False):
    keys = "--cacert", "pki/ca.crt", "--cert", "pki/root.crt", "--key", "pki/root.key"
    argv = [TOOLS / "bin/etcdctl", "--endpoints", SECURE, *keys, *words]
    done = subprocess.run(argv, cwd=rig.dir, input=stdin, capture_output=True, text=True)
    need(done.returncode == 0 or may_fail, done.stderr)
    return done.returncode == 0


def start_etcd(rig, *users):
    """Each of `users` gets a certificate, and the permissions that docs/deployment.md lists. Authentication is still off."""
    rig.run("certs", "--store", "etcd=127.0.0.1", "--admin", "root", *(f"--reader={it}" for it in users))
    launch(
        rig, "etcd", ETCD, "--data-dir", "etcd", "--listen-client-urls", SECURE, "--advertise-client-urls", SECURE,
        "--listen-peer-urls", PEER, "--initial-advertise-peer-urls", PEER, "--initial-cluster", f"default={PEER}",
        "--cert-file", "pki/etcd.crt", "--key-file", "pki/etcd.key", "--trusted-ca-file", "pki/ca.crt", "--client-cert-auth",
    )  # fmt: skip
    need(until(lambda: etcdctl(rig, "get", "any", may_fail=True), 30), "etcd did not start")
    for user in ("root", *users):
        etcdctl(rig, "user", "add", user, "--no-password")
        etcdctl(rig, "role", "add", user)
        etcdctl(rig, "user", "grant-role", user, user)
        for right, prefix in (("read", "/registry/"), ("readwrite", "/registry/tidemark%"), ("readwrite", "tidemark_")):
            etcdctl(rig, "role", "grant-permission", user, right, prefix, "--prefix")


def check(rig):
    start_etcd(rig, "cache")
    for batch in range(6):
        etcdctl(rig, "txn", stdin="\n" + "".join(f"put /other/{batch}-{it} value\n" for it in range(100)) + "\n\n")
    if CONTROL:
        etcdctl(rig, "auth", "enable")
    rig.spawn(
        FULL,
        "cache",
        "--upstream",
        SECURE,
        "--upstream-ca=pki/ca.crt",
        "--insecure",
        "--upstream-cert=pki/cache.crt",
        "--upstream-key=pki/cache.key",
    )
    rig.ready(FULL)
    need(names(FULL) == [], "the cache does not serve its empty prefix")
    etcdctl(rig, "auth", "enable")
    etcdctl(rig, "put", "/registry/pods/a/first", pod("first"))
    if until(lambda: names(FULL) == ["first"], 30, 0.5):
        return []
    return [
        f"30 s after authentication was turned on, lists get {get(FULL, '/api/v1/pods')[0]} and /readyz gives {get(FULL, '/readyz')[0]}"
    ]


main(check)
