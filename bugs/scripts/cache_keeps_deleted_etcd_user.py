"""Right: a cache rereads its certificate (docs/security.md), and works if that names a user with the listed permissions (docs/deployment.md).

etcd has authentication on. The cache's certificate is replaced by that of another user, and 5 s later the old user is deleted, as after a
leak. The cache must list a new pod within 30 s. CONTROL=1 restarts the cache after the replacement.
"""

import os
import shutil
import subprocess
import time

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
    def install(user):
        for extension in ("crt", "key"):
            shutil.copy(rig.dir / f"pki/{user}.{extension}", rig.dir / f"cache.{extension}")

    def start_cache():
        cache = rig.spawn(
            FULL,
            "cache",
            "--upstream",
            SECURE,
            "--upstream-ca=pki/ca.crt",
            "--insecure",
            "--upstream-cert=cache.crt",
            "--upstream-key=cache.key",
        )
        rig.ready(FULL)
        need(names(FULL) == ["first"], "the cache does not list the first pod")
        return cache

    start_etcd(rig, "old", "new")
    etcdctl(rig, "auth", "enable")
    etcdctl(rig, "put", "/registry/pods/a/first", pod("first"))
    install("old")
    cache = start_cache()
    install("new")
    time.sleep(5)
    if CONTROL:
        rig.kill(cache)
        start_cache()
    etcdctl(rig, "user", "delete", "old")
    etcdctl(rig, "put", "/registry/pods/a/second", pod("second"))
    if until(lambda: names(FULL) == ["first", "second"], 30, 0.5):
        return []
    return [f"30 s after the old user was deleted, lists get {get(FULL, '/api/v1/pods')[0]} and /readyz gives {get(FULL, '/readyz')[0]}"]


main(check)
