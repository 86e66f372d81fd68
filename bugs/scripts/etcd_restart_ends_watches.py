"""A rolling restart of etcd ends no watch and fails no lock waiter at a cache: the stream ends with Unavailable, and is resumed.

etcd has TLS on its client port, as under kubeadm, and each member gets SIGTERM in turn. etcdctl watches a key outside --prefix and waits
for a lock there, at the cache and, for comparison, at etcd. Another etcdctl watches a cached key. CONTROL=1 uses SIGKILL instead.
"""

import os
import subprocess
import time

from etcdrig import ETCD, ETCDS, FULL, SIDE, TOOLS, launch, main, need, until, url

SECURE = ",".join(f"https://127.0.0.1:{port}" for port in ETCDS)
AT_ETCD = [TOOLS / "bin/etcdctl", "--cacert", "ca.crt", "--cert", "all.crt", "--key", "all.key", "--endpoints", SECURE]
AT_CACHE = [TOOLS / "bin/etcdctl", "--endpoints", url(SIDE)]


def certificate(rig, name, subject, signer, *extensions):
    (rig.dir / "openssl.cnf").write_text("[req]\ndistinguished_name=dn\n[dn]\n")
    argv = ["openssl", "req", "-x509", "-config", "openssl.cnf", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    argv += ["-subj", subject, "-keyout", f"{name}.key", "-out", f"{name}.crt", *signer]
    subprocess.run(argv + [word for it in extensions for word in ("-addext", it)], cwd=rig.dir, check=True, capture_output=True)


def check(rig):
    certificate(rig, "ca", "/CN=ca", [], "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    uses = "basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1", "extendedKeyUsage=serverAuth,clientAuth"
    certificate(rig, "all", "/CN=all", ["-CA", "ca.crt", "-CAkey", "ca.key"], *uses)
    cluster = ",".join(f"e{port}={url(port + 3)}" for port in ETCDS)

    def member(port):
        own = f"https://127.0.0.1:{port}"
        return launch(
            rig, port, ETCD, "--name", f"e{port}", "--data-dir", f"e{port}", "--initial-cluster", cluster,
            "--listen-client-urls", own, "--advertise-client-urls", own, "--listen-peer-urls", url(port + 3),
            "--initial-advertise-peer-urls", url(port + 3),
            "--cert-file", "all.crt", "--key-file", "all.key", "--trusted-ca-file", "ca.crt", "--client-cert-auth",
        )  # fmt: skip

    def ask(*args):
        run = lambda: subprocess.run([*map(str, AT_ETCD), *args], cwd=rig.dir, capture_output=True).returncode == 0
        need(until(run, 30), f"etcdctl {args[0]} failed")

    members = {port: member(port) for port in ETCDS}
    ask("put", "/registry/a", "1")
    tls = "--upstream-ca", "ca.crt", "--upstream-cert", "all.crt", "--upstream-key", "all.key"
    rig.spawn(FULL, "cache", "--upstream", SECURE, "--etcd-listen", f"127.0.0.1:{SIDE}", *tls)
    rig.ready(FULL)
    ask("put", "/app/lock/holder", "")
    clients = {
        "the watch at etcd": launch(rig, "the watch at etcd", *AT_ETCD, "watch", "/app/a"),
        "the lock waiter at etcd": launch(rig, "the lock waiter at etcd", *AT_ETCD, "lock", "--ttl", 120, "/app/lock"),
        "the watch of a passed-on key": launch(rig, "the watch of a passed-on key", *AT_CACHE, "watch", "/app/a"),
        "the watch of a cached key": launch(rig, "the watch of a cached key", *AT_CACHE, "watch", "/registry/a"),
        "the lock waiter": launch(rig, "the lock waiter", *AT_CACHE, "lock", "--ttl", 120, "/app/lock"),
    }
    time.sleep(2)
    # The stream may also be cut before etcd ends it, which does no harm. So there are two rounds.
    for port in ETCDS * 2:
        members[port].kill() if os.environ.get("CONTROL") else members[port].terminate()
        members[port].wait()
        members[port] = member(port)
        ask("endpoint", "health")
        time.sleep(1)
        if ended := [name for name, client in clients.items() if client.poll() is not None]:
            need(not any(name.endswith("at etcd") for name in ended), f"{ended} ended, also without a cache")
            said = lambda name: next(it for it in (rig.dir / f"{name}.log").read_text().splitlines() if it[:1] != "{")[:120]
            return [f"{name} ended for good: {said(name)}" for name in ended]
    return []


main(check)
